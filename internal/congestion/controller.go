// Package congestion sizes the load on a shared resource by the delay that this load causes.
//
// At fixed times of the wall clock all controllers drain: they cut their load to a fraction for a moment. The delay that remains
// then is the base. It includes distance, jitter and the queues of everyone who does not drain, and a controller does not yield to it.
// Between drains, a controller holds the delay at the base plus a target. journal/delay-controller.md compares other designs.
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
	// One round multiplies the limit by a factor from minFactor to maxFactor, or by startupFactor until a queue has first formed.
	minFactor, maxFactor, startupFactor = 0.7, 1.25, 2

	// A drain divides the limit by drainDivisor, for drainBaseCount times the base and at least minDrainDuration.
	drainDivisor     = 8
	drainBaseCount   = 5
	minDrainDuration = 120 * time.Millisecond
	// Drains start at multiples of minDrainInterval, or of its lowest doubling that holds drainsPerInterval of them.
	minDrainInterval  = 5 * time.Second
	drainsPerInterval = 40
	// The base comes from the last baseSampleCount drained samples, of which one drain supplies at most drainSampleCount.
	baseSampleCount  = 36
	drainSampleCount = 12
	// baseQuantileMargin sets the base above the rounds' own quantile, so that noise alone lets the limit grow.
	baseQuantileMargin = 0.25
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

	base, lowestDelay time.Duration
	drainedDelays     []time.Duration
	// drainCount counts the samples of the drain that began at drainStart.
	drainStart time.Time
	drainCount int
}

// New returns a Controller that starts at settings.MinLimit.
func New(settings Settings) *Controller {
	return &Controller{settings: settings, limit: settings.MinLimit, lowestDelay: math.MaxInt64}
}

// GetLimit returns the load that is allowed between drains.
func (c *Controller) GetLimit() float64 { return c.limit }

// GetLimitAt returns the load that is allowed at now.
func (c *Controller) GetLimitAt(now time.Time) float64 {
	if start, duration := c.findDrain(now); now.Sub(start) < duration {
		return max(c.settings.MinLimit, c.limit/drainDivisor)
	}
	return c.limit
}

// GetBase returns the delay without the load of any controller, or 0 before the first sample.
func (c *Controller) GetBase() time.Duration { return c.base }

// GetForeignDelay returns the part of the base that others' queues add. With this as its target, a load gets half of a
// first-in, first-out resource that they saturate.
func (c *Controller) GetForeignDelay() time.Duration { return max(0, c.base-c.lowestDelay) }

// HasQueued reports whether a round has exceeded its target since the start, or since a minute without samples.
func (c *Controller) HasQueued() bool { return c.hasQueued }

// MarkLimited records that the limit has delayed work.
func (c *Controller) MarkLimited() { c.isLimited = true }

// findDrain returns the latest drain that began no later than now.
func (c *Controller) findDrain(now time.Time) (start time.Time, duration time.Duration) {
	duration, interval := max(minDrainDuration, drainBaseCount*c.base), minDrainInterval
	for interval < drainsPerInterval*duration && interval < resetTimeout {
		interval *= 2
	}
	return now.Truncate(interval), min(duration, interval/2)
}

// ObserveDelay records the delay of a request that started at startTime. The load may add target to the base.
func (c *Controller) ObserveDelay(now, startTime time.Time, delay, target time.Duration) {
	if now.Sub(c.lastSampleAt) > resetTimeout {
		*c = *New(c.settings)
	}
	c.lastSampleAt, c.lowestDelay = now, min(c.lowestDelay, delay)
	drainStart, drainDuration := c.findDrain(startTime)
	switch elapsed := startTime.Sub(drainStart); {
	case len(c.drainedDelays) < drainSampleCount:
		c.recordDrainedDelay(delay)
	case elapsed < drainDuration:
		if !drainStart.Equal(c.drainStart) {
			c.drainStart, c.drainCount = drainStart, 0
		}
		// The queue takes the first third of a drain to empty.
		if elapsed > drainDuration/3 && c.drainCount < drainSampleCount {
			c.drainCount++
			c.recordDrainedDelay(delay)
		}
	case startTime.Before(c.roundStart):
		// This shows the effect of an earlier limit.
	default:
		c.roundDelays = append(c.roundDelays, delay)
		if count := len(c.roundDelays); count >= roundSampleCount || count >= minSampleCount && now.Sub(c.roundStart) >= maxRoundDuration {
			c.adjustLimit(selectQuantile(c.roundDelays, c.settings.Quantile), target)
			c.roundStart, c.roundDelays, c.isLimited = now, c.roundDelays[:0], false
		}
	}
}

func (c *Controller) recordDrainedDelay(delay time.Duration) {
	c.drainedDelays = append(c.drainedDelays[max(0, len(c.drainedDelays)-baseSampleCount+1):], delay)
	c.base = selectQuantile(c.drainedDelays, c.settings.Quantile+baseQuantileMargin)
}

func (c *Controller) adjustLimit(delay, target time.Duration) {
	factor := min(maxFactor, max(minFactor, float64(c.base+target)/float64(max(1, delay))))
	if c.hasQueued = c.hasQueued || delay > c.base+target; !c.hasQueued {
		factor = startupFactor
	}
	if factor < 1 || c.isLimited {
		c.limit = min(c.settings.MaxLimit, max(c.settings.MinLimit, c.limit*factor+math.Sqrt(c.limit*c.settings.Increment)))
	}
}

func selectQuantile(delays []time.Duration, quantile float64) time.Duration {
	return slices.Sorted(slices.Values(delays))[int(quantile*float64(len(delays)-1))]
}
