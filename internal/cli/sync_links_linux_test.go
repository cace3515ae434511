package cli

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Another transfer of the same run may be reading the file through a link.
func TestComparisonDoesNotChangeTheFileDuringTheRun(t *testing.T) {
	runCases(t, func(t *testing.T) {
		resumeSize = 1 << 19
		writeTestFile(t, "run/large", largeContents, time.Unix(1, 0))
		putText(t, largeContents, "genomes/run/large")
		client, link := openTestClient(t), openInputFile(t, "run/large")
		bucket, err := client.StatBucket(t.Context(), "genomes")
		require.NoError(t, err)
		upload := &fileUpload{file: openInputFile(t, "run/large"), target: remotePath{"genomes", "run/large"}}
		action, err := (&syncCommand{client: client}).compareStoredObject(t.Context(), upload, bucket)
		require.NoError(t, err)
		require.Equal(t, actionUnchanged, action)
		require.NoError(t, link.checkUnchanged())
	})
}

func TestLinkToAnEqualKeyIsNotDownloadedAgain(t *testing.T) {
	runCases(t, func(t *testing.T) {
		writeTestFile(t, "input/target", "equal", time.Unix(1000, 0))
		writeTestFile(t, "input/link", "equal", time.Unix(2000, 0))
		runSuccessfully(t, "sync", "./input", "genomes/linked")
		writeTestFile(t, "output/target", "equal", time.Unix(1000, 0))
		require.NoError(t, os.Symlink("target", "output/link"))
		require.Equal(t, "0 copied, 2 unchanged\n", runSuccessfully(t, "sync", "genomes/linked", "./output"))
		putText(t, "other", "genomes/linked/link")
		require.Contains(t, runSuccessfully(t, "sync", "--dry-run", "genomes/linked", "./output"), "1 to copy")
	})
}
