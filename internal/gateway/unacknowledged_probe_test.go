package gateway_test

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

// A simulated connection has no send queue length, like a socket on another system than Linux.
// TestRequestWithLostFINChangesNothing covers a Linux socket.
func TestRemoteRequestWithoutSendQueueLengthChangesNothing(t *testing.T) {
	certificates := httptest.NewTLSServer(nil)
	certificates.Close()
	clientConfig := certificates.Client().Transport.(*http.Transport).TLSClientConfig
	clientConfig.ServerName = "127.0.0.1"
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client, ctx := openClient(t, cluster, time.Minute), t.Context()
		listener, err := cluster.NewLab(clustertest.LabOptions{}).NewEndpoint().Listen(9000)
		require.NoError(t, err)
		defer serveListener(t, client, tls.NewListener(listener, &tls.Config{Certificates: certificates.TLS.Certificates}))()
		connection, err := cluster.NewLab(clustertest.LabOptions{}).DialContext(ctx, "tcp", listener.Addr().String())
		require.NoError(t, err)
		tlsConnection := tls.Client(connection, clientConfig)
		require.NoError(t, tlsConnection.HandshakeContext(ctx))
		request, err := gatewaytest.NewEndpoint("https://localhost").NewRequest(ctx, http.MethodPut, "/"+clustertest.Bucket+"/key", []byte("abandoned"))
		require.NoError(t, err)

		// The sender times out. After a newer write, TCP retransmits its request, and its FIN one round trip later.
		const senderTimeout, roundTripTime = 500 * time.Millisecond, 300 * time.Millisecond
		time.Sleep(senderTimeout)
		clienttest.PutData(t, client, "key", []byte("acknowledged"))
		require.NoError(t, request.Write(tlsConnection))
		time.Sleep(roundTripTime)
		require.NoError(t, connection.Close())
		time.Sleep(2 * time.Second)
		contents, err := clienttest.ReadData(ctx, client, "key")
		require.NoError(t, err)
		assert.Equal(t, "acknowledged", string(contents))
	})
}
