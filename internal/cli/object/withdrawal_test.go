package object

import (
	"io"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// runPurgeList purges the lines of list, requires exitCode and returns both outputs.
func runPurgeList(t *testing.T, exitCode int, list string, flags ...string) string {
	t.Helper()
	require.NoError(t, os.WriteFile("keys", []byte(list), 0o600))
	stdout, stderr := clitest.RunWithInput(t, exitCode, "", append([]string{"rm", "--purge", "--keys-from", "keys"}, flags...)...)
	return stdout + stderr
}

func runInEmptyDirectory(t *testing.T, test func(*testing.T, *clustertest.Cluster)) {
	clitest.RunOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		t.Chdir(t.TempDir())
		test(t, cluster)
	})
}

func TestPurgeListRefusesEveryAmbiguousLine(t *testing.T) {
	clitest.RunCases(t, func(t *testing.T) {
		clitest.PutText(t, "data", "genomes/p17")
		clitest.PutText(t, "data", "genomes/p17 ")
		for _, ending := range []string{" ", "  \t", " \u00a0"} {
			require.Contains(t, runPurgeList(t, base.ExitUsage, "\ufeffgenomes/p17\r\n\r\ngenomes/p17"+ending+"\r\n"), "line 3 ends in white space")
		}
		runPurgeList(t, base.ExitUsage, "genomes/p17"+strings.Repeat("\n", maxKeyListSize))
		clitest.RunSuccessfully(t, "stat", "genomes/p17")
		// Exit code 3 means that the other keys are purged.
		runPurgeList(t, base.ExitNotFound, "genoms/p17 \ngenomes/p17\n")
		clitest.RunWithInput(t, base.ExitNotFound, "", "stat", "genomes/p17")
	})
}

func TestDeniedKeyDecidesTheExitCodeOfAPurgeList(t *testing.T) {
	runInEmptyDirectory(t, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Name: "lab", Grants: "genomes:read+write"})
		for _, list := range []string{"genomes/absent\nresults/p17\n", "results/p17\ngenomes/absent\n"} {
			runPurgeList(t, base.ExitPermission, list, "--config", lab.ConfigPath)
		}
	})
}

func TestDryRunFailsIfItsOutputFails(t *testing.T) {
	clitest.RunCases(t, func(t *testing.T) {
		clitest.PutText(t, "data", "genomes/run/p17")
		reader, closedPipe := io.Pipe()
		require.NoError(t, reader.Close())
		for _, command := range []string{"rm --dry-run genomes/run/p17", "rm -r --dry-run genomes/run", "rm -r --purge --dry-run genomes"} {
			exitCode := clitest.RunCommand(base.WithDialContext(t.Context(), clitest.ClusterDialContext), strings.Fields(command), nil, closedPipe, io.Discard)
			require.Equal(t, base.ExitFailure, exitCode, command)
		}
	})
}

func TestSyncRefusesKeyWhosePurgeFoundNothing(t *testing.T) {
	clitest.RunCases(t, func(t *testing.T) {
		clitest.WriteFile(t, "run/p17", "genome", time.Now())
		for range 2 {
			require.Contains(t, runPurgeList(t, base.ExitNotFound, "genomes/run/p17"), "line 1: genomes/run/p17", "a mistyped line must not pass")
		}
		for _, flag := range []string{"--dry-run", "--update"} {
			_, stderr := clitest.RunWithInput(t, base.ExitFailure, "", "sync", flag, "./run", "genomes/run")
			require.Contains(t, stderr, "the key was purged at")
		}
		options := coset.PutOptions{Conditions: coset.Conditions{IfNotPurged: true}}
		_, err := clitest.OpenClient(t).Put(t.Context(), "genomes", "run/p17", strings.NewReader(""), options)
		require.ErrorIs(t, err, coset.ErrPrecondition)

		clitest.PutText(t, "genome", "genomes/run/p17")
		clitest.RunSuccessfully(t, "rm", "genomes/run/p17")
		clitest.RunSuccessfully(t, "sync", "./run", "genomes/run")
	})
}

func TestUnconfirmedPurgeNeverExitsWithCode3(t *testing.T) {
	runInEmptyDirectory(t, func(t *testing.T, cluster *clustertest.Cluster) {
		clitest.RunSuccessfully(t, "bucket", "create", "study")
		clitest.PutText(t, "data", "study/p17")
		clitest.PutText(t, "data", "study/p18")
		var ids []segment.ID
		for _, key := range []string{"p17", "p18"} {
			ids = append(ids, clitest.LookUpBucketSegment(t, cluster, "study", key))
		}
		cluster.Kill("g03s07")
		runPurgeList(t, base.ExitRefused, "study/p17", "--timeout=5s")
		require.Equal(t, "would confirm an unconfirmed purge: study/p17\n", runPurgeList(t, base.ExitSuccess, "study/p17", "--dry-run"))
		clitest.RunSuccessfully(t, "rm", "study/p18")
		clitest.RunSuccessfully(t, "bucket", "delete", "study")
		require.Contains(t, runPurgeList(t, base.ExitRefused, "study/p17", "--timeout=5s"), "unconfirmed: g03s07")
		runPurgeList(t, base.ExitRefused, "forgotten/p17", "--timeout=5s")

		cluster.Launch("g03s07")
		output := runPurgeList(t, base.ExitSuccess, "study/p17\nstudy/p18")
		require.Contains(t, output, "segments: 1 of study/p17")
		require.Contains(t, output, "segments: 1 of study/p18")
		requireErased(t, cluster, ids...)
		runPurgeList(t, base.ExitNotFound, "study/p17")
		clitest.RunWithInput(t, base.ExitNotFound, "", "ls", "study")
	})
}

func TestPurgeRevealsNoNameWithoutTheReadGrant(t *testing.T) {
	runInEmptyDirectory(t, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Name: "lab", Grants: "genomes:write"})
		clitest.PutText(t, "data", "genomes/run")
		clitest.PutText(t, "data", "genomes/run/p17")
		clitest.RunWithInput(t, base.ExitPermission, "", "--config", lab.ConfigPath, "rm", "-r", "--purge", "--json", "genomes/run")
		clitest.RunSuccessfully(t, "stat", "genomes/run/p17")
		require.Contains(t, clitest.RunSuccessfully(t, "--config", lab.ConfigPath, "rm", "--purge", "genomes/run"), "removed: 1 versions")
		client, err := coset.Open(t.Context(), lab.ConfigPath, coset.Options{DialContext: clitest.ClusterDialContext})
		require.NoError(t, err)
		defer client.Close()
		_, err = client.ListUnconfirmedPurges(t.Context(), "genomes", "", coset.PurgeOptions{Recursive: true})
		require.ErrorIs(t, err, coset.ErrPermission)
	})
}

// filterAsDocumented applies the sed expression of step 1 in the manual's "Withdraw a patient" to the output of a dry run.
func filterAsDocumented(t *testing.T, manual []byte, dryRun string) string {
	expression := regexp.MustCompile(`--dry-run "\$bucket" \| sed -n '([^']*)'`).FindSubmatch(manual)
	require.NotNil(t, expression)
	sed := exec.Command("sed", "-n", string(expression[1]))
	sed.Stdin = strings.NewReader(dryRun)
	output, err := sed.Output()
	require.NoError(t, err)
	return string(output)
}

func TestDocumentedWithdrawalFindsEveryKindOfKey(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/labs.md")
	require.NoError(t, err)
	runInEmptyDirectory(t, func(t *testing.T, cluster *clustertest.Cluster) {
		clitest.RunSuccessfully(t, "bucket", "create", "locked")
		clitest.RunSuccessfully(t, "bucket", "versioning", "locked", "on")
		for _, path := range []string{"genomes/17: a", "genomes/17\nb", "genomes/17 ", "genomes/\"17\"", "genomes/#17é", "genomes/moved-17", "locked/dated-17", "locked/held-17"} {
			clitest.PutText(t, "genome", path)
		}
		clitest.RunSuccessfully(t, "retention", "set", "locked/dated-17", "--until", "2137-01-31")
		clitest.RunSuccessfully(t, "legal-hold", "on", "locked/held-17")
		clitest.RunSuccessfully(t, "mv", "genomes/moved-17", "locked/renamed")
		clitest.RunSuccessfully(t, "cp", "locked/dated-17", "genomes/copied")
		time.Sleep(2 * clitest.OpenClient(t).GetRetention())

		list := filterAsDocumented(t, manual, clitest.RunSuccessfully(t, "rm", "-r", "--purge", "--dry-run", "genomes"))
		require.Equal(t, 6, strings.Count(list, "\n"), list)
		lab := cluster.NewLab(clustertest.LabOptions{Name: "lab", Grants: "genomes:read+write"})
		output := runPurgeList(t, base.ExitFailure, list, "--config", lab.ConfigPath)
		require.Equal(t, 5, strings.Count(output, "erasure: confirmed"), output)
		require.Contains(t, output, "not erased: the copy of genomes/moved-17 in a bucket that you may not read")
		require.NotContains(t, output, "renamed")
		require.Contains(t, runPurgeList(t, base.ExitFailure, "genomes/moved-17"), "not erased: the copy of genomes/moved-17 in locked/renamed")
		require.NotContains(t, runPurgeList(t, base.ExitSuccess, "genomes/moved-17\nlocked/renamed"), "NOT confirmed")

		list = filterAsDocumented(t, manual, clitest.RunSuccessfully(t, "rm", "-r", "--purge", "--dry-run", "locked"))
		require.Equal(t, "locked/dated-17\nlocked/held-17\n", list)
		output = runPurgeList(t, base.ExitPermission, list)
		require.Contains(t, output, "not erased: the copy of locked/dated-17 in genomes/copied")
		require.NotContains(t, output, "shares\n", "a withdrawn version is no copy of itself")
		runPurgeList(t, base.ExitSuccess, "genomes/copied")
		require.Empty(t, clitest.RunSuccessfully(t, "ls", "genomes")+clitest.RunSuccessfully(t, "ls", "locked"))
	})
}
