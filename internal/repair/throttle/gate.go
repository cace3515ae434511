package throttle

import (
	"context"
	"sync"
	"time"
)

// maxAcquireWait is the time after which an arbiter answers without a grant, which shows that it is alive.
const maxAcquireWait = 2 * time.Second

// policy decides when a resource is free. It performs no I/O.
type policy interface {
	observeRequest(now time.Time, request *acquireRequest)
	// tryGrant returns a grant with a positive amount, or the time at which to try again.
	tryGrant(now time.Time, level, byteCount int) (granted grant, retryAt time.Time)
}

// gate is an arbiter's queue of the requests for one resource.
type gate[P policy] struct {
	mutex    sync.Mutex
	policy   P
	requests queue[grant]
	timer    *time.Timer
}

// acquire returns an empty grant after maxAcquireWait, or when ctx ends.
func (g *gate[P]) acquire(ctx context.Context, request *acquireRequest) grant {
	var queued *waiter[grant]
	g.update(func(now time.Time) {
		g.policy.observeRequest(now, request)
		order := precedence{level: min(maxLevel, max(0, request.Level)), orderTime: time.Unix(0, request.OrderNanoseconds)}
		queued = g.requests.add(order, max(1, request.ByteCount))
	})
	ctx, cancel := context.WithTimeout(ctx, maxAcquireWait)
	defer cancel()
	granted, _ := g.requests.wait(ctx, &g.mutex, queued)
	return granted
}

// update calls change under the mutex, and then grants what the policy allows.
func (g *gate[P]) update(change func(now time.Time)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	change(now)
	for first := g.requests.getFirst(); first != nil; first = g.requests.getFirst() {
		granted, retryAt := g.policy.tryGrant(now, first.level, first.amount)
		if granted.Amount == 0 {
			g.scheduleRetry(retryAt.Sub(now))
			return
		}
		g.requests.finishFirst(granted)
	}
}

func (g *gate[P]) scheduleRetry(delay time.Duration) {
	if g.timer == nil {
		g.timer = time.AfterFunc(delay, func() { g.update(func(time.Time) {}) })
	} else {
		g.timer.Reset(delay)
	}
}
