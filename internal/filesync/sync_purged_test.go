package filesync

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
)

func TestRecreatedBucketRemembersPurges(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.WriteFile(t, "run/p17", "ACGT", time.Unix(1, 0))
		clitest.RunSuccessfully(t, "bucket", "create", "cohort")
		clitest.RunSuccessfully(t, "sync", "./run", "cohort/run")
		clitest.RunSuccessfully(t, "rm", "--purge", "cohort/run/p17")
		clitest.RunSuccessfully(t, "bucket", "delete", "cohort")
		clitest.RunSuccessfully(t, "bucket", "create", "cohort")
		_, stderr := clitest.RunWithInput(t, base.ExitFailure, "", "sync", "./run", "cohort/run")
		require.Contains(t, stderr, "the key was purged at")
		require.Empty(t, clitest.RunSuccessfully(t, "ls", "cohort"))
		clitest.PutText(t, "ACGT", "cohort/run/p17")
		clitest.RunSuccessfully(t, "sync", "./run", "cohort/run")
	})
}

func TestPurgedPrefixCoversForgottenKeys(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		// After its retention, a deleted key leaves the same records as one that never existed.
		clitest.WriteFile(t, "run/p17/reads", "ACGT", time.Unix(1, 0))
		clitest.RunWithInput(t, base.ExitNotFound, "", "rm", "-r", "--purge", "genomes/run/p17")
		clitest.RunWithInput(t, base.ExitFailure, "", "sync", "./run", "genomes/run")
		require.Empty(t, clitest.RunSuccessfully(t, "ls", "genomes/run"))
	})
}

func TestSyncRefusesEachKeyOfAPurgedPrefixUntilItIsWritten(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		requireUploads := func(exitCode int, expected string, flags ...string) (stderr string) {
			t.Helper()
			stdout, stderr := clitest.RunWithInput(t, exitCode, "", append([]string{"sync", "./run", "genomes/run"}, flags...)...)
			require.ElementsMatch(t, strings.Fields(expected), regexp.MustCompile(`p17\S*`).FindAllString(stdout, -1))
			return stderr
		}
		clitest.WriteFile(t, "run/p17/stored", "ACGT", time.Unix(1, 0))
		requireUploads(base.ExitSuccess, "p17/stored")
		clitest.RunSuccessfully(t, "rm", "-r", "--purge", "genomes/run/p17")
		clitest.WriteFile(t, "run/p17/new", "ACGT", time.Unix(1, 0))
		clitest.WriteFile(t, "run/p17/lane/large", largeContents, time.Unix(1, 0))
		clitest.WriteFile(t, "run/p170/new", "ACGT", time.Unix(1, 0))
		clitest.PutText(t, "a late result", "genomes/run/p17/report")
		client := clitest.OpenClient(t)
		// The delete of an absent key is no write of it.
		require.ErrorIs(t, client.Delete(t.Context(), "genomes", "run/p17/new"), coset.ErrNotFound)
		requireUploads(base.ExitFailure, "p170/new")
		requireNoUploads(t)
		_, err := client.Put(t.Context(), "genomes", "run/p17/new", strings.NewReader(""), coset.PutOptions{Conditions: coset.Conditions{IfNotPurged: true}})
		require.ErrorIs(t, err, coset.ErrPrecondition)

		clitest.PutText(t, "other", "genomes/run/p17/new")
		requireUploads(base.ExitFailure, "p17/new")
		clitest.RunSuccessfully(t, "rm", "genomes/run/p17/new")
		flag := regexp.MustCompile(`--ignore-purges-until \S+`).FindString(requireUploads(base.ExitFailure, "p17/new"))
		time.Sleep(2 * time.Second)
		clitest.RunWithInput(t, base.ExitNotFound, "", "rm", "--purge", "genomes/run/p17/stored")
		requireUploads(base.ExitFailure, "p17/lane/large", strings.Fields(flag)...)
		clitest.RunSuccessfully(t, "rm", "-r", "--purge", "genomes/run/p17")
		requireUploads(base.ExitFailure, "", strings.Fields(flag)...)
	})
}

func TestIgnoredPurgesExcludeLaterPurges(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.WriteFile(t, "run/p17", "ACGT", time.Unix(1, 0))
		for _, limit := range []string{"3s", "30d", "2100-01-01", time.Now().Add(time.Hour).Format(time.RFC3339)} {
			_, stderr := clitest.RunWithInput(t, base.ExitUsage, "", "sync", "--ignore-purges-until", limit, "./run", "genomes/run")
			require.Contains(t, stderr, "later purges")
		}
		require.Empty(t, clitest.RunSuccessfully(t, "ls", "genomes/run"))
	})
}

func TestPutRefusesToIgnoreFuturePurges(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		conditions := coset.Conditions{IfNotPurged: true, IgnoresPurgesUntil: time.Now().Add(time.Hour)}
		_, err := clitest.OpenClient(t).Put(t.Context(), "genomes", "run/p17", strings.NewReader(""), coset.PutOptions{Conditions: conditions})
		require.ErrorIs(t, err, coset.ErrInvalid)
	})
}

func TestPurgeInAbsentBucketCoversNewBucket(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		// After its retention, a deleted bucket leaves the same records as one that never existed.
		for _, path := range []string{"run/p17/reads", "run/p18", "run/p19", "run/p20"} {
			clitest.WriteFile(t, path, "ACGT", time.Unix(1, 0))
		}
		clitest.RunWithInput(t, base.ExitNotFound, "", "rm", "-r", "--purge", "cohort/run/p17")
		clitest.RunWithInput(t, base.ExitNotFound, "", "rm", "--purge", "cohort/run/p18")
		clitest.WriteFile(t, "keys", "cohort/run/p19\n", time.Unix(1, 0))
		clitest.RunWithInput(t, base.ExitNotFound, "", "rm", "--purge", "--keys-from", "keys")
		clitest.RunSuccessfully(t, "bucket", "create", "cohort")
		stdout, _ := clitest.RunWithInput(t, base.ExitFailure, "", "sync", "./run", "cohort/run")
		require.Equal(t, "upload cohort/run/p20\n", stdout)
		clitest.PutText(t, "ACGT", "cohort/run/p18")
		_, stderr := clitest.RunWithInput(t, base.ExitFailure, "", "sync", "./run", "cohort/run")
		require.NotContains(t, stderr, "p18")
	})
}
