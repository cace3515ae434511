package state

import (
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// changePlacement adds a placement. If it replaces another, everything that was moving to that one
// moves to the new one instead, so a successor never has a successor.
func (t *transaction) changePlacement(change *PlacementChange) error {
	if err := (&topology.Placement{ID: t.cluster.Map.LastPlacementID + 1, Groups: change.Groups}).Validate(t.config); err != nil {
		return err
	}
	replaced := t.cluster.Map.FindPlacement(change.Replaces)
	switch {
	case replaced != nil && replaced.Successor != 0 && replaced.Successor == change.FormerSuccessor:
		t.addFormerTargets(replaced, t.cluster.Map.FindPlacement(replaced.Successor))
	case change.Replaces != 0 && (replaced == nil || replaced.Successor != 0):
		return errcode.New(errcode.Stale, "placement %d has already been replaced", change.Replaces)
	}
	if added := t.addPlacement(change.Groups); change.Replaces != 0 {
		t.setSuccessor(change.Replaces, added.ID)
		t.removeIfEmptied(change.Replaces)
	}
	return nil
}

func (t *transaction) addPlacement(groups []topology.GroupID) *topology.Placement {
	clusterMap := &t.editCluster().Map
	clusterMap.LastPlacementID++
	added := topology.Placement{ID: clusterMap.LastPlacementID, Groups: groups}
	clusterMap.Placements = append(clusterMap.Placements, added)
	return &added
}

// setSuccessor makes the segments of replaced, and those that were moving to it, move to successor.
func (t *transaction) setSuccessor(replaced, successor topology.PlacementID) {
	placements := t.editCluster().Map.Placements
	for index := range placements {
		placement := &placements[index]
		if placement.Successor == replaced {
			t.addFormerTargets(placement, t.cluster.Map.FindPlacement(replaced))
		}
		if placement.ID == replaced || placement.Successor == replaced {
			placement.Successor = successor
		}
	}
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
	t.deleteRecord(makePlacementHistoryKey(id))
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
				record := t.requireSegment(id)
				// No probe precedes this move, so it confirms nothing.
				isUnconfirmed := t.isUnconfirmed(record)
				t.switchPlacement(id, record, &from, to, entry.MissingCount)
				t.setUnconfirmed(record, isUnconfirmed)
				budget--
			}
		}
		t.removeIfEmptied(from.ID)
	}
	return budget
}
