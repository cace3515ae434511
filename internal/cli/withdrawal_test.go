package cli

import (
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// runPurgeList purges the lines of list, requires exitCode and returns both outputs.
func runPurgeList(t *testing.T, exitCode int, list string, flags ...string) string {
	t.Helper()
	require.NoError(t, os.WriteFile("keys", []byte(list), 0o600))
	stdout, stderr := runWithInput(t, exitCode, "", append([]string{"rm", "--purge", "--keys-from", "keys"}, flags...)...)
	return stdout + stderr
}

func runInEmptyDirectory(t *testing.T, test func(*testing.T, *clustertest.Cluster)) {
	runOnVirtualCluster(t, func(t *testing.T, cluster *clustertest.Cluster) {
		t.Chdir(t.TempDir())
		test(t, cluster)
	})
}

func TestPurgeListRefusesEveryAmbiguousLine(t *testing.T) {
	runCases(t, func(t *testing.T) {
		putText(t, "data", "genomes/p17")
		putText(t, "data", "genomes/p17 ")
		for _, ending := range []string{" ", "  \t", " \u00a0"} {
			require.Contains(t, runPurgeList(t, exitUsage, "\ufeffgenomes/p17\r\n\r\ngenomes/p17"+ending+"\r\n"), "line 3 ends in white space")
		}
		runPurgeList(t, exitUsage, "genomes/p17"+strings.Repeat("\n", maxKeyListSize))
		runSuccessfully(t, "stat", "genomes/p17")
		// Exit code 3 means that the other keys are purged.
		runPurgeList(t, exitNotFound, "genoms/p17 \ngenomes/p17\n")
		runWithInput(t, exitNotFound, "", "stat", "genomes/p17")
	})
}

func TestDeniedKeyDecidesTheExitCodeOfAPurgeList(t *testing.T) {
	runInEmptyDirectory(t, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Name: "lab", Grants: "genomes:read+write"})
		for _, list := range []string{"genomes/absent\nresults/p17\n", "results/p17\ngenomes/absent\n"} {
			runPurgeList(t, exitPermission, list, "--config", lab.ConfigPath)
		}
	})
}

func TestDryRunFailsIfItsOutputFails(t *testing.T) {
	runCases(t, func(t *testing.T) {
		putText(t, "data", "genomes/run/p17")
		reader, closedPipe := io.Pipe()
		require.NoError(t, reader.Close())
		for _, command := range []string{"rm --dry-run genomes/run/p17", "rm -r --dry-run genomes/run", "rm -r --purge --dry-run genomes"} {
			exitCode := RunCommand(WithDialContext(t.Context(), clusterDialContext), strings.Fields(command), nil, closedPipe, io.Discard)
			require.Equal(t, exitFailure, exitCode, command)
		}
	})
}

func TestSyncRefusesKeyWhosePurgeFoundNothing(t *testing.T) {
	runCases(t, func(t *testing.T) {
		writeTestFile(t, "run/p17", "genome", time.Now())
		for range 2 {
			require.Contains(t, runPurgeList(t, exitNotFound, "genomes/run/p17"), "line 1: genomes/run/p17", "a mistyped line must not pass")
		}
		for _, flag := range []string{"--dry-run", "--update"} {
			_, stderr := runWithInput(t, exitFailure, "", "sync", flag, "./run", "genomes/run")
			require.Contains(t, stderr, "the key was purged at")
		}
		options := coset.PutOptions{Conditions: coset.Conditions{IfNotPurged: true}}
		_, err := openTestClient(t).Put(t.Context(), "genomes", "run/p17", strings.NewReader(""), options)
		require.ErrorIs(t, err, coset.ErrPrecondition)

		putText(t, "genome", "genomes/run/p17")
		runSuccessfully(t, "rm", "genomes/run/p17")
		runSuccessfully(t, "sync", "./run", "genomes/run")
	})
}

func TestUnconfirmedPurgeNeverExitsWithCode3(t *testing.T) {
	runInEmptyDirectory(t, func(t *testing.T, cluster *clustertest.Cluster) {
		runSuccessfully(t, "bucket", "create", "study")
		putText(t, "data", "study/p17")
		putText(t, "data", "study/p18")
		var ids []segment.ID
		for _, key := range []string{"p17", "p18"} {
			ids = append(ids, lookUpBucketSegment(t, cluster, "study", key))
		}
		cluster.Kill("g03s07")
		runPurgeList(t, exitRefused, "study/p17", "--timeout=5s")
		require.Equal(t, "would confirm an unconfirmed purge: study/p17\n", runPurgeList(t, exitSuccess, "study/p17", "--dry-run"))
		runSuccessfully(t, "rm", "study/p18")
		runSuccessfully(t, "bucket", "delete", "study")
		require.Contains(t, runPurgeList(t, exitRefused, "study/p17", "--timeout=5s"), "unconfirmed: g03s07")
		runPurgeList(t, exitRefused, "forgotten/p17", "--timeout=5s")

		cluster.Launch("g03s07")
		output := runPurgeList(t, exitSuccess, "study/p17\nstudy/p18")
		require.Contains(t, output, "segments: 1 of study/p17")
		require.Contains(t, output, "segments: 1 of study/p18")
		requireErased(t, cluster, ids...)
		runPurgeList(t, exitNotFound, "study/p17")
		runWithInput(t, exitNotFound, "", "ls", "study")
	})
}

func TestPurgeRevealsNoNameWithoutTheReadGrant(t *testing.T) {
	runInEmptyDirectory(t, func(t *testing.T, cluster *clustertest.Cluster) {
		lab := cluster.NewLab(clustertest.LabOptions{Name: "lab", Grants: "genomes:write"})
		putText(t, "data", "genomes/run")
		putText(t, "data", "genomes/run/p17")
		runWithInput(t, exitPermission, "", "--config", lab.ConfigPath, "rm", "-r", "--purge", "--json", "genomes/run")
		runSuccessfully(t, "stat", "genomes/run/p17")
		require.Contains(t, runSuccessfully(t, "--config", lab.ConfigPath, "rm", "--purge", "genomes/run"), "removed: 1 versions")
		client, err := coset.Open(t.Context(), lab.ConfigPath, coset.Options{DialContext: clusterDialContext})
		require.NoError(t, err)
		defer client.Close()
		_, err = client.ListUnconfirmedPurges(t.Context(), "genomes", "", coset.PurgeOptions{Recursive: true})
		require.ErrorIs(t, err, coset.ErrPermission)
	})
}
