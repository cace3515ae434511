package disks

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/repair/scrub"
	"github.com/tinmoor/coset/internal/topology"
)

func TestScrubDuringMoveIsCompleteOnlyWithEveryShare(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{GroupCount: 6}, func(t *testing.T, cluster *clustertest.Cluster) {
		cluster.Kill("g05")
		time.Sleep(10 * time.Second)
		clienttest.PutObjects(t, clienttest.Open(t, cluster, coset.Options{}), "key", 1, 5000)
		cluster.Start("g05")
		cluster.WaitUntilHealthy()
		cluster.Kill("g02s07")
		// The move cannot store its shares yet.
		cluster.SetDiskFault(memdisk.Fault{PathContains: sharePath + "/log-", Err: syscall.EMFILE}, "g05")
		require.NoError(t, cluster.Session.Catalog.SetGroupState(t.Context(), 0, topology.GroupDraining))
		cluster.WaitUntil(time.Minute, "the move begins", func() bool { return cluster.FetchReport().Repair.MovingPlacementCount > 0 })
		time.Sleep(5 * time.Second)
		clusterMap, err := cluster.Session.Catalog.RefreshMap(t.Context())
		require.NoError(t, err)
		require.NoError(t, scrub.StartPasses(t.Context(), cluster.Session.Transport, clusterMap))
		time.Sleep(5 * time.Second)
		cluster.SetDiskFault(memdisk.Fault{}, "g05")
		time.Sleep(time.Minute)
		report := cluster.FetchReport()
		require.Zero(t, report.Repair.MovingPlacementCount)
		require.Zero(t, report.Scrub.CheckedAt)

		cluster.Start("g02s07")
		cluster.WaitUntil(5*time.Minute, "the pass is complete", func() bool {
			time.Sleep(5 * time.Second)
			return !cluster.FetchReport().Scrub.CheckedAt.IsZero()
		})
	})
}
