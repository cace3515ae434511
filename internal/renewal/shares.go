package renewal

import (
	"cmp"
	"context"
	"errors"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/share/store/keytable"
)

// readParents fills the parents of a member's run. It must have exactly the decided generation of each segment, verified and closed (rules 1 and 9).
func (h *Holder) readParents(ctx context.Context, active *activeRun) error {
	if err := h.options.Store.CheckHealth(); err != nil {
		return err
	}
	defer h.options.Store.GetQueue().SetDeadline(lateDiskTimeout)()
	if active.RowOffset == 0 {
		if err := h.generations.AcceptDecisions(active.batch.Parents); err != nil {
			return err
		}
	}
	if active.isForRows() {
		return h.readParentRows(ctx, active)
	}
	for position := range active.batch.Parents {
		parent := &active.batch.Parents[position]
		if err := cmp.Or(ctx.Err(), h.generations.CheckParent(parent)); err != nil {
			return err
		}
		if parent.Decision.Generation.IsOriginal() {
			h.options.Store.GetQueue().Yield()
		}
		keyBlock, share, err := h.generations.ReadKeyBlock(parent.ID, parent.Decision.Generation)
		copy(active.parents[position*keyBytes:], keyBlock[:keyBytes])
		if clear(keyBlock[:]); err != nil {
			return err
		}
		if err := h.checkParentShare(active.batch, parent, &share.Info); err != nil {
			return err
		}
	}
	return nil
}

func (h *Holder) readParentRows(ctx context.Context, active *activeRun) error {
	reads, decisions, remaining := make([]store.BatchRead, len(active.pieces)), make([]segment.Decision, len(active.pieces)), active.parents
	for position, part := range active.pieces {
		if err := h.generations.CheckParent(part.parent); err != nil {
			return err
		}
		reads[position], decisions[position] = store.BatchRead{ID: part.parent.ID, Offset: part.offset, Data: remaining[:part.length]}, part.parent.Decision
		remaining = remaining[part.length:]
	}
	err := active.pacer.RunDiskStep(ctx, active.parentBytes, func(order int64) { h.generations.ReadBatch(ctx, order, reads, decisions) })
	for position, part := range active.pieces {
		err = cmp.Or(err, reads[position].Err, h.checkParentShare(active.batch, part.parent, &reads[position].Info))
	}
	return err
}

// checkParentShare compares the catalog's statement with the store: the dimension decides what the words hide, and the length what survives.
func (h *Holder) checkParentShare(batch *keyrenewal.Batch, parent *keyrenewal.Statement, info *store.Info) error {
	if info.IsOpen || info.VerifiedLength < parent.ShareLength || info.Descriptor.Dimension != parent.Dimension {
		return errcode.New(errcode.Precondition, "the share of segment %s is open, or lacks %d verified bytes or dimension %d", parent.ID, parent.ShareLength, parent.Dimension)
	}
	// The child omits the rows beyond the committed length, whose commit a restore may have lost.
	isProtected := h.options.Catalog.GetCachedMap().ProtectsRows(info.Descriptor.UploadEpoch, info.Length, parent.ShareLength)
	if batch.RenewsRows && info.Length > parent.ShareLength && (!info.Descriptor.IsExtent || isProtected) {
		return errcode.New(errcode.Precondition, "the share of segment %s has %d bytes, of which the batch would keep only %d", parent.ID, info.Length, parent.ShareLength)
	}
	return nil
}

// storeChildren takes the result of takeChildren.
func (h *Holder) storeChildren(ctx context.Context, active *activeRun, children []byte) error {
	if err := h.checkProgress(active.series, &active.Plan, true); err != nil {
		return err
	}
	defer h.options.Store.GetQueue().SetDeadline(lateDiskTimeout)()
	if !active.isForRows() {
		return h.storeChildKeys(ctx, active, children)
	}
	var err error
	stepErr := active.pacer.RunDiskStep(ctx, len(children), func(order int64) {
		for _, part := range active.pieces {
			rows := children[:part.length]
			if children = children[part.length:]; err == nil {
				err = segment.WriteFingerprints(active.code, part.parent.ID, active.shareIndex, part.offset, rows)
			}
			if err == nil {
				err = h.writePartialRows(ctx, order, active.series, part.parent, store.RepairedRange{Offset: part.offset, Data: rows})
			}
		}
	})
	if err = cmp.Or(stepErr, err); err != nil {
		return err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// The run's ID covers its range and the hash of the earlier runs.
	active.series.offset, active.series.rowHash, active.series.isWriting = active.RowOffset+active.RowLength, active.id, false
	return nil
}

// writePartialRows skips a segment that has died.
func (h *Holder) writePartialRows(ctx context.Context, order int64, current *series, parent *keyrenewal.Statement, added store.RepairedRange) error {
	info, isStored := h.options.Store.Stat(parent.ID)
	if !isStored && !h.options.Store.IsDead(parent.ID) {
		return errcode.New(errcode.NotFound, "the share of segment %s was lost during its renewal", parent.ID)
	} else if !isStored {
		return nil
	}
	added.Descriptor, added.ShareLength = info.Descriptor, parent.ShareLength
	if _, err := h.options.Store.WritePartialRows(ctx, order, store.PartialKey{ID: parent.ID, Attempt: current.attempt}, &added); !errors.Is(err, store.ErrDead) {
		return err
	}
	return nil
}

// storeChildKeys completes the child generation: first its row files, if the batch has any, and then its key blocks.
func (h *Holder) storeChildKeys(ctx context.Context, active *activeRun, symbols []byte) error {
	batch := active.batch
	blocks := make([]keytable.Block, len(batch.Parents))
	defer clear(blocks)
	var rowFiles []store.PartialKey
	for position := range batch.Parents {
		parent, child := &batch.Parents[position], &blocks[position]
		child.Generation = segment.Generation{Number: batch.Number, KeyHash: active.id, RowHash: cmp.Or(active.RowHash, parent.Decision.Generation.RowHash)}
		copy(child.Bytes[:keyBytes], symbols[position*keyBytes:])
		if err := segment.WriteFingerprints(active.code, parent.ID, active.shareIndex, 0, child.Bytes[:]); err != nil {
			return err
		}
		if batch.RenewsRows {
			blank := child.Bytes
			blank.Blank()
			if err := h.writePartialRows(ctx, 0, active.series, parent, store.RepairedRange{KeyBlock: blank[:]}); err != nil {
				return err
			}
			rowFiles = append(rowFiles, store.PartialKey{ID: parent.ID, Attempt: active.series.attempt})
		}
	}
	if batch.RenewsRows {
		if err := h.options.Store.CommitRowFiles(rowFiles, active.RowHash); err != nil {
			return err
		}
	}
	return h.generations.StoreChildren(batch.Parents, blocks)
}
