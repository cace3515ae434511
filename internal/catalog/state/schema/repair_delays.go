package schema

import (
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// A caller who is no administrator delays repair only temporarily: by a pause, a lower rate, or a group's maintenance. Each adds its
// duration to a DelayBudget, and ends once that reaches MaxDelayDuration. All other time is subtracted, divided by delayRecoveryDivisor.
const (
	MaxDelayDuration     = 24 * time.Hour
	minDelayDuration     = time.Hour
	delayRecoveryDivisor = 3
)

type DelayBudget struct {
	IsActive     bool          `cbor:"1,keyasint,omitempty"`
	UsedDuration time.Duration `cbor:"2,keyasint,omitempty"`
}

// DelayBudgets needs format 5. The budget of pauses is in counters.
type DelayBudgets struct {
	Limit DelayBudget `cbor:"1,keyasint,omitempty"`
	// PermanentRate is the BytesPerSecond that applies when the active Limit ends.
	PermanentRate int64                            `cbor:"2,keyasint,omitempty"`
	Maintenance   map[topology.GroupID]DelayBudget `cbor:"3,keyasint,omitempty"`
}

// StartDelay completes its error with kind, which is a plural noun, and with action.
func (b *DelayBudget) StartDelay(kind, action string) error {
	if !b.IsActive && b.UsedDuration > MaxDelayDuration-minDelayDuration {
		return errcode.New(errcode.Permission, "the operate grant has used its %s of %s; ask an administrator to %s", MaxDelayDuration, kind, action)
	}
	b.IsActive = true
	return nil
}

// AdvanceTime reports whether the delay has just ended.
func (b *DelayBudget) AdvanceTime(elapsed time.Duration) bool {
	if !b.IsActive {
		b.UsedDuration = max(0, b.UsedDuration-elapsed/delayRecoveryDivisor)
		return false
	}
	b.UsedDuration += elapsed
	b.IsActive = b.UsedDuration < MaxDelayDuration
	return !b.IsActive
}

func (b DelayBudget) GetRemainingTime() time.Duration {
	if !b.IsActive {
		return 0
	}
	return max(time.Nanosecond, MaxDelayDuration-b.UsedDuration)
}

func (c *Counters) GetPauseBudget() DelayBudget {
	return DelayBudget{IsActive: c.IsPausedByOperator, UsedDuration: c.OperatorPauseDuration}
}

func (c *Counters) SetPauseBudget(budget DelayBudget) {
	c.IsPausedByOperator, c.OperatorPauseDuration = budget.IsActive, budget.UsedDuration
}

func (b *DelayBudgets) SetMaintenance(group topology.GroupID, budget DelayBudget) {
	if b.Maintenance == nil {
		b.Maintenance = map[topology.GroupID]DelayBudget{}
	}
	b.Maintenance[group] = budget
}
