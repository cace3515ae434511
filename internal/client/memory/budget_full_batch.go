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
	// A wait of fullBatchTimeout suggests that slow callers hold the memory. No transfer then waits for fullBatchBackoff.
	fullBatchTimeout = time.Second
	fullBatchBackoff = 10 * time.Second
)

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
	if b.Request(reservation, false); !reservation.IsGranted() {
		if wait.SleepUntilSignal(ctx, fullBatchTimeout, signal) == nil && !reservation.IsGranted() {
			b.backoffEnd.Store(int64(wait.GetMonotonicTime() + fullBatchBackoff))
		}
		if !reservation.IsGranted() {
			b.Withdraw(reservation)
			return 0
		}
	}
	// The bytes are now an ordinary part of usedBytes.
	b.queue.grantedBytes[fullBatchReservation].Add(-reservation.ByteCount)
	return rowCount
}
