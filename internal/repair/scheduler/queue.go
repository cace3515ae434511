package scheduler

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// pageLength is the number of index entries that one survey step or one round covers.
	pageLength = catalog.MaxSegmentBatchSize
	// stuckFailureCount is the number of rounds without progress after which a span yields to all others.
	stuckFailureCount = 3
	// catalogTimeout limits one catalog request.
	catalogTimeout = 10 * time.Second

	minRetryDelay = 200 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// span summarizes the segments between two sequence numbers that need work.
type span struct {
	firstSequence, lastSequence uint64
	segmentCount                int64
	// remainingBytes sums the missing shares.
	remainingBytes int64
	// margin is the lowest rank - k.
	margin int

	// failureCount counts the rounds since the last that made progress. failure is the cause of the last.
	failureCount int
	failure      error
	retryAt      time.Time
}

// summarizeLosses returns the span of losses, which are in ascending order of sequence, or nil if there are none.
func summarizeLosses(losses []loss) *span {
	if len(losses) == 0 {
		return nil
	}
	total := &span{firstSequence: losses[0].entry.Sequence, lastSequence: losses[len(losses)-1].entry.Sequence, margin: losses[0].margin}
	for _, loss := range losses {
		total.addCounts(&span{segmentCount: 1, remainingBytes: int64(loss.targets.Count()) * loss.entry.ShareLength, margin: loss.margin})
	}
	return total
}

func (s *span) addCounts(other *span) {
	s.segmentCount += other.segmentCount
	s.remainingBytes += other.remainingBytes
	s.margin = min(s.margin, other.margin)
}

func (s *span) overlaps(other *span) bool {
	return s.firstSequence <= other.lastSequence && other.firstSequence <= s.lastSequence
}

// replaceSpans records that found, which may be nil, is all the work in (afterSequence, lastSequence].
// Small neighbors merge, so that the segments of many survey steps form one batch.
func (t *task) replaceSpans(afterSequence, lastSequence uint64, found *span) {
	t.spans = slices.DeleteFunc(t.spans, func(queued *span) bool {
		if queued.firstSequence > afterSequence {
			queued.firstSequence = max(queued.firstSequence, lastSequence+1)
		}
		return queued.firstSequence > queued.lastSequence
	})
	if found == nil {
		return
	}
	if len(t.spans) > 0 {
		previous := t.spans[len(t.spans)-1]
		if previous.lastSequence < found.firstSequence && previous.segmentCount+found.segmentCount <= pageLength && previous.failureCount == 0 {
			previous.lastSequence = found.lastSequence
			previous.addCounts(found)
			return
		}
	}
	t.spans = append(t.spans, found)
}

// listEntries returns the task's entries in (afterSequence, lastSequence], at most one page, and the sequence that they cover.
func (s *Scheduler) listEntries(ctx context.Context, task *task, afterSequence, lastSequence uint64) ([]catalog.IndexEntry, uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	page, err := s.options.Catalog.ListPlacementSegments(ctx, task.source.ID, afterSequence, int(min(pageLength, lastSequence-afterSequence)))
	if err != nil {
		return nil, 0, err
	}
	for position, entry := range page.Entries {
		if entry.Sequence > lastSequence {
			return page.Entries[:position], lastSequence, nil
		}
	}
	if page.IsTruncated && len(page.Entries) > 0 {
		lastSequence = page.Entries[len(page.Entries)-1].Sequence
	}
	return page.Entries, lastSequence, nil
}

// surveyTask queues the work among the settled entries that the survey has not covered. A failure leaves the rest to the next call.
func (s *Scheduler) surveyTask(ctx context.Context, task *task) {
	s.mutex.Lock()
	if now := time.Now(); task.needsRestart || now.After(task.nextRestartAt) {
		task.cursor, task.needsRestart, task.nextRestartAt = 0, false, now.Add(wait.ApplyJitter(s.options.FullSurveyInterval))
	}
	cursor, settledSequence := task.cursor, task.settledSequence
	s.mutex.Unlock()
	for cursor < settledSequence {
		entries, coveredSequence, err := s.listEntries(ctx, task, cursor, settledSequence)
		if err != nil {
			s.options.Logger.Debug("list a placement's segments", "placement", task.source.ID, "error", err)
			return
		}
		found := summarizeLosses(s.assessEntries(ctx, task, entries, false).losses)
		s.mutex.Lock()
		task.replaceSpans(cursor, coveredSequence, found)
		cursor, task.cursor = coveredSequence, coveredSequence
		s.mutex.Unlock()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	task.isSurveyComplete = true
}

func (s *Scheduler) countQueuedTasks() int {
	count := 0
	for _, task := range s.tasks {
		if len(task.spans) > 0 || task.claimed != nil {
			count++
		}
	}
	return count
}

// claimSpan takes the most urgent span that may start now out of the queue. It returns a nil task if there is none.
func (s *Scheduler) claimSpan() (*task, span) {
	now := time.Now()
	if now.Before(s.holdEnd) || s.getLimits().Paused {
		return nil, span{}
	}
	var owner *task
	var best *span
	for _, task := range s.tasks {
		for _, candidate := range task.spans {
			if task.claimed == nil && !now.Before(candidate.retryAt) && (best == nil || compareUrgency(candidate, best) < 0) {
				owner, best = task, candidate
			}
		}
	}
	if best == nil {
		return nil, span{}
	}
	owner.spans = slices.DeleteFunc(owner.spans, func(queued *span) bool { return queued == best })
	owner.claimed = best
	return owner, *best
}

func compareUrgency(a, b *span) int {
	if a.failureCount >= stuckFailureCount || b.failureCount >= stuckFailureCount {
		return cmp.Or(cmp.Compare(min(a.failureCount, stuckFailureCount), min(b.failureCount, stuckFailureCount)), a.retryAt.Compare(b.retryAt))
	}
	return cmp.Or(cmp.Compare(a.margin, b.margin), cmp.Compare(a.firstSequence, b.firstSequence))
}

// getLowestQueuedMargin returns the lowest margin of the task's queued spans that are not stuck, or limit if that is lower.
func (s *Scheduler) getLowestQueuedMargin(limit int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, task := range s.tasks {
		for _, queued := range task.spans {
			if queued.failureCount == 0 {
				limit = min(limit, queued.margin)
			}
		}
	}
	return limit
}

// narrowClaim reduces the task's claim to probed, the work in its first page, and queues the part after coveredSequence.
func (s *Scheduler) narrowClaim(task *task, coveredSequence uint64, probed *span) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	claimed, rest := task.claimed, *task.claimed
	claimed.lastSequence, claimed.segmentCount, claimed.remainingBytes = coveredSequence, 0, 0
	if probed != nil {
		claimed.segmentCount, claimed.remainingBytes, claimed.margin = probed.segmentCount, probed.remainingBytes, probed.margin
	}
	if coveredSequence < rest.lastSequence {
		rest.firstSequence = coveredSequence + 1
		rest.segmentCount, rest.remainingBytes = max(1, rest.segmentCount-claimed.segmentCount), max(0, rest.remainingBytes-claimed.remainingBytes)
		task.spans = append(task.spans, &rest)
	}
}

// releaseSpan ends the task's claim and queues remaining, unless that is nil. A non-nil failure delays its next round.
func (s *Scheduler) releaseSpan(task *task, remaining *span, failure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	failureCount := task.claimed.failureCount
	task.claimed = nil
	// A survey that restarted during the round may have queued the same segments.
	if remaining == nil || slices.ContainsFunc(task.spans, func(queued *span) bool {
		return queued.firstSequence <= remaining.firstSequence && remaining.lastSequence <= queued.lastSequence
	}) {
		return
	}
	if failure != nil {
		remaining.failureCount, remaining.failure = failureCount+1, failure
		remaining.retryAt = time.Now().Add(min(maxRetryDelay, minRetryDelay<<min(failureCount, 8)))
	}
	task.spans = append(task.spans, remaining)
}
