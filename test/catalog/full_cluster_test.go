package catalog_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

// killGroupPlusTwoVoters spares the group of spared.
func killGroupPlusTwoVoters(t *testing.T, cluster *clustertest.Cluster, spared topology.ServerID) {
	group := (spared.Group + 1) % 5
	others := slices.DeleteFunc(listVoters(t, cluster), func(voter topology.ServerID) bool { return voter.Group == group || voter.Group == spared.Group })
	cluster.Kill(append(clustertest.FormatTargets(others[:2]...), group.String())...)
}

func TestFullClusterReplacesADeadVoterIfTheCatalogFits(t *testing.T) {
	t.Parallel()
	const reservedBytes = 1 << 30
	options := clustertest.Options{ConfigureServer: func(_ topology.ServerID, settings *config.Server, _ *server.Options) {
		settings.ReservedSpace = reservedBytes
	}}
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		objects := clienttest.PutObjects(t, client, "key", 1, 5000)
		// Compaction needs the first half of the reserve, so no server has room.
		cluster.SetFreeBytes(reservedBytes/2, "all")
		time.Sleep(5 * time.Second)
		voters, dead := listVoters(t, cluster), findFollower(t, cluster)
		cluster.Kill(dead.String())
		time.Sleep(6 * time.Second)
		require.Equal(t, voters, listVoters(t, cluster))

		cluster.SetFreeBytes(reservedBytes*9/10, "all")
		cluster.WaitUntil(time.Minute, "the dead voter is replaced", func() bool { return !slices.Contains(listVoters(t, cluster), dead) })
		// A second change returns to 10 voters, unless only the other groups had reported their space before the first.
		time.Sleep(5 * time.Second)
		killGroupPlusTwoVoters(t, cluster, dead)
		clienttest.RequireObjects(t, client, objects)
	})
}

// enlargeCatalog adds delete markers with long keys, about 13 MB of tables.
func enlargeCatalog(t *testing.T, cluster *clustertest.Cluster) {
	const keyLength, deleteMarkerCount = 900, 7000
	versioning := catalog.ConfigureBucketRequest{Name: bucket, Versioning: new(catalog.VersioningEnabled)}
	require.NoError(t, cluster.Session.Catalog.ConfigureBucket(t.Context(), versioning))
	deletions := make([]coset.Deletion, deleteMarkerCount)
	for index := range deletions {
		deletions[index].Key = hex.EncodeToString(clienttest.GenerateData(fmt.Sprint(index), keyLength/2))
	}
	client := clienttest.Open(t, cluster, coset.Options{})
	for batch := range slices.Chunk(deletions, catalog.MaxListLimit) {
		_, err := client.DeleteObjects(t.Context(), bucket, batch)
		require.NoError(t, err)
	}
}

// smallDiskFS reports a disk of totalBytes.
type smallDiskFS struct {
	vfs.FS
	totalBytes uint64
}

func (f smallDiskFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	availableBytes := min(usage.AvailBytes, f.totalBytes)
	return vfs.DiskUsage{AvailBytes: availableBytes, TotalBytes: f.totalBytes, UsedBytes: f.totalBytes - availableBytes}, err
}

// A voter of this catalog needs more than 5% of a disk.
func TestFullClusterWithALargeCatalogReplacesADeadVoterAtDefaultSettings(t *testing.T) {
	const diskBytes = 512 << 20
	options := clustertest.Options{ConfigureServer: func(_ topology.ServerID, _ *config.Server, options *server.Options) {
		options.FS = smallDiskFS{options.FS, diskBytes}
	}}
	runWithOldVersion(t, options, func(t *testing.T, cluster *clustertest.Cluster, _ []string) {
		enlargeCatalog(t, cluster)
		time.Sleep(15 * time.Second)
		for _, id := range cluster.GetConfig().ListServers() {
			cluster.SetFreeBytes(cluster.GetServer(id).Store.GetMonitor().GetSpace().ReservedBytes-1, id.String())
		}
		time.Sleep(3 * time.Second)
		dead := findFollower(t, cluster)
		cluster.Kill(dead.String())
		cluster.WaitUntil(10*time.Second, "the dead voter is replaced", func() bool { return !slices.Contains(listVoters(t, cluster), dead) })
	})
}
