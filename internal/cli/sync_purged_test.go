package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/knownbug"
)

func TestRecreatedBucketRemembersPurges(t *testing.T) {
	runCases(t, func(t *testing.T) {
		writeTestFile(t, "run/p17", "ACGT", time.Unix(1, 0))
		runSuccessfully(t, "bucket", "create", "cohort")
		runSuccessfully(t, "sync", "./run", "cohort/run")
		runSuccessfully(t, "rm", "--purge", "cohort/run/p17")
		runSuccessfully(t, "bucket", "delete", "cohort")
		runSuccessfully(t, "bucket", "create", "cohort")
		_, stderr := runWithInput(t, exitFailure, "", "sync", "./run", "cohort/run")
		require.Contains(t, stderr, "the key was purged at")
		require.Empty(t, runSuccessfully(t, "ls", "cohort"))
		putText(t, "ACGT", "cohort/run/p17")
		runSuccessfully(t, "sync", "./run", "cohort/run")
	})
}

func TestKnownBugPurgedPrefixOmitsForgottenKeys(t *testing.T) {
	runCases(t, func(t *testing.T) {
		// After its retention, a deleted key leaves the same records as one that never existed.
		writeTestFile(t, "run/p17/reads", "ACGT", time.Unix(1, 0))
		runWithInput(t, exitNotFound, "", "rm", "-r", "--purge", "genomes/run/p17")
		runSuccessfully(t, "sync", "./run", "genomes/run")
		listing := runSuccessfully(t, "ls", "genomes/run")
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, listing) })
	})
}
