package gateway

import (
	"context"
	"net/http"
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

// reservation is a request's part of a memory budget. Requests that do not fit wait in arrival order.
type reservation struct {
	budget *semaphore.Weighted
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
	return r.reservation.resize(r.Context(), transferSize)
}

// resize replaces the reservation by one for a transfer of transferSize bytes.
func (r *reservation) resize(ctx context.Context, transferSize int64) error {
	r.release()
	size := baseRequestSize + min(transferSize, maxBufferedSize)
	if !r.budget.TryAcquire(size) {
		ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
		defer cancel()
		if r.budget.Acquire(ctx, size) != nil {
			return s3error.SlowDown.Errorf("The gateway had no free memory for %v. Send fewer requests at once, or raise its memory limit.", admissionTimeout)
		}
	}
	r.size = size
	return nil
}

func (r *reservation) release() {
	if r.size > 0 {
		r.budget.Release(r.size)
		r.size = 0
	}
}
