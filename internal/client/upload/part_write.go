package upload

import (
	"context"
	"errors"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/upload/piece"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

const maxQueuedPieceCount = 2

// partWrite is one attempt of a part, or a stream. The mutex of its extentWriter guards the fields after reader.
type partWrite struct {
	writer *extentWriter
	// ctx ends with the caller's, and when the part has its result.
	ctx    context.Context
	cancel context.CancelCauseFunc
	reader *piece.Reader
	// isHashing reports whether the part's pieces go straight to a hash.
	isHashing func() bool
	// dequeued is sent when a piece of the part gets its rows.
	dequeued chan struct{}

	// appended lists the committed pieces.
	appended catalog.AppendedPart
	// isRead is set once the writer has the last piece, and isCommitting while the catalog may be recording the part.
	isRead, isCommitting, hasEnded bool
	stored                         *catalog.Part
	err                            error
}

// startPart registers a part whose pieces will come from reader. The caller must call waitForResult.
func (w *extentWriter) startPart(ctx context.Context, number int, reader *piece.Reader, isHashing func() bool) *partWrite {
	part := &partWrite{writer: w, reader: reader, isHashing: isHashing, appended: catalog.AppendedPart{Number: number, Salt: segment.NewSalt()}}
	part.dequeued = make(chan struct{}, 1)
	part.ctx, part.cancel = context.WithCancelCause(ctx)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.parts, w.expectedPartCount = append(w.parts, part), max(0, w.expectedPartCount-1)
	return part
}

// waitForQueue waits until fewer than maxQueuedPieceCount pieces of the part have no rows, so that its input is read at the link's rate.
func (p *partWrite) waitForQueue() error {
	for w := p.writer; ; {
		w.mutex.Lock()
		count := 0
		for _, pending := range w.queue {
			if pending.part == p {
				count++
			}
		}
		w.mutex.Unlock()
		if count < maxQueuedPieceCount {
			return nil
		}
		select {
		case <-p.dequeued:
		case <-p.ctx.Done():
			return context.Cause(p.ctx)
		}
	}
}

// addPiece takes ownership of buffer.
func (p *partWrite) addPiece(buffer *piece.Buffer) error {
	if buffer.Offset+buffer.GetLength() > maxDataLength {
		buffer.Release()
		return errcode.New(errcode.Invalid, "the input exceeds the limit of %d bytes", int64(maxDataLength))
	}
	p.writer.addPiece(p, buffer)
	return nil
}

// describe returns the record of the part once pieces, which may also be of other parts, are committed.
func (p *partWrite) describe(pieces []*pendingPiece) catalog.AppendedPart {
	described := p.appended
	described.Pieces = slices.Clone(described.Pieces)
	for _, pending := range pieces {
		if pending.part == p {
			described.Pieces = append(described.Pieces, pending.location)
		}
	}
	return described
}

// waitForResult follows the end of the reader, whose result is readErr. ctx is the caller's.
func (p *partWrite) waitForResult(ctx context.Context, readErr error) (*catalog.Part, error) {
	if readErr == nil {
		<-p.ctx.Done()
	}
	w := p.writer
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case p.isCommitting:
		w.endPartLocked(p, nil, errcode.New(errcode.OutcomeUnknown,
			"the outcome is unknown, so read the current state before relying on it: %w", ctx.Err()))
	case ctx.Err() != nil && (readErr == nil || errors.Is(readErr, context.Cause(ctx))):
		w.endPartLocked(p, nil, ctx.Err())
	default:
		w.endPartLocked(p, nil, readErr)
	}
	return p.stored, p.err
}
