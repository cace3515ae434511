package state

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

// GetStatus returns the replicated part of the cluster's status. Its work grows with the placements, and not with the files or the destroyed disks.
func (v *View) GetStatus() *catalog.Status {
	cluster := v.getCluster()
	status := &catalog.Status{Map: &cluster.Map, Totals: v.getCounters().Totals, Placements: map[topology.PlacementID]catalog.PlacementTotals{}}
	for _, placement := range status.Map.Placements {
		status.Placements[placement.ID] = v.GetPlacementTotals(placement.ID)
	}
	counters := v.getCounters()
	status.UnexportedAuditCount = int64(cluster.countAuditRecords(counters.ExportedAuditSequence, counters.AuditSequence))
	status.DelayEnds = v.getDelayEnds()
	status.BlockedBuckets = v.ListBlockedBuckets(catalog.MaxListLimit)
	_, status.ExposedIndexCount = v.findExposingDisks(collectCurrentDisks(status.Map))
	return status
}

// GetGroupUpdate returns the reply to a report of group.
func (v *View) GetGroupUpdate(clusterMap *topology.Map, group topology.GroupID) *catalog.GroupUpdate {
	update := &catalog.GroupUpdate{MapVersion: clusterMap.Version, DeadLogCursor: v.GetDeadLogCursor(group), Placements: map[topology.PlacementID]catalog.PlacementTotals{}}
	for _, placement := range clusterMap.Placements {
		if slices.Contains(listHoldingGroups(clusterMap, placement.ID), group) {
			update.Placements[placement.ID] = v.GetPlacementTotals(placement.ID)
		}
	}
	return update
}

func (v *View) getCounters() *counters {
	record := new(counters)
	v.requireRecord(countersKey, record)
	return record
}
