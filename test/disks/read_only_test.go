package disks

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
)

func TestFilesOnReadOnlyDisksAreNotCalledUnreadable(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "key", 1, 5000)
		cluster.WaitUntilHealthy()
		cluster.Kill("g00")
		cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Writes, PathContains: sharePath, Err: syscall.EROFS}, "g02s04", "g02s05", "g02s06", "g02s07")
		time.Sleep(15 * time.Second)
		clienttest.RequireObjects(t, client, objects)
		require.NotContains(t, formatFindings(cluster), "are unreadable")
		listRanks := func() (ranks []int) {
			for key, err := range filecheck.ListUnreadableKeys(t.Context(), cluster.Session, time.Minute) {
				require.NoError(t, err)
				require.False(t, key.IsLost())
				ranks = append(ranks, key.Rank, key.ClusterRank)
			}
			return ranks
		}
		require.Empty(t, listRanks())
		cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.AllOperations, PathContains: sharePath, Err: syscall.EACCES}, "g02s05", "g02s06", "g02s07")
		cluster.Kill("g02s08")
		require.Equal(t, []int{53, 53}, listRanks())
	})
}
