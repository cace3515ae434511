package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
)

// expectLostContents records that key should have the expected contents, and does not.
func (f *fixture) expectLostContents(key, expected string) {
	f.Helper()
	response := f.sendRequest("GET", key, nil)
	require.Contains(f, []int{http.StatusOK, http.StatusNotFound}, response.Status)
	knownbug.ExpectFailure(f.T, func(t assert.TestingT) { assert.Equal(t, expected, string(response.Body), key) })
}

func TestKnownBugS3RequestDestroysAcknowledgedVersion(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		// A proxy delivers a presigned PUT that its client has abandoned, after that client's next write.
		sendAbandonedPut := f.presignPut("late")
		time.Sleep(5 * time.Second)
		f.putObject("late", []byte("newer"))
		time.Sleep(5 * time.Second)
		sendAbandonedPut(false)
		f.expectLostContents("late", "newer")

		// A script moves a key onto itself, as a copy in parts and a delete.
		const userAgent = "Boto3/1.26"
		f.putObject("moved", []byte("ACGT"))
		upload := f.createUpload("moved")
		completion := formatCompletion(f.copyPart(upload, 1, "moved", "0-3"))
		f.requireStatus(http.StatusOK, "POST", upload, completion, "User-Agent", userAgent)
		f.sendRequest("DELETE", "moved", nil, "User-Agent", userAgent)
		f.expectLostContents("moved", "ACGT")
	})
}

func TestKnownBugS3DownloadJoinsTwoVersions(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		// getNextReader overwrites key, and returns the client that requests the second range.
		expectJoin := func(key string, getNextReader func(reader *fixture) *fixture) {
			f.putObject(key, []byte("aaaa"))
			reader := f.newSession()
			reader.requireRange(key, "0-1", "aa")
			response := getNextReader(reader).sendRequest("GET", key, nil, "Range", "bytes=2-3")
			knownbug.ExpectFailure(f.T, func(t assert.TestingT) { assert.NotEqual(t, "bb", string(response.Body), key) })
		}
		expectJoin("resumed-by-new-process", func(*fixture) *fixture {
			f.putObject("resumed-by-new-process", []byte("bbbb"))
			return f.newSession()
		})
		expectJoin("overwritten-by-reader", func(reader *fixture) *fixture {
			reader.putObject("overwritten-by-reader", []byte("bbbb"))
			return reader
		})
		require.NoError(f, f.client.ConfigureBucket(f.Context(), f.bucket, coset.BucketSettings{HasUnpinnedRanges: new(true)}))
		expectJoin("unpinned", func(reader *fixture) *fixture {
			f.putObject("unpinned", []byte("bbbb"))
			return reader
		})
	})
}

func TestKnownBugListingOmitsFileThatIsRenamedBetweenPages(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		f.putObject("m", nil)
		f.putObject("z", nil)
		firstPage := f.requireStatus(http.StatusOK, "GET", "?max-keys=1", nil)
		require.Equal(f, []string{"m"}, firstPage.ListElements("Key"))

		source, err := f.client.OpenObject(f.Context(), f.bucket, "z")
		require.NoError(f, err)
		defer source.Close()
		_, err = f.client.Copy(f.Context(), source, f.bucket, "a", coset.CopyOptions{Move: true})
		require.NoError(f, err)

		secondPage := f.requireStatus(http.StatusOK, "GET", "?marker=m", nil)
		knownbug.ExpectFailure(f.T, func(t assert.TestingT) { assert.NotEmpty(t, secondPage.ListElements("Key")) })
	})
}
