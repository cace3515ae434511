package memory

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

// ReservationKind says what frees a reservation.
type ReservationKind int

const (
	// ShareReservation is for encoded shares, which the servers' responses free whatever the callers do.
	ShareReservation ReservationKind = iota
	// HeadReservation is for the start of a stream; see bufferHead in package upload.
	HeadReservation
	// PieceReservation is for the plaintext of a piece, which its commit frees; see budget_pieces.go.
	PieceReservation
	// fullBatchReservation is for a whole batch; see WaitForFullBatch. Callers free it, so its wait has a timeout.
	fullBatchReservation
	reservationKindCount
)

// Reservation is a request for memory that may have to wait. It is the admission of a write: one that waits has no share in
// memory, and one that waits for its reader holds only what it has read.
type Reservation struct {
	Kind      ReservationKind
	ByteCount int64
	// Signal is sent when a reservation that had to wait is granted.
	Signal    chan<- struct{}
	isGranted atomic.Bool
	element   *list.Element
}

// IsGranted reports whether the bytes of r are reserved.
func (r *Reservation) IsGranted() bool { return r.isGranted.Load() }

// reservationQueue holds the reservations that wait, in order.
type reservationQueue struct {
	grantedBytes [reservationKindCount]atomic.Int64
	waiterCount  atomic.Int64

	mutex           sync.Mutex
	waiters         [reservationKindCount]list.List
	headGrantTime   time.Duration
	overcommitTimer *time.Timer // nil unless armed
}

// Request grants r now or later. With isUrgent, r passes the others of its kind. The caller must withdraw r, or
// call ReleaseGranted for its bytes.
func (b *Budget) Request(r *Reservation, isUrgent bool) {
	q := &b.queue
	if q.waiterCount.Load() == 0 && b.tryGrant(r) {
		return
	}
	q.mutex.Lock()
	if q.waiterCount.Add(1); isUrgent {
		r.element = q.waiters[r.Kind].PushFront(r)
	} else {
		r.element = q.waiters[r.Kind].PushBack(r)
	}
	q.mutex.Unlock()
	b.grantReservations()
}

// Withdraw cancels r, whether or not it has been granted.
func (b *Budget) Withdraw(r *Reservation) {
	b.queue.mutex.Lock()
	isGranted := r.isGranted.Load()
	if !isGranted {
		b.queue.removeLocked(r)
	}
	b.queue.mutex.Unlock()
	if isGranted {
		b.ReleaseGranted(r.Kind, r.ByteCount)
	} else {
		b.grantReservations()
	}
}

// HasWaiters reports whether a Reservation waits for memory.
func (b *Budget) HasWaiters() bool { return b.queue.waiterCount.Load() > 0 }

// ReleaseGranted returns byteCount bytes of a granted Reservation of the given kind.
func (b *Budget) ReleaseGranted(kind ReservationKind, byteCount int64) {
	b.queue.grantedBytes[kind].Add(-byteCount)
	b.Release(byteCount)
}

func (q *reservationQueue) removeLocked(r *Reservation) {
	q.waiters[r.Kind].Remove(r.element)
	q.waiterCount.Add(-1)
}

// GetRoomForShares returns the largest ShareReservation that would be granted now, if none waits.
func (b *Budget) GetRoomForShares() int64 {
	return max(b.limitBytes-b.usedBytes.Load(), b.limitBytes/guaranteedDivisor-b.queue.grantedBytes[ShareReservation].Load())
}

func (b *Budget) tryGrant(r *Reservation) bool {
	shareBytes, guaranteedBytes := b.queue.grantedBytes[ShareReservation].Load(), b.limitBytes/guaranteedDivisor
	kindBytes := b.queue.grantedBytes[r.Kind].Load() + r.ByteCount
	switch {
	case r.Kind == fullBatchReservation:
		if b.usedBytes.Load()+r.ByteCount > b.limitBytes/8*maxFullBatchEighths || !b.TryReserve(r.ByteCount) {
			return false
		}
	case r.Kind == PieceReservation:
		if !b.tryReservePiece(r.ByteCount) {
			return false
		}
	case r.Kind == ShareReservation && shareBytes == 0 || max(kindBytes, shareBytes) <= guaranteedBytes:
		b.Reserve(r.ByteCount)
	case r.Kind == HeadReservation && kindBytes > b.limitBytes/8*maxHeadEighths || !b.TryReserve(r.ByteCount):
		return false
	}
	b.queue.markGranted(r)
	return true
}

func (q *reservationQueue) markGranted(r *Reservation) {
	q.grantedBytes[r.Kind].Add(r.ByteCount)
	r.isGranted.Store(true)
}

func (b *Budget) grantReservations() {
	q := &b.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, kind := range [...]ReservationKind{HeadReservation, ShareReservation, PieceReservation, fullBatchReservation} {
		for first := q.waiters[kind].Front(); first != nil && b.tryGrant(first.Value.(*Reservation)); first = q.waiters[kind].Front() {
			q.wakeLocked(first.Value.(*Reservation))
		}
	}
	if q.waiters[HeadReservation].Len() > 0 && q.overcommitTimer == nil {
		q.overcommitTimer = time.AfterFunc(idleOvercommitDelay, b.overcommitForHead)
	}
}

func (q *reservationQueue) wakeLocked(r *Reservation) {
	if q.removeLocked(r); r.Kind == HeadReservation {
		q.headGrantTime = wait.GetMonotonicTime()
	}
	wait.SendSignal(r.Signal)
}

func (b *Budget) overcommitForHead() {
	q, delay := &b.queue, idleOvercommitDelay
	shareBytes := q.grantedBytes[ShareReservation].Load()
	if shareBytes > 0 {
		delay = busyOvercommitDelay
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	first := q.waiters[HeadReservation].Front()
	if first == nil {
		q.overcommitTimer = nil
		return
	}
	q.overcommitTimer.Reset(delay)
	r := first.Value.(*Reservation)
	switch {
	case wait.GetMonotonicTime()-q.headGrantTime < delay:
		return
	case shareBytes <= b.limitBytes/guaranteedDivisor:
		b.Reserve(r.ByteCount)
	case !b.TryReserve(r.ByteCount):
		// Responses will make room.
		return
	}
	q.markGranted(r)
	q.wakeLocked(r)
}
