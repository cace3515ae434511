package diskqueue

import (
	"time"
)

const (
	// StepSize is the number of bytes that background work transfers between two calls of Yield.
	StepSize = 1 << 20
	// Background work gets one step per maxYieldDuration however busy the disk is, which is 2% of a hard disk's time.
	maxYieldDuration = 500 * time.Millisecond
	// Each short step may cost a seek, so it counts as at least minStepCostBytes.
	minStepCostBytes = StepSize / 4
	// Late work takes lateStepCount steps in a row after lateYieldDuration without one. On a hard disk that is a quarter of the time,
	// and costs one seek.
	lateYieldDuration = 80 * time.Millisecond
	lateStepCount     = 4
	// A step takes a hard disk as long as stepOperationCount small reads. A row of late steps starts only when no interactive read waits
	// for a slot, which bounds the queue that steps can cause.
	stepOperationCount     = 2
	maxAddedOperationCount = minSlotCount + lateStepCount*stepOperationCount
	// MaxTurnDuration is the time after which a call of background work is late, so that its job does not time out after an hour.
	// It exceeds the 4 minutes for which a job may wait for those of a higher priority.
	MaxTurnDuration = 10 * time.Minute
	// maxBriefYieldDuration limits YieldBriefly.
	maxBriefYieldDuration = 20 * time.Millisecond
)

// SetDeadline makes the disk's background work late from timeout on, until the caller calls clearDeadline once. That applies to all
// of it, because the caller's work may wait for the turn of any other.
func (q *Queue) SetDeadline(timeout time.Duration) (clearDeadline func()) {
	if timeout <= 0 {
		q.addLateWork(+1)
		return func() { q.addLateWork(-1) }
	}
	timer := time.AfterFunc(timeout, func() { q.addLateWork(+1) })
	return func() {
		if !timer.Stop() {
			q.addLateWork(-1)
		}
	}
}

func (q *Queue) addLateWork(delta int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lateWorkCount += delta
	q.notifyChangeLocked()
}

// Yield precedes each step of background work, and waits until the step takes only time that the clients leave. Late work also takes
// a quarter of the time from bulk reads and syncs, whose callers then slow down, but does not pass a waiting interactive read, which
// could be refused for it. It does pass them at a disk that is refusing reads anyway, because it would otherwise miss any deadline.
func (q *Queue) Yield() { q.YieldForBytes(StepSize) }

// YieldForBytes is Yield for a step of byteCount bytes. At a busy disk, short steps share the wait of one whole step.
func (q *Queue) YieldForBytes(byteCount int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	costBytes := min(max(byteCount, minStepCostBytes), StepSize)
	if costBytes <= q.remainingStepBytes {
		q.remainingStepBytes -= costBytes
		q.recordStepLocked()
		return
	}
	start := time.Now()
	for {
		delay := q.getStepDelayLocked(time.Since(start))
		if delay <= 0 {
			break
		}
		q.waitForChangeLocked(delay)
	}
	if q.remainingLateStepCount > 0 {
		q.remainingLateStepCount--
	} else if q.lateWorkCount > 0 && time.Since(start) >= lateYieldDuration {
		q.remainingLateStepCount = lateStepCount - 1
	}
	q.remainingStepBytes = 0
	if time.Since(start) >= maxYieldDuration {
		q.remainingStepBytes = StepSize - costBytes
	}
	q.recordStepLocked()
}

func (q *Queue) recordStepLocked() {
	if q.clientCount == 0 {
		q.addedOperationCount = 0
	}
	q.addedOperationCount = min(q.addedOperationCount+stepOperationCount, maxAddedOperationCount)
	q.lastStepAt = time.Now()
	q.rateLimit.addOperation()
}

// getStepDelayLocked returns for how much longer a step waits after waitedDuration, unless the state changes.
func (q *Queue) getStepDelayLocked(waitedDuration time.Duration) time.Duration {
	delay := maxYieldDuration - waitedDuration
	if q.lateWorkCount == 0 {
		q.remainingLateStepCount = 0
	} else if q.interactiveWaiterCount == 0 || q.ranker.hasRecentRefusal() {
		if q.remainingLateStepCount > 0 {
			return 0
		}
		delay = lateYieldDuration - waitedDuration
	}
	if q.clientCount > 0 {
		return delay
	}
	if !q.hasClientsLocked() {
		return 0
	}
	return min(delay, q.rateLimit.getDelay(), maxRateLimitDelay-waitedDuration)
}

// YieldBriefly replaces Yield under a lock for which a client's write or an erasure may wait.
func (q *Queue) YieldBriefly() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	end := time.Now().Add(maxBriefYieldDuration)
	for q.clientCount > 0 && time.Until(end) > 0 {
		q.waitForChangeLocked(time.Until(end))
	}
}

// RecordStep reports the end of a step that has been the only one in progress since start.
func (q *Queue) RecordStep(start time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.rateLimit.recordWait(time.Since(start))
}

// waitForChangeLocked unlocks the mutex until notifyChangeLocked is called or timeout has passed.
func (q *Queue) waitForChangeLocked(timeout time.Duration) {
	if q.changed == nil {
		q.changed = make(chan struct{})
	}
	changed := q.changed
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	q.mutex.Unlock()
	defer q.mutex.Lock()
	select {
	case <-changed:
	case <-timer.C:
	}
}

func (q *Queue) notifyChangeLocked() {
	if q.changed != nil {
		close(q.changed)
		q.changed = nil
	}
}
