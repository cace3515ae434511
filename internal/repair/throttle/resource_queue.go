package throttle

import (
	"context"
	"sync"
	"time"
)

// maxAcquireWait is the time after which an arbiter answers without a grant, which shows that it is alive.
const maxAcquireWait = 2 * time.Second

// policy decides when a resource is free. windowPolicy describes the methods.
type policy interface {
	observeRequest(now time.Time, request *acquireRequest)
	tryGrant(now time.Time, host string, byteCount int) (granted grant, retryAt time.Time)
	releaseLease(now time.Time, release *releaseRequest)
}

// resourceQueue is an arbiter's queue of the requests for one resource. It does not divide a window among hosts: on a link with a queue for each host,
// every further host that sends would take a part of the link from a client.
type resourceQueue struct {
	mutex    sync.Mutex
	policy   policy
	requests queue[grant]
	timer    *time.Timer
}

// acquire returns an empty grant after maxAcquireWait, or when ctx ends.
func (q *resourceQueue) acquire(ctx context.Context, host string, request *acquireRequest) grant {
	var queued *waiter[grant]
	q.update(func(now time.Time) {
		q.policy.observeRequest(now, request)
		queued = q.requests.add(time.Unix(0, request.OrderNanoseconds), max(1, request.ByteCount))
		queued.host = host
	})
	ctx, cancel := context.WithTimeout(ctx, maxAcquireWait)
	defer cancel()
	granted, _ := q.requests.wait(ctx, &q.mutex, queued)
	return granted
}

func (q *resourceQueue) release(request *releaseRequest) {
	q.update(func(now time.Time) { q.policy.releaseLease(now, request) })
}

// update calls change under the mutex, and then grants what the policy allows.
func (q *resourceQueue) update(change func(now time.Time)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	change(now)
	for next := q.requests.getFirst(); next != nil; next = q.requests.getFirst() {
		granted, retryAt := q.policy.tryGrant(now, next.host, next.byteCount)
		if granted.ByteCount == 0 {
			q.scheduleRetry(retryAt.Sub(now))
			return
		}
		q.requests.finishFirst(granted)
	}
}

func (q *resourceQueue) scheduleRetry(delay time.Duration) {
	if q.timer == nil {
		q.timer = time.AfterFunc(delay, func() { q.update(func(time.Time) {}) })
	} else {
		q.timer.Reset(delay)
	}
}
