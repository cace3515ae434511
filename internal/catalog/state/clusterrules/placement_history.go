package clusterrules

import (
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/topology"
)

// getPlacementHistory returns a record that the command may modify. Apply stores it.
func (t *Rules) getPlacementHistory(placement topology.PlacementID) *schema.PlacementHistory {
	if t.histories[placement] == nil {
		history := &schema.PlacementHistory{Disks: map[topology.DiskID]uint64{}}
		if t.LoadRecord(schema.MakePlacementHistoryKey(placement), history); t.histories == nil {
			t.histories = map[topology.PlacementID]*schema.PlacementHistory{}
		}
		t.histories[placement] = history
	}
	return t.histories[placement]
}

func (t *Rules) StorePlacementHistories() {
	if len(t.histories) == 0 {
		return
	}
	for _, placement := range slices.Sorted(maps.Keys(t.histories)) {
		history, key := t.histories[placement], schema.MakePlacementHistoryKey(placement)
		if t.Cluster.Map.FindPlacement(placement) != nil && len(history.FormerTargets)+len(history.Disks)+len(history.Superseded) > 0 {
			t.StoreRecord(key, history)
		} else if t.LoadRecord(key, new(schema.PlacementHistory)) {
			t.DeleteRecord(key)
		}
	}
}

// addFormerTargets is called before placement's move to target is given up.
func (t *Rules) addFormerTargets(placement, target *topology.Placement) {
	history := t.getPlacementHistory(placement.ID)
	for _, group := range target.Groups {
		if !placement.HasGroup(group) && !slices.Contains(history.FormerTargets, group) {
			history.FormerTargets = append(history.FormerTargets, group)
		}
	}
}

// appendFormerTargets returns groups and the configured former targets of placement, without duplicates.
func (t *Rules) appendFormerTargets(groups []topology.GroupID, placement topology.PlacementID) []topology.GroupID {
	for _, group := range t.getPlacementHistory(placement).FormerTargets {
		if !slices.Contains(groups, group) && t.Config.FindGroup(group) != nil {
			groups = append(slices.Clip(groups), group)
		}
	}
	return groups
}

// listCopyGroups returns every group that may hold shares of the segments of placement.
func (t *Rules) listCopyGroups(placement topology.PlacementID) []topology.GroupID {
	return t.appendFormerTargets(queries.ListHoldingGroups(&t.Cluster.Map, placement), placement)
}
