package window

import (
	"slices"
	"time"
)

// A round samples from minSampleCount to maxSampleCount calls.
const (
	minSampleCount = 3
	maxSampleCount = 32
)

// round selects the calls whose transit times make one measurement. Only calls that are sent after its start
// qualify, so that it sees the effect of the previous round's decision.
type round struct {
	id        uint32
	startTime time.Duration
	// startDeliveredBytes is the window's count of delivered bytes at startTime.
	startDeliveredBytes int64
	// sentBytes counts this round's calls, and selectedBytes is its value at the last selected one.
	sentBytes, selectedBytes, peakBytes int64
	selectedCount                       int
	isSelectionClosed, isLimited        bool
	// selectionTime is when the last call was selected, and timeoutCount counts the round timeouts since.
	selectionTime              time.Duration
	timeoutCount               int
	transitTimes, serviceTimes []time.Duration
}

// selectCall reports whether the next call, of size bytes, is sampled. While the window is full, the samples spread over limit bytes.
func (r *round) selectCall(size, limit int64) bool {
	r.sentBytes += size
	if r.isSelectionClosed || r.isLimited && r.sentBytes-r.selectedBytes < limit/maxSampleCount {
		return false
	}
	r.selectedBytes = r.sentBytes
	r.selectedCount++
	r.isSelectionClosed = r.selectedCount == maxSampleCount || r.selectedCount >= minSampleCount && r.sentBytes >= limit
	return true
}

// recordSample adds the transit time of a selected call, which is 0 if unknown. The round is complete as soon
// as half of the calls have ended, so a minority of silent servers delays nothing.
func (r *round) recordSample(transitTime, latency time.Duration) (isComplete bool) {
	if transitTime > 0 {
		r.transitTimes, r.serviceTimes = append(r.transitTimes, transitTime), append(r.serviceTimes, max(latency-transitTime, 0))
	} else if r.selectedCount--; r.selectedCount < minSampleCount {
		r.isSelectionClosed = false
	}
	return r.isSelectionClosed && 2*len(r.transitTimes) >= r.selectedCount
}

// getMedian returns the median over the selected calls, given the values of those that ended first.
func (r *round) getMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[(r.selectedCount-1)/2]
}
