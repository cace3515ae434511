package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	// baseRequestSize and maxBufferedSize estimate the memory that a running request holds outside
	// the client's own budget: a fixed part, and a part that grows with the bytes it transfers.
	baseRequestSize = 128 << 10
	maxBufferedSize = 640 << 10

	admissionTimeout = time.Minute
)

// budget is memory that requests reserve. Those that do not fit wait in arrival order.
type budget struct {
	bytes       *semaphore.Weighted
	size        int64
	waiterCount atomic.Int64
}

func newBudget(size int64) *budget { return &budget{bytes: semaphore.NewWeighted(size), size: size} }

// reservation is a request's part of a budget.
type reservation struct {
	budget *budget
	size   int64
}

// admitRequest reserves memory for r. A download resizes its reservation once it knows its length.
func (g *Gateway) admitRequest(r *request) error {
	r.reservation.budget = g.writeBudget
	transferSize := r.ContentLength
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		r.reservation.budget = g.readBudget
	}
	if transferSize < 0 || r.key == "" || r.hasCopySource() {
		transferSize = maxBufferedSize
	}
	return r.reserveMemory(min(transferSize, maxBufferedSize))
}

// reserveMemory replaces the reservation by one for a request that buffers bufferedSize bytes.
// A request whose response has started is never refused.
func (r *request) reserveMemory(bufferedSize int64) error {
	budget := r.reservation.budget
	size := min(baseRequestSize+bufferedSize, budget.size)
	if size == r.reservation.size && r.status == 0 {
		// A download whose prefetch is running keeps its position in the queue.
		return nil
	}
	r.reservation.release()
	if !budget.bytes.TryAcquire(size) {
		budget.waiterCount.Add(1)
		defer budget.waiterCount.Add(-1)
		ctx := r.Context()
		if r.status == 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, admissionTimeout)
			defer cancel()
		}
		if budget.bytes.Acquire(ctx, size) != nil {
			return s3error.SlowDown.Errorf("The gateway had no free memory for %v. Send fewer requests at once, or raise its memory limit.", admissionTimeout)
		}
	}
	r.reservation.size = size
	return nil
}

func (r *reservation) release() {
	if r.size > 0 {
		r.budget.bytes.Release(r.size)
		r.size = 0
	}
}
