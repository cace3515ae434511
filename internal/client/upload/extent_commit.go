package upload

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// extentCommit is one ExtendUpload.
type extentCommit struct {
	request catalog.ExtendUploadRequest
	// pieces is a prefix of the extent's assigned pieces, and parts lists the parts that end in it.
	pieces []*pendingPiece
	parts  []*partWrite
}

// startCommitLocked commits the rows of the latest sync that satisfies the write rule, unless a commit is running.
func (e *extent) startCommitLocked() {
	if e.isCommitting || e.err != nil || e.isEnded {
		return
	}
	for index, sync := range slices.Backward(e.syncs) {
		if e.state.IsSynced(&sync.Batch) {
			commit := e.prepareCommitLocked(sync)
			e.syncs, e.isCommitting, e.hasSentCommit = slices.Delete(e.syncs, 0, index+1), true, true
			e.abortDroppedSharesLocked()
			e.committing.Go(func() { e.commit(commit) })
			return
		}
	}
}

func (e *extent) prepareCommitLocked(sync *writeBatch) *extentCommit {
	w := e.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	c := &extentCommit{request: catalog.ExtendUploadRequest{
		Key: w.request.Binding.Key, Extent: e.describeSegmentLocked(e.state.ListSyncAcknowledgements(&sync.Batch)),
		RowCount: (sync.getShareEnd() - segment.KeyBlockSize) / segment.BlockSize, StartsStream: w.isStream && !w.hasCommitted,
		WriterTimeout: e.uploader.Timeout,
	}}
	w.mayHaveCommitted = true
	for _, pending := range e.assigned {
		if pending.location.Extent != e.id || pending.location.FirstRow >= c.request.RowCount {
			break
		}
		c.pieces = append(c.pieces, pending)
		if part := pending.part; pending.buffer.IsLast && !part.hasEnded && !w.isStream {
			part.isCommitting = true
			c.parts, c.request.Parts = append(c.parts, part), append(c.request.Parts, part.describe(c.pieces))
		}
	}
	return c
}

func (e *extent) commit(c *extentCommit) {
	u := e.uploader
	ctx, cancel := context.WithTimeoutCause(e.writer.ctx, u.Timeout, transfer.ErrTimeout)
	defer cancel()
	var partContexts []context.Context
	for _, part := range c.parts {
		partContexts = append(partContexts, part.ctx)
	}
	extension, err := u.catalog.ExtendUpload(ctx, c.request, partContexts)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	defer wait.SendSignal(e.signal)
	e.writer.recordCommit(c, extension, wait.GetMonotonicTime()-e.syncTime, err)
	if e.isCommitting = false; err != nil {
		if e.commitErr, e.err = err, err; errors.Is(err, errcode.ErrStale) && e.isPlacementReplaced(u.catalog.GetCachedMap()) {
			e.deadline.Restart(wait.GetMonotonicTime())
		}
		return
	}
	if e.committedRowCount == 0 && e.dimension < e.config.Dimension {
		u.degradedCount.Add(1)
	}
	e.assigned, e.committedRowCount = slices.Delete(e.assigned, 0, len(c.pieces)), c.request.RowCount
	e.remainingQuota = extension.RemainingQuota
	e.state.RecordCommit(wait.GetMonotonicTime())
}

// recordCommit frees the committed pieces and ends their parts. A refusal leaves both for the next extent.
// The next sync waits for their successors for at most syncDuration, the time that one more sync and commit would take.
func (w *extentWriter) recordCommit(c *extentCommit, extension *catalogclient.Extension, syncDuration time.Duration, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, part := range c.parts {
		if part.isCommitting = false; err == nil {
			w.endPartLocked(part, extension.Parts[index].Part, extension.Parts[index].Err)
		} else if errors.Is(err, errcode.ErrOutcomeUnknown) {
			w.endPartLocked(part, nil, err)
		}
	}
	if err != nil {
		return
	}
	w.hasCommitted, w.expectedPartCount, w.successorDeadline = true, len(c.parts), wait.GetMonotonicTime()+min(arrivalTimeout, syncDuration)
	for _, pending := range c.pieces {
		part := pending.part
		part.appended.Pieces = append(part.appended.Pieces, pending.location)
		if pending.buffer.IsLast && w.isStream {
			w.endPartLocked(part, &catalog.Part{Appended: &part.appended}, nil)
		}
		pending.buffer.Release()
	}
}
