package clusterrules

import (
	"maps"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/topology"
)

func (t *Rules) storeDelayBudgets(budgets *schema.DelayBudgets) {
	maps.DeleteFunc(budgets.Maintenance, func(group topology.GroupID, budget schema.DelayBudget) bool {
		return budget == schema.DelayBudget{} || t.Cluster.Map.FindGroup(group) == nil
	})
	if budgets.Limit == (schema.DelayBudget{}) && len(budgets.Maintenance) == 0 {
		t.DeleteRecord(schema.DelayBudgetsKey)
	} else {
		t.StoreRecord(schema.DelayBudgetsKey, budgets)
	}
}

// ChangeRepairLimits executes Mutation.SetRepairLimits.
func (t *Rules) ChangeRepairLimits(limits topology.RepairLimits, setting catalog.RepairSetting) error {
	current, pause, budgets := t.Cluster.Map.Repair, t.Counters.GetPauseBudget(), t.GetDelayBudgets()
	switch setting {
	case catalog.RepairPause:
		limits.BytesPerSecond = current.BytesPerSecond
	case catalog.RepairRate:
		limits.Paused = current.Paused
	}
	changesRate := setting == catalog.RepairRate || limits.BytesPerSecond != current.BytesPerSecond
	switch {
	case limits.Paused && current.Paused && changesRate: // The request only repeats Paused.
	case !limits.Paused || t.Request.IsBucketAdministrator:
		pause.IsActive = false
	case !current.Paused:
		if err := pause.StartDelay("pauses", "pause repair"); err != nil {
			return err
		}
	}
	if changesRate {
		if !budgets.Limit.IsActive {
			budgets.PermanentRate = current.BytesPerSecond
		}
		isLower := limits.BytesPerSecond > 0 && (budgets.PermanentRate == 0 || limits.BytesPerSecond < budgets.PermanentRate)
		if !isLower || t.Request.IsBucketAdministrator {
			budgets.Limit.IsActive = false
		} else if err := budgets.Limit.StartDelay("lower repair limits", "set the limit"); err != nil {
			return err
		}
		t.storeDelayBudgets(&budgets)
	}
	t.Counters.SetPauseBudget(pause)
	t.setRepairLimits(limits)
	return nil
}

// chargeMaintenance precedes a change of a group's state by a request.
func (t *Rules) chargeMaintenance(request *catalog.GroupStateRequest) error {
	budgets := t.GetDelayBudgets()
	budget := budgets.Maintenance[request.Group]
	if request.State != topology.GroupMaintenance || t.Request.IsBucketAdministrator {
		budget.IsActive = false
	} else if t.Cluster.Map.FindGroup(request.Group).State != topology.GroupMaintenance {
		if err := budget.StartDelay("maintenance for group "+request.Group.String(), "begin the maintenance"); err != nil {
			return err
		}
	}
	budgets.SetMaintenance(request.Group, budget)
	t.storeDelayBudgets(&budgets)
	return nil
}

func (t *Rules) AdvanceDelays(elapsed time.Duration) {
	pause, budgets := t.Counters.GetPauseBudget(), new(schema.DelayBudgets)
	if pause.AdvanceTime(elapsed) {
		t.setRepairLimits(topology.RepairLimits{BytesPerSecond: t.Cluster.Map.Repair.BytesPerSecond})
	}
	if t.Counters.SetPauseBudget(pause); !t.LoadRecord(schema.DelayBudgetsKey, budgets) {
		return
	}
	if budgets.Limit.AdvanceTime(elapsed) {
		t.setRepairLimits(topology.RepairLimits{Paused: t.Cluster.Map.Repair.Paused, BytesPerSecond: budgets.PermanentRate})
	}
	for _, group := range t.Config.Groups {
		budget := budgets.Maintenance[group.ID]
		if budget.AdvanceTime(elapsed) {
			t.storeGroupState(group.ID, topology.GroupActive)
		}
		budgets.SetMaintenance(group.ID, budget)
	}
	t.storeDelayBudgets(budgets)
}

// LimitRestoredDelays ends a restored pause, and makes each restored maintenance temporary, because the lost history may have ended them.
func (t *Rules) LimitRestoredDelays() {
	if repair := t.Cluster.Map.Repair; repair.Paused {
		t.Counters.IsPausedByOperator = false
		t.setRepairLimits(topology.RepairLimits{BytesPerSecond: repair.BytesPerSecond})
	}
	budgets := t.GetDelayBudgets()
	for _, group := range t.Cluster.Map.Groups {
		if group.State == topology.GroupMaintenance {
			budgets.SetMaintenance(group.ID, schema.DelayBudget{IsActive: true, UsedDuration: budgets.Maintenance[group.ID].UsedDuration})
		}
	}
	t.storeDelayBudgets(&budgets)
}
