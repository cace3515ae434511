package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With an earlier date, a machine that has downloaded the replaced version would upload it again.
func TestUploadThatOverlapsAWriteIsDatedAfterIt(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		getLastModified := func(contents []byte) time.Time {
			lastModified, err := http.ParseTime(f.requireContents("key", contents).Header.Get("Last-Modified"))
			require.NoError(f, err)
			return lastModified
		}
		upload := f.createUpload("key")
		completion := formatCompletion(f.putPart(upload, 1, []byte("ACGT")))
		time.Sleep(2 * time.Second)
		f.putObject("key", []byte("other"))
		replacedDate := getLastModified([]byte("other"))
		time.Sleep(2 * time.Second)
		f.requireStatus(http.StatusOK, "POST", upload, completion)
		require.Greater(f, getLastModified([]byte("ACGT")), replacedDate)
	})
}
