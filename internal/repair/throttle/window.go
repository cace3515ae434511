package throttle

import (
	"math"
	"slices"
	"time"
)

const (
	// The target of a link's queueing delay is minTargetDelay, or the round trip over roundTripDivisor if that is more.
	minTargetDelay   = 2 * time.Millisecond
	roundTripDivisor = 10
	// idleTargetDelay applies while no client is active, and keeps the queue from running empty.
	idleTargetDelay = 10 * time.Millisecond
	// A round ends after roundSampleCount probes, or after maxRoundDuration with at least minSampleCount.
	roundSampleCount = 5
	minSampleCount   = 2
	maxRoundDuration = 100 * time.Millisecond
	// One round multiplies the window by a factor from minWindowFactor to maxWindowFactor.
	minWindowFactor, maxWindowFactor = 0.5, 1.25
	// Each round adds the geometric mean of the window and incrementBytes. That favors small windows, so that those of
	// several zones converge on a link that they share.
	incrementBytes = 256.0
	initialWindow  = 4 * minFragmentBytes
	maxWindow      = 1 << 30
	// maxPathExcess limits the difference between a path's base and the link's, because a drain does not probe every path.
	maxPathExcess = 5 * time.Millisecond
)

// windowController sizes the bytes in flight on one link so that they add a target delay to its round trip. It performs no I/O.
//
// By Little's law, a window w that gives the round trip r keeps w/r bytes per second flowing, so w*(base+target)/r is the
// window that meets the target. Between updates the window itself yields to clients: their queue delays the
// acknowledgements, and repair sends nothing new until these arrive. journal/repair-throttle.md compares other controllers.
type windowController struct {
	window float64
	// isLimited means that the window has delayed a request in this round. An unused window does not grow.
	isLimited  bool
	roundStart time.Time
	// delays holds the round's queueing delays.
	delays []time.Duration
	bases  baseDelays
}

func (c *windowController) getTargetDelay(hasClients bool) time.Duration {
	target := max(minTargetDelay, c.bases.getLinkBase()/roundTripDivisor)
	if hasClients {
		return target
	}
	return max(target, idleTargetDelay)
}

func (c *windowController) getWindow(now time.Time) int {
	if isDraining(now) {
		return minFragmentBytes
	}
	return int(c.window)
}

// probeResult is the round trip of a probe whose lease was granted at grantedAt.
type probeResult struct {
	path      path
	grantedAt time.Time
	roundTrip time.Duration
}

// observeProbe keeps the window large enough for minRate bytes per second on an empty link.
func (c *windowController) observeProbe(now time.Time, probe probeResult, hasClients bool, minRate float64) {
	pathBase := c.bases.addProbe(now, probe.path, probe.roundTrip)
	// An earlier probe shows the effect of an earlier window.
	if probe.grantedAt.Before(c.roundStart) || isDraining(now) {
		return
	}
	base := c.bases.getLinkBase()
	c.delays = append(c.delays, probe.roundTrip-min(pathBase, base+maxPathExcess))
	if len(c.delays) < minSampleCount || len(c.delays) < roundSampleCount && now.Sub(c.roundStart) < maxRoundDuration {
		return
	}
	// A standing queue delays every probe. The lower quartile ignores a slow server, a wait for a core and a client's burst.
	slices.Sort(c.delays)
	factor := float64(base+c.getTargetDelay(hasClients)) / float64(base+c.delays[(len(c.delays)-1)/4])
	if factor < 1 || c.isLimited {
		window := c.window*min(maxWindowFactor, max(minWindowFactor, factor)) + math.Sqrt(c.window*incrementBytes)
		c.window = min(maxWindow, max(minFragmentBytes, minRate*base.Seconds(), window))
	}
	c.roundStart, c.delays, c.isLimited = now, c.delays[:0], false
}
