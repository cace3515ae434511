package filesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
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

func TestKnownBugPurgedPrefixOmitsForgottenKeys(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		// After its retention, a deleted key leaves the same records as one that never existed.
		clitest.WriteFile(t, "run/p17/reads", "ACGT", time.Unix(1, 0))
		clitest.RunWithInput(t, base.ExitNotFound, "", "rm", "-r", "--purge", "genomes/run/p17")
		clitest.RunSuccessfully(t, "sync", "./run", "genomes/run")
		listing := clitest.RunSuccessfully(t, "ls", "genomes/run")
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, listing) })
	})
}
