package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/diskqueue"
)

// BatchRead holds the arguments and the results of the read of one share's part in a repair job or a check.
type BatchRead struct {
	ID segment.ID
	// KeyBlock is empty or receives the key block. Data, which may be empty, receives the blocks from Offset on.
	KeyBlock, Data []byte
	Offset         int64

	// Info describes the share whose bytes were read. Err is that of ReadRanges, or of the context.
	Info Info
	Err  error
}

// ReadBatch reads and verifies all of reads in the order of the disk, in large runs and behind the clients' operations. It drops
// the damaged shares. Among waiting batches, the lowest order goes first.
func (s *Store) ReadBatch(ctx context.Context, order int64, reads []BatchRead) {
	reader := s.NewBatchReader()
	defer reader.DropDamaged()
	plans := make([]plannedRead, 0, len(reads))
	for index := range reads {
		plan := plannedRead{BatchRead: &reads[index]}
		if plan.entry, plan.Err = s.requireEntry(plan.ID); plan.Err == nil {
			plan.Info, plan.Err = s.describeEntry(plan.ID, &plan.entry), checkRanges(plan.listRanges(), plan.entry.shareLength)
		}
		if plan.Err == nil {
			plans = append(plans, plan)
		}
	}
	err := s.readSteps(ctx, order, planSteps(plans))
	for _, plan := range plans {
		if plan.Err = err; err != nil || !plan.hasFailed {
			continue
		}
		// This classifies the failure, or follows a share that has moved.
		for previous := (Info{}); previous.Generation != plan.Info.Generation || previous.Length == 0; {
			plan.Info, _ = s.Stat(plan.ID)
			if plan.Err = reader.readRanges(plan.ID, plan.listRanges()); plan.Err != nil {
				break
			}
			previous, _ = s.Stat(plan.ID)
		}
	}
}

func (r *BatchRead) listRanges() []ReadRange { return []ReadRange{{0, r.KeyBlock}, {r.Offset, r.Data}} }

type plannedRead struct {
	*BatchRead
	entry     entry
	hasFailed bool
}

// readStep is one request to the disk: about diskqueue.StepSize bytes of a file, which include the gaps between its pieces.
type readStep struct {
	key    fileKey
	span   byterange.Range
	pieces []readPiece
	file   *openFile
	// submittedAt is set if no other step of the batch was in progress then.
	submittedAt time.Time
}

// readPiece has an offset in its step's file.
type readPiece struct {
	ReadRange
	plan *plannedRead
}

// planSteps sorts plans into the order of the disk, and cuts them into steps.
func planSteps(plans []plannedRead) (steps []readStep) {
	slices.SortFunc(plans, func(a, b plannedRead) int {
		return cmp.Or(cmp.Compare(a.entry.getPosition(), b.entry.getPosition()), cmp.Compare(a.Offset, b.Offset))
	})
	for index := range plans {
		plan := &plans[index]
		for _, part := range plan.listRanges() {
			offset := plan.entry.getShareOffset() + part.Offset
			for destination := range slices.Chunk(part.Destination, diskqueue.StepSize) {
				piece, key := readPiece{ReadRange{offset, destination}, plan}, plan.entry.getFileKey()
				if len(steps) == 0 || !steps[len(steps)-1].canAdd(key, offset) {
					steps = append(steps, readStep{key: key, span: byterange.New(offset, offset)})
				}
				last := &steps[len(steps)-1]
				offset = piece.getEnd()
				last.span.End, last.pieces = offset, append(last.pieces, piece)
			}
		}
	}
	return steps
}

func (r *readStep) canAdd(key fileKey, offset int64) bool {
	return key == r.key && offset >= r.span.End && offset-r.span.End <= maxReadGap && offset-r.span.Start < diskqueue.StepSize*7/8
}

// verifiedReadSize is a multiple of segment.BlockSize that stays in a core's second-level cache from its read to its verification.
const verifiedReadSize = 512 << 10

// readVerified reads piece from file, and checks its fingerprints.
func (s *Store) readVerified(file *openFile, piece readPiece) error {
	entry, offset := &piece.plan.entry, piece.Offset
	for destination := range slices.Chunk(piece.Destination, verifiedReadSize) {
		if err := readFull(file, destination, offset); err != nil {
			return err
		}
		if err := s.verifyRanges(piece.plan.ID, entry, []ReadRange{{offset - entry.getShareOffset(), destination}}); err != nil {
			return err
		}
		offset += int64(len(destination))
	}
	return nil
}

// idleStepCount is the number of steps that are submitted at once to a disk without clients, so that it never waits for the next.
const idleStepCount = 3

// readSteps fails only if ctx ends. It passes the turn on once the last step is submitted, unless there are clients.
func (s *Store) readSteps(ctx context.Context, order int64, steps []readStep) error {
	if len(steps) == 0 {
		return nil
	}
	releaseTurn, err := s.queue.AcquireTurn(ctx, order)
	if err != nil {
		return err
	}
	defer releaseTurn()
	for position, submittedCount := 0, 0; position < submittedCount || position < len(steps) && ctx.Err() == nil; position++ {
		for submittedCount < len(steps) && (submittedCount == position || submittedCount < position+idleStepCount && ctx.Err() == nil && !s.queue.HasClients()) {
			step := &steps[submittedCount]
			s.queue.YieldForBytes(step.span.End - step.span.Start)
			if submittedCount == position && s.queue.HasClients() {
				step.submittedAt = time.Now()
			}
			if step.file, _ = s.acquireFile(step.key); step.file != nil {
				prefetchRange(step.file, step.span)
			}
			if submittedCount++; submittedCount == len(steps) && !s.queue.HasClients() {
				releaseTurn()
			}
		}
		step := &steps[position]
		for _, piece := range step.pieces {
			piece.plan.hasFailed = piece.plan.hasFailed || step.file == nil || s.readVerified(step.file, piece) != nil
		}
		if !step.submittedAt.IsZero() {
			s.queue.RecordStep(step.submittedAt)
		}
		if step.file != nil {
			s.files.releaseFile(step.file)
		}
	}
	return context.Cause(ctx)
}
