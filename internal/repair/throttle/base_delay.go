package throttle

import (
	"math"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

const (
	// A base delay is the lowest round trip of the last basePeriodCount periods. Each period starts with drainDuration
	// at the smallest window, so that the throttle's own queue never becomes part of the link's base.
	basePeriod      = time.Minute
	basePeriodCount = 10
	drainDuration   = 150 * time.Millisecond
	// maxPathCount limits the paths of one period.
	maxPathCount = 4096
)

// path is a pair of groups. The paths of one link differ in length, by as much as the target delay.
type path struct{ sender, receiver topology.GroupID }

type periodMinima struct {
	start time.Time
	link  time.Duration
	paths map[path]time.Duration
}

// baseDelays holds the round trips of a link and its paths without a queue.
type baseDelays struct{ periods []periodMinima }

// isDraining uses periods of the wall clock, so that all zones drain a shared link together.
func isDraining(now time.Time) bool { return now.Sub(now.Truncate(basePeriod)) < drainDuration }

// getLinkBase returns 0 before the first probe.
func (b *baseDelays) getLinkBase() (base time.Duration) {
	for _, period := range b.periods {
		if base == 0 || period.link < base {
			base = period.link
		}
	}
	return base
}

// addProbe records a round trip, and returns the base of its path, which is the link's if the path is new.
func (b *baseDelays) addProbe(now time.Time, probed path, roundTrip time.Duration) time.Duration {
	start := now.Truncate(basePeriod)
	if len(b.periods) == 0 || !b.periods[len(b.periods)-1].start.Equal(start) {
		b.periods = append(b.periods[max(0, len(b.periods)-basePeriodCount+1):], periodMinima{start, roundTrip, map[path]time.Duration{}})
	}
	base := time.Duration(math.MaxInt64)
	for _, period := range b.periods {
		if minimum, isKnown := period.paths[probed]; isKnown {
			base = min(base, minimum)
		}
	}
	current := &b.periods[len(b.periods)-1]
	current.link = min(current.link, roundTrip)
	if minimum, isKnown := current.paths[probed]; roundTrip < minimum || !isKnown && len(current.paths) < maxPathCount {
		current.paths[probed] = roundTrip
	}
	if base == math.MaxInt64 {
		return b.getLinkBase()
	}
	return min(base, roundTrip)
}
