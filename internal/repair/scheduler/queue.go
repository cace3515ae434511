package scheduler

import (
	"cmp"
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

const (
	// spanLength is the number of consecutive sequence numbers that one span covers at most: one page of the index.
	spanLength = catalog.MaxSegmentBatchSize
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

func getSpanIndex(sequence uint64) uint64 { return sequence / spanLength }

// addSpan queues added, which must lie within one span index.
func (t *task) addSpan(added span) {
	index := getSpanIndex(added.firstSequence)
	queued := t.spans[index]
	if queued == nil {
		t.spans[index] = &added
		return
	}
	if added.firstSequence > queued.lastSequence || added.lastSequence < queued.firstSequence {
		queued.segmentCount += added.segmentCount
		queued.remainingBytes += added.remainingBytes
	} else {
		queued.segmentCount = max(queued.segmentCount, added.segmentCount)
		queued.remainingBytes = max(queued.remainingBytes, added.remainingBytes)
	}
	queued.firstSequence = min(queued.firstSequence, added.firstSequence)
	queued.lastSequence = max(queued.lastSequence, added.lastSequence)
	queued.margin = min(queued.margin, added.margin)
	if added.failureCount > queued.failureCount {
		queued.failureCount, queued.failure, queued.retryAt = added.failureCount, added.failure, added.retryAt
	}
}

// summarizeLosses returns one span for each span index of losses, which are in ascending order of sequence.
func summarizeLosses(losses []loss) []span {
	var spans []span
	for _, loss := range losses {
		sequence := loss.entry.Sequence
		if len(spans) == 0 || getSpanIndex(spans[len(spans)-1].firstSequence) != getSpanIndex(sequence) {
			spans = append(spans, span{firstSequence: sequence, margin: loss.margin})
		}
		last := &spans[len(spans)-1]
		last.lastSequence, last.margin = sequence, min(last.margin, loss.margin)
		last.segmentCount++
		last.remainingBytes += int64(loss.targets.Count()) * loss.entry.ShareLength
	}
	return spans
}

// listEntries returns the task's entries in (afterSequence, lastSequence], at most one page, and the sequence that they cover.
func (s *Scheduler) listEntries(ctx context.Context, task *task, afterSequence, lastSequence uint64) ([]catalog.IndexEntry, uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	page, err := s.options.Catalog.ListPlacementSegments(ctx, task.source.ID, afterSequence, int(min(spanLength, lastSequence-afterSequence)))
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
	if task.needsRestart {
		task.cursor, task.needsRestart = 0, false
	}
	cursor, settledSequence := task.cursor, task.settledSequence
	s.mutex.Unlock()
	for cursor < settledSequence {
		entries, coveredSequence, err := s.listEntries(ctx, task, cursor, settledSequence)
		if err != nil {
			s.options.Logger.Debug("list a placement's segments", "placement", task.source.ID, "error", err)
			return
		}
		spans := summarizeLosses(s.assessEntries(ctx, task, entries, false).losses)
		s.mutex.Lock()
		for _, span := range spans {
			task.addSpan(span)
		}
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
	delete(owner.spans, getSpanIndex(best.firstSequence))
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

// releaseSpan ends the task's claim and queues remaining. A non-nil failure delays its next round.
func (s *Scheduler) releaseSpan(task *task, remaining []span, failure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, span := range remaining {
		if failure != nil {
			span.failureCount, span.failure = task.claimed.failureCount+1, failure
			span.retryAt = time.Now().Add(min(maxRetryDelay, minRetryDelay<<min(task.claimed.failureCount, 8)))
		}
		task.addSpan(span)
	}
	task.claimed = nil
}
