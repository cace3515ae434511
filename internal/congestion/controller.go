// Package congestion sizes the load on a shared resource by the delay that this load causes.
//
// At fixed times of the wall clock all controllers drain: they cut their load to a fraction for a moment. The delay that remains
// then is the base. It includes distance, jitter and the queues of everyone who does not drain, and a controller does not yield to it.
// Between drains, a controller holds the delay at the base plus a target. journal/decisions/delay-controller.md compares other designs.
package congestion

import (
	"math"
	"slices"
	"time"
)

const (
	// A round ends after roundSampleCount samples, or after maxRoundDuration with at least minSampleCount.
	roundSampleCount = 5
	minSampleCount   = 2
	maxRoundDuration = 100 * time.Millisecond
	// One round multiplies the limit by a factor from minFactor to maxFactor.
	minFactor, maxFactor = 0.7, 1.25
	// Until a queue has formed, the samples multiply the limit by startupFactor per round trip.
	// Samples of the base do not, because they belong to no round that could detect the queue.
	startupFactor = 3
	// A round's increment is at most the limit over incrementDivisor. A larger one would cancel half of a small limit's decrease.
	incrementDivisor = 12
	// A queue of longQueueTargetCount targets makes the rounds slow, so one of them multiplies the limit by longQueueFactor.
	longQueueTargetCount, longQueueFactor = 25, 0.4

	// A drain divides the limit by drainDivisor, for drainBaseCount times the base and at least minDrainDuration.
	drainDivisor     = 8
	drainBaseCount   = 5
	minDrainDuration = 120 * time.Millisecond
	// Drains start at multiples of minDrainInterval, or of its lowest doubling that holds drainsPerInterval of them.
	minDrainInterval  = 5 * time.Second
	drainsPerInterval = 30
	// The base comes from the last baseSampleCount drained samples, of which one drain supplies at most drainSampleCount.
	baseSampleCount  = 36
	drainSampleCount = 12
	// baseQuantileMargin sets the base above the rounds' own quantile, so that noise alone lets the limit grow.
	baseQuantileMargin = 0.2
	// maxJitterRatio bounds the base's excess over the lowest delay, as a multiple of the excess at half its quantile.
	maxJitterRatio = 3
	// A base that is too high builds a queue that the next drain cannot empty. So it starts at most baseGrowthFactor targets above the
	// lowest delay, and each drain raises that excess by at most the same factor.
	baseGrowthFactor = 2
	// After resetTimeout without a sample, the resource may be another one.
	resetTimeout = time.Minute
)

// Settings describes a resource. Limits are in any unit of load, such as bytes in flight.
type Settings struct {
	MinLimit, MaxLimit float64
	// Quantile, at most 0.75, selects a round's delay among its samples. A standing queue delays every sample, so a low one ignores
	// a slow peer and another's burst.
	Quantile float64
	// Each round adds the geometric mean of the limit and Increment. That favors small limits, so that controllers that share
	// a resource converge.
	Increment float64
	// InitialLimit, if above MinLimit, is the limit at the start.
	InitialLimit float64
	// IsWindow says that the limit is the bytes in flight on a link, and that each Sample has its Load. Such a load often lasts
	// only seconds, so the base is the lowest recent delay, which is known at once, and the steps are larger.
	IsWindow bool
	// IgnoresPauses is for a link. The wait for a core also looks like a pause, so a machine's controller must count those.
	IgnoresPauses bool
	// HasDeliveries says that each Sample has its DeliveredLoad. It selects the startup of a link; see startup.go.
	HasDeliveries bool
}

// Sample is the result of one request.
type Sample struct {
	StartTime time.Time
	// Delay is the time at the resource. ServiceTime is the rest of the time for which requests count as load.
	Delay, ServiceTime time.Duration
	// Load includes the request, and is that at StartTime.
	Load float64
	// DeliveredLoad is the load that has completed since the previous sample.
	DeliveredLoad float64
	// IsAlone says that the request was the whole load.
	IsAlone bool
}

// Controller performs no I/O, and is not safe for concurrent use.
//
// By Little's law, a load w that gives the delay d keeps w/d flowing, so w*(base+target)/d is the load that meets the target.
type Controller struct {
	settings Settings
	limit    float64
	// isLimited means that the limit has delayed work in this round. An unused limit does not grow.
	isLimited, hasQueued     bool
	roundStart, lastSampleAt time.Time
	roundDelays              []time.Duration
	lastSample               Sample
	// delay is that of the last round. emptyRoundCount counts the consecutive limited rounds with almost no queue.
	delay           time.Duration
	emptyRoundCount int

	base, lowestDelay time.Duration
	drainedDelays     []time.Duration
	// drainedDelay is their quantile. It becomes the base only up to maxForeignDelay above lowestDelay.
	drainedDelay, maxForeignDelay time.Duration
	// drainCount counts the samples of the drain that began at drainStart.
	drainStart time.Time
	drainCount int
	hasDrained bool
	// longDelay is 0, or a delay far above the base, which the drains must outlast; see long_delay.go.
	longDelay time.Duration
	// drainedLimit is the limit when a drain last gave a window its base.
	drainedLimit float64
	// periodDelay is the lowest since then.
	periodDelay time.Duration
}

// New returns a Controller at its initial limit.
func New(settings Settings) *Controller {
	return &Controller{settings: settings, limit: max(settings.MinLimit, settings.InitialLimit), lowestDelay: math.MaxInt64}
}

// GetLimit returns the load that is allowed between drains.
func (c *Controller) GetLimit() float64 { return c.limit }

// GetLimitAt returns the load that is allowed at now.
func (c *Controller) GetLimitAt(now time.Time) float64 {
	limit, _ := c.GetLimitStep(now)
	return limit
}

// GetLimitStep is GetLimitAt that also returns how soon the limit rises, or 0 if no drain lowers it.
func (c *Controller) GetLimitStep(now time.Time) (limit float64, remainder time.Duration) {
	start, duration := c.findDrain(now)
	elapsed := now.Sub(start) - duration
	if elapsed < 0 {
		return max(c.settings.MinLimit, c.limit/drainDivisor), -elapsed
	}
	// A window that refilled at once would queue for a whole round trip.
	if step := min(c.delay, minDrainInterval/8) / refillStepCount; c.settings.IsWindow && elapsed < step*(refillStepCount-1) {
		return max(c.settings.MinLimit, c.limit*float64(elapsed/step+1)/refillStepCount), step - elapsed%step
	}
	return c.limit, 0
}

// GetBase returns the delay without the load of any controller, or 0 before the first sample.
func (c *Controller) GetBase() time.Duration { return c.base }

// GetForeignDelay returns the part of the base that others' queues add. With this as its target, a load gets half of a
// first-in, first-out resource that they saturate.
func (c *Controller) GetForeignDelay() time.Duration { return max(0, c.base-c.lowestDelay) }

// HasQueued reports whether a queue has ended the startup, which a minute without samples begins again.
func (c *Controller) HasQueued() bool { return c.hasQueued }

// MarkLimited records that the limit has delayed work.
func (c *Controller) MarkLimited() { c.isLimited = true }

// findDrain returns the latest drain that began no later than now.
func (c *Controller) findDrain(now time.Time) (start time.Time, duration time.Duration) {
	if c.settings.IsWindow {
		// A window sends nothing until its queue has emptied. One that has just joined a queue must drain with the others,
		// whatever it takes for the base.
		return now.Truncate(minDrainInterval), min(max(minDrainDuration, c.delay*9/8), minDrainInterval/4)
	}
	duration, interval := max(minDrainDuration, drainBaseCount*max(c.base, c.longDelay)), minDrainInterval
	// A base that is somewhat too high must not skip the drains that correct it. Its load would also spoil those of the others.
	roundTrip := max(min(c.base, c.lowestDelay), c.base*2/3)
	for interval < drainsPerInterval*drainBaseCount*roundTrip && interval < resetTimeout {
		interval *= 2
	}
	return now.Truncate(interval), min(duration, interval/2)
}

// Observe records sample. The load may add target to the base.
func (c *Controller) Observe(now time.Time, sample Sample, target time.Duration) {
	if !c.lastSampleAt.IsZero() && now.Sub(c.lastSampleAt) > resetTimeout {
		*c = *New(c.settings)
	}
	interval := now.Sub(c.lastSampleAt)
	c.lastSampleAt, c.lowestDelay = now, min(c.lowestDelay, sample.Delay)
	isBaseSample := c.updateBase(sample)
	if !c.settings.IsWindow {
		c.base = min(c.drainedDelay, c.lowestDelay+max(c.maxForeignDelay, baseGrowthFactor*target))
		if !isBaseSample && !c.hasQueued && c.isLimited && sample.Delay <= c.lowestDelay+target/2 && c.GetLimitAt(sample.StartTime) == c.limit {
			c.limit, c.isLimited = min(c.settings.MaxLimit, c.limit+c.getStartupStep(sample, interval)), false
		}
	}
	isPaused := c.settings.IgnoresPauses && c.discardPausedSamples(sample, target)
	if isBaseSample || isPaused || sample.StartTime.Before(c.roundStart) || c.settings.IsWindow && !c.showsWindow(sample, target) {
		return
	}
	c.roundDelays = append(c.roundDelays, sample.Delay)
	if count := len(c.roundDelays); count >= roundSampleCount || count >= minSampleCount && now.Sub(c.roundStart) >= maxRoundDuration {
		c.delay = selectQuantile(c.roundDelays, c.settings.Quantile)
		if factor := c.getFactor(target, sample.ServiceTime); factor < 1 || c.isLimited {
			increment := min(math.Sqrt(c.limit*c.settings.Increment), c.limit/incrementDivisor)
			c.limit = min(c.settings.MaxLimit, max(c.settings.MinLimit, c.limit*factor+increment))
		}
		c.roundStart, c.roundDelays, c.isLimited = now, c.roundDelays[:0], false
	}
}

// updateBase reports whether sample belongs to the base alone, and not to a round.
func (c *Controller) updateBase(sample Sample) bool {
	drainStart, drainDuration := c.findDrain(sample.StartTime)
	elapsed := sample.StartTime.Sub(drainStart)
	if drainStart.After(c.drainStart) {
		c.reviewPreviousDrain()
		c.drainStart, c.drainCount, c.maxForeignDelay = drainStart, 0, baseGrowthFactor*c.GetForeignDelay()
	}
	switch {
	case c.settings.IsWindow:
		c.updateWindowBase(sample, elapsed > drainDuration/2)
		// The queue during the refill says nothing about the limit.
		return elapsed < drainDuration+min(c.delay+sample.ServiceTime, minDrainInterval/8)
	case !c.hasDrained && len(c.drainedDelays) < drainSampleCount:
		c.recordDrainedDelay(sample.Delay)
		return true
	// The queue takes the first third of a drain to empty.
	case c.drainCount < drainSampleCount && elapsed > drainDuration/3 && elapsed < drainDuration:
		if c.drainCount++; !c.hasDrained {
			// The first samples have met the queues of the other controllers, which this one would go on displacing.
			c.drainedDelays, c.hasDrained = nil, true
		}
		c.recordDrainedDelay(sample.Delay)
	}
	return elapsed < drainDuration
}

func (c *Controller) recordDrainedDelay(delay time.Duration) {
	c.drainedDelays = append(c.drainedDelays[max(0, len(c.drainedDelays)-c.getBaseSampleCount()+1):], delay)
	quantile := c.settings.Quantile + baseQuantileMargin
	// Jitter delays every sample a little. The bursts of clients delay some samples by much, and are no part of the base.
	jitter := selectQuantile(c.drainedDelays, quantile/2) - c.lowestDelay
	c.drainedDelay = min(selectQuantile(c.drainedDelays, quantile), c.lowestDelay+maxJitterRatio*jitter)
}

// getFactor returns the change of the limit after a round with c.delay.
func (c *Controller) getFactor(target, serviceTime time.Duration) float64 {
	latency := float64(max(1, c.delay+serviceTime))
	factor := float64(c.base+target+serviceTime) / latency
	c.hasQueued = c.hasQueued || factor < 1 && c.endsStartup(target)
	switch {
	case c.settings.IsWindow:
		return c.getWindowFactor(factor, float64(c.base+target-c.delay)/float64(target), latency)
	case c.delay > c.base+longQueueTargetCount*target:
		return longQueueFactor
	default:
		return min(maxFactor, max(minFactor, factor))
	}
}

func selectQuantile(delays []time.Duration, quantile float64) time.Duration {
	return slices.Sorted(slices.Values(delays))[int(quantile*float64(len(delays)-1))]
}
