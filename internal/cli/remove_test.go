package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/bubble"
)

// runOnVirtualCluster runs test in virtual time, with commands that reach its cluster as an administrator.
func runOnVirtualCluster(t *testing.T, test func(*testing.T, *clustertest.Cluster)) {
	runOnClusterWith(t, clustertest.Options{}, test)
}

func runOnClusterWith(t *testing.T, options clustertest.Options, test func(*testing.T, *clustertest.Cluster)) {
	bubble.Isolate(t)
	clustertest.Run(t, options, func(t *testing.T, cluster *clustertest.Cluster) {
		t.Setenv(configVariable, cluster.Administrator.ConfigPath)
		clusterDialContext = cluster.Administrator.DialContext
		test(t, cluster)
	})
}

func TestRemoveGuards(t *testing.T) {
	runOnVirtualCluster(t, func(t *testing.T, _ *clustertest.Cluster) {
		for _, key := range []string{"a", "a/b", "ab"} {
			runWithInput(t, exitSuccess, "data", "put", "-", "genomes/"+key)
		}
		listing := runSuccessfully(t, "ls", "genomes")
		for _, path := range []string{"genomes", "genomes/"} {
			_, stderr := runWithInput(t, exitUsage, "", "rm", "-r", path)
			require.Contains(t, stderr, "--force")
		}
		require.Equal(t, "would delete genomes/a\nwould delete genomes/a/b\n", runSuccessfully(t, "rm", "-r", "--dry-run", "genomes/a"))
		require.Equal(t, "would delete genomes/ab\n", runSuccessfully(t, "rm", "--dry-run", "genomes/ab"))
		runWithInput(t, exitNotFound, "", "rm", "--dry-run", "genomes/b")
		runSuccessfully(t, "rm", "-r", "--dry-run", "--force", "genomes")
		require.Equal(t, listing, runSuccessfully(t, "ls", "genomes"))
		runSuccessfully(t, "rm", "-r", "--force", "genomes/")
		require.Empty(t, runSuccessfully(t, "ls", "genomes"))
	})
}
