package planner

import (
	"cmp"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// RemoteHolders holds the share indexes that other groups store. While a placement moves, a zone has two groups that may
// store the same index.
type RemoteHolders struct {
	// AtSource is stored at the source placement, and AtSuccessor in the groups of Successor that the source lacks.
	AtSource, AtSuccessor mrlrc.ShareSet
	// Successor is nil if the source does not move.
	Successor *topology.Placement
}

// GetIndexes returns the indexes that any of the groups stores.
func (h RemoteHolders) GetIndexes() mrlrc.ShareSet { return h.AtSource.Union(h.AtSuccessor) }

// IsEmpty reports whether no other group stores a share.
func (h RemoteHolders) IsEmpty() bool { return h.GetIndexes().IsEmpty() }

// Subtract returns the holders of the indexes that are not in excluded.
func (h RemoteHolders) Subtract(excluded mrlrc.ShareSet) RemoteHolders {
	return RemoteHolders{h.AtSource.Subtract(excluded), h.AtSuccessor.Subtract(excluded), h.Successor}
}

// Intersect returns the servers that are in both h and other, which must come from one assessment.
func (h RemoteHolders) Intersect(other RemoteHolders) RemoteHolders {
	successor := cmp.Or(h.Successor, other.Successor)
	return RemoteHolders{h.AtSource.Intersect(other.AtSource), h.AtSuccessor.Intersect(other.AtSuccessor), successor}
}

// selectTargets returns a maximal part of missing that one job can rebuild from the indexes in stored.
//
// No index may occur twice in a job. So an index that the zone's other group stores cannot help while it is a target,
// and may be the one on which rank k depends. The indexes that nobody stores come first: they cost no helper, and each
// raises the rank or completes the zone's local parity, which lets the next round spare the others.
func selectTargets(code *mrlrc.Code, stored, missing mrlrc.ShareSet) mrlrc.ShareSet {
	if code.CanDetermine(stored.Subtract(missing), missing) {
		return missing
	}
	var targets mrlrc.ShareSet
	for _, candidates := range []mrlrc.ShareSet{missing.Subtract(stored), missing.Intersect(stored)} {
		for index := range candidates.All() {
			if extended := targets.Union(mrlrc.NewShareSet(index)); code.CanDetermine(stored.Subtract(extended), extended) {
				targets = extended
			}
		}
	}
	return targets
}

// FindSuccessor returns the placement to which the segments of source move, or nil.
func FindSuccessor(config *topology.Config, clusterMap *topology.Map, source *topology.Placement) *topology.Placement {
	if successor := clusterMap.FindPlacement(source.Successor); successor != nil && successor.Validate(config) == nil {
		return successor
	}
	return nil
}

// FindDestination returns the placement for which group must hold the segments of source, or nil.
func FindDestination(config *topology.Config, clusterMap *topology.Map, source *topology.Placement,
	group topology.GroupID) *topology.Placement {
	successor := FindSuccessor(config, clusterMap, source)
	isInSuccessor := successor != nil && successor.HasGroup(group)
	switch {
	case !source.HasGroup(group) && isInSuccessor:
		return successor
	case !source.HasGroup(group):
		return nil
	case successor == nil || isInSuccessor || !canCompleteMove(config, clusterMap, source, successor):
		// Clients read from the source until the move commits, so a group that cannot leave it keeps repairing it.
		return source
	default:
		return nil
	}
}

// canCompleteMove reports whether the servers of successor that can store a share satisfy the write rule.
func canCompleteMove(config *topology.Config, clusterMap *topology.Map, source, successor *topology.Placement) bool {
	var holders mrlrc.ShareSet
	for index, server := range successor.ListServers(config) {
		if status := clusterMap.GetServer(server); status.Up && (!status.Full || source.HasGroup(server.Group)) {
			holders.Add(index)
		}
	}
	return config.SatisfiesWriteRule(holders, config.Dimension)
}

// ListOtherGroups returns the groups of source, and the further groups of successor, which may be nil. Both omit self.
func ListOtherGroups(source, successor *topology.Placement, self topology.GroupID) (sourceGroups, successorGroups []topology.GroupID) {
	for zone, group := range source.Groups {
		if group != self {
			sourceGroups = append(sourceGroups, group)
		}
		if successor != nil && successor.Groups[zone] != group && successor.Groups[zone] != self {
			successorGroups = append(successorGroups, successor.Groups[zone])
		}
	}
	return sourceGroups, successorGroups
}
