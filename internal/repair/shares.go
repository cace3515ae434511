package repair

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/generation"
	"github.com/tinmoor/coset/internal/share/store"
)

// itemRange is an item's key block and data blocks in a buffer that covers the whole job. Either may be empty.
type itemRange struct{ key, data []byte }

// splitRanges iterates over the items' positions and their parts of symbols.
func (a *attempt) splitRanges(symbols []byte) iter.Seq2[int, itemRange] {
	return func(yield func(int, itemRange) bool) {
		keys, data := symbols[:a.plan.KeyBytes], symbols[a.plan.KeyBytes:]
		for position := range a.items {
			keyBytes := a.items[position].getKeyBytes()
			dataBytes := int(a.items[position].Length) - keyBytes
			if !yield(position, itemRange{keys[:keyBytes], data[:dataBytes]}) {
				return
			}
			keys, data = keys[keyBytes:], data[dataBytes:]
		}
	}
}

// checkStoredShares rejects a plan whose dimension or lengths differ from this holder's shares.
// A pad or mask of a lower dimension would not hide the share.
func (a *attempt) checkStoredShares() error {
	for position := range a.items {
		item := &a.items[position]
		if err := a.checkStoredShare(item, a.getGenerations().Stat(item.ID, item.Decision).Info); err != nil {
			return err
		}
	}
	return nil
}

func (a *attempt) getGenerations() generation.Store {
	return generation.NewStore(a.participant.options.Store)
}

// acceptDecisions fetches those that the items name above this member's own, and fails unless each item is in the generation of its
// latest one. A target stores its decisions only with its ranges, which spares it a sync.
func (a *attempt) acceptDecisions(ctx context.Context) error {
	if !a.isHolder && !a.isTarget {
		return nil
	}
	generations := a.getGenerations()
	a.decisions = make([]segment.Decision, len(a.items))
	var ids []segment.ID
	var positions []int
	for position, item := range a.items {
		if a.decisions[position] = generations.GetDecision(item.ID); a.decisions[position].Number < item.Decision.Number {
			ids, positions = append(ids, item.ID), append(positions, position)
		}
	}
	if len(ids) > 0 {
		ctx, cancel := context.WithTimeout(ctx, placementQueryTimeout)
		defer cancel()
		statements, err := a.participant.options.Catalog.GetDecisions(ctx, ids)
		if err == nil && a.isHolder {
			err = generations.AcceptDecisions(statements)
		}
		if err != nil {
			return errcode.New(errcode.Unavailable, "accept the decisions on %d segments: %v", len(ids), err)
		}
		for index, position := range positions {
			if statements[index].Placement == 0 {
				return errcode.New(errcode.NotFound, "segment %s is not registered", ids[index])
			} else if statements[index].Decision.Number > a.decisions[position].Number {
				a.decisions[position] = statements[index].Decision
			}
		}
	}
	for position, item := range a.items {
		if err := generation.CheckDecided(item.ID, a.decisions[position], item.Decision.Generation); err != nil {
			return err
		}
	}
	return nil
}

// checkStoredShare takes the zero info if there is no share. That of an extent may be longer than the committed length, which item has.
func (a *attempt) checkStoredShare(item *Item, info store.Info) error {
	if info.Length == 0 || info.Descriptor.IsExtent && info.Length < item.ShareLength {
		return errcode.New(errcode.NotFound, "no share of segment %s with length %d", item.ID, item.ShareLength)
	}
	if info.Descriptor.Dimension != a.plan.Dimension || info.Length != item.ShareLength && !info.Descriptor.IsExtent {
		return newPlanError("the share of segment %s has dimension %d and length %d, not %d and %d",
			item.ID, info.Descriptor.Dimension, info.Length, a.plan.Dimension, item.ShareLength)
	}
	return nil
}

// runDiskStep is that of the pacer for the job's bytes. It tells the disk's queue if the job is late.
func (a *attempt) runDiskStep(ctx context.Context, step func(order int64)) error {
	if a.isLate {
		defer a.participant.options.Store.GetQueue().SetDeadline(0)()
	}
	return a.pacer.runDiskStep(ctx, a.getJobBytes(), step)
}

// readShares fills a.ranges and a.storedShares, once the throttle admits it. The store checks the fingerprints, and drops all corrupt shares.
func (a *attempt) readShares(ctx context.Context) error {
	defer a.slowestStep.recordStep(a.self, time.Now())
	reads := make([]store.BatchRead, len(a.items))
	for position, parts := range a.splitRanges(a.ranges.Bytes) {
		item := &a.items[position]
		reads[position] = store.BatchRead{ID: item.ID, KeyBlock: parts.key, Data: parts.data, Offset: item.Offset + int64(len(parts.key))}
	}
	err := a.runDiskStep(ctx, func(order int64) { a.getGenerations().ReadBatch(ctx, order, reads, a.decisions) })
	a.storedShares = make([]store.Info, len(a.items))
	for position, read := range reads {
		err, a.storedShares[position] = cmp.Or(err, read.Err, a.checkStoredShare(&a.items[position], read.Info)), read.Info
	}
	return err
}

// storeShares writes every range whose fingerprints the store accepts, each in its mode, once the throttle admits it. It returns the first failure.
func (a *attempt) storeShares(ctx context.Context, modes []store.RepairMode) error {
	writes, ids := make([]store.RepairedRange, len(a.items)), make([]segment.ID, len(a.items))
	for position, parts := range a.splitRanges(a.ranges.Bytes) {
		item := &a.items[position]
		ids[position], writes[position] = item.ID, store.RepairedRange{
			Descriptor: a.descriptors[position], ShareLength: item.ShareLength, Mode: modes[position],
			KeyBlock: parts.key, Data: parts.data, Offset: item.Offset + int64(len(parts.key)),
		}
	}
	err := a.runDiskStep(ctx, func(order int64) { a.getGenerations().WriteRepairedBatch(ctx, order, writes, ids, a.decisions) })
	for position := range writes {
		// A segment may die during the job.
		if !errors.Is(writes[position].Err, store.ErrDead) {
			err = cmp.Or(err, writes[position].Err)
		}
	}
	return err
}
