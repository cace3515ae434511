package upload

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/upload/writestate"
	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// An extent takes no further piece once it has maxExtentBytes of the upload.
	maxExtentBytes = 16 << 30
	// maxUncommittedRowCount keeps the shares within shareapi.MaxUnsyncedLength.
	maxUncommittedRowCount = shareapi.MaxUnsyncedLength / segment.BlockSize / 2
	// An extent is closed after idleTimeout without a piece. Until then repair leaves its shares to the writer.
	idleTimeout = 2 * time.Minute
)

// extent is the attempt that appends pieces to one extent. Its methods run on the goroutine of its extentWriter, except for commit.
type extent struct {
	*attempt
	writer  *extentWriter
	encoder *segment.ExtentEncoder
	id      segment.ID
	workers workerPool
	// pollTimer signals the writer while a sync or the end of the extent is due at a later time.
	pollTimer  *time.Timer
	committing sync.WaitGroup

	// A server takes a range only after the earlier ones, so batches are sent in order. sendMutex guards unsent, and is taken before the
	// attempt's mutex.
	sendMutex sync.Mutex
	unsent    []*writeBatch
	sequence  window.Sequence

	// rowCount and byteCount cover all assigned pieces. syncedRowCount and syncedBytes are their values at the last sync.
	rowCount, syncedRowCount int64
	byteCount, syncedBytes   int64
	// unsyncedTime is when the first piece after the last sync was assigned, and pieceTime when the latest was.
	unsyncedTime, pieceTime time.Duration
	// isClosing is set once the extent takes no further piece, and isClosed once the servers were told.
	isClosing, isClosed bool

	// The attempt's mutex guards the rest. assigned holds the uncommitted pieces in the order of their rows.
	assigned []*pendingPiece
	// syncs holds the syncs that no commit covers yet, in order. syncTime is when the last one was added.
	syncs             []*writeBatch
	syncTime          time.Duration
	committedRowCount int64
	// isCommitting is set during a commit, and hasSentCommit from the first on.
	isCommitting, hasSentCommit bool
	commitErr                   error
	// remainingQuota is that of the last commit, or nil.
	remainingQuota *int64
	// isEnded prevents further commits.
	isEnded bool
}

func (w *extentWriter) newExtent(deadline *writestate.Deadline) (*extent, error) {
	u := w.uploader
	target, err := u.selectTarget(w.ctx, u.getPlacementSeed(w.request.Bucket, w.request.Binding.Key))
	if err != nil {
		return nil, err
	}
	a, err := u.newAttempt(target, &w.request, deadline, w.signal)
	if err != nil {
		return nil, err
	}
	e := &extent{attempt: a, writer: w, pieceTime: wait.GetMonotonicTime()}
	if e.encoder, err = segment.NewExtentEncoder(a.code, a.record.Descriptor, target.servers, w.request.Binding, u.entropy); err != nil {
		return nil, err
	}
	a.setWriteKey(e.encoder.WriteKey, w.request.Binding.Key)
	a.extent, e.id = e, a.record.Descriptor.ComputeID()
	e.pollTimer = time.AfterFunc(idleTimeout, func() { wait.SendSignal(w.signal) })
	return e, nil
}

// extentStep is what an extent does next.
type extentStep int

const (
	waitStep extentStep = iota
	appendStep
	syncStep
	endStep
)

// run appends pieces until the extent ends or fails.
func (e *extent) run(ctx context.Context) error {
	for {
		step, startTime := waitStep, wait.GetMonotonicTime()
		e.mutex.Lock()
		wasBusy := e.isBusyLocked()
		e.mutex.Unlock()
		err := e.waitUntil(ctx, nil, func() bool {
			step = e.selectStepLocked()
			return step != waitStep || e.isBusyLocked() != wasBusy
		})
		if !wasBusy {
			e.excludeWait(startTime)
		}
		switch {
		case err != nil:
		case step == appendStep:
			err = e.appendPiece(ctx)
		case step == syncStep:
			err = e.sendEmptyBatch(ctx, shareapi.AppendAndSync)
		case step == endStep:
			return nil
		}
		if err != nil {
			return err
		}
	}
}

// isBusyLocked reports whether the extent waits for the cluster, and not only for its callers.
func (e *extent) isBusyLocked() bool {
	return e.state.CountUnsettledBytes() > 0 || len(e.syncs) > 0 || e.isCommitting
}

// selectStepLocked also takes the piece of an appendStep from the queue, and appends it to assigned.
func (e *extent) selectStepLocked() extentStep {
	w, now := e.writer, wait.GetMonotonicTime()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) > 0 && e.mayExceedQuotaLocked(w.queue[0]) {
		e.isClosing = true
	}
	isFull := e.isClosing || e.rowCount-e.committedRowCount >= maxUncommittedRowCount
	switch {
	case len(w.queue) > 0 && !isFull:
		wait.SendSignal(w.queue[0].part.dequeued)
		e.assigned, w.queue = append(e.assigned, w.queue[0]), slices.Delete(w.queue, 0, 1)
		return appendStep
	case e.rowCount > e.syncedRowCount:
		// An empty sync would overtake rows that wait for the link.
		if e.state.CountUnsettledBytes() > 0 {
			return waitStep
		}
		if isFull || e.isSyncDueLocked(now) {
			return syncStep
		}
		e.pollTimer.Reset(syncPollInterval)
	case len(e.assigned) > 0:
	case e.isClosing || w.isEnding && len(w.parts) == 0 || now-e.pieceTime >= idleTimeout:
		return endStep
	default:
		e.pollTimer.Reset(e.pieceTime + idleTimeout - now)
	}
	return waitStep
}

// mayExceedQuotaLocked reports whether the catalog may refuse the commit of next. The piece then belongs in a new extent, which that
// refusal erases. The refused rows of a registered extent stay, and are charged.
func (e *extent) mayExceedQuotaLocked(next *pendingPiece) bool {
	if e.remainingQuota == nil {
		return false
	}
	uncommittedBytes := next.buffer.GetLength()
	for _, pending := range e.assigned {
		uncommittedBytes += pending.buffer.GetLength()
	}
	return uncommittedBytes > *e.remainingQuota
}

// appendPiece gives the last of assigned its rows, and starts to encode and send them.
func (e *extent) appendPiece(ctx context.Context) error {
	e.mutex.Lock()
	pending := e.assigned[len(e.assigned)-1]
	e.mutex.Unlock()
	buffer := pending.buffer
	encoder, err := e.encoder.AddPiece(segment.Piece{
		PartNumber: pending.part.appended.Number, Salt: pending.part.appended.Salt, Offset: buffer.Offset,
		DataLength: buffer.GetLength(), TrailerLength: int64(len(buffer.Trailer)), IsLast: buffer.IsLast,
	})
	if err != nil {
		return err
	}
	rowCount := encoder.GetLayout().GetRowCount()
	e.mutex.Lock()
	pending.location = catalog.Piece{
		Extent: e.id, FirstRow: e.rowCount, RowCount: rowCount, DataLength: buffer.GetLength(), TrailerLength: int64(len(buffer.Trailer)),
	}
	e.mutex.Unlock()
	if e.pieceTime = wait.GetMonotonicTime(); e.rowCount == e.syncedRowCount {
		e.unsyncedTime = e.pieceTime
	}
	e.rowCount, e.byteCount = e.rowCount+rowCount, e.byteCount+buffer.GetLength()
	for firstRow := int64(0); firstRow < rowCount; {
		batchRowCount, err := e.waitForAllowance(ctx, rowCount-firstRow)
		if err == nil {
			err = e.startBatch(ctx, pending, encoder, firstRow, batchRowCount)
		}
		if firstRow += batchRowCount; err != nil {
			return err
		}
	}
	return nil
}

// waitForAllowance waits until the extent may have another batch in flight, and returns its size.
func (e *extent) waitForAllowance(ctx context.Context, maxRowCount int64) (rowCount int64, err error) {
	bytesPerRow := int64(len(e.servers) * segment.BlockSize)
	err = e.waitUntil(ctx, nil, func() bool {
		var allowance int64
		rowCount, allowance = e.uploader.Budget.PlanExtentBatch(bytesPerRow)
		rowCount = min(rowCount, maxRowCount)
		return e.state.CountUnsettledBytes()*int64(len(e.servers))+rowCount*bytesPerRow <= allowance
	})
	return rowCount, err
}

// startBatch starts to encode rows of a piece. The last worker to finish sends them.
func (e *extent) startBatch(ctx context.Context, pending *pendingPiece, encoder *segment.PieceEncoder, firstRow, rowCount int64) error {
	layout, baseRow := encoder.GetLayout(), encoder.GetPiece().FirstRow
	batch := e.newBatch(baseRow+firstRow, rowCount, shareapi.AppendWithoutSync)
	if err := e.admitBatch(ctx, batch); err != nil {
		return err
	}
	if firstRow+rowCount == layout.GetRowCount() {
		e.setMode(batch, e.selectLastMode(pending))
	}
	e.enqueueBatch(batch, (rowCount+segment.MaxRunRows-1)/segment.MaxRunRows)
	for row := firstRow; row < firstRow+rowCount; row += segment.MaxRunRows {
		e.workers.run(func() {
			err := e.getError()
			if err == nil && baseRow+row == 0 {
				err = e.encoder.EncodeKey(batch.shares)
			}
			if offset, length := layout.GetPayloadRange(row, segment.MaxRunRows); err == nil {
				err = pending.buffer.UseRange(offset, length, func(plaintext []byte) error {
					return encoder.EncodeRun(batch.sliceShares(baseRow+row), plaintext, int(row/segment.MaxRunRows))
				})
			}
			batch.finishChunk(err)
		})
	}
	return nil
}

// enqueueBatch precedes the encoding of the chunks of batch.
func (e *extent) enqueueBatch(batch *writeBatch, chunkCount int64) {
	batch.chunkCount.Store(int32(chunkCount))
	e.sendMutex.Lock()
	defer e.sendMutex.Unlock()
	e.unsent = append(e.unsent, batch)
}

func (e *extent) sendEncodedBatches() {
	e.sendMutex.Lock()
	defer e.sendMutex.Unlock()
	for len(e.unsent) > 0 && e.unsent[0].chunkCount.Load() == 0 {
		e.unsent[0].send()
		e.unsent = slices.Delete(e.unsent, 0, 1)
	}
}

func (e *extent) newBatch(firstRow, rowCount int64, mode shareapi.AppendMode) *writeBatch {
	batch := &writeBatch{attempt: e.attempt, mode: mode}
	if firstRow > 0 {
		batch.shareOffset = segment.GetRowOffset(firstRow)
	}
	batch.MessageSize = int(segment.GetRowOffset(firstRow+rowCount) - batch.shareOffset)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// The deadline restarts with each commit, and the next extent would begin with the first uncommitted row.
	batch.PayloadEnd = firstRow + rowCount - e.committedRowCount
	return batch
}

// setMode precedes the sending of a batch that ends the assigned rows.
func (e *extent) setMode(batch *writeBatch, mode shareapi.AppendMode) {
	if batch.mode = mode; mode == shareapi.AppendWithoutSync {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.rowCount > e.syncedRowCount {
		e.syncs, e.syncTime = append(e.syncs, batch), wait.GetMonotonicTime()
	}
	e.syncedRowCount, e.syncedBytes, e.isClosed = e.rowCount, e.byteCount, mode == shareapi.AppendAndClose
	e.isClosing = e.isClosing || e.isClosed
}

func (e *extent) sendEmptyBatch(ctx context.Context, mode shareapi.AppendMode) error {
	batch := e.newBatch(e.rowCount, 0, mode)
	if err := e.admitBatch(ctx, batch); err != nil {
		return err
	}
	e.setMode(batch, mode)
	e.enqueueBatch(batch, 0)
	e.sendEncodedBatches()
	return nil
}

// end follows run, whose result is err. It closes the shares, and waits until nothing uses the pieces.
func (e *extent) end(err error) {
	e.pollTimer.Stop()
	e.mutex.Lock()
	e.isEnded = true
	e.mutex.Unlock()
	e.committing.Wait()
	// An extent whose rows are all committed is intact, whatever has ended it. Its slowest servers may still catch up.
	isIntact := len(e.assigned) == 0 && e.rowCount > 0
	if !isIntact {
		e.abort(err)
	} else if !e.isClosed && e.sendEmptyBatch(context.Background(), shareapi.AppendAndClose) != nil {
		isIntact = false
	}
	e.workers.running.Wait()
	if e.finish(isIntact); !e.hasSentCommit && e.syncedRowCount > 0 {
		e.abandon()
	}
}
