package cli

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/knownbug"
)

// expectWrongUpload runs sync, whose exit code would be exitFailure without the bug.
func expectWrongUpload(t *testing.T, target string) {
	runSuccessfully(t, "sync", "./run", target)
	listing := runSuccessfully(t, "ls", target)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Empty(t, listing) })
}

func TestKnownBugPausedUnknownWriterCountsAsFinished(t *testing.T) {
	runCases(t, func(t *testing.T) {
		defer func() { getWriterState = detectWriter }()
		getWriterState = func(*os.File) writerState { return writerUnknown }
		writeTestFile(t, "run/paused", "first half", time.Now().Add(-defaultQuietPeriod))
		writer, err := os.OpenFile("run/paused", os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		defer writer.Close()
		expectWrongUpload(t, "genomes/run")
	})
}
