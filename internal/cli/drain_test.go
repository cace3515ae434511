package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
)

func TestDrainIsRepeatableWithoutAReceiver(t *testing.T) {
	if testing.Short() {
		t.Skip("moves placements")
	}
	runOnClusterWith(t, clustertest.Options{GroupCount: 6}, func(t *testing.T, cluster *clustertest.Cluster) {
		putText(t, "data", "genomes/file")
		runWithInput(t, exitSuccess, "", "admin", "drain", "g00")
		cluster.Partition("g05s01", "g05s02")
		output, _ := runWithInput(t, exitSuccess, "", "admin", "drain", "g00")
		require.Contains(t, output, "no other group")
		require.Contains(t, output, "--receipt")
	})
}

// Local repair gives the returning server unverified shares, whose verification would otherwise wait for 39 minutes.
func TestDrainEndsAfterANewServerReturns(t *testing.T) {
	if testing.Short() {
		t.Skip("moves placements")
	}
	runOnClusterWith(t, clustertest.Options{GroupCount: 6}, func(t *testing.T, cluster *clustertest.Cluster) {
		runWithInput(t, exitSuccess, "", "admin", "drain", "g05")
		putText(t, "data", "genomes/file")
		cluster.WaitUntilHealthy()
		runSuccessfully(t, "admin", "drain", "g05", "--cancel")
		cluster.Kill("g05s03")
		_, progress := runWithInput(t, exitRefused, "", "admin", "drain", "g00")
		require.Contains(t, progress, "on g00s03 until")
		cluster.Start("g05s03")
		output, _ := runWithInput(t, exitSuccess, "", "admin", "drain", "g00")
		require.Contains(t, output, "can be wiped")
	})
}
