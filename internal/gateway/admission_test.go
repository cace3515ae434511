package gateway

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/gateway/s3error"
	"github.com/tinmoor/coset/internal/gateway/signature"
)

func TestMemoryOfWaitingRequestsIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, metadataSize = 1000, 16000
		g := &Gateway{writeBudget: newBudget(10_000_000)}
		require.True(t, g.writeBudget.bytes.TryAcquire(g.writeBudget.size))
		var refusedCount, admittedCount atomic.Int64
		for range requestCount {
			r := newRequest(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/bucket/key", nil))
			r.Header.Set("X-Amz-Meta-Note", strings.Repeat("a", metadataSize))
			go func() {
				defer r.reservation.release()
				if err := g.admitRequest(r); err == nil {
					admittedCount.Add(1)
				} else if s3error.GetCode(err) == s3error.SlowDown {
					refusedCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		waiterCount := requestCount - refusedCount.Load()
		g.writeBudget.bytes.Release(g.writeBudget.size)
		synctest.Wait()
		require.InDelta(t, g.writeBudget.size/(24<<10+metadataSize), waiterCount, 2)
		require.Equal(t, waiterCount, admittedCount.Load())
	})
}

func TestConnectionLimitFollowsMemoryLimit(t *testing.T) {
	for memoryLimit, expectedCount := range map[int64]int{MinMemoryLimit: 2048, DefaultMemoryLimit: 16384, 2 * DefaultMemoryLimit: 16384} {
		g, err := New(nil, Options{MemoryLimit: memoryLimit, Credentials: signature.Credentials{AccessKey: "test-access-key", SecretKey: "test-secret-key"}})
		require.NoError(t, err)
		for range expectedCount + 1 {
			connection, _ := net.Pipe()
			g.connections.UpdateState(connection, http.StateNew)
		}
		require.Equal(t, expectedCount, g.connections.GetCount())
	}
}

// Each fetch takes longer than timeSlice, and the budget admits half of the downloads.
func TestDownloadsSendFetchedBytesBeforeReleasingReservation(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		const downloadCount, rangeSize = 4, 2_000_000
		data := clienttest.GenerateData("data", rangeSize+1)
		clienttest.PutData(t, clienttest.Open(t, cluster, coset.Options{}), "key", data)
		lab := cluster.NewLab(clustertest.LabOptions{Link: memnet.Link{BitsPerSecond: 2e6, Delay: 10 * time.Millisecond}})
		client := clienttest.OpenOnLab(t, lab, coset.Options{MemoryLimit: 4 << 20})
		version, err := client.PinVersion(t.Context(), clustertest.Bucket, "key", coset.PinOptions{})
		require.NoError(t, err)
		defer version.Close()
		readBudget := newBudget(2 * (baseRequestSize + maxBufferedSize))
		var downloads errgroup.Group
		var responses []*httptest.ResponseRecorder
		for range downloadCount {
			response := httptest.NewRecorder()
			responses = append(responses, response)
			r := newRequest(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/bucket/key", nil))
			r.status, r.reservation.budget = http.StatusPartialContent, readBudget
			downloads.Go(func() error {
				d := &download{request: r, object: version, remaining: byteRange{0, rangeSize}}
				defer r.reservation.release()
				defer d.close()
				return d.copyBytes(rangeSize, make([]byte, largeBlockSize))
			})
		}
		require.NoError(t, downloads.Wait())
		for _, response := range responses {
			require.Equal(t, data[:rangeSize], response.Body.Bytes())
		}
		require.Less(t, float64(client.GetStatistics().FetchedBytes)/(downloadCount*rangeSize), 1.6, "share bytes per delivered byte")
	})
}

func TestSmallerReservationDoesNotWaitAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRequest(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/bucket/key", nil))
		readBudget := newBudget(baseRequestSize + maxBufferedSize)
		r.reservation.budget = readBudget
		require.NoError(t, r.reserveMemory(maxBufferedSize))
		go func() { _ = readBudget.bytes.Acquire(t.Context(), readBudget.size) }()
		synctest.Wait()
		require.NoError(t, r.reserveMemory(maxBufferedSize-firstBlockSize))
	})
}
