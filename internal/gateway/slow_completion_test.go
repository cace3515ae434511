package gateway_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

// readTimeoutConn fails a read that receives no byte within timeout.
type readTimeoutConn struct {
	net.Conn
	timeout time.Duration
}

func (c readTimeoutConn) Read(destination []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(c.timeout))
	return c.Conn.Read(destination)
}

func TestSlowCompletionExceedsReadTimeoutOfArrow(t *testing.T) {
	if testing.Short() {
		t.Skip("is slow under the race detector")
	}
	const readTimeout = 3 * time.Second
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		gatewayLab, userLab := cluster.NewLab(clustertest.LabOptions{}), cluster.NewLab(clustertest.LabOptions{})
		runWithGateway(t, cluster, clienttest.OpenOnLab(t, gatewayLab, coset.Options{}), func(f *fixture) {
			endpoint, contents := gatewaytest.NewEndpoint(f.endpoint.URL), generateBytes(1, 1_000_000)
			defer endpoint.HTTPClient.CloseIdleConnections()
			endpoint.HTTPClient.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				connection, err := userLab.DialContext(ctx, network, address)
				return readTimeoutConn{connection, readTimeout}, err
			}
			completeUpload := func(key string, headers ...string) (gatewaytest.Response, error) {
				upload := f.createUpload(key)
				// Without a part 1, nothing is hashed before the completion, which then reads for at least 4 s.
				body, startTime := formatCompletion(f.putPart(upload, 2, contents)), time.Now()
				gatewayLab.SetLink(memnet.Link{BitsPerSecond: 2e6})
				defer gatewayLab.SetLink(memnet.Link{})
				response, err := endpoint.Call(t.Context(), "POST", "/"+f.bucket+"/"+upload, body, append(headers, "User-Agent", "aws-sdk-cpp/1.11")...)
				require.Greater(t, time.Since(startTime), readTimeout, "error: %v", err)
				return response, err
			}
			response, err := completeUpload("key")
			require.NoError(t, err)
			require.Equal(t, f.requireContents("key", contents).Header.Get("ETag"), response.GetElement("ETag"))

			// A completion that fails after its status 200 has no complete body.
			otherClient := openClient(t, cluster, time.Minute)
			time.AfterFunc(2*time.Second, func() { clienttest.PutData(t, otherClient, "taken", nil) })
			_, err = completeUpload("taken", "If-None-Match", "*")
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
			f.requireContents("taken", nil)
		})
	})
}
