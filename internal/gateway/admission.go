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
	// baseWaiterSize and headerFieldSize estimate the memory of a waiting request: its goroutines and connection buffers,
	// and the map entry of each header field.
	baseWaiterSize  = 24 << 10
	headerFieldSize = 96

	admissionTimeout = time.Minute
)

// budget is memory that requests reserve. Those that do not fit wait in arrival order.
type budget struct {
	bytes *semaphore.Weighted
	size  int64
	// waiterBytes is the memory of the waiting requests themselves. A new request is refused if that would exceed size.
	waiterBytes atomic.Int64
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
	if size <= r.reservation.size && r.status == 0 {
		// A download whose prefetch is running must not wait again, because nothing would account for those buffers.
		budget.bytes.Release(r.reservation.size - size)
		r.reservation.size = size
		return nil
	}
	wasAdmitted := r.reservation.size > 0 || r.status != 0
	r.reservation.release()
	if !budget.bytes.TryAcquire(size) {
		waiterSize := r.estimateWaiterSize()
		defer budget.waiterBytes.Add(-waiterSize)
		if budget.waiterBytes.Add(waiterSize) > budget.size && !wasAdmitted {
			r.setHeader("Connection", "close")
			return s3error.SlowDown.Errorf("Waiting requests already use %d bytes of the gateway's memory. "+
				"Send fewer requests at once, or raise its memory limit.", budget.size)
		}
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

func (r *request) estimateWaiterSize() int64 {
	// The target is held as received and as parsed.
	size := baseWaiterSize + 2*len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			size += headerFieldSize + len(name) + len(value)
		}
	}
	return int64(size)
}

func (r *reservation) release() {
	if r.size > 0 {
		r.budget.bytes.Release(r.size)
		r.size = 0
	}
}
