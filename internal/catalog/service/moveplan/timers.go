package moveplan

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/topology"
)

// NewTracker continues timers, which may be nil, at time 0 of a controller's clock. The time without a leader does not count.
func NewTracker(timers map[topology.GroupID]schema.GroupTimers) *Tracker {
	t := &Tracker{groups: map[topology.GroupID]*groupHealth{}}
	for group, stored := range timers {
		t.groups[group] = &groupHealth{
			isIntact: stored.IsIntact, since: -stored.IntactnessDuration, lastAcceptingAt: -stored.NotAcceptingDuration,
			groupSpace: groupSpace{lastRoomAt: -stored.NearlyFullDuration, lastFittingAt: -stored.OvercommittedDuration},
		}
	}
	return t
}

// ListTimers stops each timer above the longest time with which it is compared, so that a steady cluster stores no changes.
func (t *Tracker) ListTimers(summary *state.Summary, now time.Duration) map[topology.GroupID]schema.GroupTimers {
	timing, timers := &summary.Config.Timing, map[topology.GroupID]schema.GroupTimers{}
	getDuration := func(since time.Duration) time.Duration {
		return min(now-since, max(timing.GracePeriod, GetSettlingTime(timing))+time.Second)
	}
	for _, group := range summary.Map.Groups {
		health := *t.groups[group.ID]
		if health.isIntact {
			health.since = max(health.since, now-GetSettlingTime(timing)-time.Second)
		}
		timers[group.ID] = schema.GroupTimers{
			IsIntact: health.isIntact, IntactnessDuration: getDuration(health.since), NotAcceptingDuration: getDuration(health.lastAcceptingAt),
			NearlyFullDuration: getDuration(health.lastRoomAt), OvercommittedDuration: getDuration(health.lastFittingAt),
		}
	}
	return timers
}
