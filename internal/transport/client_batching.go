package transport

import (
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

// A busy connection sends small requests in batches, as Nagle's algorithm does for bytes. Each write to a
// socket wakes threads in two processes, which costs far more than a request. So while the server has not
// answered earlier Interactive requests of the same method, a new one waits for those answers, for at most
// half of the delay that load already adds to that method. The batches grow with the load, and a lightly
// used connection never waits.
const (
	// holdThreshold is the number of unanswered requests at which further ones are held.
	holdThreshold = 2
	minHoldTime   = time.Millisecond
	maxHoldTime   = 10 * time.Millisecond
	// groupHoldTime is how long the first request with Call.IsGrouped waits for the others.
	groupHoldTime = 2 * time.Millisecond
	// maxHeldSize is the payload size of the held requests at which they are sent.
	maxHeldSize = 128 << 10
)

// methodLoad describes the Interactive calls of one method on one connection.
type methodLoad struct {
	method Method
	// pendingCount includes heldCount.
	pendingCount, heldCount int
	latency, minimumLatency time.Duration
}

// requestHolder tracks the requests that are queued without a flush.
type requestHolder struct {
	methods []*methodLoad
	size    int
	// deadline is when timer fires; zero if no request is held.
	deadline time.Duration
	timer    *time.Timer
}

// findMethodLoad returns nil for a message that is never held.
func (h *requestHolder) findMethodLoad(frame *frameHeader) *methodLoad {
	if frame.kind != kindRequest || frame.priority != Interactive {
		return nil
	}
	for _, load := range h.methods {
		if load.method == frame.method {
			return load
		}
	}
	h.methods = append(h.methods, &methodLoad{method: frame.method, minimumLatency: time.Hour})
	return h.methods[len(h.methods)-1]
}

// flushOrHoldLocked ensures that a message that was just queued is sent.
func (c *clientConnection) flushOrHoldLocked(frame *frameHeader, isGrouped bool) {
	holder := &c.holder
	load := holder.findMethodLoad(frame)
	if load != nil {
		load.pendingCount++
	}
	holder.size += frame.getPayloadSize()
	if load == nil || !isGrouped && load.pendingCount-load.heldCount <= holdThreshold || holder.size > maxHeldSize {
		c.startFlush(c.claimFlushLocked())
		return
	}
	if load.heldCount++; load.heldCount > 1 {
		return
	}
	holdTime := min(max((load.latency-load.minimumLatency)/2, minHoldTime), maxHoldTime)
	if isGrouped {
		holdTime = groupHoldTime
	}
	if deadline := wait.GetMonotonicTime() + holdTime; holder.deadline == 0 || deadline < holder.deadline {
		holder.deadline = deadline
		if holder.timer == nil {
			holder.timer = time.AfterFunc(holdTime, c.flushHeldRequests)
		} else {
			holder.timer.Reset(holdTime)
		}
	}
}

func (c *clientConnection) flushHeldRequests() {
	c.remote.mutex.Lock()
	isClaimed := c.claimFlushLocked()
	c.remote.mutex.Unlock()
	if isClaimed {
		c.flush()
	}
}

// recordCallEndLocked sends the held requests once the earlier ones have ended. latency is zero without a response.
func (c *clientConnection) recordCallEndLocked(frame *frameHeader, latency time.Duration) {
	load := c.holder.findMethodLoad(frame)
	if load == nil {
		return
	}
	if latency > 0 {
		load.latency, load.minimumLatency = smoothLatency(load.latency, latency), min(load.minimumLatency, latency)
		c.remote.latency = smoothLatency(c.remote.latency, latency)
	}
	if load.pendingCount--; load.heldCount > 0 && load.pendingCount <= load.heldCount {
		c.startFlush(c.claimFlushLocked())
	}
}

// claimFlushLocked ends the wait of any held requests, and reports whether the caller must run flush.
func (c *clientConnection) claimFlushLocked() bool {
	holder := &c.holder
	if holder.size = 0; holder.deadline != 0 {
		holder.timer.Stop()
		holder.deadline = 0
		for _, load := range holder.methods {
			load.heldCount = 0
		}
	}
	return c.sender.claimFlush()
}
