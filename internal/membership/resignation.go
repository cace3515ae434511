package membership

import "time"

const (
	// resignationDelay is the least time for which a server stays out of the role after a poll that calls it impaired.
	resignationDelay = 5 * time.Second
	// maxUnpolledResignation is how long a server that is still slow waits for a poll before it coordinates after all.
	maxUnpolledResignation = 5 * time.Minute
)

// resignation keeps a server that was found slow out of the coordinator role until its own delays are low again. Its
// successor's polls cannot decide that: a very slow server misses them, and would take the role back.
type resignation struct {
	isActive    bool
	earliestEnd time.Time
}

func (r *resignation) resign(now time.Time, delay time.Duration) {
	*r = resignation{isActive: true, earliestEnd: now.Add(delay)}
}

// updateDelay ends the resignation if it is over, and returns the time that it may still last.
func (r *resignation) updateDelay(own *Heartbeat, lastPoll, now time.Time) time.Duration {
	delay := r.earliestEnd.Sub(now)
	if r.isActive && max(own.DiskServiceTime, own.SchedulingDelay) > minSlowDelay {
		delay = max(delay, lastPoll.Sub(now)) + maxUnpolledResignation
	}
	r.isActive = r.isActive && delay > 0
	return max(0, delay)
}
