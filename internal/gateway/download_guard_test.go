package gateway_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

// requireRange expects the guard's refusal if expected is empty.
func (f *fixture) requireRange(key, byteRange, expected string, headers ...string) {
	f.Helper()
	headers = append(headers, "Range", "bytes="+byteRange)
	if expected == "" {
		require.Contains(f, f.requireError("PreconditionFailed", "GET", key, nil, headers...).GetElement("Message"), "overwritten")
	} else {
		require.Equal(f, expected, string(f.requireStatus(http.StatusPartialContent, "GET", key, nil, headers...).Body))
	}
}

// newProcess returns a client with one connection of its own, as a process that sends one request at a time.
func (f *fixture) newProcess() *fixture {
	process := *f
	process.endpoint = gatewaytest.NewEndpoint(f.endpoint.URL)
	process.endpoint.HTTPClient.Transport.(*http.Transport).MaxConnsPerHost = 1
	f.Cleanup(process.endpoint.HTTPClient.CloseIdleConnections)
	return &process
}

func checkOverwriteDuringDownload(f *fixture) {
	first, second := f.newProcess(), f.newProcess()
	startDownload := func(key string, ranges ...string) (newETag string) {
		f.putObject(key, []byte("aaaa"))
		first.requireStatus(http.StatusOK, "HEAD", key, nil)
		for _, byteRange := range ranges {
			first.requireRange(key, byteRange, "aa")
		}
		// The next request on the connection waits until the handler of the last range has returned.
		first.requireStatus(http.StatusOK, "HEAD", "", nil)
		return f.other.putObject(key, []byte("bbbb"))
	}

	etag := startDownload("incomplete", "2-3", "2-3")
	first.requireRange("incomplete", "0-1", "")
	first.requireRange("incomplete", "0-1", "bb", "If-Match", etag)
	first.requireRange("incomplete", "0-1", "bb", "If-Range", etag)
	first.requireRange("incomplete", "0-1", "", "If-Match", "*")
	first.requireRange("incomplete?versionId=null", "0-1", "")
	first.requireRange("incomplete", "0-1", "", "User-Agent", "another tool")
	first.requireRange("incomplete", "9-", "")
	first.requireStatus(http.StatusOK, "HEAD", "incomplete", nil)
	first.requireRange("incomplete", "0-1", "bb")

	startDownload("unstarted")
	first.requireRange("unstarted", "0-1", "")

	// The client may repeat a range whose response was lost.
	startDownload("complete", "2-3", "0-1")
	second.requireStatus(http.StatusOK, "HEAD", "complete", nil, "User-Agent", "rclone/v1.60")
	first.requireRange("complete", "0-1", "")

	for name, target := range map[string][2]string{"head": {"HEAD", "%s"}, "get": {"GET", "%s"}, "list": {"GET", "?prefix=%s"}} {
		startDownload(name, "2-3", "0-1")
		second.requireStatus(http.StatusOK, target[0], fmt.Sprintf(target[1], name), nil)
		second.requireRange(name, "2-3", "bb", "User-Agent", "another tool")
		second.requireRange(name, "0-1", "bb")

		// Neither another process's opening nor its refusal ends an unfinished download.
		key := "concurrent-" + name
		startDownload(key, "0-1")
		for range 2 {
			second.requireStatus(http.StatusOK, target[0], fmt.Sprintf(target[1], key), nil)
			second.requireRange(key, "0-1", "")
		}
		first.requireRange(key, "2-3", "")
	}
}

var arrowHeaders = []string{"User-Agent", "aws-sdk-cpp/1.11"}

// openAndRead sends a HEAD, requests ranges, and returns after the gateway has recorded their end. f must come from newProcess.
func (f *fixture) openAndRead(key string, headers []string, ranges ...string) {
	f.Helper()
	f.requireStatus(http.StatusOK, "HEAD", key, nil, headers...)
	for _, byteRange := range ranges {
		f.requireStatus(http.StatusPartialContent, "GET", key, nil, append([]string{"Range", "bytes=" + byteRange}, headers...)...)
	}
	f.requireStatus(http.StatusOK, "HEAD", "", nil)
}

func checkArrowReopening(f *fixture) {
	first, second, third := f.newProcess(), f.newProcess(), f.newProcess()
	f.putObject("half", []byte("aaaa"))
	first.openAndRead("half", arrowHeaders, "0-1")
	f.other.putObject("half", []byte("bbbb"))
	second.openAndRead("half", arrowHeaders)
	second.requireRange("half", "0-1", "", arrowHeaders...)
	first.openAndRead("half", arrowHeaders)
	first.requireRange("half", "2-3", "", arrowHeaders...)
	first.openAndRead("half", arrowHeaders, "2-3")

	f.putObject("listed", []byte("aa"))
	first.requireStatus(http.StatusOK, "GET", "?prefix=listed", nil, arrowHeaders...)
	f.other.putObject("listed", []byte("bbbb"))
	second.openAndRead("listed", nil)
	second.requireStatus(http.StatusOK, "GET", "?prefix=listed", nil)
	first.requireRange("listed", "0-1", "", arrowHeaders...)

	for range 2 {
		f.other.putObject("small", generateBytes(1, 1000))
		first.openAndRead("small", arrowHeaders, "0-999")
		first.openAndRead("small", arrowHeaders, "4-500")
	}

	// One process inspects, scans and reopens a Parquet file on three connections.
	const footer, rowGroup = "34464-99999", "4-99000"
	f.putObject("parquet", generateBytes(1, 100_000))
	first.openAndRead("parquet", arrowHeaders, footer)
	second.openAndRead("parquet", arrowHeaders, footer, rowGroup)
	for range 2 {
		f.other.putObject("parquet", generateBytes(2, 100_000))
		third.openAndRead("parquet", arrowHeaders, footer, "4-999")
	}
}

func checkPooledConnections(f *fixture) {
	first, second := f.newProcess(), f.newProcess()
	second.putObject("own-write", []byte("aa"))
	first.openAndRead("own-write", nil)
	second.putObject("own-write", []byte("bbbb"))
	second.openAndRead("own-write", nil, "0-1")

	// Of two threads on one connection, one gets 412 and starts again.
	f.putObject("threads", []byte("aaaa"))
	for range 2 {
		first.openAndRead("threads", nil, "0-1")
	}
	f.other.putObject("threads", []byte("bbbb"))
	for range 2 {
		first.requireRange("threads", "2-2", "")
		first.requireRange("threads", "3-3", "")
		first.openAndRead("threads", nil)
	}
	first.requireRange("threads", "0-1", "bb")
}

// checkRangesAcrossGateways also covers a restart, after which a gateway knows as little as f.other.
func checkRangesAcrossGateways(f *fixture) {
	for _, key := range []string{"unversioned", "versioned"} {
		upload := f.createUpload(key)
		f.putPart(upload, 1, []byte("replaced part"))
		f.requireStatus(http.StatusOK, "POST", upload, formatCompletion(f.putPart(upload, 1, []byte("aaaa"))))
		f.requireRange(key, "0-1", "aa")
		f.putObject(key, []byte("bbbb"))
		f.other.requireRange(key, "2-3", "")
		f.other.requireError("PreconditionFailed", "GET", key+"?partNumber=1", nil)
		f.other.requireRange(key, "0-1", "bb", "User-Agent", "htslib/1.23")
		f.other.requireRange(key, "2-3", "bb", "User-Agent", "htslib/1.23")
		require.NoError(f, f.client.ConfigureBucket(f.Context(), f.bucket, coset.BucketSettings{Versioning: new(coset.VersioningEnabled)}))
	}
}

func checkVirtualHosts(f *fixture) {
	sendRequest := func(method, host, target, body string) gatewaytest.Response {
		request, err := f.endpoint.NewRequest(f.Context(), method, target, []byte(body))
		require.NoError(f, err)
		request.Host = host
		response, err := f.endpoint.Send(signer.SignV4(*request, f.endpoint.Credentials.AccessKey, f.endpoint.Credentials.SecretKey, "", "us-east-1"))
		require.NoError(f, err)
		return response
	}
	for _, domain := range []string{"localhost:9000", "LOCALHOST.", "127.0.0.1:9000", "s3.lab.example"} {
		host := f.bucket + "." + domain
		require.Equal(f, http.StatusOK, sendRequest("PUT", host, "/other-bucket/key", host).Status, host)
		f.requireContents("other-bucket/key", []byte(host))
		require.Equal(f, []string{"other-bucket/key"}, sendRequest("GET", host, "/", "").ListElements("Key"), host)
	}
	for _, host := range []string{"localhost", "[::1]:9000", "s3.lab.example", "gateway.unknown.example"} {
		require.Equal(f, []string{"other-bucket/key"}, sendRequest("GET", host, "/"+f.bucket, "").ListElements("Key"), host)
	}
	require.NoError(f, f.client.CreateBucket(f.Context(), "lab.data", coset.BucketOptions{}))
	for host, code := range map[string]string{"lab.data.unknown.example": "InvalidRequest", "lab_data.localhost": "NoSuchBucket"} {
		require.Equal(f, code, sendRequest("PUT", host, "/"+f.bucket+"/key", "").GetElement("Code"), host)
	}
	refused := sendRequest("PUT", f.bucket+".unknown.example:9000", "/new-bucket", "")
	require.Equal(f, http.StatusBadRequest, refused.Status)
	require.Contains(f, refused.GetElement("Message"), "--domain unknown.example ")
}

func TestRangeAfterLongPauseIsRefused(t *testing.T) {
	runInVirtualTime(t, func(f *fixture) {
		for _, key := range []string{"ranges", "opened"} {
			if f.putObject(key, []byte("aaaa")); key == "opened" {
				f.requireStatus(http.StatusOK, "HEAD", key, nil)
			}
			f.requireRange(key, "0-1", "aa")
			f.putObject(key, []byte("bbbb"))
		}
		f.putObject("buffered", []byte("aaaa"))
		f.requireContents("buffered", []byte("aaaa"), "User-Agent", "Wget/1.21")
		f.putObject("buffered", []byte("bbbb"))
		f.putObject("listed", []byte("aa"))
		f.requireStatus(http.StatusOK, "GET", "?prefix=listed", nil)
		f.putObject("listed", []byte("bbbb"))
		for range 3 {
			time.Sleep(2 * f.client.GetRetention())
			f.requireRange("buffered", "1-2", "bb", "User-Agent", "Wget/1.21")
			f.requireRange("buffered", "2-", "", "User-Agent", "curl/7.88")
			f.requireRange("listed", "0-0", "b")
			f.requireRange("listed", "1-1", "")
			f.requireRange("ranges", "2-3", "")
			f.requireRange("opened", "1-3", "")
		}
		f.requireRange("opened", "2-3", "bb", "User-Agent", "another tool")
		f.requireStatus(http.StatusOK, "HEAD", "opened", nil)
		f.requireRange("opened", "2-3", "bb")
		f.requireStatus(http.StatusOK, "HEAD", "listed", nil)
		f.requireRange("listed", "1-1", "b")
		f.requireRange("ranges", "0-1", "bb")
		f.requireRange("ranges", "2-3", "bb")
	})
}

func TestRangesAfterListingOrCompleteReadAndLongPause(t *testing.T) {
	if testing.Short() {
		t.Skip("is slow under the race detector")
	}
	runInVirtualTime(t, func(f *fixture) {
		f.putObject("listed", []byte("aaaa"))
		f.requireStatus(http.StatusOK, "GET", "?prefix=listed", nil, arrowHeaders...)
		f.requireRange("listed", "0-0", "a", arrowHeaders...)
		f.putObject("listed", []byte("bbbb"))
		f.putObject("complete", []byte("aaaa"))
		f.requireContents("complete", []byte("aaaa"))
		f.putObject("complete", []byte("bbbb"))
		time.Sleep(3 * f.client.GetRetention())
		f.requireRange("listed", "2-2", "", arrowHeaders...)
		f.requireStatus(http.StatusOK, "GET", "?prefix=listed", nil, arrowHeaders...)
		f.requireRange("listed", "2-2", "b", arrowHeaders...)
		f.requireRange("complete", "-2", "bb")
	})
}
