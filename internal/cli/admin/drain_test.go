package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
)

func TestDrainIsRepeatableWithoutAReceiver(t *testing.T) {
	if testing.Short() {
		t.Skip("moves placements")
	}
	clitest.RunOnClusterWith(t, clustertest.Options{GroupCount: 6}, func(t *testing.T, cluster *clustertest.Cluster) {
		clitest.PutText(t, "data", "genomes/file")
		clitest.RunWithInput(t, base.ExitSuccess, "", "admin", "drain", "g00")
		cluster.Partition("g05s01", "g05s02")
		output, _ := clitest.RunWithInput(t, base.ExitSuccess, "", "admin", "drain", "g00")
		require.Contains(t, output, "no other group")
		require.Contains(t, output, "--receipt")
	})
}

// Local repair gives the returning server unverified shares, whose verification would otherwise wait for 39 minutes.
func TestDrainEndsAfterANewServerReturns(t *testing.T) {
	if testing.Short() {
		t.Skip("moves placements")
	}
	clitest.RunOnClusterWith(t, clustertest.Options{GroupCount: 6}, func(t *testing.T, cluster *clustertest.Cluster) {
		clitest.RunWithInput(t, base.ExitSuccess, "", "admin", "drain", "g05")
		clitest.PutText(t, "data", "genomes/file")
		cluster.WaitUntilHealthy()
		clitest.RunSuccessfully(t, "admin", "drain", "g05", "--cancel")
		cluster.Kill("g05s03")
		_, progress := clitest.RunWithInput(t, base.ExitRefused, "", "admin", "drain", "g00")
		require.Contains(t, progress, "on g00s03 until")
		cluster.Start("g05s03")
		output, _ := clitest.RunWithInput(t, base.ExitSuccess, "", "admin", "drain", "g00")
		require.Contains(t, output, "can be wiped")
	})
}
