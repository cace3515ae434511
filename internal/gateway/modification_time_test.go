package gateway_test

import (
	"net/http"
	"net/http/httptrace"
	"time"

	"github.com/stretchr/testify/require"
)

func checkLastModifiedIsStartOfWrite(f *fixture) {
	upload := f.createUpload("parts")
	part := f.putPart(upload, 1, []byte("ACGT"))
	editTimes := make(chan time.Time, 1)
	ctx := httptrace.WithClientTrace(f.Context(), &httptrace.ClientTrace{Got100Continue: func() {
		// The catalog dates a PUT later by the delay of its commit.
		time.Sleep(5 * time.Second)
		editTimes <- time.Now()
		time.Sleep(time.Second)
	}})
	_, err := f.endpoint.Call(ctx, "PUT", "/"+f.bucket+"/single", []byte("ACGT"), "Expect", "100-continue")
	require.NoError(f, err)
	f.other.requireStatus(http.StatusOK, "POST", upload, formatCompletion(part))
	editTime := <-editTimes
	for _, key := range []string{"parts", "single"} {
		date := f.other.requireContents(key, []byte("ACGT")).Header.Get("Last-Modified")
		lastModified, err := http.ParseTime(date)
		require.NoError(f, err)
		require.Less(f, lastModified, editTime, key)
		for _, query := range []string{"?prefix=", "?versions&prefix="} {
			require.Equal(f, lastModified.Format("2006-01-02T15:04:05.000Z"), f.sendRequest("GET", query+key, nil).GetElement("LastModified"))
		}
		f.requireStatus(http.StatusNotModified, "GET", key, nil, "If-Modified-Since", date, "If-Unmodified-Since", date)
		f.requireStatus(http.StatusOK, "GET", key, nil, "If-Modified-Since", editTime.UTC().Format(http.TimeFormat))
		f.requireStatus(http.StatusNoContent, "DELETE", key, nil, "X-Amz-If-Match-Last-Modified-Time", date)
	}
}

func checkDateConditionsAfterPromotion(f *fixture) {
	f.requireStatus(http.StatusOK, "PUT", "?versioning", formatVersioning("Enabled"))
	f.putObject("key", []byte("first"))
	f.putObject("unchanged", nil)
	time.Sleep(time.Second)
	f.putObject("key", []byte("second"))
	second := f.requireContents("key", []byte("second")).Header
	f.requireStatus(http.StatusNoContent, "DELETE", "key?versionId="+second.Get("X-Amz-Version-Id"), nil)
	require.Empty(f, f.requireContents("key", []byte("first"), "If-Modified-Since", second.Get("Last-Modified")).Header.Get("Last-Modified"))
	first := f.requireContents("key", []byte("first")).Header
	f.requireError("PreconditionFailed", "GET", "key", nil, "If-Unmodified-Since", second.Get("Last-Modified"))
	f.requireStatus(http.StatusNotModified, "GET", "key", nil, "If-Modified-Since", first.Get("Last-Modified"))
	f.requireStatus(http.StatusNotModified, "GET", "unchanged", nil, "If-Modified-Since", second.Get("Last-Modified"))
}
