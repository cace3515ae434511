package transfer

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

const (
	// Shares, and the heads of streams, may each use 1/guaranteedDivisor of the limit while stalled callers hold the rest.
	guaranteedDivisor = 4
	// The heads of streams may use maxHeadEighths/8 of the limit, which leaves room to send them.
	maxHeadEighths = 5
	// A head that does not fit overcommits the budget after this long without a grant: the other heads may all be waiting for
	// one producer, which waits for this one. The short delay applies if no share is in flight.
	idleOvercommitDelay = time.Millisecond
	busyOvercommitDelay = 50 * time.Millisecond
)

// reservationKind says what frees a reservation.
type reservationKind int

const (
	// shareReservation is for encoded shares, which the servers' responses free whatever the callers do.
	shareReservation reservationKind = iota
	// headReservation is for the start of a stream; see input.bufferHead.
	headReservation
	// fullBatchReservation is for a whole batch; see waitForFullBatch. Callers free it, so its wait has a timeout.
	fullBatchReservation
	reservationKindCount
)

// reservation is a request for memory that may have to wait. It is the admission of a write: one that waits has no share in
// memory, and one that waits for its reader holds only what it has read.
type reservation struct {
	kind      reservationKind
	byteCount int64
	// signal is sent when a reservation that had to wait is granted.
	signal    chan<- struct{}
	isGranted atomic.Bool
	element   *list.Element
}

// reservationQueue holds the reservations that wait, in order.
type reservationQueue struct {
	grantedBytes [reservationKindCount]atomic.Int64
	waiterCount  atomic.Int64

	mutex           sync.Mutex
	waiters         [reservationKindCount]list.List
	headGrantTime   time.Duration
	overcommitTimer *time.Timer // nil unless armed
}

// request grants r now or later. With isUrgent, r passes the others of its kind. The caller must withdraw r, or
// call releaseGranted for its bytes.
func (b *budget) request(r *reservation, isUrgent bool) {
	q := &b.queue
	if q.waiterCount.Load() == 0 && b.tryGrant(r) {
		return
	}
	q.mutex.Lock()
	if q.waiterCount.Add(1); isUrgent {
		r.element = q.waiters[r.kind].PushFront(r)
	} else {
		r.element = q.waiters[r.kind].PushBack(r)
	}
	q.mutex.Unlock()
	b.grantReservations()
}

// withdraw cancels r, whether or not it has been granted.
func (b *budget) withdraw(r *reservation) {
	b.queue.mutex.Lock()
	isGranted := r.isGranted.Load()
	if !isGranted {
		b.queue.removeLocked(r)
	}
	b.queue.mutex.Unlock()
	if isGranted {
		b.releaseGranted(r.kind, r.byteCount)
	} else {
		b.grantReservations()
	}
}

func (b *budget) releaseGranted(kind reservationKind, byteCount int64) {
	b.queue.grantedBytes[kind].Add(-byteCount)
	b.release(byteCount)
}

func (q *reservationQueue) removeLocked(r *reservation) {
	q.waiters[r.kind].Remove(r.element)
	q.waiterCount.Add(-1)
}

// getRoomForShares returns the largest shareReservation that would be granted now, if none waits.
func (b *budget) getRoomForShares() int64 {
	return max(b.limitBytes-b.usedBytes.Load(), b.limitBytes/guaranteedDivisor-b.queue.grantedBytes[shareReservation].Load())
}

func (b *budget) tryGrant(r *reservation) bool {
	shareBytes, guaranteedBytes := b.queue.grantedBytes[shareReservation].Load(), b.limitBytes/guaranteedDivisor
	kindBytes := b.queue.grantedBytes[r.kind].Load() + r.byteCount
	switch {
	case r.kind == fullBatchReservation:
		if b.usedBytes.Load()+r.byteCount > b.limitBytes/8*maxFullBatchEighths || !b.tryReserve(r.byteCount) {
			return false
		}
	case r.kind == shareReservation && shareBytes == 0 || max(kindBytes, shareBytes) <= guaranteedBytes:
		b.reserve(r.byteCount)
	case r.kind == headReservation && kindBytes > b.limitBytes/8*maxHeadEighths || !b.tryReserve(r.byteCount):
		return false
	}
	b.queue.markGranted(r)
	return true
}

func (q *reservationQueue) markGranted(r *reservation) {
	q.grantedBytes[r.kind].Add(r.byteCount)
	r.isGranted.Store(true)
}

func (b *budget) grantReservations() {
	q := &b.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, kind := range [...]reservationKind{headReservation, shareReservation, fullBatchReservation} {
		for first := q.waiters[kind].Front(); first != nil && b.tryGrant(first.Value.(*reservation)); first = q.waiters[kind].Front() {
			q.wakeLocked(first.Value.(*reservation))
		}
	}
	if q.waiters[headReservation].Len() > 0 && q.overcommitTimer == nil {
		q.overcommitTimer = time.AfterFunc(idleOvercommitDelay, b.overcommitForHead)
	}
}

func (q *reservationQueue) wakeLocked(r *reservation) {
	if q.removeLocked(r); r.kind == headReservation {
		q.headGrantTime = wait.GetMonotonicTime()
	}
	wait.SendSignal(r.signal)
}

func (b *budget) overcommitForHead() {
	q, delay := &b.queue, idleOvercommitDelay
	shareBytes := q.grantedBytes[shareReservation].Load()
	if shareBytes > 0 {
		delay = busyOvercommitDelay
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	first := q.waiters[headReservation].Front()
	if first == nil {
		q.overcommitTimer = nil
		return
	}
	q.overcommitTimer.Reset(delay)
	r := first.Value.(*reservation)
	switch {
	case wait.GetMonotonicTime()-q.headGrantTime < delay:
		return
	case shareBytes <= b.limitBytes/guaranteedDivisor:
		b.reserve(r.byteCount)
	case !b.tryReserve(r.byteCount):
		// Responses will make room.
		return
	}
	q.markGranted(r)
	q.wakeLocked(r)
}
