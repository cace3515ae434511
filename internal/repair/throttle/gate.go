package throttle

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// maxAcquireWait is the time after which an arbiter answers without a grant, which shows that it is alive.
const maxAcquireWait = 2 * time.Second

// policy decides when a resource is free. It performs no I/O.
type policy interface {
	observeRequest(now time.Time, request *acquireRequest)
	// hasFullShare reports whether the requests of other senders should pass those of sender.
	hasFullShare(sender topology.ServerID) bool
	// tryGrant returns a grant with a positive amount, or the time at which to try again.
	tryGrant(now time.Time, sender topology.ServerID, level, byteCount int) (granted grant, retryAt time.Time)
}

// gate is an arbiter's queue of the requests for one resource.
type gate[P policy] struct {
	mutex    sync.Mutex
	policy   P
	requests queue[grant]
	timer    *time.Timer
}

// acquire returns an empty grant after maxAcquireWait, or when ctx ends.
func (g *gate[P]) acquire(ctx context.Context, sender topology.ServerID, request *acquireRequest) grant {
	var queued *waiter[grant]
	g.update(func(now time.Time) {
		g.policy.observeRequest(now, request)
		order := precedence{level: min(maxLevel, max(0, request.Level)), orderTime: time.Unix(0, request.OrderNanoseconds)}
		queued = g.requests.add(order, max(1, request.ByteCount))
		queued.sender = sender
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
	for len(g.requests.waiters) > 0 {
		position := max(0, slices.IndexFunc(g.requests.waiters, func(next *waiter[grant]) bool { return !g.policy.hasFullShare(next.sender) }))
		next := g.requests.waiters[position]
		granted, retryAt := g.policy.tryGrant(now, next.sender, next.level, next.amount)
		if granted.Amount == 0 {
			g.scheduleRetry(retryAt.Sub(now))
			return
		}
		g.requests.finishWaiter(position, granted)
	}
}

func (g *gate[P]) scheduleRetry(delay time.Duration) {
	if g.timer == nil {
		g.timer = time.AfterFunc(delay, func() { g.update(func(time.Time) {}) })
	} else {
		g.timer.Reset(delay)
	}
}
