// Package memory bounds the buffers of the uploads and downloads of one client, and sizes their batches.
package memory

import (
	"sync/atomic"

	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// MinBatchRows is the batch that a transfer with nothing in flight always gets.
	MinBatchRows = 4
	// MaxBatchRows gives each server messages of just under 256 KiB, the most that the transport writes at once.
	MaxBatchRows = 255
	// SingleBatchBytes is the length up to which a transfer never waits for the memory of a full batch.
	SingleBatchBytes = 1 << 20
	// A transfer divides its allowance into batchesPerAllowance batches, unless they would have fewer than
	// efficientBatchRows: the cost per message then outweighs the overlap, which other transfers provide.
	batchesPerAllowance = 3
	efficientBatchRows  = 48
	// From minOverlappingCount transfers on, each may wait for its one batch without leaving the link or the cores idle.
	// That batch has up to FullBatchRows, so an S3 part of 8 MiB costs each server one message, and at most one seek.
	minOverlappingCount = 4
	FullBatchRows       = 208
	// A transfer holds at most allowanceWindowCount times the bytes of the client's window, but may always hold two batches.
	// That keeps the link busy for most of a second, while one of its batches waits for a TCP retransmission.
	allowanceWindowCount = 20
	maxSharingCount      = 128
	// maxOvercommitBytes bounds the shares and the plaintext of a read's smallest batch.
	maxOvercommitBytes = 400 << 10
)

// Budget bounds the buffers of all transfers of one client. It is safe for concurrent use.
//
// The methods in this file never block, because their bytes wait for a caller: a read's for its consumer, and a stream's
// for its producer. Waiting for those would deadlock when a write consumes a read, or when a caller stops. So a transfer
// that is refused waits for its own batches, and one that has none in flight overcommits the budget by MinBatchRows.
// budget_queue.go and budget_full_batch.go have the reservations that wait.
type Budget struct {
	window        *window.Window
	limitBytes    int64
	usedBytes     atomic.Int64
	peakBytes     atomic.Int64
	transferCount atomic.Int64
	queue         reservationQueue
	// earlyBytes counts the pieces that wait for earlier parts; see TryAddEarlyBytes.
	earlyBytes, earlyRefusalTime atomic.Int64
	pieceTransferCount           atomic.Int64
	// backoffEnd is the time before which no transfer waits for a full batch.
	backoffEnd atomic.Int64
	// fullBatchGrantTime is when a transfer last got one.
	fullBatchGrantTime atomic.Int64
	// See CountReadBytes.
	fetchingBytes, unconsumedBytes atomic.Int64
}

// NewBudget returns a Budget of limitBytes, whose batch sizes follow the estimates of link.
func NewBudget(limitBytes int64, link *window.Window) *Budget {
	return &Budget{window: link, limitBytes: limitBytes}
}

// GetUsedBytes returns the reserved bytes.
func (b *Budget) GetUsedBytes() int64 { return b.usedBytes.Load() }

// GetPeakBytes returns the maximum of GetUsedBytes so far.
func (b *Budget) GetPeakBytes() int64 { return b.peakBytes.Load() }

// AddTransfer counts a transfer among those that divide the limit, until RemoveTransfer.
func (b *Budget) AddTransfer() { b.transferCount.Add(1) }

// RemoveTransfer reverses one AddTransfer.
func (b *Budget) RemoveTransfer() { b.transferCount.Add(-1) }

// GetTransferCount returns the number of transfers in progress.
func (b *Budget) GetTransferCount() int64 { return b.transferCount.Load() }

// CountWaiters returns the number of reservations that wait.
func (b *Budget) CountWaiters() int { return int(b.queue.waiterCount.Load()) }

// GetOvercommitSlotCount returns how many of a read's smallest batches may be fetched beyond the limit at a time.
func (b *Budget) GetOvercommitSlotCount() int64 {
	return max(minOverlappingCount, b.limitBytes/guaranteedDivisor/maxOvercommitBytes)
}

// HasOverlap reports whether so many transfers run that none needs short batches to keep its own pipeline full.
func (b *Budget) HasOverlap() bool { return b.transferCount.Load() >= minOverlappingCount }

// GetEqualPart returns one transfer's part of the limit. Smaller parts than that of maxSharingCount transfers would only multiply the messages.
func (b *Budget) GetEqualPart() int64 {
	return b.limitBytes / min(max(1, b.transferCount.Load()), maxSharingCount)
}

// TryReserve reserves byteCount bytes if they fit under the limit.
func (b *Budget) TryReserve(byteCount int64) bool {
	for {
		used := b.usedBytes.Load()
		if used+byteCount > b.limitBytes {
			return false
		}
		if b.usedBytes.CompareAndSwap(used, used+byteCount) {
			wait.RaiseMaximum(&b.peakBytes, used+byteCount)
			return true
		}
	}
}

// Reserve reserves byteCount bytes, beyond the limit if necessary.
func (b *Budget) Reserve(byteCount int64) {
	wait.RaiseMaximum(&b.peakBytes, b.usedBytes.Add(byteCount))
}

// Release returns byteCount bytes, and grants the reservations that then fit.
func (b *Budget) Release(byteCount int64) {
	if b.usedBytes.Add(-byteCount); b.queue.waiterCount.Load() > 0 {
		b.grantReservations()
	}
}

// PlanBatch returns the size of a transfer's next batch, at most maxRowCount rows of bytesPerRow, and the bytes that
// the transfer may hold with it. Both follow the memory limit and the client's link.
func (b *Budget) PlanBatch(maxRowCount int, bytesPerRow int64) (rowCount int, allowance int64) {
	equalPart, estimate := b.GetEqualPart(), b.window.GetEstimate()
	partRowCount, linkRowCount := int(equalPart/bytesPerRow), estimate.CallSize/segment.BlockSize
	efficientRowCount := efficientBatchRows
	if b.HasOverlap() {
		efficientRowCount = FullBatchRows
	}
	rowCount = min(maxRowCount, linkRowCount, max(MinBatchRows, partRowCount/batchesPerAllowance, min(partRowCount, efficientRowCount)))
	return rowCount, min(equalPart, max(2*int64(linkRowCount)*bytesPerRow, allowanceWindowCount*estimate.Limit))
}

// ReserveRows reserves a batch of at most maxRowCount rows of bytesPerRow for a transfer that holds
// heldBytes, and returns its row count. It returns 0 if there is no room.
func (b *Budget) ReserveRows(maxRowCount int, bytesPerRow, heldBytes int64, isIdle bool) int {
	rowCount, allowance := b.PlanBatch(maxRowCount, bytesPerRow)
	if isIdle {
		return b.tryReserveSomeRows(rowCount, bytesPerRow)
	}
	if byteCount := int64(rowCount) * bytesPerRow; heldBytes+byteCount > allowance || !b.TryReserve(byteCount) {
		return 0
	}
	return rowCount
}

// tryReserveSomeRows reserves as many of maxRowCount rows as fit, and returns their number. It reserves no part below MinBatchRows.
func (b *Budget) tryReserveSomeRows(maxRowCount int, bytesPerRow int64) int {
	rowCount := min(maxRowCount, max(MinBatchRows, int((b.limitBytes-b.usedBytes.Load())/bytesPerRow)))
	if !b.TryReserve(int64(rowCount) * bytesPerRow) {
		return 0
	}
	return rowCount
}

// ReserveSomeRows is tryReserveSomeRows, but overcommits the budget by MinBatchRows if necessary.
func (b *Budget) ReserveSomeRows(maxRowCount int, bytesPerRow int64) int {
	rowCount := b.tryReserveSomeRows(maxRowCount, bytesPerRow)
	if rowCount == 0 {
		rowCount = min(maxRowCount, MinBatchRows)
		b.Reserve(int64(rowCount) * bytesPerRow)
	}
	return rowCount
}
