// Package admission bounds the memory of a gateway's running and waiting requests.
package admission

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinmoor/coset/internal/gateway/s3error"
)

const (
	// BaseRequestSize and MaxBufferedSize estimate the memory that a running request holds outside
	// the client's own budget: a fixed part, and a part that grows with the bytes it transfers.
	BaseRequestSize = 128 << 10
	MaxBufferedSize = 640 << 10
	// baseWaiterSize and headerFieldSize estimate the memory of a waiting request: its goroutines and connection buffers,
	// and the map entry of each header field.
	baseWaiterSize  = 24 << 10
	headerFieldSize = 96

	admissionTimeout = time.Minute
)

// ErrQueueFull marks the refusal of a request that may not even wait.
var ErrQueueFull = errors.New("the queue is full")

// NewRefusal returns an ErrQueueFull. reason is a sentence.
func NewRefusal(reason string) error {
	return fmt.Errorf("%w: %w", ErrQueueFull, s3error.SlowDown.Errorf("%s Send fewer requests at once, or raise the gateway's memory limit.", reason))
}

// Budget is memory that requests reserve. Those that do not fit wait in arrival order.
type Budget struct {
	bytes *semaphore.Weighted
	size  int64
	// waiterBytes is the memory of the waiting requests themselves. A new request is refused if that would exceed size.
	waiterBytes atomic.Int64
}

// NewBudget returns a budget of size bytes.
func NewBudget(size int64) *Budget { return &Budget{bytes: semaphore.NewWeighted(size), size: size} }

// HasWaiters reports whether a request waits for memory.
func (b *Budget) HasWaiters() bool { return b.waiterBytes.Load() > 0 }

// Reservation is a request's part of a budget.
type Reservation struct {
	Budget *Budget
	size   int64
	// waiterSize is the part of Budget.waiterBytes that Defer has added.
	waiterSize int64
}

// Defer counts request among the waiting ones until Resize or Release, for a request that waits for another before it needs memory.
func (r *Reservation) Defer(request *http.Request) error {
	r.waiterSize = estimateWaiterSize(request)
	if r.Budget.waiterBytes.Add(r.waiterSize) > r.Budget.size {
		r.Release()
		return r.Budget.newQueueFullError()
	}
	return nil
}

func (b *Budget) newQueueFullError() error {
	return NewRefusal(fmt.Sprintf("Waiting requests already use %d bytes of the gateway's memory.", b.size))
}

// Resize replaces the reservation by one for request that buffers bufferedSize bytes. A request whose response has started is never refused.
func (r *Reservation) Resize(request *http.Request, bufferedSize int64, hasResponseStarted bool) error {
	budget := r.Budget
	size := min(BaseRequestSize+bufferedSize, budget.size)
	if size <= r.size && !hasResponseStarted {
		// A download whose prefetch is running must not wait again, because nothing would account for those buffers.
		budget.bytes.Release(r.size - size)
		r.size = size
		return nil
	}
	wasAdmitted := r.size > 0 || r.waiterSize > 0 || hasResponseStarted
	r.Release()
	if !budget.bytes.TryAcquire(size) {
		waiterSize := estimateWaiterSize(request)
		defer budget.waiterBytes.Add(-waiterSize)
		if budget.waiterBytes.Add(waiterSize) > budget.size && !wasAdmitted {
			return budget.newQueueFullError()
		}
		ctx := request.Context()
		if !hasResponseStarted {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, admissionTimeout)
			defer cancel()
		}
		if budget.bytes.Acquire(ctx, size) != nil {
			return s3error.SlowDown.Errorf("The gateway had no free memory for %v. Send fewer requests at once, or raise its memory limit.", admissionTimeout)
		}
	}
	r.size = size
	return nil
}

func estimateWaiterSize(r *http.Request) int64 {
	// The target is held as received and as parsed.
	size := baseWaiterSize + 2*len(r.RequestURI)
	for name, values := range r.Header {
		for _, value := range values {
			size += headerFieldSize + len(name) + len(value)
		}
	}
	return int64(size)
}

// Release returns the reserved memory to the budget.
func (r *Reservation) Release() {
	if r.size > 0 {
		r.Budget.bytes.Release(r.size)
		r.size = 0
	}
	if r.waiterSize > 0 {
		r.Budget.waiterBytes.Add(-r.waiterSize)
		r.waiterSize = 0
	}
}
