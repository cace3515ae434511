package takeover

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// pairTimeoutDivisor shortens the grace period while two slots are down, so that a spare restores the group's rank before the group moves.
const pairTimeoutDivisor = 4

// outageTracker measures how long the slots of one group have been down in a machine's maps. It does no I/O, and is safe for
// concurrent use.
type outageTracker struct {
	mutex sync.Mutex
	// outages is indexed by slot.
	outages []outage
	// pairDuration is the time for which more than one slot has been down.
	pairDuration time.Duration
}

type outage struct {
	holder   topology.ServerID
	duration time.Duration
}

// observeMap adds elapsed to the slots that are down, unless the operator has planned the outage, or the group has too few signers.
// self needs none, because this machine has its share index already. It is the ID of the spare for one without a takeover.
func (t *outageTracker) observeMap(config *topology.Config, clusterMap *topology.Map, self topology.ServerID, elapsed time.Duration) {
	id := self.Group
	if clusterMap == nil || clusterMap.FindGroup(id) == nil {
		return
	}
	group := clusterMap.FindGroup(id)
	downCount := len(group.Servers) - group.CountUpServers()
	if group.State != topology.GroupActive {
		elapsed = 0
	}
	ownElapsed := elapsed
	if len(group.Servers)-downCount < config.CountTakeoverSigners() {
		elapsed = 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.outages) != len(group.Servers) {
		t.outages = make([]outage, len(group.Servers))
	}
	if t.pairDuration += elapsed; downCount < 2 {
		t.pairDuration = 0
	}
	for slot, server := range group.Servers {
		current, holder := &t.outages[slot], clusterMap.GetHolder(topology.ServerID{Group: id, Slot: uint8(slot)})
		switch {
		case server.Up:
			*current = outage{holder: holder}
		case current.holder != holder:
			*current, t.pairDuration = outage{holder: holder}, 0
		case slot == int(self.Slot):
			current.duration += ownElapsed
		default:
			current.duration += elapsed
		}
	}
}

// listOverdueSlots returns, longest first, the slots that have been down for gracePeriod. Of two slots that have been down together
// for a part of it, the result has the first, or both if includesBoth: two machines need not agree on which was first.
func (t *outageTracker) listOverdueSlots(gracePeriod time.Duration, includesBoth bool) (overdue []uint8) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var down []uint8
	for slot, current := range t.outages {
		if current.duration > 0 {
			down = append(down, uint8(slot))
		}
	}
	slices.SortStableFunc(down, func(a, b uint8) int { return cmp.Compare(t.outages[b].duration, t.outages[a].duration) })
	for position, slot := range down {
		duration, pairTimeout := t.outages[slot].duration, gracePeriod/pairTimeoutDivisor
		if duration >= gracePeriod || min(duration, t.pairDuration) >= pairTimeout && (position == 0 || includesBoth) {
			overdue = append(overdue, slot)
		}
	}
	return overdue
}
