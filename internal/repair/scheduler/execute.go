package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// globalFailureCount is the number of failed rounds after which other groups repair even a single loss.
	globalFailureCount = 3
	// roundDuration is the time after which a round starts no further batch, so that more urgent spans get a turn.
	roundDuration = 15 * time.Second
)

var (
	errPaused   = errors.New("repair is paused")
	errDiskFull = errors.New("the disk is too full for rebuilt shares")
)

// repairSpan runs one round on a claimed span, releases it, and reports whether the round made progress.
func (s *Scheduler) repairSpan(ctx context.Context, task *task, claimed span) bool {
	entries, covered, err := s.listEntries(ctx, task, claimed.sequenceRange)
	if err != nil {
		s.releaseSpan(task, &claimed, err)
		return false
	}
	initial := s.assessEntries(ctx, task, entries, claimed.failureCount >= globalFailureCount)
	s.narrowClaim(task, covered.last, summarizeLosses(initial.losses))
	if claimed.failureCount > 0 {
		s.addExcludedHolders(ctx, task, initial.losses)
	}
	batches, failure := s.planBatches(initial.losses, claimed.failureCount)
	final := initial
	if len(batches) > 0 {
		failure = cmp.Or(s.runBatches(ctx, task, batches), failure)
		final = s.assessEntries(ctx, task, entries, false)
	}
	s.checkDoubtfulLosses(ctx, task, initial.losses)
	rebuiltCount := countRebuiltShares(initial.losses, entries, final.holders)
	s.recordShares(rebuiltCount)
	remaining, hasRemovedEntries := s.removeUnlistedLosses(ctx, task, covered, final.losses)
	lossCount := len(remaining)
	if task.isMove() {
		acceptsMissingShares := claimed.failureCount >= stuckFailureCount || len(batches) == 0 && errors.Is(failure, errDiskFull)
		remaining, err = s.moveSegments(ctx, task, remaining, acceptsMissingShares)
		failure = cmp.Or(failure, err)
	}
	failure, lostShareErr := cmp.Or(failure, final.failure, initial.failure), s.takeLostShareError(task)
	hasProgress := rebuiltCount > 0 || hasRemovedEntries && failure == nil || len(remaining) < lossCount
	if hasProgress || len(remaining) == 0 || errors.Is(failure, errPaused) {
		s.releaseSpan(task, summarizeLosses(remaining), nil)
		return true
	}
	failure = cmp.Or(failure, lostShareErr, errors.New("rebuilt shares are not stored"))
	if ctx.Err() == nil && claimed.failureCount <= stuckFailureCount {
		s.options.Logger.Warn("repair made no progress", "placement", task.source.ID, "segment_count", len(remaining), "error", failure)
	}
	s.releaseSpan(task, summarizeLosses(remaining), failure)
	return false
}

// planBatches returns the batches of a round that follows failureCount rounds without progress. It leaves out the
// targets whose disks are full. After a failure it also defers the suspects, unless a loss has no other target: one
// that cannot store its share ends the batch, which would keep the others from completing theirs.
func (s *Scheduler) planBatches(losses []loss, failureCount int) ([]*batch, error) {
	config, full := s.options.Credentials.GetConfig(), s.getFullIndexes()
	var suspected, excluded mrlrc.ShareSet
	for server := range s.suspects.getFailureTimes() {
		if server.Group == s.group && failureCount > 0 {
			suspected.Add(config.Shape.GetIndex(s.zone, int(server.Slot)))
		}
	}
	losses = slices.Clone(losses)
	for position := range losses {
		targets := losses[position].targets.Subtract(full)
		excluded = excluded.Union(losses[position].targets.Intersect(full))
		losses[position].targets = cmp.Or(targets.Subtract(suspected), targets)
	}
	excluded = excluded.Union(limitTrialTargets(losses, s.getTrialTargets(failureCount)))
	batches, failure := buildBatches(config, losses, failureCount >= globalFailureCount)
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
		position, _ := findEntry(entries, loss.entry.Sequence)
		count += loss.targets.Intersect(holders[position]).Count()
	}
	return count
}

// removeUnlistedLosses returns the losses of the entries in covered that are still in the index, and whether it removed
// any. A segment that was deleted during the round lacks all its shares, those that were just rebuilt included.
func (s *Scheduler) removeUnlistedLosses(ctx context.Context, task *task, covered sequenceRange, losses []loss) ([]loss, bool) {
	if !slices.ContainsFunc(losses, func(loss loss) bool { return !loss.targets.IsEmpty() }) {
		return losses, false
	}
	listed, listedRange, err := s.listEntries(ctx, task, covered)
	if err != nil {
		return losses, false
	}
	remaining := slices.DeleteFunc(slices.Clone(losses), func(loss loss) bool {
		_, isListed := findEntry(listed, loss.entry.Sequence)
		return !isListed && loss.entry.Sequence <= listedRange.last
	})
	return remaining, len(remaining) < len(losses)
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
	failureCount := task.claimed.failureCount
	s.mutex.Unlock()
	isFirstRound, isTrial := failureCount == 0, batch.targets.Subtract(s.getTrialTargets(failureCount)).IsEmpty()
	// A failed round has opened most connections, and its repetitions must not look like progress.
	if isFirstRound && !batch.others.IsEmpty() && !s.getLimits().Paused {
		s.openConnections(ctx, task, batch)
	}
	jobs.SetLimit(s.getJobLimit(batch))
	for ranges := range batch.splitJobs() {
		weight := s.getWeight(batch, ranges)
		job, err := s.admitJob(jobContext, task, batch, ranges, weight)
		if err != nil {
			return cmp.Or(jobs.Wait(), err)
		}
		jobs.Go(func() error {
			defer s.jobBytes.Release(weight)
			err := s.runJob(jobContext, task, batch, ranges, job)
			if err == nil && isTrial {
				s.recordTrialJob()
			} else if err == nil {
				s.recordJob(task, ranges.ByteCount*int64(batch.targets.Count()))
			}
			return err
		})
	}
	return jobs.Wait()
}
