package library

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
)

func TestSectionPastTheEndOfItsFileIsStored(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client, data, path := openClient(t, cluster, coset.Options{}), generateData(300_000, 1), filepath.Join(t.TempDir(), "file")
		require.NoError(t, os.WriteFile(path, data, 0o600))
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		for _, section := range [][2]int64{{1000, 8 << 20}, {1000, math.MaxInt64}, {300_000, 8 << 20}} {
			_, err := client.Put(t.Context(), bucket, "key", io.NewSectionReader(file, section[0], section[1]), coset.PutOptions{})
			require.NoError(t, err)
			requireObjectData(t, client, "key", data[section[0]:])
		}
	})
}

// restartingRelay dials for a lab. A restart closes its connections, and refuses new ones for some time.
type restartingRelay struct {
	lab          *clustertest.Lab
	mutex        sync.Mutex
	connections  []net.Conn
	refusesUntil time.Time
}

func (r *restartingRelay) dialContext(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := r.lab.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Now().Before(r.refusesUntil) {
		_ = connection.Close()
		return nil, syscall.ECONNREFUSED
	}
	r.connections = append(r.connections, connection)
	return connection, nil
}

func (r *restartingRelay) closeConnections(refusalDuration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, connection := range r.connections {
		_ = connection.Close()
	}
	r.connections, r.refusesUntil = nil, time.Now().Add(refusalDuration)
}

func TestStreamSurvivesTheRestartOfARelay(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		// Without the read grant and with little memory, the stream cannot be replayed.
		relay := &restartingRelay{lab: cluster.NewLab(clustertest.LabOptions{Grants: bucket + ":write", Link: memnet.Link{Delay: 10 * time.Millisecond}})}
		client, err := coset.Open(t.Context(), relay.lab.ConfigPath, coset.Options{DialContext: relay.dialContext, MemoryLimit: 2 << 20})
		require.NoError(t, err)
		defer client.Close()
		reader := openClient(t, cluster, coset.Options{})
		for index, refusalDuration := range []time.Duration{0, 5 * time.Second} {
			data := generateData(6<<20, byte(index))
			restart := callbackReader(func() { time.AfterFunc(5*time.Millisecond, func() { relay.closeConnections(refusalDuration) }) })
			_, err = client.Put(t.Context(), bucket, "key", io.MultiReader(bytes.NewReader(data[:3<<20]), restart, bytes.NewReader(data[3<<20:])), coset.PutOptions{})
			require.NoError(t, err, "refusal for %s", refusalDuration)
			requireObjectData(t, reader, "key", data)
		}
	})
}

// putDuringRollingRestart restarts six servers of each group, one at a time, while a stream that cannot be replayed delivers
// bytesPerRestart after each.
func putDuringRollingRestart(t *testing.T, cluster *clustertest.Cluster, bytesPerRestart int) error {
	const initialSize, slotCount = 3 << 20, 6
	client, data := openClient(t, cluster, coset.Options{MemoryLimit: 2 << 20}), generateData(4<<20, 1)
	readers := []io.Reader{bytes.NewReader(data[:initialSize])}
	remaining := bytes.NewReader(data[initialSize:])
	for slot := range slotCount {
		readers = append(readers, callbackReader(func() {
			var targets []string
			for _, group := range cluster.GetConfig().Groups {
				targets = append(targets, fmt.Sprintf("%ss%02d", group.ID, slot))
			}
			time.Sleep(time.Second)
			cluster.Stop(targets...)
			cluster.Start(targets...)
			time.Sleep(2 * time.Second)
		}), io.LimitReader(remaining, int64(bytesPerRestart)))
	}
	_, err := client.Put(t.Context(), bucket, "key", io.MultiReader(append(readers, remaining)...), coset.PutOptions{})
	if err == nil {
		requireObjectData(t, client, "key", data)
	}
	return err
}

func TestSlowStreamSurvivesARollingRestart(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		require.NoError(t, putDuringRollingRestart(t, cluster, 100))
	})
}

func TestSilentStreamSurvivesARollingRestart(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		require.NoError(t, putDuringRollingRestart(t, cluster, 0))
	})
}

func TestPutOfSlowStreamEndsWithItsContext(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := openClient(t, cluster, coset.Options{})
		for _, initialSize := range []int{0, 1 << 20} {
			readers := []io.Reader{bytes.NewReader(generateData(initialSize, 1))}
			for range 1000 {
				readers = append(readers, callbackReader(func() { time.Sleep(100 * time.Millisecond) }), bytes.NewReader([]byte("base")))
			}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			startTime := time.Now()
			_, err := client.Put(ctx, bucket, "key", io.MultiReader(readers...), coset.PutOptions{})
			cancel()
			assert.ErrorIs(t, err, context.DeadlineExceeded)
			assert.Less(t, time.Since(startTime), 6*time.Second, "initial size %d", initialSize)
		}
	})
}
