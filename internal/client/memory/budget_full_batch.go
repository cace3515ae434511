package memory

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// Full batches may use maxFullBatchEighths/8 of the limit. The rest is for the transfers that do not wait.
	maxFullBatchEighths = 7
	// After each fullBatchTimeout, a waiting transfer checks whether slow callers hold the memory. No transfer then waits for fullBatchBackoff.
	fullBatchTimeout = time.Second
	fullBatchBackoff = 10 * time.Second
	// While the servers set the pace, a transfer waits for up to maxFullBatchWait: smaller batches would cost their disks more seeks,
	// and so lengthen the queue. S3 clients give up after 30 s without a byte.
	maxFullBatchWait = 15 * time.Second
)

// CountReadBytes adds to the reserved bytes of reads that wait for the servers, and to those that are decoded and wait for a caller.
func (b *Budget) CountReadBytes(fetchingBytes, unconsumedBytes int64) {
	b.fetchingBytes.Add(fetchingBytes)
	b.unconsumedBytes.Add(unconsumedBytes)
}

// areCallersSlow reports whether the memory waits for callers, and not for the servers.
func (b *Budget) areCallersSlow() bool {
	isStalled := wait.GetMonotonicTime()-time.Duration(b.fullBatchGrantTime.Load()) >= fullBatchTimeout
	significantBytes := b.limitBytes / guaranteedDivisor
	return b.unconsumedBytes.Load() > significantBytes || isStalled && b.fetchingBytes.Load() < significantBytes
}

// WaitForFullBatch is for a long transfer with nothing in flight. If many transfers run, batches of their equal parts would
// multiply the messages, so each waits in order for the memory of a full batch of at most maxRowCount rows. It returns the
// reserved rows, or 0 if the transfer is to use its equal part.
func (b *Budget) WaitForFullBatch(ctx context.Context, maxRowCount int, bytesPerRow int64) int {
	fullRowCount := min(FullBatchRows, b.window.GetEstimate().CallSize/segment.BlockSize, int(b.limitBytes/bytesPerRow/minOverlappingCount))
	rowCount, partRowCount := min(maxRowCount, fullRowCount), max(MinBatchRows, int(b.GetEqualPart()/bytesPerRow))
	if partRowCount >= min(rowCount, fullRowCount/2) || wait.GetMonotonicTime() < time.Duration(b.backoffEnd.Load()) {
		return 0
	}
	signal := make(chan struct{}, 1)
	reservation := &Reservation{Kind: fullBatchReservation, ByteCount: int64(rowCount) * bytesPerRow, Signal: signal}
	b.Request(reservation, false)
	for deadline := wait.GetMonotonicTime() + maxFullBatchWait; !reservation.IsGranted() && wait.GetMonotonicTime() < deadline; {
		if wait.SleepUntilSignal(ctx, fullBatchTimeout, signal) != nil {
			break
		}
		if !reservation.IsGranted() && b.areCallersSlow() {
			b.backoffEnd.Store(int64(wait.GetMonotonicTime() + fullBatchBackoff))
			break
		}
	}
	if !reservation.IsGranted() {
		b.Withdraw(reservation)
		return 0
	}
	b.fullBatchGrantTime.Store(int64(wait.GetMonotonicTime()))
	// The bytes are now an ordinary part of usedBytes.
	b.queue.grantedBytes[fullBatchReservation].Add(-reservation.ByteCount)
	return rowCount
}
