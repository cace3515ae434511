package catalog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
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
