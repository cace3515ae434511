package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// globalFailureCount is the number of failed rounds after which other groups repair even a single loss.
	globalFailureCount = 3
	// roundDuration is the time after which a round starts no further batch, so that other spans get a turn.
	roundDuration = 30 * time.Second
	// maxRoundCount is the number of a task's rounds that run at once: one starts jobs, and the previous one ends.
	maxRoundCount = 2
)

var (
	errPaused   = errors.New("repair is paused")
	errDiskFull = errors.New("the disk is too full for rebuilt shares")
)

// round is one probe of a claimed span's first page, the batches that it calls for, and a second probe.
type round struct {
	task  *task
	claim *span
	// failureCount is that of claim.
	failureCount int
	startTime    time.Time
	// entries are those in covered, and initial is their first assessment.
	entries    []catalog.IndexEntry
	covered    sequenceRange
	initial    assessment
	hasBatches bool
	batches    sync.WaitGroup

	// The scheduler's mutex guards the fields below until batches is done.
	failure error
	// isStale means that a failure shows other holders than the probe did.
	hasSuccess, isStale bool
	// lostShareErr is the cause for which a job went on without some segments.
	lostShareErr error
	// hasWrongHolder is set if a holder has contradicted the others.
	hasWrongHolder bool
}

// runRound starts the jobs of r, and reports false if it has ended without progress. Unless there was a failure, r ends in one of
// workers while the task's next round begins, so that disks and links do not idle during probes and catalog requests.
func (s *Scheduler) runRound(ctx context.Context, r *round, workers *sync.WaitGroup) bool {
	defer s.withLock(func() { r.task.hasWorker = false })
	var claimed span
	var err error
	s.withLock(func() { claimed = *r.claim })
	if r.entries, r.covered, err = s.listEntries(ctx, r.task, claimed.sequenceRange); err != nil {
		s.releaseSpan(r, &claimed, err)
		return false
	}
	r.initial = s.assessEntries(ctx, r.task, r.entries, assessOptions{avoidsLocalRepair: r.failureCount >= globalFailureCount, needsPositions: true})
	s.narrowClaim(r, r.covered.last, summarizeLosses(r.initial.losses))
	if r.failureCount > 0 {
		s.addExcludedHolders(ctx, r.task, r.initial.losses)
	}
	batches, planErr := s.planBatches(r)
	r.hasBatches = len(batches) > 0
	canOverlap := s.startBatches(ctx, r, batches, workers) && r.hasBatches && r.failureCount == 0
	s.withLock(func() { canOverlap = canOverlap && r.failure == nil && len(r.task.claims) < maxRoundCount })
	if canOverlap {
		workers.Go(func() { s.finishRound(ctx, r, planErr) })
		return true
	}
	return s.finishRound(ctx, r, planErr)
}

// finishRound waits for the batches of r, queues what remains, and reports whether r made progress.
func (s *Scheduler) finishRound(ctx context.Context, r *round, planErr error) bool {
	r.batches.Wait()
	task, failure, final := r.task, cmp.Or(r.failure, planErr), r.initial
	if r.hasBatches {
		final = s.assessEntries(ctx, task, r.entries, assessOptions{})
	}
	s.checkDoubtfulLosses(ctx, r)
	rebuiltCount := countRebuiltShares(r.initial.losses, r.entries, final.holders)
	s.recordShares(rebuiltCount)
	remaining, hasRemovedEntries := s.removeUnlistedLosses(ctx, task, r.covered, final.losses)
	lossCount := len(remaining)
	if task.isMove() {
		var err error
		acceptsMissingShares := r.failureCount >= stuckFailureCount || !r.hasBatches && errors.Is(failure, errDiskFull)
		remaining, err = s.moveSegments(ctx, task, remaining, acceptsMissingShares)
		failure = cmp.Or(failure, err)
	}
	failure = cmp.Or(failure, final.failure, r.initial.failure)
	hasProgress, next := rebuiltCount > 0 || hasRemovedEntries && failure == nil || len(remaining) < lossCount, summarizeLosses(remaining)
	if next != nil && failure == nil && areAllAppending(remaining) {
		hasProgress, next.retryAt = true, time.Now().Add(appendPollInterval)
	}
	if hasProgress || next == nil || errors.Is(failure, errPaused) {
		s.releaseSpan(r, next, nil)
		return true
	}
	failure = cmp.Or(failure, r.lostShareErr, errors.New("rebuilt shares are not stored"))
	if ctx.Err() == nil && r.failureCount <= stuckFailureCount {
		s.options.Logger.Warn("repair made no progress", "placement", task.Source.ID, "segment_count", len(remaining), "error", failure)
	}
	s.releaseSpan(r, next, failure)
	return false
}

// planBatches returns the batches of r. It leaves out the
// targets whose disks are full. After a failure it also defers the suspects, unless a loss has no other target: one
// that cannot store its share ends the batch, which would keep the others from completing theirs.
func (s *Scheduler) planBatches(r *round) ([]*planner.Batch, error) {
	config, full, failureCount := s.options.Credentials.GetConfig(), s.getFullIndexes(), r.failureCount
	var suspected, excluded mrlrc.ShareSet
	for server := range s.suspects.getFailureTimes(s.options.Catalog.GetCachedMap()) {
		if server.Group == s.group && failureCount > 0 {
			suspected.Add(config.Shape.GetIndex(s.zone, int(server.Slot)))
		}
	}
	losses := make([]planner.Loss, len(r.initial.losses))
	for position := range losses {
		losses[position] = r.initial.losses[position].Loss
		targets := losses[position].Targets.Subtract(full)
		excluded = excluded.Union(losses[position].Targets.Intersect(full))
		losses[position].Targets = cmp.Or(targets.Subtract(suspected), targets)
	}
	excluded = excluded.Union(limitTrialTargets(losses, s.getTrialTargets(failureCount)))
	batches, failure := r.task.BuildBatches(config, losses, failureCount >= globalFailureCount)
	if failure == nil && !excluded.IsEmpty() {
		server := topology.ServerID{Group: s.group, Slot: uint8(config.Shape.GetSlot(excluded.ListIndexes()[0]))}
		failure = fmt.Errorf("%s: %w", server, errDiskFull)
	}
	return batches, failure
}

// findEntry returns the position of sequence in entries, which are in ascending order, and whether it is there.
func findEntry(entries []catalog.IndexEntry, sequence uint64) (int, bool) {
	return slices.BinarySearchFunc(entries, sequence, func(entry catalog.IndexEntry, sequence uint64) int {
		return cmp.Compare(entry.Sequence, sequence)
	})
}

// countRebuiltShares counts the targets of losses that are among the holders of entries now. A difference of totals
// would not do: members that start with empty disks during a round add missing shares.
func countRebuiltShares(losses []loss, entries []catalog.IndexEntry, holders []mrlrc.ShareSet) (count int) {
	for _, loss := range losses {
		position, _ := findEntry(entries, loss.Sequence)
		count += loss.Targets.Intersect(holders[position]).Count()
	}
	return count
}

// removeUnlistedLosses returns the losses of the entries in covered that are still in the index, and whether it removed
// any. A segment that was deleted during the round lacks all its shares, those that were just rebuilt included.
func (s *Scheduler) removeUnlistedLosses(ctx context.Context, task *task, covered sequenceRange, losses []loss) ([]loss, bool) {
	if !slices.ContainsFunc(losses, func(loss loss) bool { return !loss.Targets.IsEmpty() }) {
		return losses, false
	}
	listed, listedRange, err := s.listEntries(ctx, task, covered)
	if err != nil {
		return losses, false
	}
	remaining := slices.DeleteFunc(slices.Clone(losses), func(loss loss) bool {
		_, isListed := findEntry(listed, loss.Sequence)
		return !isListed && loss.Sequence <= listedRange.last
	})
	return remaining, len(remaining) < len(losses)
}

// startBatches starts the jobs of batches in order, and reports whether it reached the end. A batch begins while the last jobs of the
// previous one run, unless that one is more urgent or the span has failed before.
func (s *Scheduler) startBatches(ctx context.Context, r *round, batches []*planner.Batch, workers *sync.WaitGroup) bool {
	var previous *batchRun
	for _, batch := range batches {
		if previous != nil && (batch.Margin != previous.Margin || r.failureCount > 0) {
			r.batches.Wait()
		}
		if ctx.Err() != nil || s.isRoundOver(r, batch.Margin) {
			return false
		}
		run := s.newBatchRun(ctx, batch, r)
		if previous != nil && slices.Equal(batch.Holders, previous.Holders) && slices.Equal(batch.Targets, previous.Targets) {
			run.retryState = previous.retryState
		} else if r.failureCount == 0 && !batch.IsLocal() && !s.getLimits().Paused {
			// A failed round has opened most connections, and its repetitions must not look like progress.
			s.openConnections(ctx, run)
		}
		s.startJobs(run)
		previous = run
		r.batches.Go(func() {
			err := s.finishBatch(run)
			if err == nil {
				s.verifyBatch(ctx, r.task, batch, workers)
			}
			s.withLock(func() {
				r.failure, r.hasSuccess = cmp.Or(r.failure, err), r.hasSuccess || err == nil
				r.isStale = r.isStale || err != nil && !errors.Is(err, errcode.ErrInvalid) && !errors.Is(err, repair.ErrMismatch)
			})
		})
		if run.ctx.Err() != nil {
			r.batches.Wait()
		}
	}
	return true
}

// isRoundOver reports whether the batches of r that have the given margin need a new probe, or must yield to other spans.
func (s *Scheduler) isRoundOver(r *round, margin int) bool {
	hasUrgentSpan := s.getLowestQueuedMargin(margin) < margin
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return r.isStale || r.hasSuccess && (hasUrgentSpan || time.Since(r.startTime) > roundDuration || s.memberChangeTime.After(r.startTime))
}

// finishBatch waits for the jobs of a round's batch.
func (s *Scheduler) finishBatch(run *batchRun) (err error) {
	err = run.waitForJobs()
	if half := len(run.Segments) / 2; half > 0 && errors.Is(err, errcode.ErrInvalid) {
		// A helper disagrees with the index about some segment, which must not block the others.
		err = nil
		for _, segments := range [][]planner.Segment{run.Segments[:half], run.Segments[half:]} {
			part := s.newBatchRun(run.parentContext, run.SelectSegments(segments), run.round)
			s.startJobs(part)
			err = cmp.Or(err, s.finishBatch(part))
		}
	} else if err == nil {
		s.recordBatch(run.round, run.Batch)
		s.options.Logger.Info("rebuilt shares", "placement", run.Placement, "segment_count", len(run.Segments),
			"targets", run.targetIndexes.String(), "share_bytes", run.GetByteCount(), "duration", time.Since(run.startTime))
	}
	return err
}
