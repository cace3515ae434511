package transport

import "time"

// A busy connection sends small requests in batches, as Nagle's algorithm does for bytes. Each write to a
// socket wakes threads in two processes, which costs far more than a request. So while the server has
// not answered earlier Interactive requests, a new one waits for those answers, for at most maxHoldTime.
// The batches grow with the load, and a lightly used connection never waits.
const (
	// holdThreshold is the number of unanswered Interactive requests at which further ones are held.
	holdThreshold = 2
	maxHoldTime   = time.Millisecond
	// maxHeldSize is the payload size of the held requests at which they are sent.
	maxHeldSize = 64 << 10
)

// heldRequests describes the requests that are queued without a flush.
type heldRequests struct {
	count int
	size  int
	timer *time.Timer
}

// holdRequestLocked reports whether a request that is about to become pending should wait for a later flush.
func (c *clientConnection) holdRequestLocked(frame *frameHeader) bool {
	held := &c.held
	if frame.kind != kindRequest || frame.priority != Interactive || c.interactiveCount-held.count < holdThreshold ||
		held.size+frame.getPayloadSize() > maxHeldSize {
		return false
	}
	held.size += frame.getPayloadSize()
	if held.count++; held.count > 1 {
		return true
	}
	if held.timer != nil {
		held.timer.Reset(maxHoldTime)
		return true
	}
	held.timer = time.AfterFunc(maxHoldTime, func() {
		c.remote.mutex.Lock()
		isClaimed := c.claimFlushLocked()
		c.remote.mutex.Unlock()
		if isClaimed {
			c.flush()
		}
	})
	return true
}

// sendHeldRequestsLocked sends the held requests once the earlier ones are answered.
func (c *clientConnection) sendHeldRequestsLocked() {
	if c.held.count > 0 && c.interactiveCount <= c.held.count {
		c.startFlush(c.claimFlushLocked())
	}
}

// claimFlushLocked ends the wait of any held requests, and reports whether the caller must run flush.
func (c *clientConnection) claimFlushLocked() bool {
	if c.held.count > 0 {
		c.held.timer.Stop()
		c.held.count, c.held.size = 0, 0
	}
	return c.sender.claimFlush()
}
