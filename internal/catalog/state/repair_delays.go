package state

import (
	"maps"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// A caller who is no administrator delays repair only temporarily: by a pause, a lower rate, or a group's maintenance. Each adds its
// duration to a delayBudget, and ends once that reaches maxDelayDuration. All other time is subtracted, divided by delayRecoveryDivisor.
const (
	maxDelayDuration     = 24 * time.Hour
	minDelayDuration     = time.Hour
	delayRecoveryDivisor = 3
)

type delayBudget struct {
	IsActive     bool          `cbor:"1,keyasint,omitempty"`
	UsedDuration time.Duration `cbor:"2,keyasint,omitempty"`
}

// delayBudgets needs format 5. The budget of pauses is in counters.
type delayBudgets struct {
	Limit delayBudget `cbor:"1,keyasint,omitempty"`
	// PermanentRate is the BytesPerSecond that applies when the active Limit ends.
	PermanentRate int64                            `cbor:"2,keyasint,omitempty"`
	Maintenance   map[topology.GroupID]delayBudget `cbor:"3,keyasint,omitempty"`
}

// startDelay completes its error with kind, which is a plural noun, and with action.
func (b *delayBudget) startDelay(kind, action string) error {
	if !b.IsActive && b.UsedDuration > maxDelayDuration-minDelayDuration {
		return errcode.New(errcode.Permission, "the operate grant has used its %s of %s; ask an administrator to %s", maxDelayDuration, kind, action)
	}
	b.IsActive = true
	return nil
}

// advanceTime reports whether the delay has just ended.
func (b *delayBudget) advanceTime(elapsed time.Duration) bool {
	if !b.IsActive {
		b.UsedDuration = max(0, b.UsedDuration-elapsed/delayRecoveryDivisor)
		return false
	}
	b.UsedDuration += elapsed
	b.IsActive = b.UsedDuration < maxDelayDuration
	return !b.IsActive
}

func (b delayBudget) getRemainingTime() time.Duration {
	if !b.IsActive {
		return 0
	}
	return max(time.Nanosecond, maxDelayDuration-b.UsedDuration)
}

func (c *counters) getPauseBudget() delayBudget {
	return delayBudget{IsActive: c.IsPausedByOperator, UsedDuration: c.OperatorPauseDuration}
}

func (c *counters) setPauseBudget(budget delayBudget) {
	c.IsPausedByOperator, c.OperatorPauseDuration = budget.IsActive, budget.UsedDuration
}

func (b *delayBudgets) setMaintenance(group topology.GroupID, budget delayBudget) {
	if b.Maintenance == nil {
		b.Maintenance = map[topology.GroupID]delayBudget{}
	}
	b.Maintenance[group] = budget
}

func (v *View) getDelayBudgets() (budgets delayBudgets) {
	v.loadRecord(delayBudgetsKey, &budgets)
	return budgets
}

func (t *transaction) storeDelayBudgets(budgets *delayBudgets) {
	maps.DeleteFunc(budgets.Maintenance, func(group topology.GroupID, budget delayBudget) bool {
		return budget == delayBudget{} || t.cluster.Map.FindGroup(group) == nil
	})
	if budgets.Limit == (delayBudget{}) && len(budgets.Maintenance) == 0 {
		t.deleteRecord(delayBudgetsKey)
	} else {
		t.storeRecord(delayBudgetsKey, budgets)
	}
}

func (v *View) getDelayEnds() catalog.DelayEnds {
	budgets := v.getDelayBudgets()
	ends := catalog.DelayEnds{
		Pause: v.getCounters().getPauseBudget().getRemainingTime(), Limit: budgets.Limit.getRemainingTime(), Maintenance: map[topology.GroupID]time.Duration{},
	}
	for group, budget := range budgets.Maintenance {
		if budget.IsActive {
			ends.Maintenance[group] = budget.getRemainingTime()
		}
	}
	return ends
}

// changeRepairLimits executes Mutation.SetRepairLimits.
func (t *transaction) changeRepairLimits(limits topology.RepairLimits, setting catalog.RepairSetting) error {
	current, pause, budgets := t.cluster.Map.Repair, t.counters.getPauseBudget(), t.getDelayBudgets()
	switch {
	case !t.hasFormat5():
		setting = catalog.AllRepairSettings
	case setting == catalog.RepairPause:
		limits.BytesPerSecond = current.BytesPerSecond
	case setting == catalog.RepairRate:
		limits.Paused = current.Paused
	}
	changesRate := setting == catalog.RepairRate || limits.BytesPerSecond != current.BytesPerSecond
	switch {
	case limits.Paused && current.Paused && changesRate: // The request only repeats Paused.
	case !limits.Paused || t.request.IsBucketAdministrator:
		pause.IsActive = false
	case !current.Paused:
		if err := pause.startDelay("pauses", "pause repair"); err != nil {
			return err
		}
	}
	if changesRate && t.hasFormat5() {
		if !budgets.Limit.IsActive {
			budgets.PermanentRate = current.BytesPerSecond
		}
		isLower := limits.BytesPerSecond > 0 && (budgets.PermanentRate == 0 || limits.BytesPerSecond < budgets.PermanentRate)
		if !isLower || t.request.IsBucketAdministrator {
			budgets.Limit.IsActive = false
		} else if err := budgets.Limit.startDelay("lower repair limits", "set the limit"); err != nil {
			return err
		}
		t.storeDelayBudgets(&budgets)
	}
	t.counters.setPauseBudget(pause)
	t.setRepairLimits(limits)
	return nil
}

// chargeMaintenance precedes a change of a group's state by a request.
func (t *transaction) chargeMaintenance(request *catalog.GroupStateRequest) error {
	if !t.hasFormat5() {
		return nil
	}
	budgets := t.getDelayBudgets()
	budget := budgets.Maintenance[request.Group]
	if request.State != topology.GroupMaintenance || t.request.IsBucketAdministrator {
		budget.IsActive = false
	} else if t.cluster.Map.FindGroup(request.Group).State != topology.GroupMaintenance {
		if err := budget.startDelay("maintenance for group "+request.Group.String(), "begin the maintenance"); err != nil {
			return err
		}
	}
	budgets.setMaintenance(request.Group, budget)
	t.storeDelayBudgets(&budgets)
	return nil
}

func (t *transaction) advanceDelays(elapsed time.Duration) {
	pause, budgets := t.counters.getPauseBudget(), new(delayBudgets)
	if pause.advanceTime(elapsed) {
		t.setRepairLimits(topology.RepairLimits{BytesPerSecond: t.cluster.Map.Repair.BytesPerSecond})
	}
	if t.counters.setPauseBudget(pause); !t.loadRecord(delayBudgetsKey, budgets) {
		return
	}
	if budgets.Limit.advanceTime(elapsed) {
		t.setRepairLimits(topology.RepairLimits{Paused: t.cluster.Map.Repair.Paused, BytesPerSecond: budgets.PermanentRate})
	}
	for _, group := range t.config.Groups {
		budget := budgets.Maintenance[group.ID]
		if budget.advanceTime(elapsed) {
			t.storeGroupState(group.ID, topology.GroupActive)
		}
		budgets.setMaintenance(group.ID, budget)
	}
	t.storeDelayBudgets(budgets)
}

// limitRestoredDelays ends a restored pause, and makes each restored maintenance temporary, because the lost history may have ended them.
func (t *transaction) limitRestoredDelays() {
	if repair := t.cluster.Map.Repair; repair.Paused {
		t.counters.IsPausedByOperator = false
		t.setRepairLimits(topology.RepairLimits{BytesPerSecond: repair.BytesPerSecond})
	}
	budgets := t.getDelayBudgets()
	for _, group := range t.cluster.Map.Groups {
		if group.State == topology.GroupMaintenance {
			budgets.setMaintenance(group.ID, delayBudget{IsActive: true, UsedDuration: budgets.Maintenance[group.ID].UsedDuration})
		}
	}
	t.storeDelayBudgets(&budgets)
}
