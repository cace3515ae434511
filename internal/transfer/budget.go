package transfer

import (
	"sync/atomic"

	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/segment"
)

const (
	// minBatchRows is the batch that a transfer with nothing in flight always gets.
	minBatchRows = 4
	// maxBatchRows gives each server messages of just under 256 KiB, the most that the transport writes at once.
	maxBatchRows = 255
	// A transfer divides its window into batchesPerWindow batches, unless they would have fewer than
	// efficientBatchRows: the cost per message then outweighs the overlap, which other transfers provide.
	batchesPerWindow   = 3
	efficientBatchRows = 48
	// A transfer holds at most linkWindowCount times the bytes of the client's window, but may always hold two batches.
	linkWindowCount = 6
)

// budget bounds the buffers of all transfers of one Engine.
//
// It never blocks. A transfer that is refused waits for its own batches, and one that has none in
// flight overdraws the budget by a batch of minBatchRows. No transfer therefore waits for another,
// which would deadlock when a write consumes a read, or when a caller stops consuming.
type budget struct {
	window        *window.Window
	limitBytes    int64
	usedBytes     atomic.Int64
	peakBytes     atomic.Int64
	transferCount atomic.Int64
}

// getWindow returns the bytes that one transfer may hold: an equal part of the limit.
func (b *budget) getWindow() int64 {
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

func (b *budget) release(byteCount int64) { b.usedBytes.Add(-byteCount) }

// raiseMaximum sets maximum to value if that is larger.
func raiseMaximum(maximum *atomic.Int64, value int64) {
	for {
		current := maximum.Load()
		if value <= current || maximum.CompareAndSwap(current, value) {
			return
		}
	}
}

// reserveRows reserves a batch of at most maxRowCount rows of bytesPerRow for a transfer that holds
// heldBytes, and returns its row count. It returns 0 if there is no room, unless isIdle is set.
func (b *budget) reserveRows(maxRowCount int, bytesPerRow, heldBytes int64, isIdle bool) int {
	window, estimate := b.getWindow(), b.window.GetEstimate()
	windowRowCount, linkRowCount := int(window/bytesPerRow), estimate.GetCallSize()/segment.BlockSize
	rowCount := min(maxRowCount, linkRowCount, max(minBatchRows, windowRowCount/batchesPerWindow, min(windowRowCount, efficientBatchRows)))
	window = min(window, max(2*int64(linkRowCount)*bytesPerRow, linkWindowCount*estimate.Limit))
	if isIdle {
		rowCount = min(rowCount, int((b.limitBytes-b.usedBytes.Load())/bytesPerRow))
	}
	byteCount := int64(rowCount) * bytesPerRow
	if rowCount >= min(maxRowCount, minBatchRows) && heldBytes+byteCount <= window && b.tryReserve(byteCount) {
		return rowCount
	}
	if !isIdle {
		return 0
	}
	rowCount = min(maxRowCount, minBatchRows)
	b.reserve(int64(rowCount) * bytesPerRow)
	return rowCount
}
