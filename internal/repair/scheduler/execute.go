package scheduler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/mrlrc"
	"github.com/tinmoor/coset/internal/repair"
)

const (
	// globalFailureCount is the number of failed rounds after which other groups repair even a single loss.
	globalFailureCount = 3
	// roundDuration is the time after which a round starts no further batch, so that more urgent spans get a turn.
	roundDuration = 15 * time.Second
)

var errPaused = errors.New("repair is paused")

// repairSpan runs one round on a claimed span, releases it, and reports whether the round made progress.
func (s *Scheduler) repairSpan(ctx context.Context, task *task, claimed span) bool {
	entries, coveredSequence, err := s.listEntries(ctx, task, claimed.firstSequence-1, claimed.lastSequence)
	if err != nil {
		s.releaseSpan(task, &claimed, err)
		return false
	}
	avoidsLocalRepair := claimed.failureCount >= globalFailureCount
	current := s.assessEntries(ctx, task, entries, avoidsLocalRepair)
	s.narrowClaim(task, coveredSequence, summarizeLosses(current.losses))
	plannedLosses := current.losses
	if claimed.failureCount > 0 {
		plannedLosses = s.deferSuspectTargets(plannedLosses)
	}
	batches, failure := buildBatches(s.options.Credentials.GetConfig(), plannedLosses, avoidsLocalRepair)
	initialLosses := current.losses
	if len(batches) > 0 {
		failure = cmp.Or(s.runBatches(ctx, task, batches), failure)
		current = s.assessEntries(ctx, task, entries, false)
	}
	if countMissingShares(current.losses) > 0 {
		// A segment that was deleted meanwhile lacks all its shares, which would hide the progress on the others.
		if listed, listedSequence, err := s.listEntries(ctx, task, claimed.firstSequence-1, coveredSequence); err == nil && listedSequence == coveredSequence {
			initialLosses, current.losses = selectListedLosses(initialLosses, listed), selectListedLosses(current.losses, listed)
		}
	}
	missingCount, lossCount := countMissingShares(initialLosses), len(initialLosses)
	hasRebuilt := current.failure == nil && countMissingShares(current.losses) < missingCount
	if hasRebuilt {
		s.recordShares(missingCount - countMissingShares(current.losses))
	}
	if task.isMove() {
		current.losses, err = s.moveSegments(ctx, task, current.losses, claimed.failureCount >= stuckFailureCount)
		failure = cmp.Or(failure, err)
	}
	failure = cmp.Or(failure, current.failure)
	if hasRebuilt || len(current.losses) < lossCount || len(current.losses) == 0 || errors.Is(failure, errPaused) {
		s.releaseSpan(task, summarizeLosses(current.losses), nil)
		return true
	}
	failure = cmp.Or(failure, errors.New("rebuilt shares are not stored"))
	if ctx.Err() == nil && claimed.failureCount <= stuckFailureCount {
		s.options.Logger.Warn("repair made no progress", "placement", task.source.ID, "segment_count", len(current.losses), "error", failure)
	}
	s.releaseSpan(task, summarizeLosses(current.losses), failure)
	return false
}

// deferSuspectTargets returns losses without the targets that are suspects, unless a loss has no other. A target that
// cannot store its share ends the batch, which would keep the other targets from completing theirs.
func (s *Scheduler) deferSuspectTargets(losses []loss) []loss {
	var suspected mrlrc.ShareSet
	for server := range s.suspects.getFailureTimes() {
		if server.Group == s.group {
			suspected.Add(s.options.Credentials.GetConfig().Shape.GetIndex(s.zone, int(server.Slot)))
		}
	}
	losses = slices.Clone(losses)
	for position := range losses {
		losses[position].targets = cmp.Or(losses[position].targets.Subtract(suspected), losses[position].targets)
	}
	return losses
}

// selectListedLosses returns the losses of entries, which are in ascending order of sequence.
func selectListedLosses(losses []loss, entries []catalog.IndexEntry) []loss {
	return slices.DeleteFunc(slices.Clone(losses), func(loss loss) bool {
		_, isListed := slices.BinarySearchFunc(entries, loss.entry.Sequence, func(entry catalog.IndexEntry, sequence uint64) int {
			return cmp.Compare(entry.Sequence, sequence)
		})
		return !isListed
	})
}

func countMissingShares(losses []loss) int {
	count := 0
	for _, loss := range losses {
		count += loss.targets.Count()
	}
	return count
}

// runBatches runs batches in order until the round ends or a queued span has a lower margin. It returns the first failure.
func (s *Scheduler) runBatches(ctx context.Context, task *task, batches []*batch) error {
	start := time.Now()
	var failure error
	hasSuccess := false
	for _, batch := range batches {
		if hasSuccess && (time.Since(start) > roundDuration || s.getLowestQueuedMargin(batch.margin) < batch.margin) {
			break
		}
		err := s.runBatch(ctx, task, batch)
		if errors.Is(err, errPaused) || ctx.Err() != nil {
			return err
		}
		failure, hasSuccess = cmp.Or(failure, err), hasSuccess || err == nil
		if err != nil && !errors.Is(err, errcode.ErrInvalid) && !errors.Is(err, repair.ErrMismatch) {
			// The holders have changed, so the remaining batches need a new probe too.
			break
		}
	}
	return failure
}

func (s *Scheduler) runBatch(ctx context.Context, task *task, batch *batch) error {
	start := time.Now()
	err := s.runJobs(ctx, task, batch)
	if half := len(batch.entries) / 2; half > 0 && errors.Is(err, errcode.ErrInvalid) {
		// A helper disagrees with the index about some segment, which must not block the others.
		return cmp.Or(s.runBatch(ctx, task, batch.selectEntries(batch.entries[:half])), s.runBatch(ctx, task, batch.selectEntries(batch.entries[half:])))
	}
	if err == nil {
		s.recordBatch(task, batch)
		s.options.Logger.Info("rebuilt shares", "placement", task.source.ID, "segment_count", len(batch.entries),
			"targets", batch.targets.String(), "share_bytes", batch.shareBytes, "duration", time.Since(start))
	}
	return err
}

func (s *Scheduler) runJobs(ctx context.Context, task *task, batch *batch) error {
	jobs, jobContext := errgroup.WithContext(ctx)
	s.mutex.Lock()
	isFirstRound := task.claimed.failureCount == 0
	s.mutex.Unlock()
	// A failed round has opened most connections, and its repetitions must not look like progress.
	if isFirstRound && !batch.others.IsEmpty() && !s.getLimits().Paused {
		s.openConnections(ctx, task, batch)
	}
	for ranges := range batch.splitJobs {
		weight := max(ranges.byteCount, s.maxRunningBytes/maxRunningJobCount)
		job, err := s.admitJob(jobContext, task, batch, ranges, weight)
		if err != nil {
			return cmp.Or(jobs.Wait(), err)
		}
		jobs.Go(func() error {
			defer s.jobBytes.Release(weight)
			err := s.runJob(jobContext, task, batch, ranges, job)
			if err == nil {
				s.recordJob(task, ranges.byteCount*int64(batch.targets.Count()))
			}
			return err
		})
	}
	return jobs.Wait()
}
