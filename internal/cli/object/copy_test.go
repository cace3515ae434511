package object

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
)

func TestCopyAndMoveSelectTheirKeys(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, _ *clustertest.Cluster) {
		for _, key := range []string{"run/a", "run/sub/é b", "runs/c"} {
			clitest.RunWithInput(t, base.ExitSuccess, key, "put", "-", "genomes/"+key)
		}
		clitest.RunSuccessfully(t, "mv", "-r", "genomes/run", "genomes/done")
		clitest.RunSuccessfully(t, "cp", "genomes/runs/c", "genomes")
		clitest.RunSuccessfully(t, "bucket", "create", "other")
		clitest.RunSuccessfully(t, "cp", "-r", "genomes", "other/all")
		for path, expected := range map[string]string{
			"genomes/done/a": "run/a", "genomes/done/sub/é b": "run/sub/é b", "genomes/runs/c": "runs/c", "genomes/c": "runs/c", "other/all/done/a": "run/a",
		} {
			require.Equal(t, expected, clitest.RunSuccessfully(t, "get", path, "-"))
		}
		clitest.RunWithInput(t, base.ExitNotFound, "", "mv", "genomes/run/a", "genomes/x")
		clitest.RunWithInput(t, base.ExitNotFound, "", "mv", "-r", "genomes/run", "genomes/x")
		for _, arguments := range [][]string{
			{"mv", "genomes/c", "genomes/"}, {"mv", "genomes", "genomes/x"}, {"mv", "-r", "genomes/done", "genomes/done/sub"}, {"cp", "-r", "genomes/done/sub", "genomes/done"},
		} {
			clitest.RunWithInput(t, base.ExitUsage, "", arguments...)
		}
	})
}
