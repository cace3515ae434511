package transfer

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

// waitForFullBatch is for a long transfer with nothing in flight. If many transfers run, batches of their equal parts would
// multiply the messages, so each waits in order for the memory of a full batch of at most maxRowCount rows. It returns the
// reserved rows, or 0 if the transfer is to use its equal part.
func (b *budget) waitForFullBatch(ctx context.Context, maxRowCount int, bytesPerRow int64) int {
	fullRowCount := min(fullBatchRows, b.window.GetEstimate().CallSize/segment.BlockSize, int(b.limitBytes/bytesPerRow/minOverlappingCount))
	rowCount, partRowCount := min(maxRowCount, fullRowCount), max(minBatchRows, int(b.getEqualPart()/bytesPerRow))
	if partRowCount >= min(rowCount, fullRowCount/2) || wait.GetMonotonicTime() < time.Duration(b.backoffEnd.Load()) {
		return 0
	}
	signal := make(chan struct{}, 1)
	memory := &reservation{kind: fullBatchReservation, byteCount: int64(rowCount) * bytesPerRow, signal: signal}
	if b.request(memory, false); !memory.isGranted.Load() {
		if wait.SleepUntilSignal(ctx, fullBatchTimeout, signal) == nil && !memory.isGranted.Load() {
			b.backoffEnd.Store(int64(wait.GetMonotonicTime() + fullBatchBackoff))
		}
		if !memory.isGranted.Load() {
			b.withdraw(memory)
			return 0
		}
	}
	// The bytes are now an ordinary part of usedBytes.
	b.queue.grantedBytes[fullBatchReservation].Add(-memory.byteCount)
	return rowCount
}
