// Package diskqueue orders the work of one disk before it reaches the kernel, whose own queue then stays short. So a voter's log, which
// does not pass here, waits for a few operations only.
package diskqueue

import (
	"cmp"
	"context"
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

	// A read may wait for maxBurstWait. Once there have been waiters for that long, an interactive one may wait for maxOverloadWait only.
	// The callers of bulk reads have windows, which a longer wait closes.
	maxBurstWait    = time.Second
	maxOverloadWait = 80 * time.Millisecond
	maxBulkWait     = 5 * time.Second
	// maxSyncWait is longer than any client waits. A refused sync would close its extent.
	maxSyncWait = time.Hour

	// clientMemory is the time after a client's operation for which more are expected.
	clientMemory = time.Second
	// StepSize is the number of bytes that background work transfers between two calls of Yield.
	StepSize = 1 << 20
	// If the clients leave the disk no pause for maxYieldDuration, background work takes forcedStepCount steps in a row. On a hard disk
	// that is a quarter of the time, and costs one seek.
	maxYieldDuration = 80 * time.Millisecond
	forcedStepCount  = 4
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
	// clientCount counts the clients' operations that wait or run. It has been above slotCount since congestedAt, if isCongested.
	clientCount, slotCount    int
	congestedAt, lastClientAt time.Time
	// idle is closed when clientCount falls to 0. It is nil without a waiter.
	idle chan struct{}
	// freeStepCount is the number of calls of Yield that do not wait.
	freeStepCount int
	isTurnTaken   bool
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
	switch congestedFor := q.addClient(+1); {
	case class == Sync:
		releaseSlot, err = q.slots.Acquire(ctx, lab, maxSyncWait)
	case class == BulkRead:
		releaseSlot, err = q.slots.Acquire(ctx, lab, maxBulkWait)
	case congestedFor < maxBurstWait && !q.ranker.hasRecentRefusal():
		releaseSlot, err = q.slots.Acquire(ctx, lab, maxBurstWait)
	default:
		releaseSlot, err = q.slots.AcquireByRank(ctx, lab, q.ranker.getRank(lab, readID), maxOverloadWait)
		q.ranker.recordResult(lab, err == nil)
	}
	if err != nil {
		q.addClient(-1)
		return nil, err
	}
	return func() {
		releaseSlot()
		q.addClient(-1)
	}, nil
}

// Bypass counts an operation that does not wait, because it is the only one of its kind and serves many clients.
func (q *Queue) Bypass() (release func()) {
	q.addClient(+1)
	return func() { q.addClient(-1) }
}

// addClient returns for how long operations have been waiting without a pause.
func (q *Queue) addClient(delta int) (congestedFor time.Duration) {
	slotCount := int(min(max(targetBacklog/max(1, q.getServiceTime()), minSlotCount), maxSlotCount))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if slotCount != q.slotCount {
		q.slotCount = slotCount
		q.slots.SetSlotCount(slotCount)
	}
	q.clientCount += delta
	q.lastClientAt = time.Now()
	if q.clientCount == 0 && q.idle != nil {
		close(q.idle)
		q.idle = nil
	}
	if isCongested := q.clientCount > slotCount; !q.isCongested.Swap(isCongested) || !isCongested {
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
	return q.clientCount > 0 || time.Since(q.lastClientAt) < clientMemory
}

// Yield precedes each step of background work. It waits until no client uses the disk, but not so long that the work starves.
func (q *Queue) Yield() {
	q.mutex.Lock()
	if q.clientCount == 0 || q.freeStepCount > 0 {
		q.freeStepCount = max(0, q.freeStepCount-1)
		q.mutex.Unlock()
		return
	}
	if q.idle == nil {
		q.idle = make(chan struct{})
	}
	idle, timer := q.idle, time.NewTimer(maxYieldDuration)
	q.mutex.Unlock()
	defer timer.Stop()
	select {
	case <-idle:
	case <-timer.C:
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.freeStepCount = forcedStepCount - 1
	}
}

// AcquireTurn waits until the caller is the disk's only background work, so that its runs are not interleaved with others. The lowest
// order goes first. It returns the cause of ctx's end, or else a function that the caller must call at least once.
func (q *Queue) AcquireTurn(ctx context.Context, order int64) (release func(), err error) {
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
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
			q.mutex.Lock()
			defer q.mutex.Unlock()
			q.passTurnLocked()
		}), nil
	case <-ctx.Done():
	}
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
