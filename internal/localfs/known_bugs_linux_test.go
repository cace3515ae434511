package localfs

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
)

// expectWrongUpload runs sync, whose exit code would be ExitFailure without the bug.
func expectWrongUpload(t *testing.T, target string) {
	clitest.RunSuccessfully(t, "sync", "./run", target)
	listing := clitest.RunSuccessfully(t, "ls", target)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, listing) })
}

func TestKnownBugPausedUnknownWriterCountsAsFinished(t *testing.T) {
	clitest.RunCases(t, func(t *testing.T) {
		defer func() { getWriterState = detectWriter }()
		getWriterState = func(*os.File) writerState { return writerUnknown }
		clitest.WriteFile(t, "run/paused", "first half", time.Now().Add(-DefaultQuietPeriod))
		writer, err := os.OpenFile("run/paused", os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		defer writer.Close()
		expectWrongUpload(t, "genomes/run")
	})
}
