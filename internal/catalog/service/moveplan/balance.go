package moveplan

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// A whole placement stands in for a number of bytes if it differs by at most 1/toleranceDivisor of them.
	toleranceDivisor = 4
	// A group that lacks less than 1/minDeficitDivisor of its part of a zone's data needs none.
	minDeficitDivisor = 8
	// A group without room gives away 1/reliefDivisor of its data at a time.
	reliefDivisor = 8
	// maxPlacementsPerGroup is the number of placements from which a group splits none.
	maxPlacementsPerGroup = 2 * topology.PlacementsPerGroup
)

// groupLoad sums the placements of a group.
type groupLoad struct {
	id         topology.GroupID
	placements []topology.Placement
	bytes      int64
}

// listLoads returns the zone's settled groups, in ascending order of their placement counts and then of their bytes.
func (p *planner) listLoads(zone int) (loads []groupLoad) {
	for _, group := range slices.DeleteFunc(p.listServingGroups(zone), p.isUnsettled) {
		load := groupLoad{id: group}
		for _, placement := range p.writable {
			if placement.HasGroup(group) {
				load.placements, load.bytes = append(load.placements, placement), load.bytes+p.sizes[placement.ID]
			}
		}
		loads = append(loads, load)
	}
	slices.SortStableFunc(loads, func(a, b groupLoad) int {
		return cmp.Or(cmp.Compare(len(a.placements), len(b.placements)), cmp.Compare(a.bytes, b.bytes))
	})
	return loads
}

// planRebalance gives a group its part of the zone's data, if it has no placement or two fewer than another. Bytes alone start no
// move, because writes never fill the placements equally. Only a group without a placement gets a part of one: a split raises the
// counts in all other zones, so splits that balance the counts would cause each other.
func (p *planner) planRebalance(zone int) *commands.PlacementChange {
	loads := p.listLoads(zone)
	var totalBytes int64
	for _, load := range loads {
		totalBytes += load.bytes
	}
	for _, target := range loads {
		source, meanBytes := loads[len(loads)-1], totalBytes/int64(len(loads))
		deficit := meanBytes - target.bytes
		if deficit < meanBytes/minDeficitDivisor {
			deficit = 0
		}
		if len(target.placements) == 0 && deficit > 0 {
			source = slices.MaxFunc(loads, func(a, b groupLoad) int { return cmp.Compare(a.bytes, b.bytes) })
		} else if len(source.placements)-len(target.placements) < 2 {
			continue
		}
		if change := p.planTransfer(zone, source, target.id, deficit, len(target.placements) == 0); change != nil {
			return change
		}
	}
	return nil
}

// planRelief moves data away from a group whose segments lack shares because its fullest server has had no room for the grace period.
func (p *planner) planRelief(zone int) *commands.PlacementChange {
	loads := p.listLoads(zone)
	for _, source := range loads {
		health := p.groups[source.id]
		isDegraded := slices.ContainsFunc(source.placements, func(placement topology.Placement) bool { return health.Surveys[placement.ID].MaxMissingCount > 0 })
		if health.RoomBytes >= 0 || p.now-health.lastRoomAt <= p.Config.Timing.GracePeriod || !isDegraded || -health.RoomBytes > 2*source.bytes {
			continue
		}
		target := slices.MaxFunc(loads, func(a, b groupLoad) int { return cmp.Compare(p.groups[a.id].RoomBytes, p.groups[b.id].RoomBytes) })
		// The target keeps as much room as it gives, so that no data moves back.
		if bytes := max(source.bytes/reliefDivisor, -health.RoomBytes); p.groups[target.id].RoomBytes >= 2*bytes {
			if change := p.planTransfer(zone, source, target.id, bytes, true); change != nil {
				return change
			}
		}
	}
	return nil
}

// planTransfer returns the move of about bytes from source to target: of a whole placement if one comes close, and otherwise,
// with canSplit, of a part of one. It returns nil if nothing fits.
func (p *planner) planTransfer(zone int, source groupLoad, target topology.GroupID, bytes int64, canSplit bool) *commands.PlacementChange {
	movable := slices.DeleteFunc(slices.Clone(source.placements), func(placement topology.Placement) bool {
		return slices.ContainsFunc(placement.Groups, p.isUnsettled)
	})
	if len(movable) == 0 || !p.hasRoom(target) {
		return nil
	}
	getSize := func(placement topology.Placement) int64 { return p.sizes[placement.ID] }
	getError := func(placement topology.Placement) int64 {
		return max(getSize(placement)-bytes, bytes-getSize(placement))
	}
	newChange := func(placement topology.Placement) *commands.PlacementChange {
		return &commands.PlacementChange{Replaces: placement.ID, Groups: replaceGroup(placement.Groups, zone, target)}
	}
	// A group keeps its last placement.
	whole := slices.DeleteFunc(slices.Clone(movable), func(placement topology.Placement) bool {
		return len(source.placements) == 1 || !p.canFit(target, []topology.Placement{placement})
	})
	slices.SortStableFunc(whole, func(a, b topology.Placement) int { return cmp.Compare(getError(a), getError(b)) })

	largest := slices.MaxFunc(movable, func(a, b topology.Placement) int { return cmp.Compare(getSize(a), getSize(b)) })
	partBytes, tolerance := min(bytes, p.getRoomBytes(target, nil)/2), bytes/toleranceDivisor
	isWholeClose := len(whole) > 0 && (getError(whole[0]) <= tolerance || getSize(whole[0]) >= partBytes/2 && getSize(whole[0]) <= bytes)
	if canSplit && !isWholeClose && partBytes > 0 && getSize(largest) > partBytes && len(source.placements) < maxPlacementsPerGroup {
		change := newChange(largest)
		change.MovedPermille = int(max(1, float64(partBytes)/float64(getSize(largest))*1000))
		return change
	}
	var best *commands.PlacementChange
	for _, placement := range whole {
		change := newChange(placement)
		if getError(placement) <= getError(whole[0])+max(tolerance, getSize(whole[0])/toleranceDivisor) &&
			(best == nil || p.countMeetings(change.Groups, zone) < p.countMeetings(best.Groups, zone)) {
			best = change
		}
	}
	return best
}

func (p *planner) isUnsettled(group topology.GroupID) bool {
	return !p.IsSettled(group, p.now, &p.Config.Timing)
}

// countMeetings returns how often groups[zone] already shares a placement with one of the other groups.
func (p *planner) countMeetings(groups []topology.GroupID, zone int) int {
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
func (p *planner) planAddition() *commands.PlacementChange {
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
func (p *planner) selectNewPlacement(isExcluded func(topology.GroupID) bool) *commands.PlacementChange {
	var groups []topology.GroupID
	for _, receivers := range p.receivers {
		receivers = slices.DeleteFunc(slices.Clone(receivers), isExcluded)
		if len(receivers) == 0 || slices.ContainsFunc(receivers, p.isUnsettled) {
			return nil
		}
		if roomy := selectGroups(receivers, p.hasRoom); len(roomy) > 0 {
			receivers = roomy
		}
		groups = append(groups, topology.SelectGroup(p.writable, groups, receivers))
	}
	if slices.ContainsFunc(p.writable, func(placement topology.Placement) bool { return slices.Equal(placement.Groups, groups) }) {
		return nil
	}
	return &commands.PlacementChange{Groups: groups}
}
