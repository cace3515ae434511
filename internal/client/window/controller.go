package window

import (
	"math"
	"time"
)

const (
	// initialLimit holds a 64 KB range or a 128 KB file. A larger one costs a slow link seconds of packet loss.
	initialLimit = 256 << 10
	// minLimit is less than one call, which is then sent less often than once per round trip.
	minLimit = 4 << 10
	// A window below smallLimit has no queue of its own to drain, so it always competes.
	smallLimit      = 2 * minCallSize
	maxSendInterval = 3 * time.Second
	maxLimit        = 1 << 30

	// queueTarget is the queueing delay that the client aims at while the queue is its own.
	queueTarget = 40 * time.Millisecond
	// competingTarget is the transit time that it aims at while others keep a queue that it cannot drain. A client that
	// kept queueTarget would starve then. The value is absolute, so that clients agree on it whenever they have joined.
	competingTarget = 250 * time.Millisecond
	// The first rounds may see the queue of others. Clients that join one after another would raise it without end if each
	// took it for base delay. So the base delay is at most maxUnprovenDelay until the time of a drain has passed, and after
	// that no more than the fastest call and maxBaseDelay, the round trip of a satellite link.
	maxBaseDelay     = 700 * time.Millisecond
	maxUnprovenDelay = 150 * time.Millisecond
	// The target allows for jitter of a quarter of the base delay, up to maxJitter.
	maxJitter = 10 * time.Millisecond

	// A round divides the limit by at most maxStepFactor. It at most doubles it, or multiplies it by maxStartupFactor
	// until a queue has first been seen.
	maxStepFactor    = 4
	maxStartupFactor = 8
	// Each limited round adds sqrt(limit*increaseBytes). That favors small windows, so clients on one link converge.
	increaseBytes = 4 << 10
	// The addition is at most limit/maxIncreaseDivisor, so that many small windows stay near the target.
	maxIncreaseDivisor = 4
	// minDecrease is the least relative decrease above the target. It makes large windows yield within a few rounds.
	minDecrease = 0.1
	// A window of which less than 1/unusedDivisor is in use is not the cause of a delay.
	unusedDivisor = 8

	// A drain round sends with limit/drainDivisor, to measure the delay that is not this client's. It starts at a
	// multiple of drainInterval on the wall clock, so that the clients on a link drain its queue together.
	drainDivisor    = 8
	drainInterval   = 10 * time.Second
	minRoundTimeout = time.Second
	// After maxIdleTime, the client may be on another path.
	maxIdleTime = time.Minute
)

// measurement describes one round: about one window of calls.
type measurement struct {
	endTime time.Duration
	// transitTime is the median, so it rises only if most servers are slow to reach.
	transitTime    time.Duration
	minTransitTime time.Duration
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
	// minDelay is the lowest transit time of a round, minCallDelay that of a call, and delay the latest round's.
	minDelay, minCallDelay, delay time.Duration
	serviceTime                   time.Duration
	bytesPerSecond                float64
	updateTime                    time.Duration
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

// getSendInterval returns the time from a call of size bytes to the next. It is 0 unless the call exceeds the window.
func (c *controller) getSendInterval(size int64) time.Duration {
	if float64(size) <= c.limit {
		return 0
	}
	return min(time.Duration(float64(c.delay)*float64(size)/c.limit), maxSendInterval)
}

func (c *controller) getBaseDelay() time.Duration {
	if !c.hasDrained {
		return min(c.minDelay, maxUnprovenDelay)
	}
	return min(c.minDelay, max(maxUnprovenDelay, c.minCallDelay), maxBaseDelay)
}

func (c *controller) getTarget() time.Duration {
	target := c.getBaseDelay() + min(c.getBaseDelay()/4, maxJitter) + queueTarget
	if c.isCompeting || c.limit < smallLimit {
		return max(target, competingTarget)
	}
	return target
}

// startDrainIfDue reports whether the caller, which has waiting calls, must start a new round.
func (c *controller) startDrainIfDue(wallTime time.Time) bool {
	previousPeriod := c.drainPeriod
	c.drainPeriod = wallTime.UnixNano() / int64(drainInterval)
	isDue := c.drainPeriod == previousPeriod+1 && c.delay >= queueTarget/2 && (c.limit >= smallLimit || !c.hasDrained)
	c.isDraining = c.isDraining || isDue
	return isDue
}

func (c *controller) recordRound(round measurement) {
	if c.minDelay == 0 || round.endTime-c.updateTime > maxIdleTime {
		c.minDelay, c.minCallDelay, c.isDraining, c.isCompeting = round.transitTime, round.minTransitTime, false, false
	}
	c.updateTime, c.minDelay, c.minCallDelay = round.endTime, min(c.minDelay, round.transitTime), min(c.minCallDelay, round.minTransitTime)
	if c.isDraining {
		c.isDraining, c.hasDrained, c.isCompeting = false, true, round.transitTime > c.minDelay+queueTarget
		if round.transitTime <= c.getTarget() {
			return
		}
	}
	c.delay, c.serviceTime = round.transitTime, round.serviceTime
	c.updateBandwidth(round)
	c.detectCompetition()
	c.updateLimit(round)
}

// getRoundTimeout returns how long a round may lack half of its responses before recordTimeout.
func (c *controller) getRoundTimeout() time.Duration {
	return max(minRoundTimeout, lateFactor*(c.getTarget()+c.serviceTime))
}

// recordTimeout reacts to a link that is too congested to deliver a measurement.
func (c *controller) recordTimeout(waitTime time.Duration) {
	c.limit, c.delay, c.hasOvershot = max(c.limit/2, minLimit), max(c.delay, waitTime), true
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
		c.limit *= 1 + (maxStartupFactor-1)*math.Pow(headroom, 4)
	}
	if round.isLimited {
		c.limit += min(math.Sqrt(c.limit*increaseBytes), c.limit/maxIncreaseDivisor)
	}
	c.limit = min(max(c.limit, minLimit), maxLimit)
}
