package main

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/catalogload"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/test/benchmark/harddisk"
)

var (
	clientCount    = flag.Int("clients", 20, "number of labs in TestSmallFiles and TestOverload")
	clientSettings = flag.String("client-settings", "", "a further line of each lab's client.toml")
	operationRate  = flag.Float64("rate", 266, "operations per second in TestSmallFiles, and the saturating rate in TestOverload")
	phaseDuration  = flag.Duration("duration", 5*time.Second, "length of each phase of TestSmallFiles and TestOverload")
	objectCount    = flag.Int("objects", 400, "number of files in TestSmallFiles and TestOverload")
	maxObjectSize  = flag.Int64("max-size", 40_000, "files in TestSmallFiles and TestOverload have a fortieth of this size to all of it")
)

// fleet is a cluster of the full code on modelled disks, with labs in all zones.
type fleet struct {
	*clustertest.Cluster
	t         *testing.T
	disks     sync.Map // topology.ServerID to *harddisk.Disk
	dialCount atomic.Int64
	dataset   bench.Dataset
}

// runFleet models the CPU time of the servers unless processors is nil.
func runFleet(t *testing.T, processors *catalogload.Processors, measure func(*fleet)) {
	if !*isMeasured {
		t.Skip("run 'go run ./test/benchmark/virtual'")
	}
	f := &fleet{dataset: bench.Dataset{Prefix: "cohort/", ObjectCount: *objectCount, MinSize: *maxObjectSize / 40, MaxSize: *maxObjectSize}}
	clustertest.Run(t, clustertest.Options{
		GroupCount: *groupCount, Logger: slog.New(slog.DiscardHandler),
		ConfigureServer: func(id topology.ServerID, _ *config.Server, options *server.Options) {
			disk := harddisk.NewDisk(harddisk.Parameters{SeeksPerSecond: 150, BytesPerSecond: 200e6, CacheBytes: 1 << 30, PageLifetime: time.Hour})
			f.disks.Store(id, disk)
			options.FS = &modelledFS{FS: options.FS, disk: disk}
			if processors != nil {
				processors.AttachCore(options)
			}
		},
	}, func(t *testing.T, cluster *clustertest.Cluster) {
		f.Cluster, f.t = cluster, t
		cluster.WaitUntilHealthy()
		cluster.SetZoneLinks(memnet.Link{Delay: 10 * time.Millisecond})
		measure(f)
	})
}

func (f *fleet) openStores(count int) (stores []bench.Store) {
	for index := range count {
		lab := f.NewLab(clustertest.LabOptions{Zone: new(index % f.GetConfig().Shape.ZoneCount)})
		require.NoError(f.t, os.WriteFile(lab.ConfigPath, fmt.Appendf(nil, "zone = %d\n%s\n", lab.Zone, *clientSettings), 0o600))
		client, err := coset.Open(f.t.Context(), lab.ConfigPath, coset.Options{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			f.dialCount.Add(1)
			return lab.DialContext(ctx, network, address)
		}})
		require.NoError(f.t, err)
		f.t.Cleanup(func() { require.NoError(f.t, client.Close()) })
		stores = append(stores, bench.CosetStore{Client: client, Bucket: clustertest.Bucket})
	}
	return stores
}

// newWorkload writes the files from other labs, so that the -clients labs have no connections.
func (f *fleet) newWorkload() *bench.Workload {
	writers, err := bench.NewWorkload(f.dataset, f.openStores(4)...)
	require.NoError(f.t, err)
	_, err = writers.Populate(f.t.Context(), 32)
	require.NoError(f.t, err)
	workload, err := bench.NewWorkload(f.dataset, f.openStores(*clientCount)...)
	require.NoError(f.t, err)
	workload.AdoptObjects()
	return workload
}

func (f *fleet) listDisks() (disks []*harddisk.Disk) {
	for _, id := range f.GetConfig().ListServers() {
		disk, _ := f.disks.Load(id)
		disks = append(disks, disk.(*harddisk.Disk))
	}
	return disks
}

// runPhase logs the latencies of the operations that succeed, the dials, and the use of the disks.
func (f *fleet) runPhase(name string, workload *bench.Workload, load bench.Load) {
	var before []harddisk.Counters
	for _, disk := range f.listDisks() {
		before = append(before, disk.GetCounters())
	}
	f.dialCount.Store(0)
	load.Duration = *phaseDuration
	result, err := workload.Run(f.t.Context(), load)
	require.NoError(f.t, err)
	require.Zero(f.t, result.MismatchCount)
	latencies := map[bool][]time.Duration{}
	for _, sample := range result.Samples {
		if !sample.IsFailed {
			latencies[sample.IsRead] = append(latencies[sample.IsRead], sample.Latency)
		}
	}
	formatLatencies := func(latencies []time.Duration) string {
		if slices.Sort(latencies); len(latencies) == 0 {
			return "none"
		}
		return fmt.Sprintf("%d; %d ms", latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*99/100].Milliseconds())
	}
	var voters, others harddisk.Counters
	for index, disk := range f.listDisks() {
		sum, work := &others, disk.GetCounters().Subtract(before[index])
		if slices.Contains(f.GetConfig().InitialVoters, f.GetConfig().ListServers()[index]) {
			sum = &voters
		}
		sum.BusyTime, sum.FlushCount = sum.BusyTime+work.BusyTime, sum.FlushCount+work.FlushCount
	}
	voterCount := len(f.GetConfig().InitialVoters)
	voterSeconds, otherSeconds := result.DurationSeconds*float64(voterCount), result.DurationSeconds*float64(len(before)-voterCount)
	f.t.Logf("%s: %.0f/s, %d of %d refused or failed; read %s, write %s; %.1f dials each; voters %.0f%% busy with %.0f syncs/s, others %.0f%%",
		name, result.Reads.PerSecond+result.Writes.PerSecond, result.Reads.FailureCount+result.Writes.FailureCount, len(result.Samples),
		formatLatencies(latencies[true]), formatLatencies(latencies[false]), float64(f.dialCount.Load())/float64(len(result.Samples)),
		100*voters.BusyTime.Seconds()/voterSeconds, float64(voters.FlushCount)/voterSeconds, 100*others.BusyTime.Seconds()/otherSeconds)
}

// TestSmallFiles has 87% reads, of cached shares.
func TestSmallFiles(t *testing.T) {
	runFleet(t, nil, func(f *fleet) {
		workload := f.newWorkload()
		for _, name := range []string{"new clients", "continued"} {
			f.runPhase(name, workload, bench.Load{ReadShare: 0.87, Rate: *operationRate})
		}
	})
}

// TestOverload reads shares that are not cached.
func TestOverload(t *testing.T) {
	runFleet(t, nil, func(f *fleet) {
		workload := f.newWorkload()
		f.runPhase("cached", workload, bench.Load{ReadShare: 1, Rate: *operationRate})
		for _, disk := range f.listDisks() {
			disk.Sync()
			disk.SetParameters(harddisk.Parameters{SeeksPerSecond: 150, BytesPerSecond: 200e6, CacheBytes: 1 << 30, PageLifetime: 50 * time.Millisecond})
		}
		f.runPhase("closed loop", workload, bench.Load{ReadShare: 1, Concurrency: int(*operationRate / 5)})
		for _, factor := range []float64{0.3, 2, 2, 0.3} {
			f.runPhase(fmt.Sprintf("offered %.0f/s", factor**operationRate), workload, bench.Load{ReadShare: 1, Rate: factor * *operationRate, RefusesOverload: true})
		}
	})
}
