package main

import (
	"context"
	"flag"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/bench"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/topology"
)

var zoneRoundTrip = flag.Duration("round-trip", 20*time.Millisecond, "round trip between zones in TestFleetLoss")

// headlineGracePeriod is the default of 'make bench-headline'.
const headlineGracePeriod = 5 * time.Second

// loseGroupPlusTwo kills a group that has no leader, and returns two servers of its placement with empty disks when its move is due.
// It returns at full redundancy, with the time until the first move began.
func (f *fleet) loseGroupPlusTwo() (moveDelay time.Duration) {
	status, err := f.Session.Catalog.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	var groups []topology.GroupID
	for _, group := range status.Map.Placements[0].Groups {
		if group != status.Leader.Group {
			groups = append(groups, group)
		}
	}
	servers, lostAt := clustertest.FormatTargets(topology.ServerID{Group: groups[1], Slot: 5}, topology.ServerID{Group: groups[2], Slot: 9}), time.Now()
	f.Kill(groups[0].String())
	f.Wipe(servers...)
	time.Sleep(catalog.GroupReportTimeout + headlineGracePeriod)
	f.Launch(servers...)
	f.WaitUntil(time.Minute, "a move begins", func() bool {
		clusterMap, err := f.Session.Catalog.RefreshMap(f.t.Context())
		return err == nil && clusterMap.LastPlacementID != status.Map.LastPlacementID
	})
	moveDelay = time.Since(lostAt)
	f.WaitUntilHealthy()
	return moveDelay
}

// TestFleetLoss is the scenario zipf of 'make bench-headline', with disks that take no time. It needs at least 10 groups.
func TestFleetLoss(t *testing.T) {
	if !*isMeasured {
		t.Skip("run 'go run ./test/benchmark/virtual'")
	}
	options := clustertest.Options{GroupCount: max(10, *groupCount), Logger: slog.New(slog.DiscardHandler), Timing: topology.Timing{GracePeriod: headlineGracePeriod}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		f := &fleet{Cluster: cluster, t: t, dataset: bench.Dataset{Prefix: "cohort/", ObjectCount: *objectCount, MinSize: *maxObjectSize / 40, MaxSize: *maxObjectSize}}
		workload := f.newWorkload()
		cluster.WaitUntilHealthy()
		cluster.SetZoneLinks(memnet.Link{Delay: *zoneRoundTrip / 2})
		ctx, stopLoad := context.WithCancel(t.Context())
		var result *bench.Result
		var load sync.WaitGroup
		defer load.Wait()
		defer stopLoad()
		load.Go(func() {
			var err error
			result, err = workload.Run(ctx, bench.Load{ReadShare: 0.87, ZipfExponent: 0.99, Rate: *operationRate})
			assert.NoError(t, err)
		})
		// The first phase opens the connections.
		time.Sleep(2 * *phaseDuration)
		lostAt, moveDelay := time.Now(), f.loseGroupPlusTwo()
		stopLoad()
		loss, end := 2**phaseDuration, 2**phaseDuration+time.Since(lostAt)
		load.Wait()
		require.NoError(t, result.GetError())
		healthy, window := result.SummarizeWindow(*phaseDuration, loss).Reads.Latency.P99, result.SummarizeWindow(loss, end).Reads.Latency.P99
		var series []float64
		for start := loss; start < end; start += time.Second {
			series = append(series, result.SummarizeWindow(start, start+time.Second).Reads.Latency.P99)
		}
		t.Logf("%d servers: moves begin %.1f s after the loss, and end after %.1f s; read p99 %.0f -> %.0f ms (%.2f times); by second: %.0f",
			cluster.GetConfig().CountServers(), moveDelay.Seconds(), (end - loss).Seconds(), healthy, window, window/healthy, series)
	})
}
