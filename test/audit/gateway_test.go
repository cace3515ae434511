package audit

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
	"github.com/tinmoor/coset/internal/share/shareapi"
)

// TestGatewayLogsAndMetrics shows that nothing which leaves the gateway, other than its S3 responses, depends on contents or metadata.
// It replaces the standard streams of the process, so it does not run in parallel.
func TestGatewayLogsAndMetrics(t *testing.T) {
	if testing.Short() {
		t.Skip("starts 75 servers")
	}
	b := startCluster(t, 5)
	b.runSubtest("two files", func() {
		result := b.compareFiles(func(client *coset.Client, contents []byte) { b.runGateway(client, contents) }, func([]*writtenSegment) {})
		require.Empty(b, result.suspects)
		// A refused PUT may abort a segment of which no descriptor was sent, so its ID cannot be recomputed.
		require.Empty(b, slices.DeleteFunc(result.unexplained, func(value string) bool {
			return strings.HasSuffix(value, fmt.Sprintf("method %#x", shareapi.Abort.Method))
		}))
	})
	b.runSubtest("large file", func() {
		b.takeRecording()
		b.runClient(entropy.New(nil), func(client *coset.Client) { b.runGateway(client, b.drawBases(selectSize(1_000_000, 20_000_000))) })
		recorded := b.takeRecording()
		require.NotEmpty(b, recorded.texts)
		require.NoError(b, cmp.Or(recorded.findPlaintext(), recorded.findStraySymbols()))
	})
	b.runSubtest("control: digest in a log", func() {
		result := b.compareFiles(func(client *coset.Client, contents []byte) {
			b.putFile(client, "logged", contents, nil)
			b.newLogger().Info("stored", "md5", fmt.Sprintf("%x", md5.Sum(contents)))
		}, func([]*writtenSegment) {})
		require.NotEmpty(b, result.suspects)
	})
}

// captureProcessOutput records the default logger and the standard streams until the returned function is called.
func (b *testbed) captureProcessOutput() (stop func()) {
	file, err := os.Create(filepath.Join(b.TempDir(), "output"))
	require.NoError(b, err)
	logger, stdout, stderr := slog.Default(), os.Stdout, os.Stderr
	slog.SetDefault(b.newLogger())
	os.Stdout, os.Stderr = file, file
	return func() {
		slog.SetDefault(logger)
		os.Stdout, os.Stderr = stdout, stderr
		output, err := os.ReadFile(file.Name())
		require.NoError(b, cmp.Or(err, file.Close()))
		b.recordText(output)
	}
}

// runGateway sends S3 requests that succeed and fail, with digests of contents in every header that takes one.
func (b *testbed) runGateway(client *coset.Client, contents []byte) {
	defer b.captureProcessOutput()()
	endpoint := gatewaytest.Start(b.T, client, gateway.Options{Logger: b.newLogger(), AccessLog: b.newLogger(), MinPartSize: 1, MD5SizeLimit: int64(len(contents))})
	sendRequest := func(status int, method, target string, body []byte, headers ...string) gatewaytest.Response {
		response, err := endpoint.Call(b.Context(), method, "/"+clustertest.Bucket+"/"+target, body, headers...)
		require.NoError(b, err)
		require.Equal(b, status, response.Status, "%s %s: %.300s", method, target, response.Body)
		return response
	}
	digest := md5.Sum(contents)
	headers := []string{
		"Content-MD5", base64.StdEncoding.EncodeToString(digest[:]), "X-Amz-Content-Sha256", computeHash(contents),
		"X-Amz-Sdk-Checksum-Algorithm", "CRC32", "X-Amz-Checksum-Crc32", base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(contents))),
	}
	metadata := []string{"X-Amz-Meta-Sample", hex.EncodeToString(contents[:16]), "Content-Type", "application/x-" + computeHash(contents[1:])}
	metadata = append(metadata, "X-Amz-Tagging", "sample="+computeHash(contents[2:]))
	sendRequest(http.StatusOK, "PUT", "plain", contents)
	sendRequest(http.StatusOK, "PUT", "object", contents, slices.Concat(headers, metadata)...)
	for header := range slices.Chunk(slices.Delete(slices.Clone(headers), 4, 6), 2) {
		sendRequest(http.StatusBadRequest, "PUT", "wrong-digest", contents[1:], header...)
	}
	upload := "parts?uploadId=" + sendRequest(http.StatusOK, "POST", "parts?uploads", nil, metadata...).GetElement("UploadId")
	etag := sendRequest(http.StatusOK, "PUT", upload+"&partNumber=1", contents, headers...).Header.Get("ETag")
	completion := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
	sendRequest(http.StatusOK, "POST", upload, []byte(completion))
	sendRequest(http.StatusOK, "PUT", "copy", nil, "X-Amz-Copy-Source", clustertest.Bucket+"/object")
	for _, key := range []string{"plain", "object", "parts", "copy"} {
		require.True(b, bytes.Equal(contents, sendRequest(http.StatusOK, "GET", key, nil, "X-Amz-Checksum-Mode", "ENABLED").Body), key)
		sendRequest(http.StatusOK, "HEAD", key, nil)
	}
	etag = sendRequest(http.StatusOK, "HEAD", "object", nil).Header.Get("ETag")
	sendRequest(http.StatusPartialContent, "GET", "object", nil, "Range", "bytes=100-199", "If-Match", etag)
	tag := "<Tag><Key>" + computeHash(contents[3:]) + "</Key><Value>" + computeHash(contents[4:]) + "</Value></Tag>"
	sendRequest(http.StatusOK, "PUT", "object?tagging", []byte("<Tagging><TagSet>"+tag+"</TagSet></Tagging>"))
	sendRequest(http.StatusBadRequest, "PUT", "object?tagging", []byte("<Tagging><TagSet>"+tag+tag+"</TagSet></Tagging>"))
	sendRequest(http.StatusOK, "GET", "object?tagging", nil)
	sendRequest(http.StatusOK, "GET", "?list-type=2&prefix=o", nil)

	scrape := httptest.NewRecorder()
	endpoint.Metrics.ServeHTTP(scrape, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	require.Contains(b, scrape.Body.String(), "coset_gateway_")
	b.recordText(scrape.Body.Bytes())
	response, err := gatewaytest.NewEndpoint("http://"+b.metricsAddress).Call(b.Context(), "GET", "/metrics", nil, "Connection", "close")
	require.NoError(b, err)
	require.Contains(b, string(response.Body), "coset_")
	b.recordText(response.Body)
}
