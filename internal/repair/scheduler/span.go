package scheduler

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// maxSpanCount is the number of spans of one task above which the survey merges neighbors. A round takes one page off
// a span, so long spans cost nothing.
const maxSpanCount = 256

// sequenceRange is the sequence numbers above after, up to and including last.
type sequenceRange struct{ after, last uint64 }

func (r sequenceRange) isEmpty() bool { return r.last <= r.after }

func (r sequenceRange) intersect(other sequenceRange) sequenceRange {
	return sequenceRange{max(r.after, other.after), min(r.last, other.last)}
}

// span summarizes the segments of a range that need work.
type span struct {
	sequenceRange
	segmentCount int64
	// remainingBytes sums the missing shares.
	remainingBytes int64
	// margin is the lowest rank - k.
	margin int
	// maxMissingCount is the highest loss.missingCount.
	maxMissingCount int
	// spareEntryCount is the number of index entries by which the survey may extend the span within one page.
	spareEntryCount int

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
	total := &span{sequenceRange: sequenceRange{losses[0].Sequence - 1, losses[len(losses)-1].Sequence}, margin: losses[0].Margin}
	for _, loss := range losses {
		total.addCounts(&span{
			segmentCount: 1, remainingBytes: int64(loss.Targets.Union(loss.appending).Count()) * loss.GetByteCount(),
			margin: loss.Margin, maxMissingCount: loss.missingCount,
		})
	}
	return total
}

func (s *span) addCounts(other *span) {
	s.segmentCount += other.segmentCount
	s.remainingBytes += other.remainingBytes
	s.margin, s.maxMissingCount = min(s.margin, other.margin), max(s.maxMissingCount, other.maxMissingCount)
}

// selectRange returns the part of the span in part, with counts in proportion to its length.
func (s *span) selectRange(part sequenceRange) *span {
	selected, fraction := *s, float64(part.last-part.after)/float64(s.last-s.after)
	selected.sequenceRange, selected.spareEntryCount = part, 0
	selected.segmentCount = max(1, int64(fraction*float64(s.segmentCount)))
	selected.remainingBytes = int64(fraction * float64(s.remainingBytes))
	return &selected
}

// spanQueue holds the queued work of one task, in no order.
type spanQueue []*span

// removeRange removes the parts of the spans that are in removed.
func (q *spanQueue) removeRange(removed sequenceRange) {
	var remainders []*span
	*q = slices.DeleteFunc(*q, func(queued *span) bool {
		if queued.intersect(removed).isEmpty() {
			return false
		}
		for _, part := range []sequenceRange{{queued.after, removed.after}, {removed.last, queued.last}} {
			if !part.isEmpty() {
				remainders = append(remainders, queued.selectRange(part))
			}
		}
		return true
	})
	*q = append(*q, remainders...)
}

// replaceRange records that found, which may be nil, is all the work among the entryCount index entries in surveyed.
// Neighbors within one page merge, so that the segments of many survey steps form one batch.
func (q *spanQueue) replaceRange(surveyed sequenceRange, entryCount int, found *span) {
	q.removeRange(surveyed)
	var previous *span
	for _, queued := range *q {
		if queued.last <= surveyed.after && (previous == nil || queued.last > previous.last) {
			previous = queued
		}
	}
	if previous != nil {
		previous.spareEntryCount -= entryCount
	}
	switch {
	case found == nil:
	case previous != nil && previous.spareEntryCount >= 0 && previous.failureCount == 0:
		previous.last = found.last
		previous.addCounts(found)
	default:
		found.spareEntryCount = pageLength - entryCount
		*q = append(*q, found)
	}
	// A step adds two spans at most: found, and the second part of one that it divides.
	for range min(2, len(*q)-maxSpanCount) {
		q.mergeClosestNeighbors()
	}
}

// mergeClosestNeighbors merges the two neighbors whose margins differ least, and among those the least urgent.
// Failed spans stay apart, so that one unrecoverable segment does not delay the retries of others.
func (q *spanQueue) mergeClosestNeighbors() {
	spans := *q
	slices.SortFunc(spans, func(a, b *span) int { return cmp.Compare(a.after, b.after) })
	best, bestDifference, bestMargin := 0, math.MaxInt, 0
	for position := 1; position < len(spans); position++ {
		first, second := spans[position-1], spans[position]
		margin := min(first.margin, second.margin)
		difference := max(first.margin, second.margin) - margin
		if first.failureCount+second.failureCount == 0 && (difference < bestDifference || difference == bestDifference && margin > bestMargin) {
			best, bestDifference, bestMargin = position, difference, margin
		}
	}
	if best > 0 {
		spans[best-1].last = max(spans[best-1].last, spans[best].last)
		spans[best-1].addCounts(spans[best])
		*q = slices.Delete(spans, best, best+1)
	}
}
