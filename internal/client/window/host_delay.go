package window

import (
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

// On a busy host, a call also waits for a core: to be sent, and again to be received. A smaller window does not shorten those waits, so a
// window that took them for the link's queue would shrink without end. The lateness of a timer measures them.
const (
	hostProbeInterval = 10 * time.Millisecond
	// A timer of an idle process is up to timerResolution late.
	timerResolution = time.Millisecond
	// A call's waits add up to hostDelayFactor times that of a timer.
	hostDelayFactor = 8
	// maxHostDelay bounds the queue that a busy host adds on a slow link.
	maxHostDelay = 150 * time.Millisecond
)

// recordLateness adds one timer to the moving average hostDelay.
func (l *link) recordLateness(lateness time.Duration) {
	sample := min(hostDelayFactor*max(0, lateness-timerResolution), 4*maxHostDelay)
	l.hostDelay = min(l.hostDelay+(sample-l.hostDelay)/smoothingDivisor, maxHostDelay)
}

// startHostProbeLocked starts a timer, unless one is running.
func (w *Window) startHostProbeLocked(now time.Duration) {
	if w.isProbingHost {
		return
	}
	w.isProbingHost = true
	time.AfterFunc(hostProbeInterval, func() {
		lateness := wait.GetMonotonicTime() - now - hostProbeInterval
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isProbingHost = false
		w.link.recordLateness(lateness)
	})
}
