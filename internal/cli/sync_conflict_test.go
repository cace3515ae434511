package cli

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
)

func requireNoUploads(t *testing.T) {
	page, err := openTestClient(t).ListUploads(t.Context(), "genomes", coset.ListUploadsOptions{})
	require.NoError(t, err)
	require.Empty(t, page.Uploads)
}

func TestSyncKeepsObjectCommittedDuringItsUpload(t *testing.T) {
	runCases(t, func(t *testing.T) {
		writeTestFile(t, "initial/calls", "initial", time.Now().Add(-3*time.Hour))
		writeTestFile(t, "slow/calls", largeContents, time.Now().Add(-2*time.Hour))
		writeTestFile(t, "fast/calls", "newest", time.Now().Add(-time.Hour))
		for index, c := range []struct {
			partSize   int64
			hasVersion bool
			flags      string
			exitCode   int
		}{{1 << 20, true, "--update", exitSuccess}, {1 << 20, false, "", exitFailure}, {1 << 19, false, "--update", exitSuccess}, {1 << 19, true, "", exitFailure}} {
			prefix := fmt.Sprint("genomes/", index)
			if resumeSize = c.partSize; c.hasVersion {
				runSuccessfully(t, "sync", "./initial", prefix)
			}
			runWithHook(t, c.exitCode, "sync ./slow "+prefix+" "+c.flags, func() { runSuccessfully(t, "sync", "./fast", prefix) })
			require.True(t, runSuccessfully(t, "get", prefix+"/calls", "-") == "newest", "case %d", index)
			requireNoUploads(t)
		}
		runWithHook(t, exitSuccess, "sync --update ./slow genomes/older", func() { runSuccessfully(t, "sync", "./initial", "genomes/older") })
		require.True(t, runSuccessfully(t, "get", "genomes/older/calls", "-") == largeContents)
	})
}

func TestConcurrentSyncsOfOneUploadAllSucceed(t *testing.T) {
	runCases(t, func(t *testing.T) {
		modifiedAt := time.Now().Add(-time.Hour)
		for _, letters := range []string{"AAA", "AC"} {
			_, err := openTestClient(t).CreateUpload(t.Context(), "genomes", letters+"/sample", uploadMarker)
			require.NoError(t, err)
			for index, letter := range letters {
				writeTestFile(t, fmt.Sprint(index, "/sample"), strings.Repeat(string(letter), 500_000), modifiedAt)
			}
			var runs sync.WaitGroup
			for index := range letters {
				runs.Go(func() {
					arguments := []string{"sync", fmt.Sprint("./", index), "genomes/" + letters}
					assert.Equal(t, exitSuccess, RunCommand(WithDialContext(t.Context(), clusterDialContext), arguments, nil, t.Output(), t.Output()))
				})
			}
			runs.Wait()
			stored := runSuccessfully(t, "get", "genomes/"+letters+"/sample", "-")
			require.Equal(t, 500_000, strings.Count(stored, stored[:1]))
			requireNoUploads(t)
		}
	})
}

func TestSyncLeavesNoPartsOfKeyPurgedDuringTheRun(t *testing.T) {
	runCases(t, func(t *testing.T) {
		resumeSize = 1 << 19
		writeTestFile(t, "run/p17", largeContents, time.Now())
		putText(t, "old", "genomes/run/p17")
		client := openTestClient(t)
		bucket, err := client.StatBucket(t.Context(), "genomes")
		require.NoError(t, err)
		requirePurge := func(timeout string, expectedExitCodes ...int) {
			var output strings.Builder
			arguments := []string{"rm", "--purge", "--timeout", timeout, "genomes/run/p17"}
			exitCode := RunCommand(WithDialContext(t.Context(), clusterDialContext), arguments, nil, &output, &output)
			require.Contains(t, expectedExitCodes, exitCode, output.String())
		}
		// A server that has received a share of the stalled part does not confirm until the run has ended.
		output := runWithHook(t, exitFailure, "sync ./run genomes/run", func() { requirePurge("2s", exitSuccess, exitRefused) })
		require.Contains(t, output, "the key was purged")
		requireNoUploads(t)
		requirePurge("30s", exitSuccess, exitNotFound)

		// This run has read the bucket before the purge.
		upload := &fileUpload{file: openInputFile(t, "run/p17"), target: remotePath{"genomes", "run/p17"}, progress: new(progress)}
		require.ErrorContains(t, (&syncCommand{client: client}).syncFile(t.Context(), upload, bucket), "the key was purged")
		require.Zero(t, client.GetStatistics().SentBytes)

		// This run has also compared the key before the purge.
		require.ErrorContains(t, (&syncCommand{client: client}).uploadFile(t.Context(), upload), "the key was purged")
		require.Less(t, client.GetStatistics().SentBytes, resumeSize)
	})
}

func openInputFile(t *testing.T, path string) *inputFile {
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return newInputFile(file)
}
