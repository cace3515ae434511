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
	hasFullShare(host string) bool
	tryGrant(now time.Time, host string, byteCount int) (granted grant, retryAt time.Time, isFull bool)
	releaseLease(now time.Time, host string, release *releaseRequest)
}

// gate is an arbiter's queue of the requests for one resource.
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

func (g *gate) release(host string, request *releaseRequest) {
	g.update(func(now time.Time) { g.policy.releaseLease(now, host, request) })
}

// update calls change under the mutex, and then grants what the policy allows.
func (g *gate) update(change func(now time.Time)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	change(now)
	retryAt := now.Add(maxAcquireWait)
	if g.grantRequests(now, g.policy.hasFullShare, &retryAt) {
		g.grantRequests(now, func(string) bool { return false }, &retryAt)
	}
	if len(g.requests.waiters) > 0 {
		g.scheduleRetry(retryAt.Sub(now))
	}
}

// grantRequests reports whether the resource has room left, and lowers retryAt to the time at which a refused request may succeed.
func (g *gate) grantRequests(now time.Time, isSkipped func(host string) bool, retryAt *time.Time) bool {
	for position := 0; position < len(g.requests.waiters); position++ {
		next := g.requests.waiters[position]
		if isSkipped(next.host) {
			continue
		}
		granted, readyAt, isFull := g.policy.tryGrant(now, next.host, next.byteCount)
		if granted.ByteCount > 0 {
			g.requests.finishWaiter(position, granted)
			position--
		} else if readyAt.Before(*retryAt) {
			*retryAt = readyAt
		}
		if isFull {
			return false
		}
	}
	return true
}

func (g *gate) scheduleRetry(delay time.Duration) {
	if g.timer == nil {
		g.timer = time.AfterFunc(delay, func() { g.update(func(time.Time) {}) })
	} else {
		g.timer.Reset(delay)
	}
}
