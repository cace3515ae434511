// Package diskqueue orders the work of one disk before it reaches the kernel, whose own queue then stays short. So a voter's log, which
// does not pass here, waits for a few operations only.
package diskqueue

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/fairqueue"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// The clients' operations in the kernel take the disk about targetBacklog. A hard disk needs a few to order its seeks.
	targetBacklog              = 30 * time.Millisecond
	minSlotCount, maxSlotCount = 4, 256

	// A read may wait for maxBurstWait. Once there have been waiters for that long, an interactive one may wait for maxOverloadWait only,
	// or for maxSelectedWait if its rank is one that the disks can serve. Its refusal would waste the work of all the other disks.
	// The callers of bulk reads have windows, which a longer wait closes.
	maxBurstWait    = time.Second
	maxOverloadWait = 80 * time.Millisecond
	maxSelectedWait = 160 * time.Millisecond
	maxBulkWait     = 5 * time.Second
	// maxSyncWait is longer than any client waits. A refused sync would close its extent.
	maxSyncWait = time.Hour

	// clientMemory is the time after a client's operation for which more are expected.
	clientMemory = time.Second
)

// Class selects how long a client's operation may wait.
type Class uint8

// The classes of a client's operation.
const (
	InteractiveRead Class = iota
	BulkRead
	Sync
)

// Queue is safe for concurrent use.
type Queue struct {
	getServiceTime func() time.Duration
	slots          *fairqueue.Queue
	isCongested    atomic.Bool
	ranker         ranker

	mutex sync.Mutex
	// clientCount counts the clients' operations that wait or run. Until congestedAt, background work could explain those that wait.
	clientCount, slotCount    int
	congestedAt, lastClientAt time.Time
	// interactiveWaiterCount counts the interactive reads that wait for a slot.
	interactiveWaiterCount int
	// lateWorkCount counts the deadlines that have passed. remainingLateStepCount is the number of further steps in the current row.
	lateWorkCount, remainingLateStepCount int
	// remainingStepBytes is what the last step that has waited for maxYieldDuration leaves to short ones.
	remainingStepBytes int64
	// addedOperationCount estimates by how many operations the steps have lengthened the clients' queue, since that was last empty.
	addedOperationCount int
	// progressAt is the last completion of a client's operation, or the arrival of one at a disk without any.
	progressAt, lastStepAt time.Time
	rateLimit              rateLimit
	// changed is closed when the state may let a step start. It is nil without a waiter.
	changed chan struct{}

	isTurnTaken bool
	// turnWaiters is sorted by order.
	turnWaiters []*turnWaiter
}

type turnWaiter struct {
	order   int64
	granted chan struct{}
}

// New returns an empty queue. getServiceTime returns the disk's measured busy time per operation, or 0.
func New(getServiceTime func() time.Duration) *Queue {
	return &Queue{getServiceTime: getServiceTime, slots: fairqueue.New("the server's disk", "operations", minSlotCount), slotCount: minSlotCount}
}

// Admit waits until an operation of lab may use the disk. The labs take turns. It returns errcode.ErrOverloaded if ctx ends,
// or at once if the operation would wait too long. Otherwise the caller must call release. readID is the same on all servers of one read.
func (q *Queue) Admit(ctx context.Context, lab string, class Class, readID []byte) (release func(), err error) {
	var releaseSlot func()
	congestedFor := q.addClient(+1)
	switch class {
	case Sync:
		releaseSlot, err = q.slots.Acquire(ctx, lab, maxSyncWait)
	case BulkRead:
		releaseSlot, err = q.slots.Acquire(ctx, lab, maxBulkWait)
	case InteractiveRead:
		releaseSlot, err = q.acquireInteractiveSlot(ctx, lab, readID, congestedFor)
	}
	if err != nil {
		q.addClient(-1)
		return nil, err
	}
	q.countOperation()
	return func() {
		q.recordCompletion(class)
		releaseSlot()
		q.addClient(-1)
	}, nil
}

func (q *Queue) acquireInteractiveSlot(ctx context.Context, lab string, readID []byte, congestedFor time.Duration) (release func(), err error) {
	q.addInteractiveWaiter(+1)
	defer q.addInteractiveWaiter(-1)
	if congestedFor < maxBurstWait && !q.ranker.hasRecentRefusal() {
		if congestedFor == 0 {
			q.ranker.resetThreshold()
		}
		release, err = q.slots.Acquire(ctx, lab, maxBurstWait)
	} else {
		rank := q.ranker.getRank(lab, readID)
		threshold := q.ranker.getThreshold()
		maxWait := maxOverloadWait
		if rank < threshold+thresholdMargin {
			maxWait = maxSelectedWait
		}
		if rank < threshold {
			// These reads run in the order of their arrival, for each level of usage. In the order of their ranks, the last of them
			// would wait for all that arrive later, and each disk would refuse other ones.
			rank = math.Floor(rank)
		}
		release, err = q.slots.AcquireByRank(ctx, lab, rank, maxWait)
		q.ranker.recordResult(lab, err == nil)
	}
	q.ranker.recordSample(lab, err == nil)
	return release, err
}

// Bypass counts an operation that does not wait, because it is the only one of its kind and serves many clients.
func (q *Queue) Bypass() (release func()) {
	q.addClient(+1)
	q.countOperation()
	return func() { q.addClient(-1) }
}

func (q *Queue) countOperation() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.rateLimit.addOperation()
}

// recordCompletion reports how long the disk has completed nothing. That is a stall only for a small read, and concerns only background work.
func (q *Queue) recordCompletion(class Class) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if class == InteractiveRead && time.Since(q.lastStepAt) < maxYieldDuration {
		q.rateLimit.recordWait(time.Since(q.progressAt))
	}
	q.progressAt = time.Now()
}

func (q *Queue) addInteractiveWaiter(delta int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.interactiveWaiterCount += delta
	if q.interactiveWaiterCount == 0 && q.lateWorkCount > 0 {
		q.notifyChangeLocked()
	}
}

// addClient returns for how long operations have been waiting without a pause, as they would also without background work.
func (q *Queue) addClient(delta int) (congestedFor time.Duration) {
	slotCount := int(min(max(targetBacklog/max(1, q.getServiceTime()), minSlotCount), maxSlotCount))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if slotCount != q.slotCount {
		q.slotCount = slotCount
		q.slots.SetSlotCount(slotCount)
	}
	previousCount := q.clientCount
	q.clientCount += delta
	q.lastClientAt = time.Now()
	if previousCount == 0 {
		q.progressAt = q.lastClientAt
	}
	if q.clientCount == 0 {
		q.addedOperationCount = 0
		q.notifyChangeLocked()
	}
	q.isCongested.Store(q.clientCount > slotCount)
	if min(previousCount, q.clientCount) <= slotCount+q.addedOperationCount {
		q.congestedAt = q.lastClientAt
	}
	return q.lastClientAt.Sub(q.congestedAt)
}

// IsCongested reports whether clients' operations wait. It does not block.
func (q *Queue) IsCongested() bool { return q.isCongested.Load() }

// HasClients reports whether a client has used the disk recently. Background work must then submit one step at a time.
func (q *Queue) HasClients() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.hasClientsLocked()
}

func (q *Queue) hasClientsLocked() bool {
	return q.clientCount > 0 || time.Since(q.lastClientAt) < clientMemory
}

// AcquireTurn waits until the caller is the disk's only background work, so that its runs are not interleaved with others. The lowest
// order goes first. It returns the cause of ctx's end, or else a function that the caller must call at least once.
// The work is late from MaxTurnDuration after the call.
func (q *Queue) AcquireTurn(ctx context.Context, order int64) (release func(), err error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	clearDeadline := q.SetDeadline(MaxTurnDuration)
	waiter := &turnWaiter{order, make(chan struct{}, 1)}
	q.mutex.Lock()
	position, _ := slices.BinarySearchFunc(q.turnWaiters, order, func(other *turnWaiter, order int64) int {
		return cmp.Or(cmp.Compare(other.order, order), -1)
	})
	q.turnWaiters = slices.Insert(q.turnWaiters, position, waiter)
	if !q.isTurnTaken {
		q.passTurnLocked()
	}
	q.mutex.Unlock()
	select {
	case <-waiter.granted:
		return sync.OnceFunc(func() {
			clearDeadline()
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.passTurnLocked()
		}), nil
	case <-ctx.Done():
	}
	clearDeadline()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if position := slices.Index(q.turnWaiters, waiter); position >= 0 {
		q.turnWaiters = slices.Delete(q.turnWaiters, position, position+1)
	} else {
		q.passTurnLocked()
	}
	return nil, context.Cause(ctx)
}

func (q *Queue) passTurnLocked() {
	if q.isTurnTaken = len(q.turnWaiters) > 0; q.isTurnTaken {
		wait.SendSignal(q.turnWaiters[0].granted)
		q.turnWaiters = slices.Delete(q.turnWaiters, 0, 1)
	}
}
