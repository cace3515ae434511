package filesync

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/cli/base"
	"github.com/tinmoor/coset/internal/cli/clitest"
	"github.com/tinmoor/coset/internal/localfs"
	"github.com/tinmoor/coset/internal/objectpath"
)

func requireNoUploads(t *testing.T) {
	page, err := clitest.OpenClient(t).ListUploads(t.Context(), "genomes", coset.ListUploadsOptions{})
	require.NoError(t, err)
	require.Empty(t, page.Uploads)
}

func TestSyncKeepsObjectCommittedDuringItsUpload(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		clitest.WriteFile(t, "initial/calls", "initial", time.Now().Add(-3*time.Hour))
		clitest.WriteFile(t, "slow/calls", largeContents, time.Now().Add(-2*time.Hour))
		clitest.WriteFile(t, "fast/calls", "newest", time.Now().Add(-time.Hour))
		for index, c := range []struct {
			partSize   int64
			hasVersion bool
			flags      string
			exitCode   int
		}{{1 << 20, true, "--update", base.ExitSuccess}, {1 << 20, false, "", base.ExitFailure}, {1 << 19, false, "--update", base.ExitSuccess}, {1 << 19, true, "", base.ExitFailure}} {
			prefix := fmt.Sprint("genomes/", index)
			if localfs.ResumeSize = c.partSize; c.hasVersion {
				clitest.RunSuccessfully(t, "sync", "./initial", prefix)
			}
			runWithHook(t, c.exitCode, "sync ./slow "+prefix+" "+c.flags, func() { clitest.RunSuccessfully(t, "sync", "./fast", prefix) })
			require.True(t, clitest.RunSuccessfully(t, "get", prefix+"/calls", "-") == "newest", "case %d", index)
			requireNoUploads(t)
		}
		runWithHook(t, base.ExitSuccess, "sync --update ./slow genomes/older", func() { clitest.RunSuccessfully(t, "sync", "./initial", "genomes/older") })
		require.True(t, clitest.RunSuccessfully(t, "get", "genomes/older/calls", "-") == largeContents)
	})
}

func TestConcurrentSyncsOfOneUploadAllSucceed(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		modifiedAt := time.Now().Add(-time.Hour)
		for _, letters := range []string{"AAA", "AC"} {
			_, err := clitest.OpenClient(t).CreateUpload(t.Context(), "genomes", letters+"/sample", uploadMarker)
			require.NoError(t, err)
			for index, letter := range letters {
				clitest.WriteFile(t, fmt.Sprint(index, "/sample"), strings.Repeat(string(letter), 500_000), modifiedAt)
			}
			var runs sync.WaitGroup
			for index := range letters {
				runs.Go(func() {
					arguments := []string{"sync", fmt.Sprint("./", index), "genomes/" + letters}
					assert.Equal(t, base.ExitSuccess, clitest.RunCommand(base.WithDialContext(t.Context(), clitest.ClusterDialContext), arguments, nil, t.Output(), t.Output()))
				})
			}
			runs.Wait()
			stored := clitest.RunSuccessfully(t, "get", "genomes/"+letters+"/sample", "-")
			require.Equal(t, 500_000, strings.Count(stored, stored[:1]))
			requireNoUploads(t)
		}
	})
}

func TestSyncLeavesNoPartsOfKeyPurgedDuringTheRun(t *testing.T) {
	runSyncCases(t, func(t *testing.T) {
		localfs.ResumeSize = 1 << 19
		clitest.WriteFile(t, "run/p17", largeContents, time.Now())
		clitest.PutText(t, "old", "genomes/run/p17")
		client := clitest.OpenClient(t)
		bucket, err := client.StatBucket(t.Context(), "genomes")
		require.NoError(t, err)
		requirePurge := func(timeout string, expectedExitCodes ...int) {
			var output strings.Builder
			arguments := []string{"rm", "--purge", "--timeout", timeout, "genomes/run/p17"}
			exitCode := clitest.RunCommand(base.WithDialContext(t.Context(), clitest.ClusterDialContext), arguments, nil, &output, &output)
			require.Contains(t, expectedExitCodes, exitCode, output.String())
		}
		// A server that has received a share of the stalled part does not confirm until the run has ended.
		output := runWithHook(t, base.ExitFailure, "sync ./run genomes/run", func() { requirePurge("2s", base.ExitSuccess, base.ExitRefused) })
		require.Contains(t, output, "the key was purged")
		requireNoUploads(t)
		requirePurge("30s", base.ExitSuccess, base.ExitNotFound)

		// This run has read the bucket before the purge.
		upload := &fileUpload{file: openInputFile(t, "run/p17"), target: objectpath.Path{Bucket: "genomes", Key: "run/p17"}, progress: new(Progress)}
		require.ErrorContains(t, (&Syncer{Client: client}).syncFile(t.Context(), upload, bucket), "the key was purged")
		require.Zero(t, client.GetStatistics().SentBytes)

		// This run has also compared the key before the purge.
		require.ErrorContains(t, (&Syncer{Client: client}).uploadFile(t.Context(), upload), "the key was purged")
		require.Less(t, client.GetStatistics().SentBytes, localfs.ResumeSize)
	})
}

func openInputFile(t *testing.T, path string) *localfs.InputFile {
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return localfs.NewInputFile(file)
}
