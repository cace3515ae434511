package catalog_test

import (
	"bytes"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog/backup"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/topology"
)

func TestSpareServesAgainAfterARestoreFromBeforeItsTakeover(t *testing.T) {
	if testing.Short() {
		t.Skip("starts the cluster twice")
	}
	t.Parallel()
	options := clustertest.Options{SpareCount: 1, Timing: topology.Timing{GracePeriod: 10 * time.Second}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		f := &fixture{T: t, Cluster: cluster, client: clienttest.Open(t, cluster, coset.Options{}), contents: map[string][]byte{}}
		f.putObjects("first", "second")
		file, dead := f.writeBackup(), topology.ServerID{Group: 2, Slot: 14}
		f.Kill(dead.String())
		f.WaitUntilHealthy()

		var restoreFile bytes.Buffer
		restore, err := backup.WriteRestoreFile(f.Context(), f.Session, &restoreFile, bytes.NewReader(file), nil)
		require.NoError(t, err)
		require.NotContains(t, restore.Voters, dead, "a spare is no voter")
		f.Kill(clustertest.AllServers)
		for _, server := range f.GetConfig().ListServers() {
			require.NoError(t, f.GetDisk(server).GetFiles().RemoveAll(path.Join(clustertest.DataDirectory, consensus.DatabaseDirectoryName)))
		}
		installRestoreFile(t, cluster, restore.Voters, restoreFile.Bytes())
		machines := slices.DeleteFunc(f.ResolveTargets(clustertest.AllServers), func(id topology.ServerID) bool { return id == dead })
		f.Start(clustertest.FormatTargets(machines...)...)
		f.WaitUntilHealthy()
		require.Equal(t, topology.NewSpareID(2, 0), *f.FetchReport().FindServer(dead).Spare)
		f.requireContents()
	})
}

func TestRestoredVotersGetTheirSlotsBackFromSpares(t *testing.T) {
	if testing.Short() {
		t.Skip("starts the cluster twice")
	}
	options := clustertest.Options{SpareCount: 1, Timing: topology.Timing{GracePeriod: 10 * time.Second}}
	runWithOptions(t, options, func(t *testing.T, f *fixture) {
		primaries := []string{"g00s14", "g01s14", "g02s14", "g03s14", "g04s14"}
		countServingSpares := func() int {
			clusterMap, err := f.Session.Catalog.RefreshMap(f.Context())
			require.NoError(t, err)
			return len(clusterMap.CollectSpareHolders())
		}
		f.putObjects("kept", "deleted")
		// The primaries are voters, so they fail in two batches.
		for _, count := range []int{3, 5} {
			f.Kill(primaries[:count]...)
			f.waitUntil("the spares serve", func() bool { return countServingSpares() == count })
			f.WaitUntilHealthy()
		}
		file := f.writeBackup()
		f.Start(primaries...)
		f.waitUntil("the primaries serve", func() bool { return countServingSpares() == 0 })
		f.deleteObject("deleted")
		time.Sleep(10 * time.Second)

		f.restoreBackup(file)
		f.runCommand(0, "admin", "accept-lost-commits", "--confirm")
		f.requireContents()
		require.Contains(t, f.runCommand(4, "admin", "list-unreadable"), "lost keys: 1;", "five standbys cannot have rank k")
	})
}

// No server can become a voter, so the dead one stays. Its return must then restore the quorum.
func TestSpareTakesNoSlotOfAVoter(t *testing.T) {
	options := clustertest.Options{SpareCount: 1, Timing: topology.Timing{GracePeriod: 5 * time.Second}}
	runWithFirewall(t, options, func(t *testing.T, f *fixture, _ *firewall) {
		f.putObjects("key")
		voters, dead := listVoters(t, f.Cluster), findFollower(t, f.Cluster)
		candidates := slices.DeleteFunc(f.GetConfig().ListServers(), func(server topology.ServerID) bool { return slices.Contains(voters, server) })
		f.SetDiskFault(memdisk.Fault{PathContains: "/catalog/", Err: syscall.EACCES}, clustertest.FormatTargets(candidates...)...)
		f.Kill(dead.String())
		time.Sleep(15 * time.Second)
		others := slices.DeleteFunc(voters, func(voter topology.ServerID) bool { return voter.Group == dead.Group })
		f.Kill(clustertest.FormatTargets(others[:4]...)...)
		f.Launch(dead.String())
		require.NoError(t, f.client.CreateBucket(t.Context(), "other", coset.BucketOptions{}))
	})
}
