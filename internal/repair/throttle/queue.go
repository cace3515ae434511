package throttle

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// levelLead is the time by which each level of priority moves a job ahead in a queue. A finite lead starves no job.
const levelLead = time.Minute

// GetOrderTime returns the job's start less its lead. The earliest goes first, so that jobs end one after the other.
func GetOrderTime(work Work) time.Time {
	level := min(maxLevel, min(maxLevel, max(0, work.Priority.RiskLevel))+min(maxLevel, max(0, work.Priority.UrgencyLevel)))
	start := work.JobStart.Round(0)
	if work.Priority.StartNanoseconds != 0 {
		start = time.Unix(0, work.Priority.StartNanoseconds)
	}
	return start.Add(-time.Duration(level) * levelLead)
}

// waiter is one blocked request for a result of type T.
type waiter[T any] struct {
	orderTime time.Time
	byteCount int
	// host is set in an arbiter's queue, and work in a sender's.
	host   string
	work   Work
	result chan T
}

// queue holds waiters by their order time. Its owner's mutex guards it.
type queue[T any] struct{ waiters []*waiter[T] }

func (q *queue[T]) add(orderTime time.Time, byteCount int) *waiter[T] {
	added := &waiter[T]{orderTime: orderTime, byteCount: byteCount, result: make(chan T, 1)}
	position := sort.Search(len(q.waiters), func(index int) bool { return q.waiters[index].orderTime.After(orderTime) })
	q.waiters = slices.Insert(q.waiters, position, added)
	return added
}

// getFirst returns nil if the queue is empty.
func (q *queue[T]) getFirst() *waiter[T] {
	if len(q.waiters) == 0 {
		return nil
	}
	return q.waiters[0]
}

func (q *queue[T]) finishFirst(result T) {
	q.waiters[0].result <- result
	q.waiters = slices.Delete(q.waiters, 0, 1)
}

// wait returns the result of queued, or removes it when ctx ends. mutex, which guards q, must not be held.
func (q *queue[T]) wait(ctx context.Context, mutex *sync.Mutex, queued *waiter[T]) (result T, err error) {
	select {
	case result = <-queued.result:
		return result, nil
	case <-ctx.Done():
	}
	mutex.Lock()
	position := slices.Index(q.waiters, queued)
	if position >= 0 {
		q.waiters = slices.Delete(q.waiters, position, position+1)
	}
	mutex.Unlock()
	if position < 0 {
		return <-queued.result, nil
	}
	return result, context.Cause(ctx)
}
