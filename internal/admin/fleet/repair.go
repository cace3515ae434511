package fleet

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

// SetRepairPaused pauses or resumes repair, and prints the resulting limits.
func (o *Operator) SetRepairPaused(ctx context.Context, isPaused bool) error {
	return o.changeRepairSetting(ctx, catalog.RepairPause, func(limits *topology.RepairLimits) { limits.Paused = isPaused })
}

// SetRepairRate sets topology.RepairLimits.BytesPerSecond, and prints the resulting limits.
func (o *Operator) SetRepairRate(ctx context.Context, bytesPerSecond int64) error {
	return o.changeRepairSetting(ctx, catalog.RepairRate, func(limits *topology.RepairLimits) { limits.BytesPerSecond = bytesPerSecond })
}

func (o *Operator) changeRepairSetting(ctx context.Context, setting catalog.RepairSetting, change func(*topology.RepairLimits)) error {
	state, err := o.fetchState(ctx)
	if err != nil {
		return err
	}
	limits := state.Map.Repair
	// An administrator who repeats a temporary setting makes it permanent.
	change(&limits)
	if err := o.commitChange(ctx, func(ctx context.Context) error { return o.Session.Catalog.SetRepairSetting(ctx, setting, limits) }); err != nil {
		return err
	}
	if o.IsDryRun {
		o.printRepairLimits(limits, catalog.DelayEnds{})
		return nil
	}
	return o.ShowRepairLimits(ctx)
}

// ShowRepairLimits prints the live repair limits.
func (o *Operator) ShowRepairLimits(ctx context.Context) error {
	state, err := o.fetchState(ctx)
	if err == nil {
		o.printRepairLimits(state.Map.Repair, state.DelayEnds)
	}
	return err
}

func (o *Operator) printRepairLimits(limits topology.RepairLimits, ends catalog.DelayEnds) {
	activity, limit := "running", "no fixed limit"
	if limits.Paused {
		activity = "paused (lost shares are not rebuilt until 'coset admin repair resume')"
	}
	if limits.BytesPerSecond > 0 {
		limit = "a limit of " + health.FormatBytes(limits.BytesPerSecond) + "/s per group"
	}
	o.printLine("Repair: %s, with %s.", activity, limit)
	o.printDelayEnd("pause", ends.Pause)
	o.printDelayEnd("limit", ends.Limit)
}

func (o *Operator) printDelayEnd(name string, remainingTime time.Duration) {
	if remainingTime > 0 {
		o.printLine("The %s ends in %s, unless an administrator sets it again.", name, remainingTime.Round(time.Minute))
	}
}
