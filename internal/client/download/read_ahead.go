package download

import (
	"time"

	"github.com/tinmoor/coset/internal/client/memory"
	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/coding/segment"
)

const (
	// An eager range of at most memory.SingleBatchBytes is one batch. A longer one has at most maxEagerBatchCount after its first.
	maxEagerBatchCount = 4
	// firstBatchDuration is how long the first batch of a long range occupies the link, and so delays the first byte.
	firstBatchDuration = 2 * time.Millisecond
	// maxPrefetchBytes is the most that a Reader requests before a lookup has confirmed its version.
	maxPrefetchBytes = 8 << 20
	// The batches within the first maxUrgentBytes of a range are urgent, unless the caller has started and has others before them.
	maxUrgentBytes = maxFirstBytes + 64<<10

	// Beyond slowStartBytes, or longSlowStartBytes on a long round trip, each consumed byte adds
	// lateGrowthFactor more bytes of read-ahead.
	slowStartBytes     = 2 << 20
	longSlowStartBytes = 6 << 20
	lateGrowthFactor   = 8
	// The read-ahead is refilled once one of stepsPerTarget parts of it has been consumed.
	stepsPerTarget = 6
	// From longRoundTrip on, a round trip costs more than fetching a batch in vain.
	longRoundTrip = 3 * time.Millisecond
)

// readAhead decides how much of a range to request. It does no I/O.
type readAhead struct {
	length, consumedBytes, scheduledBytes int64
	// firstBytes is the first request of a range that may be abandoned, if round trips are long.
	firstBytes int64
	// isEager says that the caller will consume the whole range.
	isEager bool
	// hasOverlap is memory.Budget.HasOverlap.
	hasOverlap bool
}

// getBatchBytes returns the most file bytes to request next, or 0 if the read-ahead is used up.
func (a readAhead) getBatchBytes(link window.Estimate, rowSize int64) int64 {
	// Each batch costs a message per server, so they are few.
	maxBytes := max(memory.SingleBatchBytes, a.length/maxEagerBatchCount)
	if a.isEager && a.hasOverlap && a.length > maxEagerBatchCount*memory.SingleBatchBytes {
		return max(maxBytes, memory.FullBatchRows*rowSize)
	}
	if a.isEager && (a.length <= memory.SingleBatchBytes || a.scheduledBytes > 0) {
		return maxBytes
	}
	if a.isEager {
		return min(maxBytes, max(memory.MinBatchRows*rowSize, int64(link.BytesPerSecond*firstBatchDuration.Seconds())))
	}
	target := a.getTarget(link, rowSize)
	room := target - (a.scheduledBytes - a.consumedBytes)
	step := max(memory.MinBatchRows*rowSize, target/stepsPerTarget)
	if room < step {
		return 0
	}
	// After the first, batches are short enough that some are in flight while the caller consumes another.
	if a.consumedBytes > slowStartBytes {
		room = step
	} else if a.scheduledBytes > 0 {
		room = min(room, max(step, target/2))
	}
	// A short remainder is not worth a round trip.
	if remainingBytes := a.length - a.scheduledBytes; remainingBytes < room+memory.MinBatchRows*rowSize {
		return remainingBytes
	}
	return min(room, maxBytes)
}

// getTarget returns how far a range that may be abandoned is requested ahead of its consumer. What has been requested
// doubles in each round trip, or grows 2.5 times from firstBytes if round trips are long and the link would be
// idle during them. It never exceeds link.Limit, two to three windows, which keep the link busy.
func (a readAhead) getTarget(link window.Estimate, rowSize int64) int64 {
	minBytes := memory.MinBatchRows * rowSize
	target, lateBytes := max(minBytes, a.consumedBytes), a.consumedBytes-slowStartBytes
	if (link.RoundTrip == 0 || link.RoundTrip >= longRoundTrip) && link.Limit >= 4*minBytes {
		// Bytes beyond link.Limit would take a second round trip anyway. It counts share bytes, 4/3 per file byte.
		firstBytes := min(a.firstBytes, link.Limit*3/4)
		target, lateBytes = max(firstBytes-a.consumedBytes, getEarlyReadAhead(a.consumedBytes)), a.consumedBytes-longSlowStartBytes
	}
	target += lateGrowthFactor * max(0, lateBytes)
	// With fewer than three batches, the link would idle while the first waits for its last share.
	return min(target, max(3*minBytes, link.Limit))
}

// getEarlyReadAhead returns the read-ahead after consumedBytes of an open-ended range, on a long round trip.
func getEarlyReadAhead(consumedBytes int64) int64 { return max(minFirstBytes, consumedBytes*3/2) }

// alignRowCount shortens a batch that does not end its range to the end of a run, which then needs one verification.
func alignRowCount(firstRow, rowCount int64) int64 {
	if rowCount < 2*segment.MaxRunRows {
		return rowCount
	}
	return rowCount - (firstRow+rowCount)%segment.MaxRunRows
}
