package window

import (
	"math"
	"time"
)

const (
	// initialLimit is what the initial TCP windows of a placement's connections would allow anyway.
	initialLimit = 1 << 20
	minLimit     = 32 << 10
	maxLimit     = 1 << 30

	// queueTarget is the queueing delay that the client aims at while the queue is its own.
	queueTarget = 40 * time.Millisecond
	// competingTarget is the transit time that it aims at while others keep a queue that it cannot drain. A client that
	// kept queueTarget would starve then. The value is absolute, so that clients agree on it whenever they have joined.
	competingTarget = 250 * time.Millisecond
	// maxInitialDelay bounds the base delay until a drain confirms it, because the first rounds may see a queue.
	maxInitialDelay = 150 * time.Millisecond

	// A round changes the limit by at most this factor.
	maxStepFactor = 4
	// Each limited round adds sqrt(limit*increaseBytes). That favors small windows, so clients on one link converge.
	increaseBytes = 4 << 10
	// minDecrease is the least relative decrease above the target. It makes large windows yield within a few rounds.
	minDecrease = 0.1
	// A window of which less than 1/unusedDivisor is in use is not the cause of a delay.
	unusedDivisor = 8

	// A drain round sends with limit/drainDivisor, to measure the delay that is not this client's. It starts at a
	// multiple of drainInterval on the wall clock, so that the clients on a link drain its queue together.
	drainDivisor  = 8
	drainInterval = 10 * time.Second
	// After maxIdleTime, the client may be on another path.
	maxIdleTime = time.Minute
)

// measurement describes one round: about one window of calls.
type measurement struct {
	endTime time.Duration
	// transitTime is the median, so it rises only if most servers are slow to reach.
	transitTime time.Duration
	// serviceTime is the rest of a call's latency, during which it occupies the window but not the link.
	serviceTime    time.Duration
	bytesPerSecond float64
	peakBytes      int64
	// isLimited is set if calls waited for the window.
	isLimited bool
}

// controller sizes the window to the bandwidth times a target delay. It does no I/O.
type controller struct {
	limit float64
	// minDelay is the lowest transit time of a round, and delay the latest.
	minDelay, delay time.Duration
	bytesPerSecond  float64
	updateTime      time.Duration
	// excessLimit and excessDelay are from the first of the latest consecutive rounds above the target; otherwise zero.
	excessLimit float64
	excessDelay time.Duration
	// drainPeriod numbers the drainInterval in which calls last waited.
	drainPeriod                                      int64
	isDraining, hasDrained, isCompeting, hasOvershot bool
}

func newController() controller { return controller{limit: initialLimit} }

// getLimit returns the bytes that may be in flight.
func (c *controller) getLimit() int64 {
	if c.isDraining {
		return int64(c.limit) / drainDivisor
	}
	return int64(c.limit)
}

func (c *controller) getBaseDelay() time.Duration {
	if c.hasDrained {
		return c.minDelay
	}
	return min(c.minDelay, maxInitialDelay)
}

func (c *controller) getTarget() time.Duration {
	target := c.getBaseDelay()*5/4 + queueTarget
	if c.isCompeting {
		return max(target, competingTarget)
	}
	return target
}

// startDrainIfDue reports whether the caller, which has waiting calls, must start a new round.
func (c *controller) startDrainIfDue(wallTime time.Time) bool {
	previousPeriod := c.drainPeriod
	c.drainPeriod = wallTime.UnixNano() / int64(drainInterval)
	isDue := c.drainPeriod == previousPeriod+1 && c.delay >= queueTarget/2
	c.isDraining = c.isDraining || isDue
	return isDue
}

func (c *controller) recordRound(round measurement) {
	if c.minDelay == 0 || round.endTime-c.updateTime > maxIdleTime {
		c.minDelay, c.isDraining, c.hasDrained, c.isCompeting = round.transitTime, false, false, false
	}
	c.updateTime, c.minDelay = round.endTime, min(c.minDelay, round.transitTime)
	if c.isDraining {
		c.isDraining, c.hasDrained, c.isCompeting = false, true, round.transitTime > c.minDelay+queueTarget
		return
	}
	c.delay = round.transitTime
	c.updateBandwidth(round)
	c.detectCompetition()
	c.updateLimit(round)
}

func (c *controller) updateBandwidth(round measurement) {
	if !round.isLimited || c.bytesPerSecond == 0 {
		c.bytesPerSecond = max(c.bytesPerSecond, round.bytesPerSecond)
	} else {
		c.bytesPerSecond += (round.bytesPerSecond - c.bytesPerSecond) / 4
	}
}

// detectCompetition starts to compete if half the window has left the delay nearly as high.
func (c *controller) detectCompetition() {
	switch {
	case c.delay <= c.getTarget():
		c.excessLimit = 0
	case c.limit > c.excessLimit/2 && c.excessLimit != 0:
	case c.delay >= c.excessDelay*3/4 && c.excessLimit != 0:
		if !c.isCompeting {
			// The decrease has only given the link away.
			c.limit = c.excessLimit
		}
		c.isCompeting, c.excessLimit = true, 0
	default:
		c.excessLimit, c.excessDelay = c.limit, c.delay
	}
}

func (c *controller) updateLimit(round measurement) {
	target := c.getTarget()
	switch headroom := float64(target-c.delay) / float64(target-c.getBaseDelay()); {
	case headroom < 0 && round.peakBytes >= int64(c.limit)/unusedDivisor:
		ratio := float64(target+round.serviceTime) / float64(c.delay+round.serviceTime)
		c.limit *= min(max(ratio, 1.0/maxStepFactor), 1-minDecrease)
		c.hasOvershot = true
	case !round.isLimited:
	case c.hasOvershot || c.minDelay > queueTarget:
		c.limit *= 1 + headroom*headroom
	default:
		c.limit *= 1 + (maxStepFactor-1)*headroom*headroom
	}
	if round.isLimited {
		c.limit += math.Sqrt(c.limit * increaseBytes)
	}
	c.limit = min(max(c.limit, minLimit), maxLimit)
}
