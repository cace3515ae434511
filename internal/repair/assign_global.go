package repair

import (
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// laneRoles are the roles of a global plan. It has one lane for each collector.
type laneRoles struct{ dealers, processors, collectors []topology.ServerID }

// isCheaperThan compares the dealt words per lane. Roles without a lane are no plan.
func (l *laneRoles) isCheaperThan(other *laneRoles) bool {
	return len(l.collectors) > 0 && (len(other.collectors) == 0 || len(l.dealers)*len(other.collectors) < len(other.dealers)*len(l.collectors))
}

// assignGlobalRoles reports whether the allowed servers suffice. With few groups, it lets a trunk expose more words, and so
// adds dealers, as long as the further lanes pay for them.
func (r *roleAssigner) assignGlobalRoles() bool {
	plan, best := r.plan, &laneRoles{}
	if len(plan.Targets) == 0 && plan.DataBytes == 0 {
		return true
	}
	candidates, maxLaneCount := r.listZoneCandidates(), r.getMaxLaneCount()
	for wordsPerTrunk := 1; wordsPerTrunk <= r.config.Shape.GroupSize; wordsPerTrunk++ {
		roles, isComplete := r.selectRoles(candidates, wordsPerTrunk, maxLaneCount)
		if roles.isCheaperThan(best) {
			best = roles
		}
		if isComplete || !r.config.TrunkGuarantee {
			break
		}
	}
	switch {
	case len(best.collectors) == 0:
		return false
	case len(plan.Targets) == 0:
		plan.Dealers = slices.Concat(best.dealers, best.collectors)
	default:
		plan.Dealers, plan.Processors, plan.Collectors = best.dealers, best.processors, best.collectors
	}
	return true
}

// listZoneCandidates returns the possible dealers and collectors of each zone, the targets' zone first. Each list has one server
// of each group before a second of any, and ends with the slow groups and the helping ones.
func (r *roleAssigner) listZoneCandidates() (zones [][]topology.ServerID) {
	helpingGroups := listGroups(r.plan.Helpers)
	firstZone := r.config.FindGroup(slices.Concat(r.plan.Targets, r.plan.Helpers)[0].Group).Zone
	for step := range r.config.Shape.ZoneCount {
		var helping, slow, others [][]topology.ServerID
		for _, group := range rotateOrShuffle(r.config.ListZoneGroups((firstZone+step)%r.config.Shape.ZoneCount), r.Ordinal, r.random) {
			if servers := r.listCandidates(group); slices.Contains(helpingGroups, group) {
				helping = append(helping, servers)
			} else if r.isSlowGroup(group) {
				slow = append(slow, servers)
			} else {
				others = append(others, servers)
			}
		}
		zones = append(zones, slices.Concat(interleave(others), interleave(slow), interleave(helping)))
	}
	return zones
}

// selectRoles returns the roles with the most lanes, up to laneCount, in which no trunk exposes more than wordsPerTrunk words.
// isComplete is false if a higher wordsPerTrunk could give more lanes.
func (r *roleAssigner) selectRoles(candidates [][]topology.ServerID, wordsPerTrunk, laneCount int) (roles *laneRoles, isComplete bool) {
	for ; laneCount > 0; laneCount = len(roles.collectors) - 1 {
		roles = r.selectHandlers(candidates, wordsPerTrunk, laneCount)
		isComplete = len(roles.collectors) == laneCount
		if len(roles.collectors) == 0 || len(r.plan.Targets) == 0 || r.selectProcessors(roles) {
			return roles, isComplete
		}
	}
	return &laneRoles{}, false
}

// selectHandlers returns up to laneCount collectors, and as many dealers as their threshold. The targets' zone receives every
// lane and otherwise sends nothing. So it gets twice as many dealers as another zone, and collectors only as a last choice.
func (r *roleAssigner) selectHandlers(candidates [][]topology.ServerID, wordsPerTrunk, laneCount int) *laneRoles {
	roles, e := &laneRoles{}, newExposure(r.config, r.plan)
	isEligible := func(server topology.ServerID) bool {
		limit := wordsPerTrunk
		if slices.Contains(e.memberGroups, server.Group) {
			limit /= 2
		}
		return (e.trunkCount == 0 || e.handlerCounts[server.Group] < limit) &&
			!slices.Contains(roles.dealers, server) && !slices.Contains(roles.collectors, server)
	}
	// A helping group keeps a server as its processing node.
	helpingGroups := listGroups(r.plan.Helpers)
	mayDeal := func(server topology.ServerID) bool {
		return isEligible(server) && (len(r.plan.Targets) == 0 || !slices.Contains(helpingGroups, server.Group) ||
			len(listGroupMembers(roles.dealers, server.Group))+1 < len(r.listAllowedServers(server.Group, 0)))
	}
	// addHandler takes the next server of the first zone, from firstZone on, that has one.
	addHandler := func(handlers *[]topology.ServerID, firstZone int, isSuitable func(topology.ServerID) bool) bool {
		for step := range candidates {
			servers := candidates[(firstZone+step)%len(candidates)]
			if position := slices.IndexFunc(servers, isSuitable); position >= 0 {
				e.addHandler(servers[position])
				*handlers = append(*handlers, servers[position])
				return true
			}
		}
		return false
	}
	getDealerCount := func() int { return min(r.plan.DataBytes, 1) * e.getThreshold() }
	for isAdded := true; isAdded; {
		if len(roles.dealers) < getDealerCount() {
			isAdded = addHandler(&roles.dealers, max(0, len(roles.dealers)%(len(candidates)+1)-1), mayDeal)
		} else {
			zone := 1 + (r.Ordinal+len(roles.collectors))%max(1, len(candidates)-1)
			isAdded = len(roles.collectors) < laneCount && addHandler(&roles.collectors, zone, isEligible)
		}
	}
	movedCount := min(len(roles.collectors), max(0, getDealerCount()-len(roles.dealers)))
	roles.dealers, roles.collectors = append(roles.dealers, roles.collectors[:movedCount]...), roles.collectors[movedCount:]
	if len(roles.dealers)+len(roles.collectors) > MaxDealerCount {
		return &laneRoles{}
	}
	return roles
}

// selectProcessors reports whether each helping group has a server for each lane. A collector serves its own lane there.
func (r *roleAssigner) selectProcessors(roles *laneRoles) bool {
	laneCount, firstSlot := len(roles.collectors), r.Ordinal
	if 2*laneCount <= r.config.Shape.GroupSize {
		// With more lanes most servers are processing nodes anyway, and each rotation would need new connections to the collectors.
		firstSlot += r.Rotation * laneCount
	}
	for _, group := range listGroups(r.plan.Helpers) {
		unused := slices.DeleteFunc(r.listAllowedServers(group, firstSlot), func(server topology.ServerID) bool {
			return slices.Contains(roles.dealers, server) || slices.Contains(roles.collectors, server)
		})
		for _, processor := range roles.collectors {
			if processor.Group != group {
				if len(unused) == 0 {
					return false
				}
				processor, unused = unused[0], unused[1:]
			}
			roles.processors = append(roles.processors, processor)
		}
	}
	return true
}
