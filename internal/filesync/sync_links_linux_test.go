package filesync

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/objectpath"
)

// Another transfer of the same run may be reading the file through a link.
func TestComparisonDoesNotChangeTheFileDuringTheRun(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		localfs.ResumeSize = 1 << 19
		clitest.WriteFile(t, "run/large", largeContents, time.Unix(1, 0))
		clitest.PutText(t, largeContents, "genomes/run/large")
		client, link := clitest.OpenClient(t), openInputFile(t, "run/large")
		bucket, err := client.StatBucket(t.Context(), "genomes")
		require.NoError(t, err)
		upload := &fileUpload{file: openInputFile(t, "run/large"), target: objectpath.Path{Bucket: "genomes", Key: "run/large"}}
		action, err := (&Syncer{Client: client}).compareStoredObject(t.Context(), upload, bucket)
		require.NoError(t, err)
		require.Equal(t, actionUnchanged, action)
		require.NoError(t, link.CheckUnchanged())
	})
}

func TestLinkToAnEqualKeyIsNotDownloadedAgain(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.WriteFile(t, "input/target", "equal", time.Unix(1000, 0))
		clitest.WriteFile(t, "input/link", "equal", time.Unix(2000, 0))
		clitest.RunSuccessfully(t, "sync", "./input", "genomes/linked")
		clitest.WriteFile(t, "output/target", "equal", time.Unix(1000, 0))
		require.NoError(t, os.Symlink("target", "output/link"))
		require.Equal(t, "0 copied, 2 unchanged\n", clitest.RunSuccessfully(t, "sync", "genomes/linked", "./output"))
		clitest.PutText(t, "other", "genomes/linked/link")
		require.Contains(t, clitest.RunSuccessfully(t, "sync", "--dry-run", "genomes/linked", "./output"), "1 to copy")
	})
}
