package upload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload/piece"
	"github.com/tinmoor/coset/internal/client/upload/writestate"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// extentWriter appends the pieces of one upload to one extent after another. It keeps the plaintext of a piece until its commit,
// and encodes the uncommitted pieces of a failed extent into the next, under that extent's key.
type extentWriter struct {
	uploader *Uploader
	// request has the extents' bucket, binding and least dimension.
	request WriteRequest
	// ctx ends the goroutine that writes. It is the caller's for a stream, and otherwise the Uploader's.
	ctx      context.Context
	isStream bool
	// signal wakes that goroutine.
	signal chan struct{}

	// mutex guards the rest, and the fields of the parts. It is taken after an attempt's mutex.
	mutex sync.Mutex
	// parts holds the parts that have no result yet, and queue the pieces that have no rows yet.
	parts     []*partWrite
	queue     []*pendingPiece
	isRunning bool
	// isEnding closes the extent as soon as the writer has no more work.
	isEnding bool
	// hasCommitted is set once a commit has succeeded, and mayHaveCommitted once one was sent.
	hasCommitted, mayHaveCommitted bool
	// A caller usually starts another part for each that has ended. expectedPartCount counts those that are awaited until successorDeadline.
	expectedPartCount int
	successorDeadline time.Duration
}

// pendingPiece is a piece that is not committed.
type pendingPiece struct {
	part   *partWrite
	buffer *piece.Buffer
	// location is set while the piece has rows.
	location catalog.Piece
}

func (u *Uploader) newExtentWriter(ctx context.Context, upload catalog.UploadReference, first *WriteRequest, isStream bool) *extentWriter {
	return &extentWriter{
		uploader: u, ctx: ctx, isStream: isStream, signal: make(chan struct{}, 1),
		request: WriteRequest{
			Bucket: upload.Bucket, Binding: segment.Binding{Key: upload.Key, Upload: upload.ID, Role: segment.RoleExtent},
			MinDimension: first.MinDimension, Scope: first.Scope,
		},
	}
}

// addPiece takes ownership of buffer.
func (w *extentWriter) addPiece(part *partWrite, buffer *piece.Buffer) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if part.hasEnded {
		buffer.Release()
		return
	}
	w.queue, part.isRead = append(w.queue, &pendingPiece{part: part, buffer: buffer}), buffer.IsLast
	if wait.SendSignal(w.signal); !w.isRunning {
		w.isRunning = true
		w.uploader.background.Go(w.run)
	}
}

// endPartLocked gives part its result, unless it has one, and frees its pieces that have no rows.
func (w *extentWriter) endPartLocked(part *partWrite, stored *catalog.Part, err error) {
	if part.hasEnded {
		return
	}
	part.hasEnded, part.stored, part.err = true, stored, err
	part.cancel(err)
	w.parts = slices.DeleteFunc(w.parts, func(other *partWrite) bool { return other == part })
	w.dropEndedPiecesLocked()
	wait.SendSignal(w.signal)
}

func (w *extentWriter) dropEndedPiecesLocked() {
	w.queue = slices.DeleteFunc(w.queue, func(pending *pendingPiece) bool {
		if pending.part.hasEnded {
			pending.buffer.Release()
		}
		return pending.part.hasEnded
	})
}

// end closes the extent once the parts in progress have ended. A later part starts another.
func (w *extentWriter) end() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isEnding = w.isRunning
	wait.SendSignal(w.signal)
}

// continueRunning reports whether there are pieces to write. If not, the caller's goroutine must end.
func (w *extentWriter) continueRunning() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isRunning = len(w.queue) > 0; !w.isRunning {
		w.isEnding = false
	}
	return w.isRunning
}

// run writes extents while there are pieces. It retries until the timeout passes without progress, and then fails the waiting parts.
func (w *extentWriter) run() {
	u := w.uploader
	var deadline *writestate.Deadline
	var backoff wait.Backoff
	for retryCount := 0; w.continueRunning(); {
		if deadline == nil {
			deadline, retryCount, backoff = writestate.NewDeadline(u.Timeout, wait.GetMonotonicTime()), 0, wait.Backoff{}
		}
		e, err := w.writeExtent(deadline)
		if err == nil {
			deadline = nil
			continue
		}
		var failed *attempt
		if e != nil {
			if failed = e.attempt; e.committedRowCount > 0 {
				retryCount, backoff = 0, wait.Backoff{}
			}
			u.retryCount.Add(1)
		}
		if errors.Is(err, errcode.ErrOutcomeUnknown) || errors.Is(err, errcode.ErrNoSpace) && failed.canUseOtherPlacement(retryCount) {
			err = errcode.New(errcode.Unavailable, "%v", err)
		}
		if err = u.findFinalError(w.ctx, deadline, err); err == nil {
			err = transfer.WaitBeforeRetry(w.ctx, &backoff, retryCount)
		}
		if retryCount++; err != nil {
			w.failQueuedParts(err)
			deadline = nil
		}
	}
}

// writeExtent writes one extent, and returns its uncommitted pieces to the queue. It returns an error only if there are such pieces
// or the extent could not be started, in which case that is nil.
func (w *extentWriter) writeExtent(deadline *writestate.Deadline) (*extent, error) {
	e, err := w.newExtent(deadline)
	if err != nil {
		return nil, err
	}
	err = e.run(w.ctx)
	e.end(err)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(e.assigned) == 0 {
		return e, nil
	}
	w.queue = append(e.assigned, w.queue...)
	w.dropEndedPiecesLocked()
	// A refusal by the catalog says more than the abort that it has caused.
	return e, cmp.Or(e.commitErr, err)
}

func (w *extentWriter) failQueuedParts(err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 {
		w.endPartLocked(w.queue[0].part, nil, err)
	}
}
