package throttle

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// levelLead is the time by which each level of priority moves a job ahead in a queue. A finite lead starves no job.
const levelLead = time.Minute

// precedence is a request's position in a queue.
type precedence struct {
	level int
	// orderTime is the job's start less its lead. The earliest goes first, so that jobs end one after the other.
	orderTime time.Time
}

func getPrecedence(work Work) precedence {
	level := min(maxLevel, min(maxLevel, max(0, work.Priority.RiskLevel))+min(maxLevel, max(0, work.Priority.RetryLevel)))
	start := work.JobStart.Round(0)
	if work.Priority.StartNanoseconds != 0 {
		start = time.Unix(0, work.Priority.StartNanoseconds)
	}
	return precedence{level: level, orderTime: start.Add(-time.Duration(level) * levelLead)}
}

// waiter is one blocked request for a result of type T.
type waiter[T any] struct {
	precedence
	// amount is in the unit of the resource.
	amount int
	// sender is set in an arbiter's queue.
	sender topology.ServerID
	result chan T
}

// queue holds waiters in order of precedence. Its owner's mutex guards it.
type queue[T any] struct{ waiters []*waiter[T] }

func (q *queue[T]) add(order precedence, amount int) *waiter[T] {
	added := &waiter[T]{precedence: order, amount: amount, result: make(chan T, 1)}
	position := sort.Search(len(q.waiters), func(index int) bool { return q.waiters[index].orderTime.After(order.orderTime) })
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

func (q *queue[T]) finishFirst(result T) { q.finishWaiter(0, result) }

func (q *queue[T]) finishWaiter(position int, result T) {
	q.waiters[position].result <- result
	q.waiters = slices.Delete(q.waiters, position, position+1)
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
