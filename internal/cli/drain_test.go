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
