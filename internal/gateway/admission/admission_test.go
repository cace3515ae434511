package admission

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

func TestMemoryOfWaitingRequestsIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, metadataSize = 1000, 16000
		budget := NewBudget(10_000_000)
		require.True(t, budget.bytes.TryAcquire(budget.size))
		var refusedCount, admittedCount atomic.Int64
		for range requestCount {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/bucket/key", nil)
			request.Header.Set("X-Amz-Meta-Note", strings.Repeat("a", metadataSize))
			go func() {
				reservation := Reservation{Budget: budget}
				defer reservation.Release()
				if err := reservation.Resize(request, 0, false); err == nil {
					admittedCount.Add(1)
				} else if s3error.GetCode(err) == s3error.SlowDown {
					refusedCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		waiterCount := requestCount - refusedCount.Load()
		budget.bytes.Release(budget.size)
		synctest.Wait()
		require.InDelta(t, budget.size/(24<<10+metadataSize), waiterCount, 2)
		require.Equal(t, waiterCount, admittedCount.Load())
	})
}
