package disks

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog/backup"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

func TestServerRefusesDirectoryOfAnotherCluster(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, first *clustertest.Cluster) {
		second := clustertest.New(t, clustertest.Options{})
		second.RollBackDisks(first.CopyDisks("g01s07"))
		second.Launch("g01s07")
		time.Sleep(time.Second)
		failure := second.GetFailure(second.ResolveTargets("g01s07")[0])
		require.ErrorIs(t, failure, errcode.ErrConfig)
		require.ErrorContains(t, failure, "holds the shares of cluster "+first.GetConfig().ClusterID)
	})
}

func backUpCatalog(t *testing.T, cluster *clustertest.Cluster) []byte {
	var file bytes.Buffer
	_, err := backup.Write(t.Context(), cluster.Session, &file, time.Minute)
	require.NoError(t, err)
	return file.Bytes()
}

// restoreCatalog replaces the databases of the initial voters by a backup, and starts all servers.
func restoreCatalog(t *testing.T, cluster *clustertest.Cluster, file []byte) {
	voters := cluster.GetConfig().InitialVoters
	const databasePath = clustertest.DataDirectory + "/" + consensus.DatabaseDirectoryName
	for _, id := range cluster.GetConfig().ListServers() {
		if _, err := cluster.GetDisk(id).GetFiles().Stat(databasePath); err == nil {
			cluster.Kill(id.String())
			require.NoError(t, cluster.GetDisk(id).GetFiles().RemoveAll(databasePath))
		}
	}
	cluster.Launch(clustertest.AllServers)
	time.Sleep(5 * time.Second)
	var restoreFile bytes.Buffer
	_, err := backup.WriteRestoreFile(t.Context(), cluster.Session, &restoreFile, bytes.NewReader(file), voters)
	require.NoError(t, err)
	cluster.Kill(clustertest.FormatTargets(voters...)...)
	for _, id := range voters {
		output, err := cluster.GetDisk(id).GetFiles().Create(clustertest.DataDirectory+"/"+consensus.RestoreFileName, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = output.Write(bytes.Clone(restoreFile.Bytes()))
		require.NoError(t, errors.Join(err, output.Close()))
	}
	cluster.Start(clustertest.AllServers)
}

func TestEmptyCatalogErasesNoShare(t *testing.T) {
	for _, otherServers := range []string{"reachable", "stopped", "partitioned"} {
		t.Run(otherServers, func(t *testing.T) {
			t.Parallel()
			options := clustertest.Options{Timing: topology.Timing{Retention: 2 * time.Second, SweepInterval: 10 * time.Second}}
			clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
				objects := clienttest.PutObjects(t, clienttest.Open(t, cluster, coset.Options{}), "key", 2, 5000)
				cluster.WaitUntilHealthy()
				file, voters := backUpCatalog(t, cluster), cluster.GetConfig().InitialVoters
				others := slices.DeleteFunc(cluster.GetConfig().ListServers(), func(id topology.ServerID) bool { return slices.Contains(voters, id) })
				// Three of them are checked after they have met the empty catalog.
				cluster.Kill(clustertest.FormatTargets(others[3:]...)...)
				if others = others[:3]; otherServers == "partitioned" {
					cluster.Partition(clustertest.FormatTargets(others...)...)
				} else if otherServers != "reachable" {
					cluster.Kill(clustertest.FormatTargets(others...)...)
				}
				reinstallVoters(t, cluster)
				cluster.Heal()
				if otherServers != "reachable" {
					cluster.Launch(clustertest.AllServers) // The empty catalog serves its map only with a lease.
				}
				time.Sleep(45 * time.Second)
				for _, id := range others {
					require.EqualValues(t, len(objects), cluster.GetServer(id).Store.GetUsage().ShareCount, "server %s", id)
					if otherServers == "stopped" {
						require.ErrorContains(t, cluster.GetServer(id).Store.CheckHealth(), "the shares belong to the catalog with origin")
					}
				}
				if otherServers == "reachable" {
					require.False(t, isCatalogServing(t, cluster), "the empty catalog serves")
				}
				if otherServers == "stopped" {
					restoreCatalog(t, cluster, file)
					cluster.WaitUntilHealthy()
					clienttest.RequireObjects(t, clienttest.Open(t, cluster, coset.Options{}), objects)
				}
			})
		})
	}
}

// reinstallVoters starts the initial voters with empty disks and the bootstrap file, and waits for their election.
func reinstallVoters(t *testing.T, cluster *clustertest.Cluster) {
	voters := cluster.GetConfig().InitialVoters
	cluster.Wipe(clustertest.FormatTargets(voters...)...)
	for _, id := range voters {
		require.NoError(t, cluster.GetDisk(id).CreateDirectory(clustertest.DataDirectory, consensus.BootstrapFileName))
	}
	cluster.Launch(clustertest.FormatTargets(voters...)...)
	time.Sleep(15 * time.Second)
}

func TestVotersAloneBootstrapNoCatalog(t *testing.T) {
	t.Parallel()
	var isReinstalled atomic.Bool
	options := clustertest.Options{ConfigureServer: func(_ topology.ServerID, _ *config.Server, options *server.Options) {
		options.SkipsBootstrapQuorum = !isReinstalled.Load()
	}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		clienttest.PutObjects(t, clienttest.Open(t, cluster, coset.Options{}), "key", 1, 5000)
		cluster.Kill(clustertest.AllServers)
		isReinstalled.Store(true)
		reinstallVoters(t, cluster)
		require.False(t, isCatalogServing(t, cluster))
	})
}

func isCatalogServing(t *testing.T, cluster *clustertest.Cluster) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := cluster.Administrator.OpenSession().Catalog.GetMap(ctx)
	return err == nil
}
