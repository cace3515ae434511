package scheduler

import (
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/repair"
)

const (
	// minRelayFailureCost is what a failed attempt counts at least, so that the second one starts a backoff.
	minRelayFailureCost = maxRelayFailureCost / 2
	maxRelayFailureCost = time.Minute
	// relayBackoffFactor is the length of a backoff divided by the cost of the attempts that caused it.
	relayBackoffFactor = 10
)

// relayBackoff suspends the use of all relays after attempts with relays have failed or were slow. A failure need not name the
// relay that caused it, and each relay serves every placement, so a lying one could otherwise stop all repair.
type relayBackoff struct {
	mutex sync.Mutex
	// cost is the duration of those attempts since the previous backoff.
	cost    time.Duration
	endTime time.Time
}

// recordAttempt takes the duration and the result of an attempt with relays.
func (b *relayBackoff) recordAttempt(duration time.Duration, err error) {
	if err == nil && duration < repair.MaxJobDuration {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.cost += max(duration, minRelayFailureCost); b.cost >= maxRelayFailureCost {
		b.cost, b.endTime = 0, time.Now().Add(max(relayBackoffFactor*b.cost, time.Until(b.endTime)))
	}
}

func (b *relayBackoff) isActive() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Now().Before(b.endTime)
}
