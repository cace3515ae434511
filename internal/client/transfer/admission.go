package transfer

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// admissionSlotCount is well above the concurrency that saturates a cluster, and well below that at which
	// servers refuse one connection's requests.
	admissionSlotCount = 768
	// admissionLease frees the slot of an operation that waits for its input or for a failed server.
	admissionLease = 3 * time.Second
	// maxOvercommitBytes bounds the shares and the plaintext of a read's smallest batch.
	maxOvercommitBytes = 400 << 10
)

// Admission bounds the operations of one kind that a client has in progress, and queues the others in order.
// An operation needs most servers to answer, so when all start at once, each is refused somewhere and none finishes.
type Admission struct {
	slots   chan struct{}
	timeout time.Duration
}

func newAdmission(slotCount int64, timeout time.Duration) Admission {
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
	freeSlot := func() { <-a.slots }
	lease := time.AfterFunc(admissionLease, freeSlot)
	return func() {
		if lease.Stop() {
			freeSlot()
		}
	}, nil
}
