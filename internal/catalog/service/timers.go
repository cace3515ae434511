package service

import (
	"maps"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/service/moveplan"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/topology"
)

// loadTimers must follow the term's first command, and precede the first report.
func (c *controller) loadTimers() (err error) {
	c.storedTimers, err = readLocal(c.service, (*queries.View).GetGroupTimers)
	c.health, c.rebuilds = moveplan.NewTracker(c.storedTimers), map[topology.GroupID]catalog.Rebuild{}
	for group, stored := range c.storedTimers {
		c.rebuilds[group] = stored.Rebuild
	}
	return err
}

// planTimerUpdate returns the Command.GroupTimers of the next tick, which is nil if the catalog has the current ones.
func (c *controller) planTimerUpdate(summary *state.Summary) map[topology.GroupID]schema.GroupTimers {
	timers := c.health.ListTimers(summary, c.now)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for group, current := range timers {
		current.Rebuild = c.rebuilds[group]
		timers[group] = current
	}
	if maps.Equal(timers, c.storedTimers) {
		return nil
	}
	return timers
}
