package congestion

import "time"

// Two requests that end within 1/pauseGapDivisor of the time between their starts have waited for the same pause of a machine.
// A queue releases them at its own rate, with the load that was sent between them.
const pauseGapDivisor = 4

// discardPausedSamples removes the previous sample from the round if it has met the same pause as sample, and then reports whether
// sample exceeds target too. A smaller limit would not shorten a pause.
func (c *Controller) discardPausedSamples(sample Sample, target time.Duration) bool {
	previous, startGap := c.lastSample, sample.StartTime.Sub(c.lastSample.StartTime)
	c.lastSample = sample
	if previous.Delay <= c.base+target || pauseGapDivisor*(startGap+sample.Delay-previous.Delay).Abs() >= startGap {
		return false
	}
	if last := len(c.roundDelays) - 1; last >= 0 && c.roundDelays[last] == previous.Delay {
		c.roundDelays = c.roundDelays[:last]
	}
	return sample.Delay > c.base+target
}
