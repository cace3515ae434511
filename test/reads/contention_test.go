package reads

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// delayShareCalls makes each server take seekTime for every read, one at a time, and as long for an append. It returns a counter of all reads.
func delayShareCalls(cluster *clustertest.Cluster, seekTime time.Duration) *atomic.Int64 {
	readCount := new(atomic.Int64)
	for _, server := range cluster.GetConfig().ListServers() {
		var disk wait.Mutex
		cluster.GetServer(server).TransportServer.WrapHandlers(func(method transport.Method, handler transport.Handler) transport.Handler {
			return func(ctx context.Context, request *transport.Request) (transport.Response, error) {
				response, err := handler(ctx, request)
				switch {
				case err != nil: // This includes transport.ErrWouldBlock, after which the request comes again.
				case method == shareapi.Read.Method:
					readCount.Add(1)
					disk.Lock()
					time.Sleep(seekTime)
					disk.Unlock()
				case method == shareapi.Append.Method:
					time.Sleep(seekTime)
				}
				return response, err
			}
		})
	}
	return readCount
}

// TestQueuedReadsKeepTheirBatchSize covers a client whose reads wait for slow disks, beside its own upload. Smaller batches would
// cost those disks more seeks, and so make the queue longer still.
func TestQueuedReadsKeepTheirBatchSize(t *testing.T) {
	if testing.Short() {
		t.Skip("decodes 200 MB")
	}
	for name, uploadCount := range map[string]int{"alone": 0, "beside an upload": 6} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
				const readerCount, size = 48, 100 * rowSize
				client := clienttest.Open(t, cluster, coset.Options{MemoryLimit: 48 << 20})
				data := putEqualParts(t, client, "file", 1, size)
				for range 5 { // This opens the window.
					clienttest.RequireData(t, client, "file", data)
				}
				readCount, startTime := delayShareCalls(cluster, 100*time.Millisecond), time.Now()
				upload, err := client.CreateUpload(t.Context(), bucket, "upload", nil)
				require.NoError(t, err)
				var uploads, reads errgroup.Group
				var isDone atomic.Bool
				var partCount atomic.Int64
				for range uploadCount {
					uploads.Go(func() (err error) {
						for err == nil && !isDone.Load() && partCount.Load() < 100 {
							_, err = client.PutPart(t.Context(), upload, int(partCount.Add(1)), bytes.NewReader(data), coset.PartOptions{})
						}
						return err
					})
				}
				for range readerCount {
					reads.Go(func() error {
						reader, err := client.Get(t.Context(), bucket, "file")
						if err == nil {
							defer reader.Close()
							_, err = io.Copy(io.Discard, reader)
						}
						return err
					})
				}
				require.NoError(t, reads.Wait())
				duration := time.Since(startTime)
				isDone.Store(true)
				require.NoError(t, uploads.Wait())
				seeksPerRead := float64(readCount.Load()) / float64(readerCount*cluster.GetConfig().Dimension)
				t.Logf("%.1f seeks per read and server in %v; %d parts written", seeksPerRead, duration, partCount.Load())
				require.Less(t, seeksPerRead, 2.0)
				require.GreaterOrEqual(t, partCount.Load(), int64(2*uploadCount))
			})
		})
	}
}
