package gateway_test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

// delayedRequest is a request that reaches the gateway 5 s after its client has signed it.
type delayedRequest struct {
	method, body string
	// isHeaderPrompt limits the delay to the body.
	isHeaderPrompt bool
	// closeDelay is the time from the request's last byte to the close of its connection.
	closeDelay time.Duration
}

func serveListener(t *testing.T, client *coset.Client, listener net.Listener) (stop func()) {
	handler, err := gateway.New(client, gateway.Options{Credentials: gatewaytest.Credentials, MinPartSize: 1})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- handler.Serve(ctx, listener) }()
	return func() {
		cancel()
		require.NoError(t, <-serveErrors)
	}
}

// survivesDelayedRequest stores an object during the delay of a request for its key, and reports whether it is intact afterwards.
func survivesDelayedRequest(t *testing.T, cluster *clustertest.Cluster, delayed delayedRequest) bool {
	client, lab := openClient(t, cluster, time.Minute), cluster.NewLab(clustertest.LabOptions{})
	listener, err := cluster.NewLab(clustertest.LabOptions{}).NewEndpoint().Listen(9000)
	require.NoError(t, err)
	defer serveListener(t, client, listener)()
	ctx := t.Context()

	request, err := gatewaytest.NewEndpoint("http://localhost").NewRequest(ctx, delayed.method, "/"+clustertest.Bucket+"/key", []byte(delayed.body))
	require.NoError(t, err)
	var encoded bytes.Buffer
	require.NoError(t, request.Write(&encoded))
	connection, err := lab.DialContext(ctx, "tcp", listener.Addr().String())
	require.NoError(t, err)
	if delayed.isHeaderPrompt {
		_, err = connection.Write(encoded.Next(encoded.Len() - len(delayed.body)))
		require.NoError(t, err)
	}
	time.Sleep(5 * time.Second)
	clienttest.PutData(t, client, "key", []byte("acknowledged"))
	_, err = connection.Write(encoded.Bytes())
	require.NoError(t, err)
	time.Sleep(delayed.closeDelay)
	require.NoError(t, connection.Close())
	time.Sleep(2 * time.Second)
	contents, err := clienttest.ReadData(ctx, client, "key")
	if err != nil {
		require.ErrorIs(t, err, coset.ErrNotFound)
	}
	return string(contents) == "acknowledged"
}

func TestRetransmittedRequestChangesNothing(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		for _, delayed := range []delayedRequest{
			{method: http.MethodDelete}, {method: http.MethodPut, body: "abandoned"}, {method: http.MethodPut, body: "abandoned", isHeaderPrompt: true},
		} {
			delayed.closeDelay = 300 * time.Millisecond
			assert.True(t, survivesDelayedRequest(t, cluster, delayed), "%+v", delayed)
		}
	})
}

func TestDelayedRequestOnOpenConnection(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		for method, body := range map[string]string{http.MethodDelete: "", http.MethodPut: "abandoned"} {
			assert.True(t, survivesDelayedRequest(t, cluster, delayedRequest{method: method, body: body, closeDelay: 3 * time.Second}), method)
		}
	})
}

func TestDelayedBodyOnOpenConnection(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		isIntact := survivesDelayedRequest(t, cluster, delayedRequest{method: http.MethodPut, body: "abandoned", isHeaderPrompt: true, closeDelay: 3 * time.Second})
		assert.True(t, isIntact)
	})
}
