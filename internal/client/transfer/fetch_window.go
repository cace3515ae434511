package transfer

import (
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

// A fetch does not hedge until its responses have paused for its age divided by responsePauseDivisor. While they keep
// arriving, the outstanding ones are in the queue of the client's link.
const responsePauseDivisor = 8

// checkOverdue follows the expiry of f.timer. If the client's own link explains the wait, it restarts the timer and returns false.
func (f *fetch) checkOverdue() bool {
	now, estimate := wait.GetMonotonicTime(), f.engine.window.GetEstimate()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	overdueTime := f.responseTime + (f.responseTime-f.startTime)/responsePauseDivisor
	if releaseTime := f.flight.GetReleaseTime(); f.flight.IsQueued() || releaseTime != 0 && estimate.TransitTime == 0 {
		// Without an estimate, not even half of a window has arrived.
		overdueTime = now + estimate.GetLateDelay()
	} else if releaseTime != 0 || estimate.IsCongested() {
		overdueTime = max(overdueTime, max(f.startTime, releaseTime)+estimate.GetLateDelay())
	}
	if now < overdueTime {
		f.timer.Reset(min(overdueTime-now, f.engine.Timeout/4))
	}
	return now >= overdueTime
}

// isExpired reports whether deadline has passed, and the timeout too since bytes last moved on behalf of f.
func (f *fetch) isExpired(deadline time.Duration) bool {
	now := wait.GetMonotonicTime()
	if now <= deadline {
		return false
	}
	f.mutex.Lock()
	pending, progressTime := f.getPending(), f.responseTime
	f.mutex.Unlock()
	return now > max(progressTime, f.engine.getProgressTime(&f.flight, f.servers, pending))+f.engine.Timeout
}
