package main

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/renewal"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
	"github.com/tinmoor/coset/test/benchmark/harddisk"
)

var (
	isMeasured    = flag.Bool("measure", false, "run the benchmark, which needs the runtime that this package's command builds")
	serverBytes   = flag.Int("server-bytes", 250e6, "bytes of shares on each server")
	scenarioNames = flag.String("scenarios", "idle-server,server", "comma-separated list of server, group, renew-keys and renew-rows, each also with the prefix idle-")
	hasVoters     = flag.Bool("voters", true, "two of the four helpers are voters, whose disks also sync a record of each read; false leaves their catalog out of the disk model")
	clientLoad    = flag.Float64("client-load", 0.3, "fraction of the disks' time that ranges take")
	groupCount    = flag.Int("groups", 5, "number of groups; with 10, the shares of 8 placements alternate on each disk")
)

// The groups have 5 servers, so that the cluster fits in memory. The files are smaller by the same factor, so the shares are those of Tinmoor.
const (
	dataSymbolCount = 12
	// The shares of an S3 part of 8 MiB, and of a file of 1 GB.
	partShareBytes, extentShareBytes = 200_000, 24_000_000
	// Each range costs the disks that serve it one seek.
	rangeBytes   = 150_000
	pollInterval = 10 * time.Millisecond
	// The count of reads over slowReadDuration compares rebuilds of different lengths, which their p99 does not.
	slowReadDuration = 100 * time.Millisecond
)

var (
	diskParameters = harddisk.Parameters{SeeksPerSecond: 150, BytesPerSecond: 200e6, CacheBytes: 1 << 30, PageLifetime: 10 * time.Second}
	// Slot 2 is no voter.
	target, helper = topology.ServerID{Slot: 2}, topology.ServerID{Slot: 1}
)

type testbed struct {
	*clustertest.Cluster
	t      *testing.T
	client *coset.Client
	// disks maps each server to the *harddisk.Disk of its latest start.
	disks sync.Map
	// observeFirstJob, if set, is called once when the target next prepares a job.
	observeFirstJob atomic.Pointer[func()]
	// renewalBytes counts the target's messages of renewal.
	renewalBytes atomic.Int64
	keys         []string
	// data is the contents of every key.
	data []byte
}

func (b *testbed) getDisk(id topology.ServerID) *harddisk.Disk {
	disk, _ := b.disks.Load(id)
	return disk.(*harddisk.Disk)
}

func (b *testbed) observeTargetEvent(event transport.TapEvent) {
	if event.Method >= renewal.PrepareEndpoint.Method && event.Method <= shareapi.ListGenerations.Method {
		b.renewalBytes.Add(int64(len(event.Header) + len(event.Body)))
	}
	if event.Method == repair.PrepareEndpoint.Method {
		if observe := b.observeFirstJob.Swap(nil); observe != nil {
			(*observe)()
		}
	}
}

func (b *testbed) dropCaches(parameters harddisk.Parameters) {
	for _, id := range b.GetConfig().ListServers() {
		b.getDisk(id).Sync()
		b.getDisk(id).SetParameters(parameters)
	}
}

func (b *testbed) storeFiles(shareBytes int) {
	b.data = clienttest.GenerateData("data", shareBytes*dataSymbolCount)
	var writes errgroup.Group
	writes.SetLimit(4)
	for index := range *serverBytes * *groupCount / 5 / shareBytes {
		key := fmt.Sprint("key", index)
		b.keys = append(b.keys, key)
		writes.Go(func() error {
			_, err := b.client.Put(b.t.Context(), clustertest.Bucket, key, bytes.NewReader(b.data), coset.PutOptions{})
			return err
		})
	}
	require.NoError(b.t, writes.Wait())
	b.WaitUntilHealthy()
}

// measureRebuild restarts lost with empty disks, and logs the rebuild from the target's first job to its last share.
func (b *testbed) measureRebuild(name, lost string) {
	expected := b.GetServer(target).Store.GetUsage()
	b.Wipe(lost)
	var start time.Time
	var targetDisk, helperDisk harddisk.Counters
	b.observeFirstJob.Store(new(func() {
		start, targetDisk, helperDisk = time.Now(), b.getDisk(target).GetCounters(), b.getDisk(helper).GetCounters()
	}))
	b.Start(lost)
	timeoutAt := time.Now().Add(5 * time.Minute)
	for b.GetServer(target).Store.GetUsage().ShareCount < expected.ShareCount {
		time.Sleep(pollInterval)
		require.Positive(b.t, time.Until(timeoutAt))
	}
	seconds := time.Since(start).Seconds()
	formatDisk := func(id topology.ServerID, before harddisk.Counters) string {
		work := b.getDisk(id).GetCounters().Subtract(before)
		return fmt.Sprintf("%.0f%% busy, %d seeks, %d flushes, %.0f MB read", 100*work.BusyTime.Seconds()/seconds, work.SeekCount, work.FlushCount, float64(work.ReadBytes)/1e6)
	}
	summary := fmt.Sprintf("%s: %.0f MB/s, %.0f MB in %.2f s; target %s; %s %s", name, float64(expected.ShareBytes)/1e6/seconds, float64(expected.ShareBytes)/1e6, seconds,
		formatDisk(target, targetDisk), helper, formatDisk(helper, helperDisk))
	time.Sleep(time.Second)
	b.t.Logf("%s; %d of %d shares unverified after 1 s", summary, b.GetServer(target).Store.GetUsage().UnverifiedCount, expected.ShareCount)
}

// readRanges reads random ranges in an open loop until ctx ends, and returns their latencies by their start.
func (b *testbed) readRanges(ctx context.Context, rate float64) map[time.Time]time.Duration {
	var mutex sync.Mutex
	var reads sync.WaitGroup
	latencies, random := map[time.Time]time.Duration{}, rand.New(rand.NewPCG(uint64(time.Now().UnixNano()), 0))
	for wait.Sleep(ctx, time.Duration(random.ExpFloat64()/rate*float64(time.Second))) == nil {
		key, offset, start := b.keys[random.IntN(len(b.keys))], random.IntN(len(b.data)-rangeBytes), time.Now()
		reads.Go(func() {
			object, err := b.client.OpenObject(b.t.Context(), clustertest.Bucket, key)
			if assert.NoError(b.t, err) {
				defer object.Close()
				read := make([]byte, rangeBytes)
				_, err = object.ReadAt(read, int64(offset))
				assert.True(b.t, err == nil && bytes.Equal(read, b.data[offset:][:rangeBytes]), "%v", err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			latencies[start] = time.Since(start)
		})
	}
	reads.Wait()
	return latencies
}

// calibrateRate returns the rate of ranges that takes clientLoad of the helper's disk.
func (b *testbed) calibrateRate() float64 {
	const duration = 10 * time.Second
	rate, disk := 10.0, b.getDisk(helper)
	for range 3 {
		ctx, cancel := context.WithTimeout(b.t.Context(), duration)
		before := disk.GetCounters()
		b.readRanges(ctx, rate)
		cancel()
		rate *= min(4, *clientLoad*duration.Seconds()/disk.GetCounters().Subtract(before).BusyTime.Seconds())
	}
	return rate
}

// measureWithClients calls measure beside ranges. The helpers' caches are small, so that repair does not fill them for the clients.
func (b *testbed) measureWithClients(measure func(), rate float64) {
	ctx, cancel := context.WithCancel(b.t.Context())
	result := make(chan map[time.Time]time.Duration)
	go func() { result <- b.readRanges(ctx, rate) }()
	time.Sleep(15 * time.Second)
	lostAt := time.Now()
	measure()
	cancel()
	var healthy, degraded []time.Duration
	for start, latency := range <-result {
		if start.Add(latency).Before(lostAt) {
			healthy = append(healthy, latency)
		} else {
			degraded = append(degraded, latency)
		}
	}
	formatLatencies := func(latencies []time.Duration) string {
		slices.Sort(latencies)
		fastCount, _ := slices.BinarySearch(latencies, slowReadDuration)
		return fmt.Sprintf("%d reads, p50 %d ms, p99 %d ms, %d over %v", len(latencies), latencies[len(latencies)/2].Milliseconds(),
			latencies[len(latencies)*99/100].Milliseconds(), len(latencies)-fastCount, slowReadDuration)
	}
	b.t.Logf("  %.0f ranges/s; healthy: %s; from then on: %s", rate, formatLatencies(healthy), formatLatencies(degraded))
}

func (b *testbed) runScenario(name string) {
	lost, parameters := target.String(), diskParameters
	if strings.HasSuffix(name, "group") {
		lost = target.Group.String()
	}
	measure := func() { b.measureRebuild(name, lost) }
	if strings.Contains(name, "renew-") {
		measure = func() { b.measureRenewal(name, strings.HasSuffix(name, "rows")) }
	}
	// The throttles forget the previous clients.
	time.Sleep(10 * time.Second)
	if strings.HasPrefix(name, "idle-") {
		b.dropCaches(parameters)
		measure()
	} else {
		parameters.CacheBytes = 16 << 20
		b.dropCaches(parameters)
		b.measureWithClients(measure, b.calibrateRate())
	}
	b.WaitUntilHealthy()
}

func TestRebuild(t *testing.T) {
	if !*isMeasured {
		t.Skip("run 'go run ./test/benchmark/virtual'")
	}
	for name, shareBytes := range map[string]int{"parts": partShareBytes, "extents": extentShareBytes} {
		t.Run(name, func(t *testing.T) {
			b := &testbed{}
			clustertest.Run(t, clustertest.Options{
				GroupCount: *groupCount, Network: getNetworkOptions(), ConfigureCluster: repairtest.SelectSmallCode, Logger: slog.New(slog.DiscardHandler),
				ConfigureServer: func(id topology.ServerID, _ *config.Server, options *server.Options) {
					disk := harddisk.NewDisk(diskParameters)
					b.disks.Store(id, disk)
					if id == target {
						options.Tap = b.observeTargetEvent
					}
					options.FS = &modelledFS{FS: options.FS, disk: disk, isSharesOnly: !*hasVoters && id.Group == target.Group}
				},
			}, func(t *testing.T, cluster *clustertest.Cluster) {
				b.Cluster, b.t = cluster, t
				b.client = clienttest.OpenOnLab(t, cluster.NewLab(clustertest.LabOptions{Zone: new(1)}), coset.Options{})
				// A throttle needs half a minute to accept a longer round trip than that of its first probes.
				cluster.SetZoneLinks(memnet.Link{Delay: 10 * time.Millisecond})
				b.storeFiles(shareBytes)
				limitMachines(cluster)
				for name := range strings.SplitSeq(*scenarioNames, ",") {
					b.runScenario(name)
				}
			})
		})
	}
}
