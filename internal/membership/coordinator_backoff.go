package membership

import "time"

const (
	// minBackoffDuration is the least time for which a server stays out of the role after a poll that calls it impaired.
	minBackoffDuration = 5 * time.Second
	// maxUnpolledBackoff is how long a server that is still slow waits for a poll before it coordinates after all.
	maxUnpolledBackoff = 5 * time.Minute
)

// coordinatorBackoff keeps a server that was found slow out of the coordinator role until its own delays are low again. Its
// successor's polls cannot decide that: a very slow server misses them, and would take the role back.
type coordinatorBackoff struct {
	isActive    bool
	earliestEnd time.Time
}

func (r *coordinatorBackoff) startBackoff(now time.Time, delay time.Duration) {
	*r = coordinatorBackoff{isActive: true, earliestEnd: now.Add(delay)}
}

// updateDelay ends the backoff if it is over, and returns the time that it may still last.
func (r *coordinatorBackoff) updateDelay(own *Heartbeat, lastPoll, now time.Time) time.Duration {
	delay := r.earliestEnd.Sub(now)
	if r.isActive && max(own.DiskServiceTime, own.SchedulingDelay) > minSlowDelay {
		delay = max(delay, lastPoll.Sub(now)) + maxUnpolledBackoff
	}
	r.isActive = r.isActive && delay > 0
	return max(0, delay)
}
