package maintenance

import (
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// barrierInterval is the least time between the starts of two passes.
	barrierInterval = 200 * time.Millisecond
	// maxBarrierCount bounds the memory of the requests. One that is forgotten needs another pass.
	maxBarrierCount = 4096
)

// BarrierID identifies the repeated calls of one purge.
type BarrierID = [32]byte

// barrier tells a purge when this server has applied every deletion that preceded its request. A pass reads the dead log to its
// end, waits for the sweep after the start or any gap, and then classifies every queued share.
type barrier struct {
	requests                      map[BarrierID]barrierRequest
	requested, started, completed uint64
	isRunning                     bool
	nextStartAt                   time.Time
	// trimCount is the number of gaps when the pass had read the dead log, which sets hasReadDeadLog. Later gaps do not delay the
	// pass: their statements, or the last classification of their shares, follow its start.
	trimCount      uint64
	hasReadDeadLog bool
	// queuedAt is when the pass made all queued shares due. It is zero before that.
	queuedAt time.Time
}

// barrierRequest holds the time of a request's first call, and the number of the first pass that starts after it.
type barrierRequest struct {
	receivedAt time.Time
	pass       uint64
}

func (b *barrier) isRequested() bool { return !b.isRunning && b.requested > b.completed }

// cancelPass makes a pass in progress start again after retryInterval.
func (b *barrier) cancelPass() {
	if b.isRunning {
		b.isRunning, b.nextStartAt = false, time.Now().Add(retryInterval)
	}
}

// CheckBarrier returns nil once the server has applied every deletion that the catalog committed before the first call with id.
func (c *Collector) CheckBarrier(id BarrierID) error {
	_, err := c.passBarrier(id)
	return err
}

// passBarrier is CheckBarrier, and also returns the time of the first call with id.
func (c *Collector) passBarrier(id BarrierID) (requestedAt time.Time, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	b := &c.barrier
	if b.requests[id].pass == 0 {
		if b.requests == nil || len(b.requests) == maxBarrierCount {
			b.requests = map[BarrierID]barrierRequest{}
		}
		// The writtenAt of an earlier write must not follow receivedAt.
		c.queueNewSharesLocked()
		b.requested, b.requests[id] = b.started+1, barrierRequest{time.Now(), b.started + 1}
		wait.SendSignal(c.signal)
	}
	if b.requests[id].pass > b.completed {
		err = errcode.New(errcode.Unavailable, "the server has not yet applied all the deletions that the catalog has recorded")
	}
	return b.requests[id].receivedAt, err
}

func (c *Collector) startBarrier() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b, now := &c.barrier, time.Now(); b.isRequested() && !now.Before(b.nextStartAt) {
		b.started, b.isRunning, b.nextStartAt, b.queuedAt = b.requested, true, now.Add(barrierInterval), time.Time{}
		b.hasReadDeadLog, c.deadLog.isReadRequested, c.deadLog.readableAt = false, true, now
	}
}

func (c *Collector) advanceBarrier() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	b := &c.barrier
	if !b.hasReadDeadLog {
		b.trimCount, b.hasReadDeadLog = c.deadLog.trimCount, !c.deadLog.isReadRequested
	}
	if !b.isRunning || !b.hasReadDeadLog || !c.sweep.hasFinishedOnce || !c.hasSweptGaps(b.trimCount) {
		return
	}
	if b.queuedAt.IsZero() {
		b.queuedAt = time.Now()
		c.queueNewSharesLocked()
		c.queue.makeAllDue(b.queuedAt)
	}
	if !b.queuedAt.IsZero() && !c.queue.hasDueShare(b.queuedAt) {
		b.completed, b.isRunning = b.started, false
	}
}
