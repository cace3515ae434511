package throttle

import (
	"slices"
	"time"
)

const (
	// A probe is late if it exceeds the base by lateTargetCount targets, and has met no queue below quietTargetCount.
	lateTargetCount, quietTargetCount = 25, 2
	// An interval of ceilingInterval is congested if at least minLateCount of its probes, and their number over lateDivisor, were unevenly late,
	// from at least minLateHostCount hosts. Fewer may just lack CPU time.
	minLateHostCount          = 3
	ceilingInterval           = 400 * time.Millisecond
	minLateCount, lateDivisor = 5, 25
	// The ceiling is at least minCeilingBytes, and the highest load over peakDivisor.
	minCeilingBytes, peakDivisor = 256 << 10, 4
	// A congested interval multiplies the ceiling by ceilingDecrease. Any other in which it binds doubles it, or multiplies it by
	// ceilingIncrease once there has been congestion.
	ceilingDecrease, ceilingIncrease = 0.65, 1.01
)

// ceiling keeps a link's window below the load at which some hosts meet long queues while others meet none. A shaper with a queue for
// each source does that once it saturates. It shows no delay before, so the controller alone would saturate it again within a second.
type ceiling struct {
	bytes, peakBytes        float64
	lateHosts               []*hostFlow
	isBinding, hasCongested bool
	intervalStart           time.Time
	probeCount, lateCount   int
	// quietProbeStart is the latest start of a probe that met no queue.
	quietProbeStart time.Time
}

// observeProbe counts a host's second late probe in a row as uneven if a later probe than its first met no queue.
func (c *ceiling) observeProbe(now, startTime time.Time, host *hostFlow, excess, target time.Duration, meanInFlightBytes float64) {
	isLate := excess > lateTargetCount*target
	if isLate && !host.lateProbeStart.IsZero() && c.quietProbeStart.After(host.lateProbeStart) {
		if c.lateCount++; !slices.Contains(c.lateHosts, host) {
			c.lateHosts = append(c.lateHosts, host)
		}
	}
	if host.lateProbeStart = (time.Time{}); isLate {
		host.lateProbeStart = startTime
	} else if excess < quietTargetCount*target {
		c.quietProbeStart = getLater(c.quietProbeStart, startTime)
	}
	if c.probeCount++; now.Sub(c.intervalStart) < ceilingInterval {
		return
	}
	c.peakBytes = max(c.peakBytes, meanInFlightBytes)
	switch {
	case c.lateCount >= max(minLateCount, c.probeCount/lateDivisor) && len(c.lateHosts) >= minLateHostCount:
		// A load far below the ceiling has not saturated the link, so one interval at most halves it.
		c.bytes, c.hasCongested = max(minCeilingBytes, c.peakBytes/peakDivisor, ceilingDecrease*min(c.bytes, max(meanInFlightBytes, c.bytes*3/4))), true
	case c.isBinding && c.hasCongested:
		c.bytes *= ceilingIncrease
	case c.isBinding:
		c.bytes *= 2
	}
	c.intervalStart, c.probeCount, c.lateCount, c.lateHosts, c.isBinding = now, 0, 0, nil, false
}
