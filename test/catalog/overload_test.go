package catalog_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/catalogload"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// runWithModelledCores gives each server one core, and the voters slow syncs. Zones are 20 ms apart.
func runWithModelledCores(t *testing.T, test func(*testing.T, *clustertest.Cluster, *catalogload.Processors)) {
	if testing.Short() {
		t.Skip("takes a CPU-minute under the race detector")
	}
	processors := new(catalogload.Processors)
	clustertest.Run(t, clustertest.Options{
		ConfigureServer: func(_ topology.ServerID, _ *config.Server, options *server.Options) { processors.AttachCore(options) },
	}, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.SetZoneLinks(memnet.Link{Delay: 10 * time.Millisecond})
		cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Syncs, Delay: 15 * time.Millisecond}, clustertest.FormatTargets(listVoters(t, cluster)...)...)
		test(t, cluster, processors)
	})
}

// The handshakes of the labs take each voter's core for 3 s, and their requests then use a quarter of it.
func TestBurstOfNewLabsDoesNotMultiplyTheirRequests(t *testing.T) {
	t.Parallel()
	const labCount, rate, requestCost = 100, 80, 3 * time.Millisecond
	runWithModelledCores(t, func(t *testing.T, cluster *clustertest.Cluster, processors *catalogload.Processors) {
		load := catalogload.New(t, cluster, labCount)
		processors.SetRequestCost(requestCost)
		processors.TakeRequestCounts()
		result := load.Run(rate, 6*time.Second)
		counts := processors.TakeRequestCounts()
		fallbackCount := counts[catalog.LookupEndpoint.Method] + counts[catalog.RecordCopyEndpoint.Method]
		t.Logf("%+v, with %d requests for lookups with ReadIndex", result, fallbackCount)
		assert.Zero(t, result.FailureCount)
		assert.Less(t, fallbackCount, 5*result.OperationCount)
		assert.Less(t, load.Run(rate, 2*time.Second).P50, 200*time.Millisecond)
	})
}

// The voters' cores carry about 215 operations per second here. A permit costs as much as a lookup in this model, and a fifth of one on a real core.
func TestTwiceTheCapacityOfTheCoresKeepsTheLeaderAndServesServers(t *testing.T) {
	t.Parallel()
	const labCount, capacity, requestCost = 50, 215, 6 * time.Millisecond
	runWithModelledCores(t, func(t *testing.T, cluster *clustertest.Cluster, processors *catalogload.Processors) {
		load := catalogload.New(t, cluster, labCount)
		load.RefusesOverload = true
		client := cluster.GetServer(cluster.ResolveTargets("g02s03")[0]).Catalog
		load.Run(capacity, 500*time.Millisecond)
		before, err := cluster.Session.Catalog.GetStatus(t.Context())
		require.NoError(t, err)
		startTime := time.Now()

		processors.SetRequestCost(requestCost)
		var overload sync.WaitGroup
		var result catalogload.Result
		overload.Go(func() { result = load.Run(2*capacity, 6*time.Second) })
		time.Sleep(4 * time.Second)
		queryTime := time.Now()
		_, err = client.ListPlacementSegments(t.Context(), 1, 0, 1)
		queryDuration := time.Since(queryTime)
		overload.Wait()
		t.Logf("%+v; the server's query took %s", result, queryDuration)
		assert.NoError(t, err)
		assert.Less(t, queryDuration, 3*time.Second)
		assert.Greater(t, result.Goodput, 0.5*capacity)

		time.Sleep(3 * time.Second)
		result = load.Run(capacity/4, time.Second)
		assert.Zero(t, result.FailureCount)
		assert.Less(t, result.P50, 200*time.Millisecond)
		minTermDuration := time.Since(startTime)
		after, err := cluster.Session.Catalog.GetStatus(t.Context())
		require.NoError(t, err)
		assert.Equal(t, before.Leader, after.Leader)
		assert.GreaterOrEqual(t, after.TermDuration, minTermDuration)
	})
}

// The voters' cores carry about 35 operations per second here.
func TestKnownBugSaturatedCoresDelayTheQueriesOfServers(t *testing.T) {
	t.Parallel()
	const labCount, rate, requestCost = 10, 100, 40 * time.Millisecond
	runWithModelledCores(t, func(t *testing.T, cluster *clustertest.Cluster, processors *catalogload.Processors) {
		load, client := catalogload.New(t, cluster, labCount), cluster.GetServer(cluster.ResolveTargets("g02s03")[0]).Catalog
		load.Run(rate, 500*time.Millisecond)
		processors.SetRequestCost(requestCost)
		var overload sync.WaitGroup
		overload.Go(func() { load.Run(rate, 3*time.Second) })
		time.Sleep(2 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := client.ListPlacementSegments(ctx, 1, 0, 1)
		processors.SetRequestCost(0)
		overload.Wait()
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
	})
}

func TestVoterRefusesQueriesBeyondItsBoundAndServesOtherCallers(t *testing.T) {
	t.Parallel()
	const queryCount, maxHeldCount = 2000, 128 + 1024
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		follower := findFollower(t, cluster)
		zone := &cluster.GetConfig().FindGroup(follower.Group).Zone
		heavy, light := cluster.NewLab(clustertest.LabOptions{Zone: zone}).OpenSession(), cluster.NewLab(clustertest.LabOptions{Zone: zone}).OpenSession()
		queryBucket := func(client *transport.Client) error {
			reply, err := catalog.BucketEndpoint.Call(t.Context(), client, follower, &catalog.BucketReference{Name: clustertest.Bucket})
			if err == nil && reply.Value == nil {
				return errcode.ErrNotLeader
			}
			return err
		}
		require.NoError(t, queryBucket(heavy.Transport))
		cluster.SetZoneLinks(memnet.Link{Delay: 100 * time.Millisecond}) // ReadIndex takes at least 200 ms.

		var queries sync.WaitGroup
		var refusalCount atomic.Int64
		for range queryCount {
			queries.Go(func() {
				if err := queryBucket(heavy.Transport); err != nil && assert.ErrorIs(t, err, errcode.ErrOverloaded) {
					refusalCount.Add(1)
				}
			})
		}
		time.Sleep(50 * time.Millisecond)
		assert.EqualValues(t, queryCount-maxHeldCount, refusalCount.Load())
		queries.Go(func() {
			peer := cluster.GetServer(topology.ServerID{Group: follower.Group, Slot: 9}).TransportClient
			_, err := catalog.IndexEndpoint.Call(t.Context(), peer, follower, &catalog.IndexRequest{Placement: 1})
			assert.NoError(t, err)
		})
		startTime := time.Now()
		assert.NoError(t, queryBucket(light.Transport))
		assert.Less(t, time.Since(startTime), 1500*time.Millisecond)
		queries.Wait()
	})
}
