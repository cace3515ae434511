package congestion

// On a host without free cores, a request can take longer than a drain, and a small load then starts almost none during one.
// Without samples the base would keep its old value, and the limit would stay at its minimum although the load does not cause the
// delay. So the drains grow with such a delay until the base has followed it.

const (
	// A delay is long if it is at least longDelayFactor times the base.
	longDelayFactor = 2
	// A drain with fewer than minDrainSampleCount samples is too short for a long delay.
	minDrainSampleCount = drainSampleCount / 2
)

// reviewPreviousDrain updates longDelay at the start of a drain. A window has its own rule; see findDrain.
func (c *Controller) reviewPreviousDrain() {
	switch {
	case c.settings.IsWindow || c.delay < longDelayFactor*c.base:
		c.longDelay = 0
	case c.drainCount < minDrainSampleCount:
		c.longDelay = max(c.longDelay, c.delay)
	}
}

// getBaseSampleCount returns the number of drained samples from which the base comes. The few samples of a long delay would take
// minutes to outnumber baseSampleCount older ones.
func (c *Controller) getBaseSampleCount() int {
	if c.longDelay > 0 {
		return drainSampleCount
	}
	return baseSampleCount
}
