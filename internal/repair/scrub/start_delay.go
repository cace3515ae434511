package scrub

import (
	"time"

	"github.com/tinmoor/coset/internal/share/store"
)

const startStateName = "codeword-scrub-start"

// startDelay dates the delays that follow a server's start. A server that restarts before they have elapsed does not begin them again.
type startDelay struct {
	// startedAt is the start of the first process since one has run for a whole idleDelay.
	startedAt, processStartedAt time.Time
	isReset                     bool
}

func loadStartDelay(shares *store.Store) startDelay {
	now := time.Now()
	startedAt := store.LoadState[time.Time](shares, startStateName)
	if startedAt.IsZero() || startedAt.After(now) {
		startedAt = now
		_ = shares.SaveState(startStateName, now) // After a failure, the next process begins the delays again.
	}
	return startDelay{startedAt: startedAt, processStartedAt: now}
}

// resetAfter gives the next process new delays once this one has run for duration.
func (d *startDelay) resetAfter(duration time.Duration, shares *store.Store) {
	if !d.isReset && time.Since(d.processStartedAt) >= duration {
		d.isReset = true
		_ = shares.SaveState(startStateName, time.Time{}) // After a failure, the next process has no delays.
	}
}
