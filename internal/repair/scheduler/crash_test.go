package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// On these links a job of the full size takes longer than the time between two crashes.
func TestRebuildEndsWhileParticipantsKeepCrashing(t *testing.T) {
	if testing.Short() {
		t.Skip("takes CPU-minutes under the race detector")
	}
	t.Parallel()
	clustertest.Run(t, clustertest.Options{ConfigureCluster: repairtest.SelectSmallCode}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "key", 2, 25_000_000)
		cluster.SetZoneLinks(memnet.Link{BitsPerSecond: 20e6, Delay: 5 * time.Millisecond, QueueDelay: 100 * time.Millisecond})
		cluster.Wipe("g00")
		cluster.Start("g00")
		crashCount := 0
		for cluster.GetServer(getServer(0, 2)).Store.GetUsage().ShareCount < 2*int64(len(objects)) {
			time.Sleep(3 * time.Second)
			crashed := getServer(topology.GroupID(1+crashCount%4), uint8(1+crashCount%3)).String()
			cluster.Kill(crashed)
			cluster.Start(crashed)
			crashCount++
			require.Less(t, crashCount, 20, "no job ends between two crashes")
		}
		require.Greater(t, crashCount, 2)
		cluster.WaitUntilHealthy()
		clienttest.RequireObjects(t, client, objects)
	})
}
