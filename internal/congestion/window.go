package congestion

import (
	"math"
	"time"
)

// This file has the rules for Settings.IsWindow.
const (
	// After its startup, one round multiplies a window by at most maxWindowFactor.
	maxWindowFactor = 2
	// A window's first rounds may multiply it by maxStartupFactor, if the overshoot would last at most maxStartupDelay. It
	// starts up again after restartRoundCount rounds with almost no queue.
	maxStartupFactor  = 8
	maxStartupDelay   = 200 * time.Millisecond
	restartRoundCount = 4
	// After a drain, a window refills in refillStepCount steps.
	refillStepCount = 4
	// maxForeignDelay bounds the queue that a window accepts as part of its base.
	maxForeignDelay = 150 * time.Millisecond
	// A drain closes 1/baseRiseDivisor of the gap to a higher base, because its few samples may have met other drained ones.
	baseRiseDivisor = 4
	// It closes the whole gap if the limit has fallen to 1/collapseDivisor since the previous drain.
	collapseDivisor = 4
)

// RecordTimeout halves the limit of a window whose link is too congested to deliver a sample.
func (c *Controller) RecordTimeout() {
	c.limit, c.hasQueued = max(c.settings.MinLimit, c.limit/2), true
}

// showsWindow reports whether sample has met the queue that the limit causes. The start of a burst has not, nor has a
// load that was allowed to exceed the limit.
func (c *Controller) showsWindow(sample Sample, target time.Duration) bool {
	if !sample.IsAlone && sample.Load > 1.5*c.limit {
		return false
	}
	return sample.IsAlone && c.isLimited || sample.Load >= c.limit/2 || sample.Load >= c.limit/drainDivisor && sample.Delay > c.base+target
}

// updateWindowBase lowers the base at once, and raises it once per drain. isPastDrain says that sample started after the
// middle of the last drain.
func (c *Controller) updateWindowBase(sample Sample, isPastDrain bool) {
	if c.base == 0 {
		// Windows that join one after another would raise a queue without end if each took it for its base.
		c.base, c.periodDelay, c.drainedLimit, c.drainCount = maxForeignDelay, sample.Delay, c.limit, 1
	}
	if c.drainCount == 0 && isPastDrain && (sample.IsAlone || sample.Load <= c.limit/drainDivisor) {
		c.base = min(max(c.base+(c.periodDelay-c.base)/baseRiseDivisor, c.lowestDelay), c.lowestDelay+maxForeignDelay)
		if c.limit < c.drainedLimit/collapseDivisor {
			// What remains after such a decrease and a drain is not this load's delay.
			c.base = c.lowestDelay + maxForeignDelay
		}
		c.periodDelay, c.drainedLimit, c.drainCount = sample.Delay, c.limit, 1
	}
	c.base, c.periodDelay = min(c.base, sample.Delay), min(c.periodDelay, sample.Delay)
}

// getWindowFactor grows faster than factor while there is no queue, because factor is close to 1 on a long round trip.
// headroom is the unused fraction of the target.
func (c *Controller) getWindowFactor(factor, headroom, latency float64) float64 {
	if headroom < 0.5 {
		c.emptyRoundCount = 0
	} else if c.isLimited {
		c.emptyRoundCount++
	}
	if !c.hasQueued {
		maxStep := min(max(float64(maxStartupDelay)/latency, maxWindowFactor), maxStartupFactor)
		return min(max(factor, 1+(maxStep-1)*math.Pow(headroom, 4)), maxStep)
	}
	// If only one of a window's paths has the queue, a change of the limit moves that queue several times as much.
	factor = min(math.Cbrt(factor), 1.5*factor)
	if excessCount := c.emptyRoundCount - restartRoundCount; excessCount > 0 {
		factor = max(factor, 1+headroom*float64(excessCount)/restartRoundCount)
	}
	return min(max(factor, 1.0/collapseDivisor), maxWindowFactor)
}
