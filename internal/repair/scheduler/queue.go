package scheduler

import (
	"cmp"
	"slices"
	"time"
)

const (
	// stuckFailureCount is the number of rounds without progress after which a span yields to all others.
	stuckFailureCount = 3

	minRetryDelay = 200 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// listActiveSpans returns the queued spans that workers may claim.
func (t *task) listActiveSpans() spanQueue {
	if t.isSuspended {
		return nil
	}
	return t.spans
}

func (s *Scheduler) countQueuedTasks() int {
	count := 0
	for _, task := range s.tasks {
		if len(task.listActiveSpans()) > 0 || len(task.claims) > 0 {
			count++
		}
	}
	return count
}

// claimSpan takes the most urgent span that may start now out of the queue, and returns its round, or nil if there is none.
func (s *Scheduler) claimSpan() *round {
	now := time.Now()
	if now.Before(s.holdEnd) || s.getLimits().Paused {
		return nil
	}
	var owner *task
	var best *span
	for _, task := range s.tasks {
		for _, candidate := range task.listActiveSpans() {
			if !task.hasWorker && !now.Before(candidate.retryAt) && !task.isClaimed(candidate) && (best == nil || comparePriority(candidate, best) < 0) {
				owner, best = task, candidate
			}
		}
	}
	if best == nil {
		return nil
	}
	owner.spans = slices.DeleteFunc(owner.spans, func(queued *span) bool { return queued == best })
	owner.claims, owner.hasWorker = append(owner.claims, best), true
	return &round{task: owner, claim: best, failureCount: best.failureCount, startTime: now}
}

// isClaimed reports whether a round covers a part of queued, which a survey that restarted has queued again.
func (t *task) isClaimed(queued *span) bool {
	return slices.ContainsFunc(t.claims, func(claim *span) bool { return !claim.intersect(queued.sequenceRange).isEmpty() })
}

func comparePriority(a, b *span) int {
	if a.failureCount >= stuckFailureCount || b.failureCount >= stuckFailureCount {
		return cmp.Or(cmp.Compare(min(a.failureCount, stuckFailureCount), min(b.failureCount, stuckFailureCount)), a.retryAt.Compare(b.retryAt))
	}
	return cmp.Or(cmp.Compare(a.margin, b.margin), cmp.Compare(a.after, b.after))
}

// getLowestQueuedMargin returns the lowest margin of the task's queued spans that are not stuck, or limit if that is lower.
func (s *Scheduler) getLowestQueuedMargin(limit int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, task := range s.tasks {
		for _, queued := range task.listActiveSpans() {
			if queued.failureCount == 0 {
				limit = min(limit, queued.margin)
			}
		}
	}
	return limit
}

// narrowClaim reduces the round's claim to probed, the work in its first page, and queues the part after coveredSequence.
func (s *Scheduler) narrowClaim(r *round, coveredSequence uint64, probed *span) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	claimed, rest := r.claim, *r.claim
	claimed.last, claimed.segmentCount, claimed.remainingBytes, claimed.maxMissingCount = coveredSequence, 0, 0, 0
	if probed != nil {
		claimed.margin = probed.margin
		claimed.addCounts(probed)
	}
	if rest.after = coveredSequence; !rest.isEmpty() {
		rest.segmentCount, rest.remainingBytes = max(1, rest.segmentCount-claimed.segmentCount), max(0, rest.remainingBytes-claimed.remainingBytes)
		r.task.spans = append(r.task.spans, &rest)
	}
}

// releaseSpan ends the round's claim and queues remaining, unless that is nil. A non-nil failure delays its next round.
func (s *Scheduler) releaseSpan(r *round, remaining *span, failure error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	task, failureCount := r.task, r.failureCount
	task.claims = slices.DeleteFunc(task.claims, func(claim *span) bool { return claim == r.claim })
	// A survey that restarted during the round may have queued the same segments.
	if remaining == nil || slices.ContainsFunc(task.spans, func(queued *span) bool {
		return queued.intersect(remaining.sequenceRange) == remaining.sequenceRange
	}) {
		return
	}
	if failure != nil {
		remaining.failureCount, remaining.failure = failureCount+1, failure
		remaining.retryAt = time.Now().Add(min(maxRetryDelay, minRetryDelay<<min(failureCount, 8)))
	}
	task.spans = append(task.spans, remaining)
}
