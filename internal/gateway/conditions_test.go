package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDateDetectsWriteInSameSecond(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		for _, key := range []string{"overwritten", "deleted", "enabled", "marked", "destroyed", "promoted"} {
			if key == "enabled" {
				f.requireStatus(http.StatusOK, "PUT", "?versioning", formatVersioning("Enabled"))
			}
			f.putObject("other", nil)
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			if key == "promoted" {
				f.putObject(key, []byte("current"))
			}
			f.putObject(key, []byte("replaced"))
			replaced := f.requireContents(key, []byte("replaced")).Header
			date := replaced.Get("Last-Modified")
			switch key {
			case "deleted", "marked":
				f.requireStatus(http.StatusNoContent, "DELETE", key, nil)
			case "destroyed", "promoted":
				f.requireStatus(http.StatusNoContent, "DELETE", key+"?versionId="+replaced.Get("X-Amz-Version-Id"), nil)
			}
			if key != "promoted" {
				f.putObject(key, []byte("current"))
			}
			require.Equal(f, date, f.requireContents(key, []byte("current")).Header.Get("Last-Modified"))
			f.requireContents(key, []byte("current"), "If-Modified-Since", date)
			f.requireContents(key, []byte("current"), "If-Range", date, "Range", "bytes=2-3")
			f.requireError("PreconditionFailed", "GET", key, nil, "If-Unmodified-Since", date)
			f.requireError("PreconditionFailed", "PUT", "copy", nil, "X-Amz-Copy-Source", f.bucket+"/"+key, "X-Amz-Copy-Source-If-Unmodified-Since", date)
			f.requireError("PreconditionFailed", "DELETE", key, nil, "X-Amz-If-Match-Last-Modified-Time", date)

			time.Sleep(time.Second)
			f.putObject(key, nil)
			date = f.requireContents(key, nil).Header.Get("Last-Modified")
			f.requireStatus(http.StatusNotModified, "GET", key, nil, "If-Modified-Since", date, "If-Unmodified-Since", date)
		}
	})
}

func TestVersionIsDatedAfterDeleteMarker(t *testing.T) {
	t.Parallel()
	runInVirtualTime(t, func(f *fixture) {
		f.requireStatus(http.StatusOK, "PUT", "?versioning", formatVersioning("Enabled"))
		upload := f.createUpload("key")
		time.Sleep(5 * time.Second)
		f.requireStatus(http.StatusNoContent, "DELETE", "key", nil)
		deletedAt := time.Now()
		time.Sleep(5 * time.Second)
		f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.putPart(upload, 1, nil)))
		lastModified, err := http.ParseTime(f.requireContents("key", nil).Header.Get("Last-Modified"))
		require.NoError(f, err)
		require.GreaterOrEqual(f, lastModified, deletedAt.Truncate(time.Second))
	})
}
