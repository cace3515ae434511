package transfer

import (
	"sync/atomic"

	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/coding/segment"
)

const (
	// minBatchRows is the batch that a transfer with nothing in flight always gets.
	minBatchRows = 4
	// maxBatchRows gives each server messages of just under 256 KiB, the most that the transport writes at once.
	maxBatchRows = 255
	// A transfer divides its allowance into batchesPerAllowance batches, unless they would have fewer than
	// efficientBatchRows: the cost per message then outweighs the overlap, which other transfers provide.
	batchesPerAllowance = 3
	efficientBatchRows  = 48
	// From minOverlappingCount transfers on, each may wait for its one batch without leaving the link or the cores idle.
	// That batch has up to fullBatchRows, so an S3 part of 8 MiB takes two.
	minOverlappingCount = 4
	fullBatchRows       = 112
	// A transfer holds at most allowanceWindowCount times the bytes of the client's window, but may always hold two batches.
	// That keeps the link busy for most of a second, while one of its batches waits for a TCP retransmission.
	allowanceWindowCount = 20
)

// budget bounds the buffers of all transfers of one Engine.
//
// The methods in this file never block, because their bytes wait for a caller: a read's for its consumer, and a stream's
// for its producer. Waiting for those would deadlock when a write consumes a read, or when a caller stops. So a transfer
// that is refused waits for its own batches, and one that has none in flight overcommits the budget by minBatchRows.
// budget_queue.go and budget_full_batch.go have the reservations that wait.
type budget struct {
	window        *window.Window
	limitBytes    int64
	usedBytes     atomic.Int64
	peakBytes     atomic.Int64
	transferCount atomic.Int64
	queue         reservationQueue
	// backoffEnd is the time before which no transfer waits for a full batch.
	backoffEnd atomic.Int64
}

// hasOverlap reports whether so many transfers run that none needs short batches to keep its own pipeline full.
func (b *budget) hasOverlap() bool { return b.transferCount.Load() >= minOverlappingCount }

// getEqualPart returns one transfer's part of the limit.
func (b *budget) getEqualPart() int64 {
	return b.limitBytes / max(1, b.transferCount.Load())
}

// tryReserve reserves byteCount bytes if they fit under the limit.
func (b *budget) tryReserve(byteCount int64) bool {
	for {
		used := b.usedBytes.Load()
		if used+byteCount > b.limitBytes {
			return false
		}
		if b.usedBytes.CompareAndSwap(used, used+byteCount) {
			raiseMaximum(&b.peakBytes, used+byteCount)
			return true
		}
	}
}

// reserve reserves byteCount bytes, beyond the limit if necessary.
func (b *budget) reserve(byteCount int64) { raiseMaximum(&b.peakBytes, b.usedBytes.Add(byteCount)) }

func (b *budget) release(byteCount int64) {
	if b.usedBytes.Add(-byteCount); b.queue.waiterCount.Load() > 0 {
		b.grantReservations()
	}
}

// raiseMaximum sets maximum to value if that is larger.
func raiseMaximum(maximum *atomic.Int64, value int64) {
	for {
		current := maximum.Load()
		if value <= current || maximum.CompareAndSwap(current, value) {
			return
		}
	}
}

// planBatch returns the size of a transfer's next batch, at most maxRowCount rows of bytesPerRow, and the bytes that
// the transfer may hold with it. Both follow the memory limit and the client's link.
func (b *budget) planBatch(maxRowCount int, bytesPerRow int64) (rowCount int, allowance int64) {
	equalPart, estimate := b.getEqualPart(), b.window.GetEstimate()
	partRowCount, linkRowCount := int(equalPart/bytesPerRow), estimate.CallSize/segment.BlockSize
	efficientRowCount := efficientBatchRows
	if b.hasOverlap() {
		efficientRowCount = fullBatchRows
	}
	rowCount = min(maxRowCount, linkRowCount, max(minBatchRows, partRowCount/batchesPerAllowance, min(partRowCount, efficientRowCount)))
	return rowCount, min(equalPart, max(2*int64(linkRowCount)*bytesPerRow, allowanceWindowCount*estimate.Limit))
}

// reserveRows reserves a batch of at most maxRowCount rows of bytesPerRow for a transfer that holds
// heldBytes, and returns its row count. It returns 0 if there is no room.
func (b *budget) reserveRows(maxRowCount int, bytesPerRow, heldBytes int64, isIdle bool) int {
	rowCount, allowance := b.planBatch(maxRowCount, bytesPerRow)
	if isIdle {
		return b.tryReserveSomeRows(rowCount, bytesPerRow)
	}
	if byteCount := int64(rowCount) * bytesPerRow; heldBytes+byteCount > allowance || !b.tryReserve(byteCount) {
		return 0
	}
	return rowCount
}

// tryReserveSomeRows reserves as many of maxRowCount rows as fit, and returns their number. It reserves no part below minBatchRows.
func (b *budget) tryReserveSomeRows(maxRowCount int, bytesPerRow int64) int {
	rowCount := min(maxRowCount, max(minBatchRows, int((b.limitBytes-b.usedBytes.Load())/bytesPerRow)))
	if !b.tryReserve(int64(rowCount) * bytesPerRow) {
		return 0
	}
	return rowCount
}

// reserveSomeRows is tryReserveSomeRows, but overcommits the budget by minBatchRows if necessary.
func (b *budget) reserveSomeRows(maxRowCount int, bytesPerRow int64) int {
	rowCount := b.tryReserveSomeRows(maxRowCount, bytesPerRow)
	if rowCount == 0 {
		rowCount = min(maxRowCount, minBatchRows)
		b.reserve(int64(rowCount) * bytesPerRow)
	}
	return rowCount
}
