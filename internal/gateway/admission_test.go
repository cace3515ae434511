package gateway

import (
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/gateway/admission"
	"github.com/tinmoor/coset/internal/gateway/byterange"
	"github.com/tinmoor/coset/internal/gateway/signature"
)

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
		readBudget := admission.NewBudget(2 * (admission.BaseRequestSize + admission.MaxBufferedSize))
		var downloads errgroup.Group
		var responses []*httptest.ResponseRecorder
		for range downloadCount {
			response := httptest.NewRecorder()
			responses = append(responses, response)
			r := newRequest(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/bucket/key", nil))
			r.status, r.reservation.Budget = http.StatusPartialContent, readBudget
			downloads.Go(func() error {
				d := &download{request: r, object: version, remaining: byterange.Range{Length: rangeSize}}
				defer r.reservation.Release()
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

func TestOverloadRefusesOnlyRequestsThatContinueNoTransfer(t *testing.T) {
	t.Parallel()
	clustertest.Run(t, clustertest.Options{}, func(t *testing.T, cluster *clustertest.Cluster) {
		client := clienttest.Open(t, cluster, coset.Options{})
		clienttest.PutData(t, client, "key", clienttest.GenerateData("key", 2000))
		cluster.SetDiskFault(memdisk.Fault{Operations: memdisk.Reads, PathContains: "/shares", Delay: 40 * time.Millisecond}, clustertest.AllServers)
		var reads errgroup.Group
		checkCapacity := func() error {
			_, _, err := client.Admit(t.Context())
			return err
		}
		for readCount := 0; checkCapacity() == nil; readCount++ {
			require.Less(t, readCount, 1000, "reads without a refusal")
			reads.Go(func() error {
				_, err := clienttest.ReadData(t.Context(), client, "key")
				return err
			})
			time.Sleep(4 * time.Millisecond)
		}
		g := &Gateway{client: client}
		newTestRequest := func(method, target string) *request {
			r := newRequest(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), method, target, nil))
			r.query = r.URL.Query()
			return r
		}
		r := newTestRequest(http.MethodGet, "/bucket/key")
		for _, refused := range []*request{r, newTestRequest(http.MethodPut, "/bucket/key"), newTestRequest(http.MethodGet, "/bucket?list-type=2")} {
			require.ErrorIs(t, g.admitRequest(refused), coset.ErrOverloaded)
		}
		r.Header.Set("Range", "bytes=8388608-16777215")
		require.NoError(t, g.checkCapacity(r))
		require.NoError(t, g.checkCapacity(newTestRequest(http.MethodPut, "/bucket/key?uploadId=1&partNumber=2")))
		require.NoError(t, reads.Wait(), "reads that have begun")
		require.NoError(t, checkCapacity())
	})
}

func TestSmallerReservationDoesNotWaitAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRequest(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/bucket/key", nil))
		readBudget := admission.NewBudget(admission.BaseRequestSize + admission.MaxBufferedSize)
		r.reservation.Budget = readBudget
		require.NoError(t, r.reserveMemory(admission.MaxBufferedSize))
		go func() {
			_ = (&admission.Reservation{Budget: readBudget}).Resize(r.Request, admission.MaxBufferedSize, true)
		}()
		synctest.Wait()
		require.NoError(t, r.reserveMemory(admission.MaxBufferedSize-firstBlockSize))
	})
}
