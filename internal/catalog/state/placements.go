package state

import (
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// changePlacement adds a placement. If it replaces another, everything that was moving to that one
// moves to the new one instead, so a successor never has a successor.
func (t *transaction) changePlacement(change *PlacementChange) error {
	added := topology.Placement{ID: t.cluster.Map.LastPlacementID + 1, Groups: change.Groups}
	if err := added.Validate(t.config); err != nil {
		return err
	}
	if replaced := t.cluster.Map.FindPlacement(change.Replaces); change.Replaces != 0 && (replaced == nil || replaced.Successor != 0) {
		return errcode.New(errcode.Stale, "placement %d has already been replaced", change.Replaces)
	}
	clusterMap := &t.editCluster().Map
	for index := range clusterMap.Placements {
		if placement := &clusterMap.Placements[index]; change.Replaces != 0 && (placement.ID == change.Replaces || placement.Successor == change.Replaces) {
			placement.Successor = added.ID
		}
	}
	clusterMap.Placements, clusterMap.LastPlacementID = append(clusterMap.Placements, added), added.ID
	t.removeIfEmptied(change.Replaces)
	return nil
}

// removeIfEmptied removes a replaced placement without segments. It can gain none, because it refuses
// commits and is no other placement's successor.
func (t *transaction) removeIfEmptied(id topology.PlacementID) {
	if placement := t.cluster.Map.FindPlacement(id); placement == nil || placement.Successor == 0 || t.GetPlacementTotals(id).SegmentCount > 0 {
		return
	}
	clusterMap := &t.editCluster().Map
	clusterMap.Placements = slices.DeleteFunc(clusterMap.Placements, func(placement topology.Placement) bool { return placement.ID == id })
	t.deleteRecord(makeKey(tablePlacementTotals, uint64(id)))
}

// advanceMoves removes emptied placements. It also completes the moves that were retargeted to their
// own groups, which need no repair job. It returns what is left of budget.
func (t *transaction) advanceMoves(budget int) int {
	for _, from := range slices.Clone(t.cluster.Map.Placements) {
		if from.Successor == 0 {
			continue
		}
		if to := t.cluster.Map.FindPlacement(from.Successor); slices.Equal(from.Groups, to.Groups) {
			for _, entry := range scanAfter[indexRecord](&t.View, tableIndex, uint64(from.ID), 0) {
				if budget <= 0 {
					break
				}
				id := entry.Descriptor.ComputeID()
				t.switchPlacement(id, t.requireSegment(id), &from, to, entry.MissingCount)
				budget--
			}
		}
		t.removeIfEmptied(from.ID)
	}
	return budget
}
