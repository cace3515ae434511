package object

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
)

func TestLockedVersionOutlastsItsPurge(t *testing.T) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := " --config=" + cluster.NewLab(clustertest.LabOptions{Name: "lab", Grants: "genomes:read+write"}).ConfigPath
		runCommand := func(exitCode int, command string) string {
			t.Helper()
			output, errorOutput := clitest.RunWithInput(t, exitCode, "", strings.Fields(command)...)
			return output + errorOutput
		}
		clitest.PutText(t, "clinical", "genomes/patient")
		until := time.Now().Add(30 * time.Second).UTC().Format(time.RFC3339)
		setRetention := "retention set genomes/patient --until " + until
		require.Contains(t, runCommand(base.ExitFailure, setRetention), "coset bucket versioning genomes on")
		runCommand(0, "bucket versioning genomes on")
		runCommand(base.ExitPermission, setRetention+lab)
		runCommand(base.ExitUsage, "retention set genomes/patient --until tomorrow")
		runCommand(base.ExitUsage, "retention set genomes/patient --until 1999-01-01")
		runCommand(base.ExitUsage, "bucket retention genomes --days 0")
		runCommand(base.ExitNotFound, "legal-hold on genomes/absent")
		id := strings.Fields(runCommand(0, setRetention))[1]
		require.Contains(t, runCommand(0, "stat --json genomes/patient"+lab), until)
		require.Contains(t, runCommand(0, "legal-hold ON genomes/patient"), "legal hold")

		runCommand(base.ExitFailure, "bucket versioning genomes off")
		require.Contains(t, runCommand(0, "rm --purge --dry-run genomes/patient"), "at the end of its lock")
		for _, command := range []string{
			"retention set genomes/patient --until " + time.Now().Add(10*time.Second).Format(time.RFC3339),
			"rewrite genomes/patient", "rm genomes/patient --version " + id, "rm --purge genomes/patient", "rm --purge -r --force --json genomes",
		} {
			require.Contains(t, runCommand(base.ExitPermission, command), id)
		}
		require.Contains(t, runCommand(base.ExitPermission, "get genomes/patient -"+lab), "was purged")
		clitest.PutText(t, "other", "genomes/sibling")
		directory := t.TempDir()
		runCommand(0, "get -r genomes "+directory+lab)
		require.Equal(t, map[string]string{"sibling": "other"}, clitest.ReadTree(t, directory))
		require.Contains(t, runCommand(0, "ls --versions --json genomes"), `"withdrawn"`)
		runCommand(base.ExitPermission, "cp genomes/patient genomes/copy")
		runCommand(base.ExitPermission, "mv genomes/patient genomes/copy")
		runCommand(0, "bucket create second")
		runCommand(base.ExitPermission, "cp genomes/patient second/copy")
		runCommand(0, "cp -r genomes second")
		require.Regexp(t, `^[^\n]*sibling\n$`, runCommand(0, "ls second"))
		require.Equal(t, "clinical", runCommand(0, "get genomes/patient -"))
		runCommand(0, "rm genomes/patient")
		version := " --version " + id
		runCommand(base.ExitNotFound, "undelete genomes/patient")
		runCommand(base.ExitPermission, "get genomes/patient -"+version+lab)
		require.Equal(t, "clinical", runCommand(0, "get genomes/patient -"+version))

		runCommand(0, "legal-hold off genomes/patient"+version)
		time.Sleep(5 * time.Second)
		runCommand(0, "get genomes/patient -"+version)
		time.Sleep(30 * time.Second)
		runCommand(base.ExitNotFound, "get genomes/patient -"+version)
		require.Contains(t, runCommand(0, "rm --purge genomes/patient"), "confirmed by all")

		runCommand(0, "bucket retention genomes --years 10")
		require.Equal(t, "compliance:10y\n", runCommand(0, "bucket retention genomes"))
		clitest.PutText(t, "next", "genomes/next", strings.TrimSpace(lab))
		require.Contains(t, runCommand(0, "stat genomes/next"), "compliance retention until "+time.Now().AddDate(10, 0, 0).UTC().Format(time.DateOnly))
	})
}
