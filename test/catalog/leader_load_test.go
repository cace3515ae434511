package catalog_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/transport"
)

func TestLeaderWithManyClientsHandsOverOnlyIfItStaysSlow(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		leader, lab := cluster.WaitForLeader(), cluster.NewLab(clustertest.LabOptions{})
		for range 400 {
			require.NoError(t, lab.OpenSession().Transport.Connect(t.Context(), leader, transport.Interactive))
		}
		delayLeader := func(duration time.Duration) {
			cluster.GetHost(leader).SetLink(memnet.Link{Delay: 30 * time.Millisecond})
			time.Sleep(duration)
			cluster.GetHost(leader).SetLink(memnet.Link{})
			time.Sleep(3 * time.Second)
		}
		delayLeader(3 * time.Second)
		require.Equal(t, leader, cluster.WaitForLeader())
		delayLeader(8 * time.Second)
		require.NotEqual(t, leader, cluster.WaitForLeader())
	})
}

func TestMutationsBesideAVoterWithASlowDiskNeedNoCensus(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		fault := memdisk.Fault{Operations: memdisk.Syncs, PathContains: consensus.DatabaseDirectoryName, Delay: 100 * time.Millisecond}
		cluster.SetDiskFault(fault, findFollower(t, cluster).String())
		time.Sleep(8 * time.Second)
		require.Len(t, cluster.FetchReport().SlowVoters, 1)
		// This server is no voter, so it gets no other request of the census's range of methods.
		arbiter := cluster.GetServer(cluster.ResolveTargets("g02s03")[0]).TransportServer
		countExchanges := func() int64 {
			return arbiter.GetTraffic(lineage.ExchangeEndpoint.Method, transport.SameGroupLink).ReceivedMessages +
				arbiter.GetTraffic(lineage.ExchangeEndpoint.Method, transport.CrossGroupLink).ReceivedMessages
		}
		startCount := countExchanges()
		for range 20 {
			require.NoError(t, deleteAbsentKey(t, cluster.Administrator, "key"))
		}
		require.Positive(t, startCount)
		require.LessOrEqual(t, countExchanges()-startCount, int64(3), "only the lease is renewed")
	})
}

func deleteAbsentKey(t *testing.T, lab *clustertest.Lab, key string) error {
	_, err := lab.OpenSession().Catalog.Delete(t.Context(), catalog.DeleteRequest{Bucket: clustertest.Bucket, Targets: []catalog.DeleteTarget{{Key: key}}})
	return err
}

func TestBacklogOfOneLabDelaysNoOtherAndReplacesNoVoter(t *testing.T) {
	if testing.Short() {
		t.Skip("takes CPU-minutes under the race detector")
	}
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		voters, leader := listVoters(t, cluster), cluster.WaitForLeader()
		heavy, light := cluster.NewLab(clustertest.LabOptions{}).OpenSession().Catalog, cluster.NewLab(clustertest.LabOptions{}).OpenSession().Catalog
		require.NoError(t, heavy.RecordScrubRequest(t.Context()))
		require.NoError(t, light.RecordScrubRequest(t.Context()))
		fault := memdisk.Fault{Operations: memdisk.Syncs, PathContains: consensus.DatabaseDirectoryName + "/", Delay: 500 * time.Millisecond}
		cluster.SetDiskFault(fault, clustertest.FormatTargets(voters...)...)
		var mutations sync.WaitGroup
		backlogStart := time.Now()
		for range 3500 {
			mutations.Go(func() { assert.NoError(t, heavy.RecordScrubRequest(t.Context())) })
		}
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		require.NoError(t, light.RecordScrubRequest(t.Context()))
		lightDuration := time.Since(startTime)
		mutations.Wait()
		t.Logf("the other lab waited %s, and the backlog took %s", lightDuration, time.Since(backlogStart))
		assert.Less(t, lightDuration, time.Since(backlogStart)/2)
		assert.Equal(t, voters, listVoters(t, cluster))
		assert.Equal(t, leader, cluster.WaitForLeader())
	})
}
