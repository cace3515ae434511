package state

import (
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// A pause by a caller who is no administrator adds its duration to counters.OperatorPauseDuration, and ends once that reaches
// maxOperatorPauseDuration. All other time is subtracted, divided by pauseRecoveryDivisor. So no sequence of pauses stops repair.
const (
	maxOperatorPauseDuration = 24 * time.Hour
	pauseRecoveryDivisor     = 3
)

// chargePause precedes a change of the repair limits by a request.
func (t *transaction) chargePause(limits topology.RepairLimits) error {
	switch {
	case limits.Paused && t.cluster.Map.Repair.Paused && limits.BytesPerSecond != t.cluster.Map.Repair.BytesPerSecond:
		// A request that changes BytesPerSecond only repeats Paused.
	case !limits.Paused || t.request.IsBucketAdministrator:
		t.counters.IsPausedByOperator = false
	case t.cluster.Map.Repair.Paused:
	case t.counters.OperatorPauseDuration > maxOperatorPauseDuration-time.Hour:
		return errcode.New(errcode.Permission, "the operate grant has used its %s of pauses; ask an administrator to pause repair", maxOperatorPauseDuration)
	default:
		t.counters.IsPausedByOperator = true
	}
	return nil
}

func (t *transaction) advancePause(elapsed time.Duration) {
	counters := &t.counters
	if !counters.IsPausedByOperator {
		counters.OperatorPauseDuration = max(0, counters.OperatorPauseDuration-elapsed/pauseRecoveryDivisor)
	} else if counters.OperatorPauseDuration += elapsed; counters.OperatorPauseDuration >= maxOperatorPauseDuration {
		counters.IsPausedByOperator = false
		t.setRepairLimits(topology.RepairLimits{BytesPerSecond: t.cluster.Map.Repair.BytesPerSecond})
	}
}
