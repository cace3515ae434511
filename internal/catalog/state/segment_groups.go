package state

import (
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// GetSegmentGroups returns the groups of each segment's placement, or nil for a segment that is not registered.
func (v *View) GetSegmentGroups(ids []segment.ID) [][]topology.GroupID {
	cluster, groups := v.getCluster(), make([][]topology.GroupID, len(ids))
	for position, id := range v.GetSegmentPlacements(ids, func(string) bool { return true }) {
		if placement := cluster.Map.FindPlacement(id); placement != nil {
			groups[position] = placement.Groups
		}
	}
	return groups
}
