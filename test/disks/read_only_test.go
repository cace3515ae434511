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
	})
}
