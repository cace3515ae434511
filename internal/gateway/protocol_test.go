package gateway_test

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway"
)

func checkRefusedWrites(f *fixture) {
	original := []byte("original")
	f.putObject("key", original)
	for _, size := range []int{0, 12, 400_000} {
		for _, test := range [][]string{
			{"InvalidDigest", "Content-MD5", "AAAA"},
			{"BadDigest", "Content-MD5", "AAAAAAAAAAAAAAAAAAAAAA=="},
			{"BadDigest", "X-Amz-Checksum-Crc64nvme", "AAAAAAAAAAE="},
			{"XAmzContentSHA256Mismatch", "X-Amz-Content-Sha256", strings.Repeat("0", 64)},
			{"InvalidArgument", "X-Amz-Content-Sha256", "STREAMING-UNKNOWN"},
			{"NotImplemented", "X-Amz-Acl", "public-read"},
			{"InvalidTag", "X-Amz-Tagging", "a=b&a=c"},
			{"NotImplemented", "X-Amz-Server-Side-Encryption-Customer-Algorithm", "AES256"},
			{"MetadataTooLarge", "X-Amz-Meta-Note", strings.Repeat("x", 17_000)},
		} {
			f.requireError(test[0], "PUT", "key", generateBytes(1, size), append(test[1:], "Expect", "100-continue")...)
		}
	}
	for _, query := range []string{"acl", "torrent", "restore", "unknown", "partNumber=1"} {
		f.requireError("NotImplemented", "PUT", "key?"+query, []byte("replacement"))
	}
	f.requireError("NotImplemented", "DELETE", "key?acl", nil)
	f.requireError("NoSuchVersion", "DELETE", "key?versionId=1", nil)
	deletion := "<Delete><Object><Key>key</Key></Object></Delete>"
	for _, body := range []string{"", deletion[:len(deletion)-1], deletion + "<a/>", strings.ReplaceAll(deletion, "Delete", "Other")} {
		f.requireError("MalformedXML", "POST", "?delete", []byte(body))
	}
	f.requireError("BadDigest", "POST", "?delete", []byte(deletion), "X-Amz-Checksum-Crc32", formatCRC32(original))
	wrongSecret := *f
	wrongSecret.endpoint = f.newEndpoint()
	wrongSecret.endpoint.Credentials.SecretKey = "wrong"
	wrongSecret.requireError("SignatureDoesNotMatch", "DELETE", "key", nil)
	f.requireContents("key", original)
}

// sendRaw opens a connection and sends a request without its last omittedLength bytes.
func (f *fixture) sendRaw(omittedLength int, method, target string, body []byte, headers ...string) *net.TCPConn {
	request, err := f.endpoint.NewRequest(f.Context(), method, "/"+f.bucket+"/"+target, body, headers...)
	require.NoError(f, err)
	wire, err := httputil.DumpRequestOut(request, true)
	require.NoError(f, err)
	connection, err := net.Dial("tcp", request.Host)
	require.NoError(f, err)
	f.Cleanup(func() { _ = connection.Close() })
	_, err = connection.Write(wire[:len(wire)-omittedLength])
	require.NoError(f, err)
	return connection.(*net.TCPConn)
}

// openResponse reads the header of a response. Closing the connection abandons its body.
func (f *fixture) openResponse(connection net.Conn, expectedStatus int) io.Reader {
	response, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // Close would read the whole body
	require.NoError(f, err)
	require.Equal(f, expectedStatus, response.StatusCode)
	return response.Body
}

func checkShortBody(f *fixture) {
	for _, size := range []int{12, 1_500_000} {
		connection := f.sendRaw(1, "PUT", "key", generateBytes(1, size))
		require.NoError(f, connection.CloseWrite())
		body, err := io.ReadAll(f.openResponse(connection, http.StatusBadRequest))
		require.NoError(f, err)
		require.Contains(f, string(body), "IncompleteBody")
		f.requireError("NoSuchKey", "GET", "key", nil)
	}
}

func checkChunkedBodies(f *fixture) {
	data := []byte("twelve bytes")
	valid := "5\r\ntwelv\r\n7\r\ne bytes\r\n0\r\nx-amz-checksum-crc32:" + formatCRC32(data) + "\r\n\r\n"
	headers := []string{
		"X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "Content-Encoding", "aws-chunked",
		"X-Amz-Decoded-Content-Length", "12", "X-Amz-Trailer", "x-amz-checksum-crc32",
	}
	for body, code := range map[string]string{
		strings.Replace(valid, "twelv", "TWELV", 1):            "BadDigest",
		strings.Replace(valid, "5\r", "4\r", 1):                "InvalidRequest",
		strings.Replace(valid, "5\r", "-5\r", 1):               "InvalidRequest",
		strings.Replace(valid, "7\r\ne bytes\r\n", "", 1):      "IncompleteBody",
		strings.Replace(valid, "x-amz-checksum-crc32", "x", 1): "MalformedTrailerError",
		valid[:15]: "IncompleteBody",
	} {
		f.requireError(code, "PUT", "key", []byte(body), headers...)
	}
	f.requireError("InvalidRequest", "PUT", "key", []byte(valid), headers[2:]...)
	f.requireError("InvalidRequest", "PUT", "key", []byte(valid), headers[2:4]...)
	f.requireError("NoSuchKey", "GET", "key", nil)
	f.putObject("key", []byte(valid), headers...)
	require.Empty(f, f.requireContents("key", data).Header.Get("Content-Encoding"))
}

// checkSDK uses minio-go, which signs each chunk of a body over plain HTTP, and then the trailer if there is one.
func checkSDK(f *fixture) {
	client, err := minio.New(strings.TrimPrefix(f.endpoint.URL, "http://"), &minio.Options{
		Creds:     credentials.NewStaticV4(f.endpoint.Credentials.AccessKey, f.endpoint.Credentials.SecretKey, ""),
		Transport: f.endpoint.HTTPClient.Transport, TrailingHeaders: true,
	})
	require.NoError(f, err)
	for _, options := range []minio.PutObjectOptions{{SendContentMd5: true}, {Checksum: minio.ChecksumSHA256}, {Checksum: minio.ChecksumFullObjectCRC32C}} {
		options.PartSize = 5 << 20
		for _, size := range []int{12, 6_000_000} {
			data := generateBytes(1, size)
			_, err := client.PutObject(f.Context(), f.bucket, "key", bytes.NewReader(data), int64(size), options)
			require.NoError(f, err)
			f.requireContents("key", data)
		}
	}
	presigned, err := client.PresignedPutObject(f.Context(), f.bucket, "presigned", time.Minute)
	require.NoError(f, err)
	request, err := http.NewRequestWithContext(f.Context(), http.MethodPut, presigned.String(), strings.NewReader("data"))
	require.NoError(f, err)
	request.Header.Set("X-Amz-Content-Sha256", strings.Repeat("0", 64))
	response, err := f.endpoint.Send(request)
	require.NoError(f, err)
	require.Equal(f, "XAmzContentSHA256Mismatch", response.GetElement("Code"))
}

func checkHeaderSpelling(f *fixture) {
	f.putObject("key", nil, "X-Amz-Meta-Sample", "NA12878")
	wire, err := io.ReadAll(f.sendRaw(0, "HEAD", "key", nil, "Connection", "close"))
	require.NoError(f, err)
	for _, expected := range []string{"\r\nETag: ", "\r\nx-amz-meta-sample: NA12878\r\n", "\r\nx-amz-server-side-encryption: aws:kms\r\n"} {
		require.Contains(f, string(wire), expected)
	}
}

func checkHtslibRefusal(f *fixture) {
	upload := f.createUpload("key")
	for _, method := range []string{"POST", "DELETE"} {
		_, err := io.ReadAll(f.sendRaw(0, method, upload, formatCompletion(), "User-Agent", "htslib/1.16"))
		require.Error(f, err, "the connection must be reset")
	}
	f.requireError("NoSuchUpload", "GET", upload, nil)
}

// streamSize is larger than the socket buffers of a loopback connection.
const streamSize = 24 << 20

func (f *fixture) waitUntilBuffersAreFree() {
	require.Eventually(f, func() bool { return f.client.GetStatistics().BufferedBytes == 0 }, time.Minute, 10*time.Millisecond)
}

func checkAbandonedRange(f *fixture) {
	f.putObject("key", generateBytes(1, streamSize))
	fetchedBefore := f.client.GetStatistics().FetchedBytes
	connection := f.sendRaw(0, "GET", "key", nil, "Range", "bytes=1000-")
	f.openResponse(connection, http.StatusPartialContent)
	require.NoError(f, connection.Close())
	f.waitUntilBuffersAreFree()
	require.Less(f, f.client.GetStatistics().FetchedBytes-fetchedBefore, int64(streamSize))
}

// checkStalledDownloads opens more downloads than the gateway admits at once, and reads none until all have started.
func checkStalledDownloads(f *fixture) {
	data := generateBytes(1, streamSize/2)
	f.putObject("key", data)
	var bodies []io.Reader
	for range 15 {
		bodies = append(bodies, f.openResponse(f.sendRaw(0, "GET", "key", nil), http.StatusOK))
	}
	f.waitUntilBuffersAreFree()
	f.other.putObject("key", []byte("a new version"))
	resumed, err := io.ReadAll(bodies[0])
	require.NoError(f, err)
	require.True(f, bytes.Equal(data, resumed), "a resumed download must continue its own version")
}

// checkSlowDownloads runs more downloads than the gateway admits at once, none of which stalls or ends before all have started.
func checkSlowDownloads(f *fixture) {
	f.putObject("key", generateBytes(1, streamSize))
	var readers sync.WaitGroup
	defer readers.Wait()
	var finishedCount atomic.Int32
	for range 15 {
		connection := f.sendRaw(0, "GET", "key", nil)
		defer connection.Close()
		body := f.openResponse(connection, http.StatusOK)
		readers.Go(func() {
			for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
				_, err = io.CopyN(io.Discard, body, 64<<10)
			}
			finishedCount.Add(1)
		})
	}
	require.Zero(f, finishedCount.Load())
}

// checkClusterLoss loses too many servers during a download: the client must see an error, never a short body.
func checkClusterLoss(f *fixture) {
	f.putObject("key", generateBytes(1, streamSize))
	f.endpoint = f.serveClient(openClient(f.T, f.cluster, 5*time.Second), gateway.Options{DisableCache: true})
	body := f.openResponse(f.sendRaw(0, "GET", "key", nil), http.StatusOK)
	f.cluster.Stop("g00", "g01")
	_, err := io.Copy(io.Discard, body)
	require.ErrorContains(f, err, "reset")
	f.requireError("ServiceUnavailable", "GET", "key", nil)
}
