package gateway

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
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

// startSmallGateway serves listener with the least memory limit, until stop.
func startSmallGateway(t *testing.T, client *coset.Client, listener net.Listener) (g *Gateway, stop func()) {
	g, err := New(client, Options{
		MemoryLimit: MinMemoryLimit, Credentials: signature.Credentials{AccessKey: "lab", SecretKey: "secret"}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	var server sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	server.Go(func() { _ = g.Serve(ctx, listener) })
	return g, func() {
		cancel()
		server.Wait()
	}
}

// A net.Pipe has no buffer, so each download stays in its first write.
func TestStalledTLSDownloadsKeepMemoryLimit(t *testing.T) {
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
		listener := make(pipeListener)
		g, stop := startSmallGateway(t, client, tls.NewListener(listener, &tls.Config{Certificates: certificates.TLS.Certificates, SessionTicketsDisabled: true}))
		defer stop()
		var connections []net.Conn
		for range downloadCount {
			connection, accepted := net.Pipe()
			connections = append(connections, connection)
			listener <- accepted
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://localhost/"+clustertest.Bucket+"/key", nil)
			require.NoError(t, err)
			request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
			require.NoError(t, signer.SignV4(*request, "lab", "secret", "", region).Write(tls.Client(connection, clientConfig)))
			_, err = connection.Read(make([]byte, 1))
			require.NoError(t, err)
		}
		time.Sleep(stallTimeout)
		_, err := connections[0].Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF, "the longest stall")
		_, err = connections[downloadCount-1].Read(make([]byte, 1))
		require.NoError(t, err)
		usedBytes := measureLiveBytes()
		for _, connection := range connections {
			require.NoError(t, connection.Close())
		}
		time.Sleep(time.Second)
		usedBytes -= measureLiveBytes()
		require.Less(t, usedBytes, int64(MinMemoryLimit))
		require.Zero(t, g.stalledDownloads.Len())
	})
}

func TestPartsBeyondAdmissionAreNotReadBack(t *testing.T) {
	const partCount, partSize = 30, 700_000
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{MemoryLimit: GetClientMemoryLimit(MinMemoryLimit)})
		listener := make(pipeListener)
		g, stop := startSmallGateway(t, client, listener)
		defer stop()
		transport := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) {
			connection, accepted := net.Pipe()
			listener <- accepted
			return connection, nil
		}}
		upload, err := client.CreateUpload(t.Context(), clustertest.Bucket, "key", nil)
		require.NoError(t, err)
		data := clienttest.GenerateData("data", partCount*partSize)
		var requests sync.WaitGroup
		// The gateway admits 13 parts at a time, and they arrive in reverse order.
		for number := partCount; number >= 1; number-- {
			target := fmt.Sprintf("http://localhost/%s/key?partNumber=%d&uploadId=%s", clustertest.Bucket, number, upload.ID)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, target, bytes.NewReader(data[(number-1)*partSize:][:partSize]))
			require.NoError(t, err)
			request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
			requests.Go(func() {
				if response, err := transport.RoundTrip(signer.SignV4(*request, "lab", "secret", "", region)); assert.NoError(t, err) {
					assert.Equal(t, http.StatusOK, response.StatusCode)
					assert.NoError(t, response.Body.Close())
				}
			})
			time.Sleep(time.Millisecond)
		}
		requests.Wait()
		page, err := client.ListParts(t.Context(), upload, 0, 0)
		require.NoError(t, err)
		digest, err := client.ComputeUploadMD5(t.Context(), upload, page.Parts)
		require.NoError(t, err)
		require.Equal(t, md5.Sum(data), [md5.Size]byte(digest))
		require.Zero(t, client.GetStatistics().FetchedBytes)
		require.False(t, g.writeBudget.HasWaiters())
	})
}
