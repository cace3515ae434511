package gateway_test

import (
	"net/http"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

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
