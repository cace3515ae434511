package gateway_test

import (
	"net/http"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

func checkOverwriteDuringDownload(f *fixture) {
	requireRange := func(client *fixture, key, byteRange, expected string, headers ...string) {
		f.Helper()
		headers = append(headers, "Range", "bytes="+byteRange)
		if expected == "" {
			client.requireError("PreconditionFailed", "GET", key, nil, headers...)
		} else {
			require.Equal(f, expected, string(client.requireStatus(http.StatusPartialContent, "GET", key, nil, headers...).Body))
		}
	}
	// Each client has one connection, as a process that sends one request at a time.
	first, second := *f, *f
	first.endpoint, second.endpoint = gatewaytest.NewEndpoint(f.endpoint.URL), gatewaytest.NewEndpoint(f.endpoint.URL)
	defer first.endpoint.HTTPClient.CloseIdleConnections()
	defer second.endpoint.HTTPClient.CloseIdleConnections()
	startDownload := func(key string, ranges ...string) (newETag string) {
		f.putObject(key, []byte("aaaa"))
		first.requireStatus(http.StatusOK, "HEAD", key, nil)
		for _, byteRange := range ranges {
			requireRange(&first, key, byteRange, "aa")
		}
		return f.other.putObject(key, []byte("bbbb"))
	}

	etag := startDownload("incomplete", "2-3", "2-3")
	requireRange(&first, "incomplete", "0-1", "")
	requireRange(&first, "incomplete", "0-1", "bb", "If-Match", etag)
	requireRange(&first, "incomplete", "0-1", "bb", "User-Agent", "another tool")
	first.requireContents("incomplete", []byte("bbbb"))
	requireRange(&first, "incomplete", "0-1", "")
	first.requireStatus(http.StatusOK, "HEAD", "incomplete", nil)
	requireRange(&first, "incomplete", "0-1", "bb")

	startDownload("unstarted")
	requireRange(&first, "unstarted", "0-1", "")

	startDownload("complete", "2-3", "0-1")
	requireRange(&first, "complete", "0-1", "bb")

	// Another process's HEAD does not end the download.
	startDownload("concurrent", "0-1")
	second.requireStatus(http.StatusOK, "HEAD", "concurrent", nil)
	requireRange(&first, "concurrent", "2-3", "")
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
	refused := sendRequest("PUT", f.bucket+".unknown.example:9000", "/new-bucket", "")
	require.Equal(f, http.StatusBadRequest, refused.Status)
	require.Contains(f, refused.GetElement("Message"), "--domain unknown.example ")
}
