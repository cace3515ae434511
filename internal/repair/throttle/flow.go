package throttle

import "time"

const (
	// pacingGain is the rate of grants over that which a window sustains. timerAllowance is the time by which a grant may be early.
	pacingGain     = 1.5
	timerAllowance = 2 * time.Millisecond
	// There are up to probesPerHold probes per mean hold time, at least minProbeInterval apart, and half as many more for each host.
	probesPerHold    = 8
	minProbeInterval = 2 * time.Millisecond
	// A host's own queue may be hostTargetFactor times the link's, so that the link's window binds where all hosts share one queue.
	hostTargetFactor = 2
	// One probe multiplies a host's window by a factor from minHostFactor to maxHostFactor.
	minHostFactor, maxHostFactor = 0.7, 1.25
)

// flow is the bytes in flight under one window.
type flow struct {
	inFlightBytes            int
	nextGrantAt, lastProbeAt time.Time
}

// getReadyTime returns when byteCount more bytes may start, which is fullUntil if they do not fit in window.
func (f *flow) getReadyTime(byteCount, window int, fullUntil time.Time) time.Time {
	if f.inFlightBytes > 0 && f.inFlightBytes+byteCount > window {
		return fullUntil
	}
	return f.nextGrantAt.Add(-timerAllowance)
}

// addBytes records a grant, and reports whether a probe is due.
func (f *flow) addBytes(now time.Time, byteCount int, bytesPerSecond float64, probeInterval time.Duration) bool {
	f.inFlightBytes += byteCount
	f.nextGrantAt = getLater(now, f.nextGrantAt).Add(convertSeconds(float64(byteCount) / bytesPerSecond / pacingGain))
	if now.Sub(f.lastProbeAt) < max(minProbeInterval, probeInterval) {
		return false
	}
	f.lastProbeAt = now
	return true
}

// hostFlow is one sending host's part of a resource. Its window limits a queue that the other hosts' probes do not see, as on
// its own uplink, on one of several parallel paths, or in a router with a queue for each source.
type hostFlow struct {
	flow
	window float64
	// isLimited means that window has delayed a request since adjustedAt.
	isLimited  bool
	adjustedAt time.Time
	lastDelay  time.Duration
}

// observeProbe applies congestion.Controller's rule to the lower of the last two delays, which ignores one slow receiver.
func (h *hostFlow) observeProbe(now, startTime time.Time, delay, allowedDelay time.Duration) {
	factor := min(maxHostFactor, max(minHostFactor, float64(allowedDelay)/float64(max(1, min(delay, h.lastDelay)))))
	if h.lastDelay = delay; startTime.Before(h.adjustedAt) || factor > 1 && !h.isLimited {
		return
	}
	h.window, h.adjustedAt, h.isLimited = max(minLinkFragmentBytes, h.window*factor), now, false
}
