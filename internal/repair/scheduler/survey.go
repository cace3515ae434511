package scheduler

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// pageLength is the number of index entries that one survey step or one round covers.
	pageLength = catalog.MaxSegmentBatchSize
	// stragglerDelay is how long after its commit a segment is left alone, because its last shares may be in transit.
	stragglerDelay = 900 * time.Millisecond
	// catalogTimeout limits one catalog request.
	catalogTimeout = 10 * time.Second
)

// surveyState says which entries of one placement's index must be probed next. It performs no I/O.
type surveyState struct {
	// observedSequence becomes settledSequence once it is stragglerDelay old.
	observedSequence, settledSequence uint64
	observedAt                        time.Time
	// The entries above followedSequence are new. They go first, so that a long pass does not delay a missed write.
	followedSequence uint64
	// pending holds what the pass over the older entries has yet to cover, in order.
	pending []sequenceRange
	// needsRestart begins a new pass at the next step. isRoutine means that the pass has no cause but nextRestartAt.
	needsRestart, isRoutine bool
	nextRestartAt           time.Time
	// hasEndedPass means that every entry up to followedSequence has been probed at some time.
	hasEndedPass bool
	// renewedAt is the placement's RenewedAt at the end of its last renewal.
	renewedAt time.Duration
}

// observeRenewal restarts the pass at the end of the placement's renewal. A member that has missed its decisions reports no loss.
func (s *surveyState) observeRenewal(totals catalog.PlacementTotals) {
	if totals.DueCount == 0 && !totals.HasBatch && totals.RenewedAt != s.renewedAt {
		s.renewedAt, s.needsRestart = totals.RenewedAt, true
	}
}

func (s *surveyState) observeSequence(lastSequence uint64, now time.Time) {
	if s.observedAt.IsZero() || lastSequence < s.observedSequence {
		// The task is new, or the catalog was restored from a backup.
		s.observedSequence, s.settledSequence, s.observedAt, s.needsRestart = lastSequence, lastSequence, now, true
		s.hasEndedPass = false
	}
	if now.Sub(s.observedAt) >= stragglerDelay {
		s.settledSequence, s.observedSequence, s.observedAt = s.observedSequence, lastSequence, now
	}
}

// isComplete reports whether every entry up to followedSequence has been probed since the last reported loss.
func (s *surveyState) isComplete() bool {
	return !s.needsRestart && (len(s.pending) == 0 || s.isRoutine)
}

func (s *surveyState) hasWork(now time.Time) bool {
	return s.needsRestart || now.After(s.nextRestartAt) || len(s.pending) > 0 || s.followedSequence < s.settledSequence
}

// getNextRange returns the range to probe, which is empty if there is none.
func (s *surveyState) getNextRange(now time.Time, fullSurveyInterval time.Duration) sequenceRange {
	if s.needsRestart || now.After(s.nextRestartAt) {
		s.restartPass()
		s.nextRestartAt = now.Add(wait.ApplyJitter(fullSurveyInterval))
	}
	if s.followedSequence >= s.settledSequence && len(s.pending) > 0 {
		return s.pending[0]
	}
	return sequenceRange{s.followedSequence, s.settledSequence}
}

// restartPass begins a pass where the current one stands, and wraps around. So every entry is reached, however often
// members restart.
func (s *surveyState) restartPass() {
	if !s.hasEndedPass {
		s.followedSequence = s.settledSequence
	}
	position := uint64(0)
	if len(s.pending) > 0 {
		position = min(s.pending[0].after, s.followedSequence)
	}
	s.isRoutine, s.needsRestart = s.isComplete(), false
	s.pending = slices.DeleteFunc([]sequenceRange{{position, s.followedSequence}, {0, position}}, sequenceRange.isEmpty)
	s.hasEndedPass = s.hasEndedPass || len(s.pending) == 0
}

// recordRange takes covered, which is the start of the last result of getNextRange.
func (s *surveyState) recordRange(covered sequenceRange) {
	if covered.after == s.followedSequence {
		s.followedSequence = covered.last
		return
	}
	s.pending[0].after = covered.last
	s.pending = slices.DeleteFunc(s.pending, sequenceRange.isEmpty)
	s.hasEndedPass = s.hasEndedPass || s.isComplete()
}

// startSurveys starts a survey for each task that needs one. Surveys run beside the workers, so the first job waits for one page.
func (s *Scheduler) startSurveys(ctx context.Context, workers *sync.WaitGroup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, task := range s.tasks {
		if task.isSurveyRunning || !task.survey.hasWork(time.Now()) {
			continue
		}
		task.isSurveyRunning = true
		workers.Go(func() {
			for s.surveyPage(ctx, task) {
				s.startWorkers(ctx, workers)
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			task.isSurveyRunning = false
		})
	}
}

// surveyPage queues the work in the task's next page, and reports whether there was one. A failure leaves it to the next survey.
func (s *Scheduler) surveyPage(ctx context.Context, task *task) bool {
	s.mutex.Lock()
	next, isCurrent := task.survey.getNextRange(time.Now(), s.options.FullSurveyInterval), s.tasks[task.getKey()] == task
	s.mutex.Unlock()
	if next.isEmpty() || !isCurrent {
		return false
	}
	entries, covered, err := s.listEntries(ctx, task, next)
	if err != nil {
		s.options.Logger.Debug("list a placement's segments", "placement", task.Source.ID, "error", err)
		return false
	}
	found := summarizeLosses(s.assessEntries(ctx, task, entries, assessOptions{}).losses)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	task.spans.replaceRange(covered, len(entries), found)
	task.survey.recordRange(covered)
	return ctx.Err() == nil
}

// listEntries returns the first page of the task's entries in requested, and the range that it covers.
func (s *Scheduler) listEntries(ctx context.Context, task *task, requested sequenceRange) ([]catalog.IndexEntry, sequenceRange, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	limit := int(min(pageLength, requested.last-requested.after))
	page, err := s.options.Catalog.ListPlacementSegments(ctx, task.Source.ID, requested.after, limit)
	if err != nil {
		return nil, sequenceRange{}, err
	}
	for position, entry := range page.Entries {
		if entry.Sequence > requested.last {
			return page.Entries[:position], requested, nil
		}
	}
	if page.IsTruncated && len(page.Entries) > 0 {
		requested.last = page.Entries[len(page.Entries)-1].Sequence
	}
	return page.Entries, requested, nil
}
