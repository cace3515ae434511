// Package fairqueue admits a bounded number of requests at a time. The others wait in one queue per caller, and the callers take
// turns, so a caller's backlog delays only itself. A request that would wait too long is refused at once.
package fairqueue

import (
	"container/list"
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

// holdTimeSmoothing is the reciprocal of the weight of a new sample in Queue.meanHoldTime.
const holdTimeSmoothing = 32

// Queue is safe for concurrent use.
type Queue struct {
	owner, name string
	// maxWaiterCount is 0 if only their timeouts limit the waiters.
	maxWaiterCount int

	mutex                             sync.Mutex
	slotCount, heldCount, waiterCount int
	// meanHoldTime is the moving average of the time between an admission and its release.
	meanHoldTime time.Duration
	// turns holds the *callerQueue of each caller that has waiters, the next one first.
	turns   list.List
	callers map[string]*callerQueue
	// ranked holds the waiters that have a rank, the lowest first.
	ranked []*waiter
}

type callerQueue struct {
	caller string
	turn   *list.Element
	// waiters holds a *waiter for each request, the oldest first.
	waiters list.List
}

type waiter struct {
	// removed is closed when the waiter leaves the queue, with a slot if isAdmitted.
	removed    chan struct{}
	isAdmitted bool
	rank       float64
	own        *callerQueue
	// element is nil after the removal.
	element *list.Element
}

// noRank keeps a waiter out of Queue.ranked.
const noRank = -1

// New returns a Queue that admits slotCount requests at a time. In errors, owner is what is overloaded and name the plural noun for them.
func New(owner, name string, slotCount int) *Queue {
	return &Queue{owner: owner, name: name, slotCount: slotCount, callers: map[string]*callerQueue{}}
}

// NewBounded is New with at most maxWaiterCount waiters. Beyond that, the caller with the most waiters loses its newest one.
func NewBounded(owner, name string, slotCount, maxWaiterCount int) *Queue {
	q := New(owner, name, slotCount)
	q.maxWaiterCount = maxWaiterCount
	return q
}

// Acquire waits for a slot, which the caller must release. It fails with errcode.ErrOverloaded when maxWait has passed or ctx
// has ended, and at once if the measured hold time predicts a longer wait.
func (q *Queue) Acquire(ctx context.Context, caller string, maxWait time.Duration) (release func(), err error) {
	return q.AcquireByRank(ctx, caller, noRank, maxWait)
}

// AcquireByRank is Acquire, except that a request with a rank, which is not negative, gives its turn to the lowest one that waits.
// So queues that are given the same ranks refuse the same requests.
func (q *Queue) AcquireByRank(ctx context.Context, caller string, rank float64, maxWait time.Duration) (release func(), err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.heldCount < q.slotCount {
		q.heldCount++
	} else if ctx.Err() != nil || q.estimateWaitLocked(caller, rank) > maxWait || !q.reserveWaiterLocked(caller) || !q.waitForTurnLocked(ctx, caller, rank, maxWait) {
		return nil, errcode.New(errcode.Overloaded, "%s is overloaded: %d %s wait; retry later", q.owner, q.waiterCount, q.name)
	}
	startTime := time.Now()
	return func() { q.releaseSlot(time.Since(startTime)) }, nil
}

// findRankLocked returns the number of waiters whose rank is at most rank.
func (q *Queue) findRankLocked(rank float64) int {
	return sort.Search(len(q.ranked), func(index int) bool { return q.ranked[index].rank > rank })
}

// estimateWaitLocked returns an estimate of the wait of a new request of caller. Without a rank it is an upper one.
func (q *Queue) estimateWaitLocked(caller string, rank float64) time.Duration {
	if rank != noRank {
		return time.Duration(q.findRankLocked(rank)) * q.meanHoldTime / time.Duration(q.slotCount)
	}
	roundCount := 1
	if own := q.callers[caller]; own != nil {
		roundCount += own.waiters.Len()
	}
	return time.Duration(min(q.waiterCount, roundCount*len(q.callers))) * q.meanHoldTime / time.Duration(q.slotCount)
}

// reserveWaiterLocked reports whether caller may add a waiter. In a full queue it evicts one of a caller that has at least 2 more.
func (q *Queue) reserveWaiterLocked(caller string) bool {
	if q.maxWaiterCount == 0 || q.waiterCount < q.maxWaiterCount {
		return true
	}
	var longest *callerQueue
	length := 1
	if own := q.callers[caller]; own != nil {
		length += own.waiters.Len()
	}
	// The search ends once the callers that remain, with at least one waiter each, cannot have a longer queue.
	for turn, surplus := q.turns.Front(), q.waiterCount-len(q.callers); surplus >= length; turn = turn.Next() {
		other := turn.Value.(*callerQueue)
		if surplus -= other.waiters.Len() - 1; other.waiters.Len() > length {
			longest, length = other, other.waiters.Len()
		}
	}
	if longest != nil {
		q.removeWaiterLocked(longest.waiters.Back().Value.(*waiter))
	}
	return longest != nil
}

// waitForTurnLocked unlocks the mutex meanwhile, and reports whether the request got a slot.
func (q *Queue) waitForTurnLocked(ctx context.Context, caller string, rank float64, maxWait time.Duration) bool {
	own := q.callers[caller]
	if own == nil {
		own = &callerQueue{caller: caller}
		own.turn, q.callers[caller] = q.turns.PushBack(own), own
	}
	request := &waiter{removed: make(chan struct{}), rank: rank, own: own}
	if request.element = own.waiters.PushBack(request); rank != noRank {
		q.ranked = slices.Insert(q.ranked, q.findRankLocked(rank), request)
	}
	q.waiterCount++
	q.mutex.Unlock()
	select {
	case <-request.removed:
	case <-time.After(maxWait):
	case <-ctx.Done():
	}
	if q.mutex.Lock(); request.element != nil {
		q.removeWaiterLocked(request)
	}
	return request.isAdmitted
}

func (q *Queue) removeWaiterLocked(request *waiter) {
	if q.waiterCount--; request.rank != noRank {
		index := slices.Index(q.ranked, request)
		q.ranked = slices.Delete(q.ranked, index, index+1)
	}
	own := request.own
	if own.waiters.Remove(request.element); own.waiters.Len() == 0 {
		q.turns.Remove(own.turn)
		delete(q.callers, own.caller)
	}
	request.element = nil
	close(request.removed)
}

// SetSlotCount changes the number of slots, which must be positive. Requests above it keep theirs until they release them.
func (q *Queue) SetSlotCount(slotCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.slotCount = slotCount
	q.admitWaitersLocked()
}

func (q *Queue) releaseSlot(holdTime time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.meanHoldTime += (holdTime - q.meanHoldTime) / holdTimeSmoothing
	q.heldCount--
	q.admitWaitersLocked()
}

// admitWaitersLocked passes each free slot to the oldest request of the next caller.
func (q *Queue) admitWaitersLocked() {
	for ; q.heldCount < q.slotCount && q.waiterCount > 0; q.heldCount++ {
		next := q.turns.Front().Value.(*callerQueue)
		q.turns.MoveToBack(next.turn)
		request := next.waiters.Front().Value.(*waiter)
		if request.rank != noRank {
			request = q.ranked[0]
		}
		q.removeWaiterLocked(request)
		request.isAdmitted = true
	}
}
