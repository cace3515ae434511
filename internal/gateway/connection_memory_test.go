package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/gateway/signature"
)

// measureLiveBytes returns the size of the reachable heap and the stacks. The second collection empties each sync.Pool.
func measureLiveBytes() int64 {
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc + statistics.StackInuse)
}

// A net.Pipe has no buffer, so each download stays in its first write.
func TestKnownBugTLSDownloadsExceedMemoryLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("makes 2,000 TLS handshakes")
	}
	const downloadCount = 2000
	certificates := httptest.NewTLSServer(nil)
	certificates.Close()
	clientConfig := certificates.Client().Transport.(*http.Transport).TLSClientConfig
	clientConfig.ServerName, clientConfig.CurvePreferences = "example.com", []tls.CurveID{tls.X25519}
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{MemoryLimit: GetClientMemoryLimit(MinMemoryLimit)})
		clienttest.PutData(t, client, "key", clienttest.GenerateData("data", firstBlockSize))
		g, err := New(client, Options{MemoryLimit: MinMemoryLimit, Credentials: signature.Credentials{AccessKey: "lab", SecretKey: "secret"}})
		require.NoError(t, err)
		var server sync.WaitGroup
		defer server.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		listener := make(pipeListener)
		server.Go(func() {
			_ = g.Serve(ctx, tls.NewListener(listener, &tls.Config{Certificates: certificates.TLS.Certificates, SessionTicketsDisabled: true}))
		})
		var connections []net.Conn
		for range downloadCount {
			connection, accepted := net.Pipe()
			connections = append(connections, connection)
			listener <- accepted
			request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://localhost/"+clustertest.Bucket+"/key", nil)
			require.NoError(t, err)
			request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
			require.NoError(t, signer.SignV4(*request, "lab", "secret", "", region).Write(tls.Client(connection, clientConfig)))
			_, err = connection.Read(make([]byte, 1))
			require.NoError(t, err)
		}
		time.Sleep(stallTimeout)
		usedBytes := measureLiveBytes()
		for _, connection := range connections {
			require.NoError(t, connection.Close())
		}
		time.Sleep(time.Second)
		usedBytes -= measureLiveBytes()
		knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, usedBytes, int64(MinMemoryLimit)) })
	})
}
