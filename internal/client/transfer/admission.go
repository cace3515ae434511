package transfer

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// AdmissionSlotCount is well above the concurrency that saturates a cluster, and well below that at which
	// servers refuse one connection's requests.
	AdmissionSlotCount = 768
	// admissionLease frees the slot of an operation that waits for its input or for a failed server.
	admissionLease = 3 * time.Second
)

// Admission bounds the operations of one kind that a client has in progress, and queues the others in order.
// An operation needs most servers to answer, so when all start at once, each is refused somewhere and none finishes.
type Admission struct {
	slots   chan struct{}
	timeout time.Duration
}

// NewAdmission returns an Admission of slotCount slots, for each of which an operation waits at most timeout.
func NewAdmission(slotCount int64, timeout time.Duration) Admission {
	return Admission{slots: make(chan struct{}, slotCount), timeout: timeout}
}

// Acquire waits for a slot, or returns errcode.ErrOverloaded after the timeout. The caller must call release once.
func (a Admission) Acquire(ctx context.Context) (release func(), err error) {
	select {
	case a.slots <- struct{}{}:
	default:
		select {
		case a.slots <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(a.timeout):
			return nil, errcode.New(errcode.Overloaded,
				"the operation waited %s behind others of this client and was not started; start fewer at once", a.timeout)
		}
	}
	return startLease(func() { <-a.slots }), nil
}

// startLease calls freeSlot once: at release, or after admissionLease.
func startLease(freeSlot func()) (release func()) {
	lease := time.AfterFunc(admissionLease, freeSlot)
	return func() {
		if lease.Stop() {
			freeSlot()
		}
	}
}
