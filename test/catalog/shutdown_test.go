package catalog_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
)

// stopInSequence stops one server after another, g04 last.
func stopInSequence(cluster *clustertest.Cluster) {
	for _, server := range cluster.GetConfig().ListServers() {
		cluster.Stop(server.String())
		time.Sleep(time.Second)
	}
}

func TestCatalogSurvivesTheLossOfTheGroupThatStoppedLast(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		stopInSequence(cluster)
		cluster.Wipe("g04")
		cluster.Start("g00", "g01", "g02", "g03")
		requireKey(t, cluster, "old")
	})
}

func TestFailedJoinsLetNoMutationPassWhileOneGroupHoldsAQuorum(t *testing.T) {
	runWithOldVersion(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster, voters []string) {
		time.Sleep(time.Second)
		cluster.Kill(voters[:8]...)
		cluster.SetDiskFault(memdisk.Fault{PathContains: "/catalog/", Err: syscall.EACCES}, "g00", "g01", "g02", "g03")
		output, err := recoverCatalog(t, cluster, true)
		require.NoError(t, err, output)
		client := clienttest.Open(t, cluster, coset.Options{Timeout: 10 * time.Second})
		_, err = client.Put(t.Context(), bucket, "key", strings.NewReader("longer"), coset.PutOptions{})
		require.Error(t, err)
		require.Error(t, client.Delete(t.Context(), bucket, "key"))
		status, err := cluster.Session.Catalog.GetStatus(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, len("old"), status.Totals.LogicalBytes)
		cluster.SetDiskFault(memdisk.Fault{}, "all")
		putKey(t, cluster, "new")
	})
}
