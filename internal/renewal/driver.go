package renewal

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A placement waits minPassDelay between two passes. After each one that leaves work, the delay doubles up to maxPassDelay.
	minPassDelay = 2 * time.Second
	maxPassDelay = 2 * time.Minute
	// adoptionStateName is that of the store's state with adoptionState.
	adoptionStateName = "adoption"
)

// Driver renews the placements that keyrenewal.SelectGroup gives to this server's group, while this server coordinates that. After a
// restore it also has the catalog adopt the generations that the holders have.
type Driver struct {
	options Options
	// update is the leader's latest reply to the group's report.
	update atomic.Pointer[catalog.GroupUpdate]
	signal chan struct{}

	// Only the goroutine of Run uses these.
	placements map[topology.PlacementID]*placementState
	adoption   adoptionState
}

// adoptionState holds the sequence up to which each placement's index has been compared with the holders since the restore.
type adoptionState struct {
	RestoreEpoch uint64
	Cursors      map[topology.PlacementID]uint64
}

// placementState lasts for one round and one restore epoch.
type placementState struct {
	coordinator
	round, restoreEpoch uint64
	nextPassTime        time.Time
	delay               time.Duration
}

// NewDriver returns a Driver that does nothing until Run.
func NewDriver(options Options) *Driver {
	return &Driver{options: options, signal: make(chan struct{}, 1), placements: map[topology.PlacementID]*placementState{}}
}

// ObserveGroupUpdate takes the leader's reply to a report of this server's group.
func (d *Driver) ObserveGroupUpdate(update *catalog.GroupUpdate) {
	if d.options.Catalog.GetCachedMap().MayHaveGenerations() {
		d.update.Store(update)
		wait.SendSignal(d.signal)
	}
}

// Run returns when ctx ends.
func (d *Driver) Run(ctx context.Context) {
	d.adoption = store.LoadState[adoptionState](d.options.Store, adoptionStateName)
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.signal:
		}
		totals := d.update.Load().Placements
		isGone := func(id topology.PlacementID) bool {
			_, exists := totals[id]
			return !exists
		}
		maps.DeleteFunc(d.placements, func(id topology.PlacementID, _ *placementState) bool { return isGone(id) })
		maps.DeleteFunc(d.adoption.Cursors, func(id topology.PlacementID, _ uint64) bool { return isGone(id) })
		for _, id := range slices.Sorted(maps.Keys(totals)) {
			d.visitPlacement(ctx, id, totals[id])
		}
	}
}

// findOwnPlacement returns nil unless this server renews the placement according to clusterMap.
func (d *Driver) findOwnPlacement(clusterMap *topology.Map, id topology.PlacementID) *topology.Placement {
	placement := clusterMap.FindPlacement(id)
	if placement == nil || placement.Validate(d.options.Credentials.GetConfig()) != nil || !d.options.IsCoordinator() {
		return nil
	}
	if group, exists := keyrenewal.SelectGroup(clusterMap, placement); !exists || group != d.options.Credentials.GetSelf().Server.Group {
		return nil
	}
	return placement
}

// visitPlacement makes a pass over the placement if it has work, and its delay has passed.
func (d *Driver) visitPlacement(ctx context.Context, id topology.PlacementID, totals catalog.PlacementTotals) {
	clusterMap := d.options.Catalog.GetCachedMap()
	placement := d.findOwnPlacement(clusterMap, id)
	if placement == nil {
		return
	}
	if d.adoption.RestoreEpoch != clusterMap.RestoreEpoch || d.adoption.Cursors == nil {
		d.adoption = adoptionState{RestoreEpoch: clusterMap.RestoreEpoch, Cursors: map[topology.PlacementID]uint64{}}
	}
	state := d.placements[id]
	if state == nil || state.round != clusterMap.RenewalRound || state.restoreEpoch != clusterMap.RestoreEpoch {
		state = &placementState{coordinator: coordinator{client: d.options.Client, getMap: d.options.Catalog.GetCachedMap}, round: clusterMap.RenewalRound, restoreEpoch: clusterMap.RestoreEpoch}
		d.placements[id] = state
	}
	p := &pass{
		Driver: d, state: state, config: d.options.Credentials.GetConfig(), id: id, hasBatch: totals.HasBatch, adoptedSequence: d.adoption.Cursors[id],
		renews: totals.DueCount > 0 && placement.Successor == 0 && !clusterMap.Repair.Paused,
	}
	p.renewsRows = p.renews && !clusterMap.HasProtectedShares
	p.adopts = clusterMap.RestoreEpoch != 0 && p.adoptedSequence < totals.LastSequence
	if !p.renews && !p.adopts && !p.hasBatch || time.Now().Before(state.nextPassTime) {
		return
	}
	err := p.visitIndex(ctx, totals.LastSequence)
	if p.adoptedSequence != d.adoption.Cursors[id] {
		d.adoption.Cursors[id] = p.adoptedSequence
		_ = d.options.Store.SaveState(adoptionStateName, d.adoption) // A failure only repeats the comparison after a restart.
	}
	if state.delay = min(max(2*state.delay, minPassDelay), maxPassDelay); err == nil {
		state.delay = minPassDelay
	} else if ctx.Err() == nil && !errors.Is(err, errInterrupted) {
		d.options.Logger.Warn("the renewal of a placement is incomplete", "placement", id, "retry_delay", state.delay, "error", err)
	}
	state.nextPassTime = time.Now().Add(state.delay)
}
