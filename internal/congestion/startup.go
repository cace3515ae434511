package congestion

import (
	"math"
	"slices"
	"time"
)

// getStartupStep returns the increase of the limit for a sample without a queue, which follows the previous sample by interval.
func (c *Controller) getStartupStep(sample Sample, interval time.Duration) float64 {
	factor := math.Pow(startupFactor, min(0.5, float64(interval)/float64(max(1, sample.Delay))))
	step := c.limit * (factor - 1)
	if !c.settings.HasDeliveries {
		return step
	}
	// On a slow link a probe can pass between two fragments although the link is full. As in TCP's slow start, the sample
	// therefore adds no more than has been delivered.
	return min(step, sample.DeliveredLoad)
}

// endsStartup reports whether a round that has exceeded target shows a queue. A link's queue delays every probe of a whole round.
// A few late probes only lower the limit: after the startup, a link with a long round trip would take many seconds to fill.
func (c *Controller) endsStartup(target time.Duration) bool {
	if !c.settings.HasDeliveries {
		return true
	}
	return len(c.roundDelays) >= roundSampleCount && slices.Min(c.roundDelays) > c.base+target
}
