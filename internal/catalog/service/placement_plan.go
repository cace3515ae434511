package service

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/topology"
)

// moveNoticePeriod is how long before a move its target group learns of it. That is enough to open the rebuild's
// connections at the lowest CPU budget, and short of their idle timeout.
const moveNoticePeriod = 30 * time.Second

// placementPlanner decides the next change of the placements from one map. It does no I/O.
type placementPlanner struct {
	*state.Summary
	health healthTracker
	now    time.Duration
	// receivers holds, by zone, the groups that can take a placement.
	receivers [][]topology.GroupID
	// writable holds the placements without a successor.
	writable []topology.Placement
}

func newPlacementPlanner(summary *state.Summary, health healthTracker, now time.Duration) *placementPlanner {
	return &placementPlanner{
		Summary: summary, health: health, now: now, receivers: health.listReceivers(summary, topology.GroupActive),
		writable: slices.DeleteFunc(slices.Clone(summary.Map.Placements), func(placement topology.Placement) bool { return placement.Successor != 0 }),
	}
}

// planPlacementChange returns the most urgent change, or nil: first a move away from a lost or draining
// group, then another target for the rest of a move, then a placement for writes if all have a full group,
// then a move that balances a zone, then a new placement for a cluster that has grown.
func planPlacementChange(summary *state.Summary, health healthTracker, now time.Duration) *commands.PlacementChange {
	p := newPlacementPlanner(summary, health, now)
	if change := p.planEvacuation(p.Config.Timing.GracePeriod); change != nil {
		return change
	}
	if change := p.planSplit(); change != nil {
		return change
	}
	for _, isExcluded := range []func(topology.GroupID) bool{p.isNearlyFull, p.lacksSpace} {
		if slices.ContainsFunc(p.writable, func(placement topology.Placement) bool { return !slices.ContainsFunc(placement.Groups, isExcluded) }) {
			continue
		}
		if change := p.selectNewPlacement(isExcluded); change != nil {
			return change
		}
	}
	// Optional moves run one at a time, and never beside the rebuild of a group.
	if len(p.writable) < len(p.Map.Placements) {
		return nil
	}
	for zone := range p.receivers {
		if change := p.planRebalance(zone); change != nil {
			return change
		}
	}
	return p.planAddition()
}

// predictEvacuations returns the moves that planPlacementChange will make within moveNoticePeriod if no group's health changes.
func predictEvacuations(summary *state.Summary, health healthTracker, now time.Duration) (changes []*commands.PlacementChange) {
	p := newPlacementPlanner(summary, health, now)
	for {
		change := p.planEvacuation(p.Config.Timing.GracePeriod - moveNoticePeriod)
		if change == nil {
			return changes
		}
		changes = append(changes, change)
		p.writable = slices.DeleteFunc(p.writable, func(placement topology.Placement) bool { return placement.ID == change.Replaces })
		p.writable = append(p.writable, topology.Placement{Groups: change.Groups})
	}
}

func (p *placementPlanner) planEvacuation(gracePeriod time.Duration) *commands.PlacementChange {
	for _, placement := range p.writable {
		groups := slices.Clone(placement.Groups)
		for zone, group := range placement.Groups {
			groupState := p.Map.FindGroup(group).State
			isActive := groupState == topology.GroupActive
			mustLeave := isActive && p.health.isLost(group, p.now, gracePeriod) || groupState == topology.GroupDraining
			needsRoom := isActive && (p.isFullTarget(placement.ID, group, gracePeriod) || p.isOvercommittedTarget(placement.ID, group, gracePeriod))
			if !mustLeave && !needsRoom {
				continue
			}
			receivers := slices.DeleteFunc(slices.Clone(p.receivers[zone]), func(other topology.GroupID) bool { return p.health[other].oversized[placement.ID] })
			receivers = excludeUnlessAll(receivers, func(other topology.GroupID) bool { return p.health[other].possiblyOversized[placement.ID] })
			for _, source := range p.listServingGroups(zone) {
				if p.health[source].needsNoSpace[placement.ID] && !slices.Contains(receivers, source) {
					receivers = append(receivers, source)
				}
			}
			if len(receivers) == 0 && mustLeave {
				receivers = p.receivers[zone]
			}
			// Without an active receiver no drain can end either.
			if len(receivers) == 0 && mustLeave && isActive {
				receivers = p.health.listReceivers(p.Summary, topology.GroupDraining)[zone]
			}
			if len(receivers) > 0 {
				groups[zone] = p.selectReceiver(groups, zone, receivers)
			}
		}
		if !slices.Equal(groups, placement.Groups) {
			return &commands.PlacementChange{Replaces: placement.ID, Groups: groups}
		}
	}
	return nil
}

// excludeUnlessAll returns the groups without isExcluded, or all groups if there is none.
func excludeUnlessAll(groups []topology.GroupID, isExcluded func(topology.GroupID) bool) []topology.GroupID {
	if remaining := slices.DeleteFunc(slices.Clone(groups), isExcluded); len(remaining) > 0 {
		return remaining
	}
	return groups
}

// planSplit gives the rest of a move another target once its own has filled. planEvacuation has found no group with room for
// the whole placement.
func (p *placementPlanner) planSplit() *commands.PlacementChange {
	gracePeriod := p.Config.Timing.GracePeriod
	for _, source := range p.Map.Placements {
		successor := p.Map.FindPlacement(source.Successor)
		if successor == nil {
			continue
		}
		for zone, target := range successor.Groups {
			if source.HasGroup(target) || p.Map.FindGroup(target).State != topology.GroupActive || !p.isNearlyFull(target) ||
				!p.isOvercommittedTarget(successor.ID, target, gracePeriod) {
				continue
			}
			groups := slices.Clone(successor.Groups)
			receivers := slices.DeleteFunc(slices.Clone(p.receivers[zone]), p.isNearlyFull)
			if len(receivers) == 0 {
				// The segments that have not moved need no space on a source that still has their shares.
				groups[zone] = source.Groups[zone]
				if slices.Contains(p.listServingGroups(zone), groups[zone]) && p.health.hasFullRank(groups[zone], source.ID) {
					return &commands.PlacementChange{Replaces: source.ID, Groups: groups, FormerSuccessor: successor.ID}
				}
				continue
			}
			groups[zone] = p.selectReceiver(groups, zone, receivers)
			// A move that no target has room for must not alternate between them, so it needs progress, or a target that stays full.
			switch health := p.health[target]; {
			case !p.canCommitMove(&source, groups):
				continue
			case health.hasSegments[successor.ID]:
				return &commands.PlacementChange{Replaces: source.ID, Groups: groups, FormerSuccessor: successor.ID}
			case p.now-health.lastSpareAt > gracePeriod:
				return &commands.PlacementChange{Replaces: successor.ID, Groups: groups}
			}
		}
	}
	return nil
}

// canCommitMove reports whether a segment of source could switch to groups. Otherwise each target only fills with shares
// that it erases once it is replaced.
func (p *placementPlanner) canCommitMove(source *topology.Placement, groups []topology.GroupID) bool {
	hasRoom := func(group topology.GroupID) bool { return !p.isNearlyFull(group) }
	for zone, group := range groups {
		if !source.HasGroup(group) && !slices.ContainsFunc(p.receivers[zone], hasRoom) {
			return false
		}
	}
	destination := &topology.Placement{Groups: groups}
	holders := p.Map.GetLiveShares(p.Config, destination)
	return p.Config.SatisfiesWriteRule(holders, p.Config.Dimension) ||
		p.Map.IsRebuiltAt(p.Config, source, destination, holders, p.Config.Dimension)
}

// selectReceiver returns the one of receivers that replaces groups[zone].
func (p *placementPlanner) selectReceiver(groups []topology.GroupID, zone int, receivers []topology.GroupID) topology.GroupID {
	return topology.SelectGroup(p.writable, slices.Delete(slices.Clone(groups), zone, zone+1), receivers)
}

// lacksSpace reports whether a group is intact, but has too many full servers to store a segment.
func (p *placementPlanner) lacksSpace(group topology.GroupID) bool {
	return p.health[group].isIntact && !isAccepting(p.Map.FindGroup(group))
}

// isFullTarget reports whether an unfinished move to destination waits for a group that has lacked space for gracePeriod.
func (p *placementPlanner) isFullTarget(destination topology.PlacementID, group topology.GroupID, gracePeriod time.Duration) bool {
	return p.lacksSpace(group) && p.now-p.health[group].lastAcceptingAt > gracePeriod && p.isMoveTarget(destination, group)
}

// isOvercommittedTarget is isFullTarget for a group that accepts shares, but lacks room for the rest of its moves.
func (p *placementPlanner) isOvercommittedTarget(destination topology.PlacementID, group topology.GroupID, gracePeriod time.Duration) bool {
	return p.health[group].isOvercommitted && p.now-p.health[group].lastFittingAt > gracePeriod && p.isMoveTarget(destination, group)
}

func (p *placementPlanner) isMoveTarget(destination topology.PlacementID, group topology.GroupID) bool {
	return slices.ContainsFunc(p.Map.Placements, func(source topology.Placement) bool {
		return source.Successor == destination && !source.HasGroup(group)
	})
}

// isNearlyFull is lacksSpace for an ordinary file.
func (p *placementPlanner) isNearlyFull(group topology.GroupID) bool {
	return p.lacksSpace(group) || p.health[group].isNearlyFull
}

// listServingGroups returns the zone's receivers and its active groups that lack space.
func (p *placementPlanner) listServingGroups(zone int) []topology.GroupID {
	return slices.DeleteFunc(p.Config.ListZoneGroups(zone), func(group topology.GroupID) bool {
		return p.Map.FindGroup(group).State != topology.GroupActive || !p.health[group].isIntact
	})
}

// planRebalance moves a placement from the zone's fullest group to its emptiest, if they differ by two.
func (p *placementPlanner) planRebalance(zone int) *commands.PlacementChange {
	counts := map[topology.GroupID]int{}
	for _, placement := range p.writable {
		counts[placement.Groups[zone]]++
	}
	groups := slices.DeleteFunc(p.listServingGroups(zone), p.isUnsettled)
	slices.SortStableFunc(groups, func(a, b topology.GroupID) int { return counts[a] - counts[b] })
	for _, target := range groups {
		if source := groups[len(groups)-1]; counts[source]-counts[target] >= 2 && !p.isNearlyFull(target) {
			if change := p.selectMovedPlacement(zone, source, target); change != nil {
				return change
			}
		}
	}
	return nil
}

// selectMovedPlacement returns nil if no settled placement of source fits on every member of target.
func (p *placementPlanner) selectMovedPlacement(zone int, source, target topology.GroupID) *commands.PlacementChange {
	var best *commands.PlacementChange
	for _, placement := range p.writable {
		if placement.Groups[zone] != source || slices.ContainsFunc(placement.Groups, p.isUnsettled) || p.health[target].oversizedForMember[placement.ID] {
			continue
		}
		change := &commands.PlacementChange{Replaces: placement.ID, Groups: slices.Clone(placement.Groups)}
		change.Groups[zone] = target
		if best == nil || p.countMeetings(change.Groups, zone) < p.countMeetings(best.Groups, zone) {
			best = change
		}
	}
	return best
}

func (p *placementPlanner) isUnsettled(group topology.GroupID) bool {
	return !p.health.isSettled(group, p.now, &p.Config.Timing)
}

// countMeetings returns how often groups[zone] already shares a placement with one of the other groups.
func (p *placementPlanner) countMeetings(groups []topology.GroupID, zone int) int {
	count := 0
	for _, placement := range p.writable {
		for otherZone, partner := range groups {
			if otherZone != zone && placement.Groups[zone] == groups[zone] && placement.Groups[otherZone] == partner {
				count++
			}
		}
	}
	return count
}

// planAddition adds a placement while there are fewer than a new cluster of this size would have.
func (p *placementPlanner) planAddition() *commands.PlacementChange {
	largestZone := 0
	for zone := range p.receivers {
		largestZone = max(largestZone, len(p.listServingGroups(zone)))
	}
	if len(p.writable) >= largestZone*min(topology.PlacementsPerGroup, largestZone) {
		return nil
	}
	return p.selectNewPlacement(p.isNearlyFull)
}

// selectNewPlacement returns a further placement of receivers without isExcluded, or nil. It waits until all receivers have settled, so
// that existing data is balanced first.
func (p *placementPlanner) selectNewPlacement(isExcluded func(topology.GroupID) bool) *commands.PlacementChange {
	var groups []topology.GroupID
	for _, receivers := range p.receivers {
		receivers = slices.DeleteFunc(slices.Clone(receivers), isExcluded)
		if len(receivers) == 0 || slices.ContainsFunc(receivers, p.isUnsettled) {
			return nil
		}
		receivers = excludeUnlessAll(receivers, func(group topology.GroupID) bool { return p.health[group].hasNearlyFullMember })
		groups = append(groups, topology.SelectGroup(p.writable, groups, receivers))
	}
	if slices.ContainsFunc(p.writable, func(placement topology.Placement) bool { return slices.Equal(placement.Groups, groups) }) {
		return nil
	}
	return &commands.PlacementChange{Groups: groups}
}
