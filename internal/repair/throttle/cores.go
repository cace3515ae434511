package throttle

import (
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

const (
	// cpuQuantum is the CPU time of one grant.
	cpuQuantum = 4 * time.Millisecond
	// A read takes at least one round trip between zones. The mean wait for a core may be that time over waitDivisor, or minTargetWait.
	waitDivisor   = 40
	minTargetWait = 15 * time.Microsecond
	// At a mean wait of saturationWait, every core that repair takes lengthens the clients' queues, and the floor halves.
	saturationWait = time.Millisecond
	// After each adjustmentInterval a limit is multiplied by the target over the measured delay, within the range of factors.
	adjustmentInterval             = 250 * time.Millisecond
	minLimitFactor, maxLimitFactor = 0.5, 1.25
	// limitResetTimeout is the time without work after which a limit returns to its floor.
	limitResetTimeout = time.Minute
)

// timeController sizes the seconds per second for which repair may occupy a resource. It performs no I/O.
type timeController struct {
	limit      float64
	adjustedAt time.Time
	// isLimited means that the limit has delayed a request since adjustedAt. An unused limit does not grow.
	isLimited bool
}

func (c *timeController) isAdjustmentDue(now time.Time) bool {
	return now.Sub(c.adjustedAt) >= adjustmentInterval
}

func (c *timeController) adjustLimit(now time.Time, delay, target time.Duration, minLimit, maxLimit float64) {
	factor := min(maxLimitFactor, max(minLimitFactor, float64(target)/float64(max(1, delay))))
	if now.Sub(c.adjustedAt) > limitResetTimeout {
		factor = 0
	}
	if factor < 1 || c.isLimited {
		c.limit *= factor
	}
	c.limit, c.adjustedAt, c.isLimited = max(minLimit, min(maxLimit, c.limit)), now, false
}

// getFloorFactor returns the factor by which level raises the floor of cores and disks.
func getFloorFactor(level int) float64 { return [maxLevel + 1]float64{1, 1, 1.2, 2, 4}[level] }

// coreLimits holds numbers of cores.
type coreLimits struct {
	// floor is what repair gets however busy clients keep the machine, and saturatedFloor what it gets at saturationWait.
	floor, saturatedFloor float64
	total                 float64
}

// corePolicy grants CPU time to all servers of one machine, evenly spaced. It performs no I/O.
type corePolicy struct {
	limits     coreLimits
	controller timeController
	floor      float64
	// roundTrip is that to another zone, or 0 until it is known.
	roundTrip   time.Duration
	nextGrantAt time.Time
}

func newCorePolicy(limits coreLimits) *corePolicy {
	return &corePolicy{limits: limits, floor: limits.floor}
}

func (*corePolicy) observeRequest(time.Time, *acquireRequest) {}

func (*corePolicy) hasFullShare(topology.ServerID) bool { return false }

// observeWait records the mean time for which a runnable thread has waited for a core.
func (p *corePolicy) observeWait(now time.Time, wait time.Duration) {
	target := max(minTargetWait, p.roundTrip/waitDivisor)
	p.floor = p.limits.floor
	if wait > max(saturationWait, target) {
		p.floor = p.limits.saturatedFloor
	}
	p.controller.adjustLimit(now, wait, target, p.floor, p.limits.total)
}

func (p *corePolicy) tryGrant(now time.Time, _ topology.ServerID, level, _ int) (granted grant, retryAt time.Time) {
	if retryAt = p.nextGrantAt.Add(-timerAllowance); now.Before(retryAt) {
		p.controller.isLimited = true
		return grant{}, retryAt
	}
	coreCount := max(p.controller.limit, p.floor*getFloorFactor(level))
	p.nextGrantAt = getLater(now, p.nextGrantAt).Add(convertSeconds(cpuQuantum.Seconds() / coreCount))
	return grant{Amount: int(cpuQuantum.Microseconds())}, time.Time{}
}
