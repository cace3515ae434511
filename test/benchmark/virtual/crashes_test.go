package main

import (
	"context"
	"flag"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/repair/scrub"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/benchmark/harddisk"
)

var (
	crashInterval  = flag.Duration("crash-interval", 3*time.Second, "time between two crashes in TestCrashes")
	crashDowntime  = flag.Duration("crash-downtime", 500*time.Millisecond, "time from a crash to the server's start")
	crashScenarios = flag.String("crash-scenarios", "server,server-member,server-dealer,group,group-helper", "rebuilds of TestCrashes, with the role that crashes")
	logsRepair     = flag.Bool("log-repair", false, "print the debug log of the target's group in TestCrashes")
)

// slowdown divides the bytes of TestCrashes: the disks' rate, the shares and the memory limit. All times stay those of the full size.
const slowdown = 40

// runOnDisks runs measure on a cluster with modelled disks. getMemoryLimit applies to each start of a server.
func runOnDisks(t *testing.T, getMemoryLimit func() config.ByteSize, measure func(*testbed)) {
	if !*isMeasured {
		t.Skip("run 'go run ./test/benchmark/virtual'")
	}
	b := &testbed{}
	clustertest.Run(t, clustertest.Options{
		GroupCount: *groupCount, ConfigureCluster: repairtest.SelectSmallCode, Logger: slog.New(slog.DiscardHandler),
		ConfigureServer: func(id topology.ServerID, settings *config.Server, options *server.Options) {
			disk := harddisk.NewDisk(diskParameters)
			if previous, exists := b.disks.LoadOrStore(id, disk); exists {
				disk = previous.(*harddisk.Disk)
			}
			if id == target {
				options.Tap = b.observeTargetEvent
			}
			if id.Group == target.Group && *logsRepair {
				options.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelDebug}))
			}
			settings.MemoryLimit, options.FS = getMemoryLimit(), &modelledFS{FS: options.FS, disk: disk}
		},
	}, func(t *testing.T, cluster *clustertest.Cluster) {
		b.Cluster, b.t = cluster, t
		b.client = clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Zone: new(1)}), coset.Options{})
		measure(b)
	})
}

// listCrashCandidates returns the servers that have role in a rebuild of the target's server or group.
func (b *testbed) listCrashCandidates(role string) []topology.ServerID {
	config := b.GetConfig()
	return slices.DeleteFunc(config.ListServers(), func(id topology.ServerID) bool {
		isInZone := config.FindGroup(id.Group).Zone == config.FindGroup(target.Group).Zone
		// The target's coordinator stays, and so do the voters, whose successors would write files that slowdown does not divide.
		return id == topology.ServerID{Group: target.Group} || id == target || slices.Contains(config.InitialVoters, id) ||
			!map[string]bool{"member": id.Group == target.Group, "dealer": isInZone && id.Group != target.Group, "helper": !isInZone}[role]
	})
}

// crashServers crashes one of candidates per crashInterval until ctx ends.
func (b *testbed) crashServers(ctx context.Context, candidates []topology.ServerID, parameters harddisk.Parameters) {
	// The step is prime to the numbers of candidates.
	for position, next := 0, time.Now(); len(candidates) > 0; position += 7 {
		if next = next.Add(*crashInterval); wait.Sleep(ctx, time.Until(next)) != nil {
			return
		}
		crashed := candidates[position%len(candidates)]
		b.Kill(crashed.String())
		time.Sleep(*crashDowntime)
		// A server that starts scans its newest logs, whose length slowdown does not divide.
		b.getDisk(crashed).SetParameters(diskParameters)
		b.Start(crashed.String())
		b.getDisk(crashed).SetParameters(parameters)
	}
}

func TestCrashes(t *testing.T) {
	var memoryLimit config.ByteSize
	runOnDisks(t, func() config.ByteSize { return memoryLimit }, func(b *testbed) {
		b.storeFiles(extentShareBytes / slowdown)
		memoryLimit = repair.DefaultMemoryLimit / slowdown
		b.Stop("all")
		b.Start("all")
		b.SetZoneLinks(memnet.Link{Delay: 10 * time.Millisecond})
		parameters := diskParameters
		parameters.BytesPerSecond /= slowdown
		for name := range strings.SplitSeq(*crashScenarios, ",") {
			b.WaitUntilHealthy()
			// The coordinators forget the suspects.
			time.Sleep(time.Minute)
			b.dropCaches(parameters)
			kind, role, _ := strings.Cut(name, "-")
			ctx, cancel := context.WithCancel(b.t.Context())
			var crashes sync.WaitGroup
			crashes.Go(func() { b.crashServers(ctx, b.listCrashCandidates(role), parameters) })
			b.measureRebuild(name, map[string]string{"server": target.String(), "group": target.Group.String()}[kind])
			cancel()
			crashes.Wait()
		}
	})
}

// TestScrub logs the rate at which a pass over all placements reads one server's disk.
func TestScrub(t *testing.T) {
	for name, shareBytes := range map[string]int{"parts": partShareBytes, "extents": extentShareBytes} {
		t.Run(name, func(t *testing.T) {
			runOnDisks(t, func() config.ByteSize { return 0 }, func(b *testbed) {
				b.storeFiles(shareBytes)
				b.SetZoneLinks(memnet.Link{Delay: 10 * time.Millisecond})
				time.Sleep(10 * time.Second)
				b.dropCaches(diskParameters)
				disk, shareBytes := b.getDisk(helper), b.GetServer(helper).Store.GetUsage().ShareBytes
				before, start := disk.GetCounters(), time.Now()
				require.NoError(b.t, scrub.StartPasses(b.t.Context(), b.Session.Transport, b.GetServer(helper).Catalog.GetCachedMap()))
				for disk.GetCounters().Subtract(before).ReadBytes < shareBytes {
					time.Sleep(pollInterval)
					require.Less(b.t, time.Since(start), 5*time.Minute)
				}
				work, seconds := disk.GetCounters().Subtract(before), time.Since(start).Seconds()
				b.t.Logf("%.0f MB/s, %.0f MB in %.2f s; %.0f%% busy, %d seeks", float64(shareBytes)/1e6/seconds, float64(shareBytes)/1e6, seconds,
					100*work.BusyTime.Seconds()/seconds, work.SeekCount)
			})
		})
	}
}
