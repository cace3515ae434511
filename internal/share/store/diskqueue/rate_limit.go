package diskqueue

import (
	"math"
	"time"
)

const (
	// A device has stalled if it completes nothing for minStallDuration. A hard disk needs 12 ms for a step.
	minStallDuration = 80 * time.Millisecond
	// Two stalls within maxStallInterval, with minStallOperationCount operations between them, measure the device's rate.
	maxStallInterval       = 2 * time.Second
	minStallOperationCount = 8
	// Each stall multiplies the interval by stallFactor. It then halves in each intervalHalfLife.
	stallFactor          = 1.06
	maxOperationInterval = 20 * time.Millisecond
	intervalHalfLife     = 10 * time.Minute
	// The estimate ends after estimateLifetime without a stall.
	estimateLifetime = 2 * time.Minute
	// A device that gets ahead of the modelled disk by maxBacklog has disproved the estimate.
	maxBacklog = 500 * time.Millisecond
	// maxRateLimitDelay bounds the wait of a step at a disk without a client's operation, so a wrong estimate leaves 7 MB/s.
	maxRateLimitDelay = 150 * time.Millisecond
)

// rateLimit estimates the limit on the operations per second that a hypervisor or a storage network sets. Such a device looks idle
// until its token bucket is empty, and then stalls every request, the clients' too. So rateLimit models a disk that takes one
// interval for each operation, and background work waits until that disk is idle. The zero value stands for a device without a limit.
type rateLimit struct {
	// interval is the estimate at stalledAt. operationCount counts the operations since then.
	interval       time.Duration
	stalledAt      time.Time
	operationCount int
	// idleAt is the time at which the modelled disk ends its operations.
	idleAt time.Time
}

func (r *rateLimit) getInterval() time.Duration {
	if r.interval == 0 {
		return 0
	}
	age := time.Since(r.stalledAt)
	if age > estimateLifetime {
		return 0
	}
	return time.Duration(float64(r.interval) * math.Exp2(-age.Seconds()/intervalHalfLife.Seconds()))
}

func (r *rateLimit) addOperation() {
	r.operationCount++
	interval := r.getInterval()
	if interval == 0 {
		return
	}
	// A step that starts late, by less than an interval, does not delay the next one.
	backlog := max(-interval, time.Until(r.idleAt))
	if backlog > maxBacklog {
		r.interval = 0
		r.idleAt = time.Time{}
		return
	}
	r.idleAt = time.Now().Add(backlog + interval)
}

// getDelay returns the time until the modelled disk is idle. It is not positive for an idle one.
func (r *rateLimit) getDelay() time.Duration { return time.Until(r.idleAt) }

// recordWait reports that the device has just ended a period of duration in which it should have completed a request.
func (r *rateLimit) recordWait(duration time.Duration) {
	age := time.Since(r.stalledAt)
	// Several requests report the same stall.
	if min(duration, age) < minStallDuration {
		return
	}
	interval := r.getInterval()
	if interval == 0 && age < maxStallInterval && r.operationCount >= minStallOperationCount {
		interval = age / time.Duration(r.operationCount)
	}
	// A stall at a lower rate than any limit has another cause, such as a lack of cores.
	r.interval = time.Duration(float64(interval) * stallFactor)
	if r.interval > maxOperationInterval {
		r.interval = 0
	}
	r.stalledAt = time.Now()
	r.operationCount = 0
}
