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
	"github.com/tinmoor/coset/internal/topology"
)

func TestAccessErrorsOnAllServersEraseNothing(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EACCES, syscall.EMFILE} {
		t.Run(errno.Error(), func(t *testing.T) {
			t.Parallel()
			options := clustertest.Options{Timing: topology.Timing{ScrubInterval: 4 * time.Second}}
			clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
				client := clienttest.Open(t, cluster, coset.Options{})
				objects := clienttest.PutObjects(t, client, "key", 2, 5000)
				cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Reads, PathContains: sharePath + "/log-", Err: errno}, clustertest.AllServers)
				time.Sleep(25 * time.Second)
				if errno == syscall.EACCES {
					require.Regexp(t, `disk failed: g00s00 \(read \S+/log-\S+ permission denied`, formatFindings(cluster))
				}
				cluster.SetDiskFault(memdisk.Fault{}, clustertest.AllServers)
				cluster.WaitUntilHealthy()
				clienttest.RequireObjects(t, client, objects)
			})
		})
	}
}
