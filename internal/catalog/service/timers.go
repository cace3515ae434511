package service

import (
	"maps"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/topology"
)

// newHealthTracker continues timers at time 0 of a controller's clock. The time without a leader does not count.
func newHealthTracker(timers map[topology.GroupID]schema.GroupTimers) healthTracker {
	h := healthTracker{}
	for group, stored := range timers {
		h[group] = groupHealth{
			isIntact: stored.IsIntact, since: -stored.IntactnessDuration, lastAcceptingAt: -stored.NotAcceptingDuration,
			groupSpace: groupSpace{lastSpareAt: -stored.NearlyFullDuration, lastFittingAt: -stored.OvercommittedDuration},
		}
	}
	return h
}

// listTimers stops each timer above the longest time with which it is compared, so that a steady cluster stores no changes.
func (h healthTracker) listTimers(summary *state.Summary, now time.Duration) map[topology.GroupID]schema.GroupTimers {
	timing, timers := &summary.Config.Timing, map[topology.GroupID]schema.GroupTimers{}
	getDuration := func(since time.Duration) time.Duration {
		return min(now-since, max(timing.GracePeriod, getSettlingTime(timing))+time.Second)
	}
	for _, group := range summary.Map.Groups {
		health := h[group.ID]
		if health.isIntact {
			health.since = max(health.since, now-getSettlingTime(timing)-time.Second)
		}
		timers[group.ID] = schema.GroupTimers{
			IsIntact: health.isIntact, IntactnessDuration: getDuration(health.since), NotAcceptingDuration: getDuration(health.lastAcceptingAt),
			NearlyFullDuration: getDuration(health.lastSpareAt), OvercommittedDuration: getDuration(health.lastFittingAt),
		}
	}
	return timers
}

// loadTimers must follow the term's first command, and precede the first report.
func (c *controller) loadTimers() (err error) {
	c.storedTimers, err = readLocal(c.service, (*queries.View).GetGroupTimers)
	c.health, c.rebuilds = newHealthTracker(c.storedTimers), map[topology.GroupID]catalog.Rebuild{}
	for group, stored := range c.storedTimers {
		c.rebuilds[group] = stored.Rebuild
	}
	return err
}

// planTimerUpdate returns the Command.GroupTimers of the next tick, which is nil if the catalog has the current ones.
func (c *controller) planTimerUpdate(summary *state.Summary) map[topology.GroupID]schema.GroupTimers {
	timers := c.health.listTimers(summary, c.now)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for group, current := range timers {
		current.Rebuild = c.rebuilds[group]
		timers[group] = current
	}
	if !summary.Map.HasFormat5() || maps.Equal(timers, c.storedTimers) {
		return nil
	}
	return timers
}
