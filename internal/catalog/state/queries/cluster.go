package queries

import (
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func (v *View) GetCluster() *schema.ClusterRecord {
	cluster := new(schema.ClusterRecord)
	v.RequireRecord(schema.ClusterKey, cluster)
	return cluster
}

// GetGroupTimers returns the Command.GroupTimers of the last tick that had any, or nil after a restore and before format 5.
func (v *View) GetGroupTimers() (timers map[topology.GroupID]schema.GroupTimers) {
	v.LoadRecord(schema.GroupTimersKey, &timers)
	return timers
}

// CheckOrigin is that of the catalog's map. Its code is errcode.Invalid, at which a client stops asking other voters.
func (v *View) CheckOrigin(expected topology.CatalogOrigin) error {
	if err := v.GetCluster().Map.CheckOrigin(expected); err != nil {
		return errcode.New(errcode.Invalid, "%v", err)
	}
	return nil
}

func (v *View) GetDelayBudgets() (budgets schema.DelayBudgets) {
	v.LoadRecord(schema.DelayBudgetsKey, &budgets)
	return budgets
}

func (v *View) getDelayEnds() catalog.DelayEnds {
	budgets := v.GetDelayBudgets()
	ends := catalog.DelayEnds{
		Pause: v.GetCounters().GetPauseBudget().GetRemainingTime(), Limit: budgets.Limit.GetRemainingTime(), Maintenance: map[topology.GroupID]time.Duration{},
	}
	for group, budget := range budgets.Maintenance {
		if budget.IsActive {
			ends.Maintenance[group] = budget.GetRemainingTime()
		}
	}
	return ends
}

// GetStatus returns the replicated part of the cluster's status. Its work grows with the placements, and not with the files or the destroyed disks.
func (v *View) GetStatus() *catalog.Status {
	cluster := v.GetCluster()
	status := &catalog.Status{Map: &cluster.Map, Totals: v.GetCounters().Totals, Placements: map[topology.PlacementID]catalog.PlacementTotals{}}
	for _, placement := range status.Map.Placements {
		status.Placements[placement.ID] = v.GetPlacementTotals(placement.ID)
	}
	counters := v.GetCounters()
	status.UnexportedAuditCount = int64(cluster.CountAuditRecords(counters.ExportedAuditSequence, counters.AuditSequence))
	status.DelayEnds = v.getDelayEnds()
	status.Renewal.Round = cluster.Renewal
	for _, totals := range status.Placements {
		if totals.DueCount > 0 || totals.HasBatch {
			status.Renewal.IdleDuration = max(status.Renewal.IdleDuration, counters.Clock-max(cluster.Renewal.RunningSince, totals.RenewedAt))
		}
	}
	status.BlockedBuckets = v.ListBlockedBuckets(catalog.MaxListLimit)
	exposure := v.measureExposure(cluster)
	status.ExposedIndexCount = exposure.indexCount
	status.FreeBlockIndexCount = exposure.freeBlockIndexCount
	status.Renewal.DecodingGroups = slices.Sorted(maps.Keys(exposure.decodingGroups))
	return status
}

// GetGroupUpdate returns the reply to a report of group.
func (v *View) GetGroupUpdate(clusterMap *topology.Map, group topology.GroupID) *catalog.GroupUpdate {
	update := &catalog.GroupUpdate{MapVersion: clusterMap.Version, DeadLogCursor: v.GetDeadLogCursor(group), Placements: map[topology.PlacementID]catalog.PlacementTotals{}}
	for _, placement := range clusterMap.Placements {
		if slices.Contains(ListHoldingGroups(clusterMap, placement.ID), group) {
			update.Placements[placement.ID] = v.GetPlacementTotals(placement.ID)
		}
	}
	return update
}

func (v *View) GetCounters() *schema.Counters {
	record := new(schema.Counters)
	v.RequireRecord(schema.CountersKey, record)
	return record
}
