//go:build unix

package audit

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/topology"
)

// pipeCapacity bounds the bytes that a device has counted and nobody has read.
const pipeCapacity = 128 << 10

// startDevice returns a named pipe of random bytes, and the number written to it.
func startDevice(t *testing.T) (path string, byteCount *atomic.Int64) {
	path, byteCount = filepath.Join(t.TempDir(), "device"), new(atomic.Int64)
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = pipe.Close() })
	go func() {
		for piece := make([]byte, 4096); ; byteCount.Add(int64(len(piece))) {
			_, _ = rand.Read(piece)
			if _, err := pipe.Write(piece); err != nil {
				return
			}
		}
	}()
	return path, byteCount
}

// TestEntropyDevice shows that clients and servers draw their randomness at full length from a configured device.
func TestEntropyDevice(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("starts 75 servers")
	}
	const size = 4_200_000
	serverDevice, serverByteCount := startDevice(t)
	clientDevice, clientByteCount := startDevice(t)
	cluster := clustertest.Start(t, clustertest.Options{ConfigureServer: func(_ topology.ServerID, settings *config.Server, _ *server.Options) {
		settings.EntropyDevice = serverDevice
	}})
	settings, err := os.ReadFile(cluster.Administrator.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(cluster.Administrator.ConfigPath, fmt.Appendf(nil, "entropy_device = %q\n%s", clientDevice, settings), 0o600))
	client, err := coset.Open(t.Context(), cluster.Administrator.ConfigPath, coset.Options{DialContext: cluster.Administrator.DialContext})
	require.NoError(t, err)
	_, err = client.Put(t.Context(), clustertest.Bucket, "file", bytes.NewReader(make([]byte, size)), coset.PutOptions{})
	require.NoError(t, err)
	require.NoError(t, client.Close())
	require.GreaterOrEqual(t, clientByteCount.Load(), int64(size/42*12))

	cluster.WaitUntilHealthy()
	initialCount := serverByteCount.Load()
	cluster.Stop("g01s00")
	cluster.Wipe("g01s00")
	cluster.Start("g01s00")
	cluster.WaitUntilHealthy()
	// At threshold 12, each of the 14 helpers draws at least 12 symbols for 3 of its own.
	require.GreaterOrEqual(t, serverByteCount.Load()-initialCount+pipeCapacity, int64(size/42*56))
}
