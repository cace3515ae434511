package object

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
)

func TestRemoveGuards(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, _ *clustertest.Cluster) {
		for _, key := range []string{"a", "a/b", "ab"} {
			clitest.RunWithInput(t, base.ExitSuccess, "data", "put", "-", "genomes/"+key)
		}
		listing := clitest.RunSuccessfully(t, "ls", "genomes")
		for _, path := range []string{"genomes", "genomes/"} {
			_, stderr := clitest.RunWithInput(t, base.ExitUsage, "", "rm", "-r", path)
			require.Contains(t, stderr, "--force")
		}
		require.Equal(t, "would delete genomes/a\nwould delete genomes/a/b\n", clitest.RunSuccessfully(t, "rm", "-r", "--dry-run", "genomes/a"))
		require.Equal(t, "would delete genomes/ab\n", clitest.RunSuccessfully(t, "rm", "--dry-run", "genomes/ab"))
		clitest.RunWithInput(t, base.ExitNotFound, "", "rm", "--dry-run", "genomes/b")
		clitest.RunSuccessfully(t, "rm", "-r", "--dry-run", "--force", "genomes")
		require.Equal(t, listing, clitest.RunSuccessfully(t, "ls", "genomes"))
		clitest.RunSuccessfully(t, "rm", "-r", "--force", "genomes/")
		require.Empty(t, clitest.RunSuccessfully(t, "ls", "genomes"))
	})
}
