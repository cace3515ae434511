package state

import (
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// placementHistory says where copies of a placement's shares may be, besides on the current disks of its groups and its successor's.
type placementHistory struct {
	// FormerTargets are the groups to which the placement was moving before the move got another target.
	FormerTargets []topology.GroupID `cbor:"1,keyasint,omitempty"`
	// Disks holds the last index sequence whose share a disk may have. The disk is retired, or its server has been down
	// since the segment left its group.
	Disks map[topology.DiskID]uint64 `cbor:"2,keyasint,omitempty"`
}

func makePlacementHistoryKey(placement topology.PlacementID) []byte {
	return makeKey(tablePlacementHistory, uint64(placement))
}

// getPlacementHistory returns a record that the command may modify. Apply stores it.
func (t *transaction) getPlacementHistory(placement topology.PlacementID) *placementHistory {
	if t.histories[placement] == nil {
		history := &placementHistory{Disks: map[topology.DiskID]uint64{}}
		if t.loadRecord(makePlacementHistoryKey(placement), history); t.histories == nil {
			t.histories = map[topology.PlacementID]*placementHistory{}
		}
		t.histories[placement] = history
	}
	return t.histories[placement]
}

func (t *transaction) storePlacementHistories() {
	if len(t.histories) == 0 {
		return
	}
	for _, placement := range slices.Sorted(maps.Keys(t.histories)) {
		history, key := t.histories[placement], makePlacementHistoryKey(placement)
		if t.cluster.Map.FindPlacement(placement) != nil && len(history.FormerTargets)+len(history.Disks) > 0 {
			t.storeRecord(key, history)
		} else if t.loadRecord(key, new(placementHistory)) {
			t.deleteRecord(key)
		}
	}
}

// addFormerTargets is called before placement's move to target is given up.
func (t *transaction) addFormerTargets(placement, target *topology.Placement) {
	history := t.getPlacementHistory(placement.ID)
	for _, group := range target.Groups {
		if !placement.HasGroup(group) && !slices.Contains(history.FormerTargets, group) {
			history.FormerTargets = append(history.FormerTargets, group)
		}
	}
}

// appendFormerTargets returns groups and the configured former targets of placement, without duplicates.
func (t *transaction) appendFormerTargets(groups []topology.GroupID, placement topology.PlacementID) []topology.GroupID {
	for _, group := range t.getPlacementHistory(placement).FormerTargets {
		if !slices.Contains(groups, group) && t.config.FindGroup(group) != nil {
			groups = append(slices.Clip(groups), group)
		}
	}
	return groups
}

// listCopyGroups returns every group that may hold shares of the segments of placement.
func (t *transaction) listCopyGroups(placement topology.PlacementID) []topology.GroupID {
	return t.appendFormerTargets(listHoldingGroups(&t.cluster.Map, placement), placement)
}
