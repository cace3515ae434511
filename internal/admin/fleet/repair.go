package fleet

import (
	"context"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/topology"
)

// UpdateRepairLimits applies change to the live repair limits, and prints the result.
func (o *Operator) UpdateRepairLimits(ctx context.Context, change func(*topology.RepairLimits)) error {
	state, err := o.fetchState(ctx)
	if err != nil {
		return err
	}
	limits := state.Map.Repair
	change(&limits)
	if limits != state.Map.Repair {
		if err := o.commitChange(ctx, func(ctx context.Context) error { return o.Session.Catalog.SetRepairLimits(ctx, limits) }); err != nil {
			return err
		}
	}
	activity, limit := "running", "no fixed limit"
	if limits.Paused {
		activity = "paused (lost shares are not rebuilt until 'coset admin repair resume')"
	}
	if limits.BytesPerSecond > 0 {
		limit = "a limit of " + health.FormatBytes(limits.BytesPerSecond) + "/s per group"
	}
	o.printLine("Repair: %s, with %s.", activity, limit)
	return nil
}
