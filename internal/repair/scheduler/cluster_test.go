package scheduler_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func TestIdleSchedulerSendsNothing(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	countRequests := func(_ topology.ServerID, _ *config.Server, options *server.Options) {
		options.Tap = func(event transport.TapEvent) {
			if event.IsOutgoing && !event.IsResponse && (event.Method == shareapi.Probe.Method || event.Method == catalog.IndexEndpoint.Method) {
				requestCount.Add(1)
			}
		}
	}
	clustertest.Run(t, clustertest.Options{ConfigureServer: countRequests}, func(t *testing.T, cluster *clustertest.Cluster) {
		clienttest.PutObjects(t, clienttest.Open(t, cluster, coset.Options{}), "key", 2, 5000)
		time.Sleep(10 * time.Second)
		require.Positive(t, requestCount.Swap(0), "the survey of the new segments was not counted")
		time.Sleep(30 * time.Second)
		require.Zero(t, requestCount.Load())
	})
}

func TestRateLimitChangesLive(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		// Each share has about 100 kB, and each job rebuilds about as much.
		const objectCount, objectSize, bytesPerSecond = 12, 4_200_000, 20_000
		clienttest.PutObjects(t, clienttest.Open(t, cluster, coset.Options{}), "key", objectCount, objectSize)
		cluster.WaitUntilHealthy()
		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{BytesPerSecond: bytesPerSecond}))
		cluster.Wipe("g00s05")
		cluster.Start("g00s05")
		getRebuiltBytes := func() int64 { return cluster.GetServer(getServer(0, 0)).Scheduler.GetProgress().RebuiltBytes }
		cluster.WaitUntil(time.Minute, "the first job ends", func() bool { return getRebuiltBytes() > 0 })

		const duration, jobBytes = 30 * time.Second, 100_000
		start := getRebuiltBytes()
		time.Sleep(duration)
		require.InDelta(t, bytesPerSecond*duration.Seconds(), getRebuiltBytes()-start, 1.5*jobBytes)

		require.NoError(t, cluster.Session.Catalog.SetRepairLimits(t.Context(), topology.RepairLimits{}))
		cluster.WaitUntil(10*time.Second, "all shares are rebuilt", func() bool {
			return cluster.GetServer(getServer(0, 5)).Store.GetUsage().ShareCount == objectCount
		})
	})
}
