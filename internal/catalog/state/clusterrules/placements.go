package clusterrules

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// ChangePlacement adds a placement. If it replaces another, everything that was moving to that one
// moves to the new one instead, so a successor never has a successor.
func (t *Rules) ChangePlacement(change *commands.PlacementChange) error {
	if err := (&topology.Placement{ID: t.Cluster.Map.LastPlacementID + 1, Groups: change.Groups}).Validate(t.Config); err != nil {
		return err
	}
	replaced := t.Cluster.Map.FindPlacement(change.Replaces)
	switch {
	case replaced != nil && replaced.Successor != 0 && replaced.Successor == change.FormerSuccessor:
		t.addFormerTargets(replaced, t.Cluster.Map.FindPlacement(replaced.Successor))
	case change.Replaces != 0 && (replaced == nil || replaced.Successor != 0):
		return errcode.New(errcode.Stale, "placement %d has already been replaced", change.Replaces)
	}
	if change.MovedPermille != 0 && replaced != nil {
		t.setSuccessor(change.Replaces, t.addPlacement(replaced.Groups).ID)
		t.EditCluster().Map.FindPlacement(change.Replaces).Split = &topology.PlacementSplit{
			Groups: change.Groups, ShareBytes: t.GetPlacementTotals(change.Replaces).ShareBytes * int64(change.MovedPermille) / 1000,
		}
	} else if added := t.addPlacement(change.Groups); change.Replaces != 0 {
		t.setSuccessor(change.Replaces, added.ID)
		t.removeIfEmptied(change.Replaces)
	}
	return nil
}

// endSplit starts the move of what is left of from, and reports whether it did. If a group of the target has been removed
// meanwhile, all segments stay on their groups.
func (t *Rules) endSplit(from *topology.Placement) bool {
	if from.Split == nil || t.GetPlacementTotals(from.ID).ShareBytes > from.Split.ShareBytes {
		return false
	}
	return t.ChangePlacement(&commands.PlacementChange{Replaces: from.ID, FormerSuccessor: from.Successor, Groups: from.Split.Groups}) == nil
}

func (t *Rules) addPlacement(groups []topology.GroupID) *topology.Placement {
	clusterMap := &t.EditCluster().Map
	clusterMap.LastPlacementID++
	added := topology.Placement{ID: clusterMap.LastPlacementID, Groups: groups}
	clusterMap.Placements = append(clusterMap.Placements, added)
	return &added
}

// setSuccessor makes the segments of replaced, and those that were moving to it, move to successor.
func (t *Rules) setSuccessor(replaced, successor topology.PlacementID) {
	placements := t.EditCluster().Map.Placements
	for index := range placements {
		placement := &placements[index]
		if placement.Successor == replaced {
			t.addFormerTargets(placement, t.Cluster.Map.FindPlacement(replaced))
		}
		if placement.ID == replaced || placement.Successor == replaced {
			placement.Successor, placement.Split = successor, nil
		}
	}
}

// removeIfEmptied removes a replaced placement without segments. It can gain none, because it refuses
// commits and is no other placement's successor.
func (t *Rules) removeIfEmptied(id topology.PlacementID) {
	if placement := t.Cluster.Map.FindPlacement(id); placement == nil || placement.Successor == 0 || t.GetPlacementTotals(id).SegmentCount > 0 {
		return
	}
	clusterMap := &t.EditCluster().Map
	clusterMap.Placements = slices.DeleteFunc(clusterMap.Placements, func(placement topology.Placement) bool { return placement.ID == id })
	t.DeleteRecord(schema.MakeKey(schema.TablePlacementTotals, uint64(id)))
	t.DeleteRecord(schema.MakePlacementHistoryKey(id))
	// Only another round finds the generations that the batch has not erased.
	if clusterMap.MayHaveGenerations() && t.GetRenewalBatch(id).Number != 0 {
		t.DeleteRecord(schema.MakeRenewalBatchKey(id))
		t.startRound()
	}
}

// AdvanceMoves removes emptied placements. It also completes the moves that were retargeted to their
// own groups, which need no repair job. It returns what is left of budget.
func (t *Rules) AdvanceMoves(budget int) int {
	for _, from := range slices.Clone(t.Cluster.Map.Placements) {
		if from.Successor == 0 {
			continue
		}
		if to := t.Cluster.Map.FindPlacement(from.Successor); slices.Equal(from.Groups, to.Groups) {
			for _, entry := range queries.ScanAfter[schema.IndexRecord](&t.View, schema.TableIndex, uint64(from.ID), 0) {
				if budget <= 0 || t.endSplit(&from) {
					break
				}
				id := entry.Descriptor.ComputeID()
				record := t.RequireSegment(id)
				// No probe precedes this move, so it confirms nothing.
				isUnconfirmed := t.IsUnconfirmed(record)
				t.switchPlacement(id, record, &from, to, entry.MissingCount)
				t.setUnconfirmed(record, isUnconfirmed)
				budget--
			}
		}
		if current := t.Cluster.Map.FindPlacement(from.ID); current != nil && !t.endSplit(new(*current)) {
			t.removeIfEmptied(from.ID)
		}
	}
	return budget
}
