// Package moveplan decides, for the catalog's leader, which placements to add and which to move. It does no I/O.
// journal/decisions/room-for-moves.md has the reasons for its rules.
package moveplan

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/topology"
)

// moveNoticePeriod is how long before a move its target group learns of it. That is enough to open the rebuild's
// connections at the lowest CPU budget, and short of their idle timeout.
const moveNoticePeriod = 30 * time.Second

// planner decides the next change of the placements from one map.
type planner struct {
	*state.Summary
	*Tracker
	now time.Duration
	// receivers holds, by zone, the groups that can take a placement.
	receivers [][]topology.GroupID
	// writable holds the placements without a successor.
	writable []topology.Placement
}

func (t *Tracker) newPlanner(summary *state.Summary, now time.Duration) *planner {
	return &planner{
		Summary: summary, Tracker: t, now: now, receivers: t.listReceivers(summary, topology.GroupActive),
		writable: slices.DeleteFunc(slices.Clone(summary.Map.Placements), func(placement topology.Placement) bool { return placement.Successor != 0 }),
	}
}

// PlanChange returns the most urgent change, or nil: first a move away from a lost or draining group, then another target for the
// rest of a move, then a placement for writes if all have a full group, then a move that frees a full group or balances a zone,
// then a new placement for a cluster that has grown.
func (t *Tracker) PlanChange(summary *state.Summary, now time.Duration) *commands.PlacementChange {
	p := t.newPlanner(summary, now)
	if change := cmp.Or(p.planEvacuation(p.Config.Timing.GracePeriod), p.planRetargeting()); change != nil {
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
	for _, planMove := range []func(zone int) *commands.PlacementChange{p.planRelief, p.planRebalance} {
		for zone := range p.receivers {
			if change := planMove(zone); change != nil {
				return change
			}
		}
	}
	return p.planAddition()
}

// PredictEvacuations returns the moves that PlanChange will make within moveNoticePeriod if no group's health changes.
func (t *Tracker) PredictEvacuations(summary *state.Summary, now time.Duration) (changes []*commands.PlacementChange) {
	p := t.newPlanner(summary, now)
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

// planEvacuation moves a placement off its lost and draining groups. It does so even if the segments fit on no group, because a
// part of them may, and planRetargeting then finds a target for the rest.
func (p *planner) planEvacuation(gracePeriod time.Duration) *commands.PlacementChange {
	for _, placement := range p.writable {
		groups := placement.Groups
		for zone, group := range placement.Groups {
			groupState := p.Map.FindGroup(group).State
			isLost := groupState == topology.GroupActive && p.isLost(group, p.now, gracePeriod)
			if !isLost && (groupState != topology.GroupDraining || p.isMergeTarget(placement, zone)) {
				continue
			}
			receivers := p.receivers[zone]
			// Without an active receiver no drain can end either.
			if len(receivers) == 0 && isLost {
				receivers = p.listReceivers(p.Summary, topology.GroupDraining)[zone]
			}
			if target, exists := p.selectTarget(groups, zone, p.listSources(placement), receivers); exists {
				groups = replaceGroup(groups, zone, target)
			}
		}
		if !slices.Equal(groups, placement.Groups) {
			return &commands.PlacementChange{Replaces: placement.ID, Groups: groups}
		}
	}
	return nil
}

// isMergeTarget reports whether unconfirmed segments move to destination from another draining group of zone. After a restore, only the
// union of both groups may have their rank, and no repair on a third group would read that.
func (p *planner) isMergeTarget(destination topology.Placement, zone int) bool {
	return slices.ContainsFunc(p.listSources(destination), func(source topology.Placement) bool {
		group := source.Groups[zone]
		return p.hasUnconfirmedSegments[source.ID] && group != destination.Groups[zone] && p.Map.FindGroup(group).State == topology.GroupDraining
	})
}

// listSources returns destination and the placements that move to it.
func (p *planner) listSources(destination topology.Placement) []topology.Placement {
	return append(slices.DeleteFunc(slices.Clone(p.Map.Placements), func(source topology.Placement) bool {
		return source.Successor == 0 || source.Successor != destination.ID
	}), destination)
}

// selectTarget returns the group that replaces groups[zone] for the segments of sources: one on which they fit, or else the one of
// fallbacks with the most room.
func (p *planner) selectTarget(groups []topology.GroupID, zone int, sources []topology.Placement, fallbacks []topology.GroupID) (topology.GroupID, bool) {
	candidates := selectGroups(slices.Concat(p.listServingGroups(zone), fallbacks), func(group topology.GroupID) bool {
		return group != groups[zone] && p.canFit(group, sources)
	})
	if len(candidates) == 0 {
		if len(fallbacks) == 0 {
			return 0, false
		}
		getRoom := func(group topology.GroupID) int64 { return p.getRoomBytes(group, sources) }
		return slices.MaxFunc(fallbacks, func(a, b topology.GroupID) int { return cmp.Compare(getRoom(a), getRoom(b)) }), true
	}
	return topology.SelectGroup(p.writable, slices.Delete(slices.Clone(groups), zone, zone+1), candidates), true
}

// planRetargeting gives the rest of a move another target, once it has not fitted on its own for the grace period. The segments
// that have moved stay.
func (p *planner) planRetargeting() *commands.PlacementChange {
	for _, source := range p.Map.Placements {
		for _, target := range listTargets(p.Map, &source) {
			health, gracePeriod := p.groups[target], p.Config.Timing.GracePeriod
			isRefusing := p.lacksSpace(target) && p.now-health.lastAcceptingAt > gracePeriod
			if p.Map.FindGroup(target).State != topology.GroupActive || !isRefusing && p.now-health.lastFittingAt <= gracePeriod {
				continue
			}
			if change := p.selectOtherTarget(source, target); change != nil {
				return change
			}
		}
	}
	return nil
}

func (p *planner) selectOtherTarget(source topology.Placement, target topology.GroupID) *commands.PlacementChange {
	successor, zone := p.Map.FindPlacement(source.Successor), p.Config.FindGroup(target).Zone
	change, sources := &commands.PlacementChange{Replaces: source.ID, FormerSuccessor: successor.ID}, []topology.Placement{source}
	hasMoved := p.sizes[successor.ID] > 0
	if !hasMoved {
		change, sources = &commands.PlacementChange{Replaces: successor.ID}, p.listSources(*successor)
	}
	// A move that fits nowhere fills one group after the other. It must not alternate between them, so it needs progress, or a
	// target that stays full. A group with one full server comes last: it restores the rank, but not the 15th share.
	var fallbacks []topology.GroupID
	if hasMoved || p.now-p.groups[target].lastRoomAt > p.Config.Timing.GracePeriod {
		fallbacks = selectGroups(p.receivers[zone], func(other topology.GroupID) bool {
			return !p.hasRoom(target) && p.hasRoom(other) || p.isNearlyFull(target) && !p.isNearlyFull(other)
		})
	}
	next, exists := p.selectTarget(successor.Groups, zone, sources, fallbacks)
	if change.Groups = replaceGroup(successor.Groups, zone, next); !exists ||
		p.countMissingBytes(next, sources) > 0 && !p.canCommitMove(&source, change.Groups) {
		return nil
	}
	return change
}

// canCommitMove reports whether a segment of source could switch to groups. Otherwise each target only fills with shares
// that it erases once it is replaced.
func (p *planner) canCommitMove(source *topology.Placement, groups []topology.GroupID) bool {
	for zone, group := range groups {
		if !source.HasGroup(group) && !slices.ContainsFunc(p.receivers[zone], func(other topology.GroupID) bool { return !p.isNearlyFull(other) }) {
			return false
		}
	}
	destination := &topology.Placement{Groups: groups}
	holders := p.Map.GetLiveShares(p.Config, destination)
	return p.Config.SatisfiesWriteRule(holders, p.Config.Dimension) ||
		p.Map.IsRebuiltAt(p.Config, source, destination, holders, p.Config.Dimension)
}

// listServingGroups returns the zone's receivers and its active groups that lack space.
func (p *planner) listServingGroups(zone int) []topology.GroupID {
	return selectGroups(p.Config.ListZoneGroups(zone), func(group topology.GroupID) bool {
		return p.Map.FindGroup(group).State == topology.GroupActive && p.groups[group].isIntact
	})
}

func selectGroups(groups []topology.GroupID, isSelected func(topology.GroupID) bool) []topology.GroupID {
	return slices.DeleteFunc(slices.Clone(groups), func(group topology.GroupID) bool { return !isSelected(group) })
}

func replaceGroup(groups []topology.GroupID, zone int, group topology.GroupID) []topology.GroupID {
	return slices.Replace(slices.Clone(groups), zone, zone+1, group)
}
