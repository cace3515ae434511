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

// gate is an arbiter's queue of the requests for one resource. It does not divide a window among hosts: on a link with a queue for each host,
// every further host that sends would take a part of the link from a client.
type gate struct {
	mutex    sync.Mutex
	policy   policy
	requests queue[grant]
	timer    *time.Timer
}

// acquire returns an empty grant after maxAcquireWait, or when ctx ends.
func (g *gate) acquire(ctx context.Context, host string, request *acquireRequest) grant {
	var queued *waiter[grant]
	g.update(func(now time.Time) {
		g.policy.observeRequest(now, request)
		queued = g.requests.add(time.Unix(0, request.OrderNanoseconds), max(1, request.ByteCount))
		queued.host = host
	})
	ctx, cancel := context.WithTimeout(ctx, maxAcquireWait)
	defer cancel()
	granted, _ := g.requests.wait(ctx, &g.mutex, queued)
	return granted
}

func (g *gate) release(request *releaseRequest) {
	g.update(func(now time.Time) { g.policy.releaseLease(now, request) })
}

// update calls change under the mutex, and then grants what the policy allows.
func (g *gate) update(change func(now time.Time)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	change(now)
	for next := g.requests.getFirst(); next != nil; next = g.requests.getFirst() {
		granted, retryAt := g.policy.tryGrant(now, next.host, next.byteCount)
		if granted.ByteCount == 0 {
			g.scheduleRetry(retryAt.Sub(now))
			return
		}
		g.requests.finishFirst(granted)
	}
}

func (g *gate) scheduleRetry(delay time.Duration) {
	if g.timer == nil {
		g.timer = time.AfterFunc(delay, func() { g.update(func(time.Time) {}) })
	} else {
		g.timer.Reset(delay)
	}
}
