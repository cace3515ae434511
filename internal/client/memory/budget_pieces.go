package memory

import (
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// Pieces may use maxPieceEighths/8 of the limit, which leaves room for their shares.
	maxPieceEighths = 5
	// A piece has at most 1/pieceDivisor of the limit, and a batch of its shares 1/extentBatchDivisor.
	pieceDivisor       = 5
	extentBatchDivisor = 8
	// maxRoundDuration is the time in which the link should carry one piece of every transfer. A request body that waits for its turn
	// gets no byte read, and S3 clients give up after 30 s of that.
	maxRoundDuration = 10 * time.Second
)

// AddPieceTransfer is AddTransfer for a write that reads pieces.
func (b *Budget) AddPieceTransfer() {
	b.AddTransfer()
	b.pieceTransferCount.Add(1)
}

// RemovePieceTransfer reverses one AddPieceTransfer.
func (b *Budget) RemovePieceTransfer() {
	b.pieceTransferCount.Add(-1)
	b.RemoveTransfer()
}

func (b *Budget) getMaxPieceCapacity() int64 { return b.limitBytes / 8 * maxPieceEighths }

// GetPieceCapacity returns the most bytes of all PieceReservations together. It falls as the other transfers become the majority.
func (b *Budget) GetPieceCapacity() int64 {
	ownCount := b.pieceTransferCount.Load()
	return max(b.limitBytes/guaranteedDivisor, b.getMaxPieceCapacity()/max(1, ownCount, b.transferCount.Load())*ownCount)
}

// getRemainderCapacity bounds the early pieces, and the shares that one extent has in flight.
func (b *Budget) getRemainderCapacity() int64 {
	return b.GetPieceCapacity() / maxPieceEighths * (8 - maxPieceEighths)
}

// GetMaxPieceLength returns the most plaintext bytes of the next piece.
func (b *Budget) GetMaxPieceLength() int64 {
	length := min(segment.MaxPieceDataLength, b.limitBytes/pieceDivisor)
	// The rate is only a lower bound until the link is full.
	if estimate := b.window.GetEstimate(); estimate.IsCongested() {
		return min(length, int64(estimate.BytesPerSecond*maxRoundDuration.Seconds())/max(1, b.transferCount.Load()))
	}
	return length
}

// tryReservePiece guarantees pieces a part of the limit, as shares have. It does not count early pieces against that part.
func (b *Budget) tryReservePiece(byteCount int64) bool {
	grantedBytes := b.queue.grantedBytes[PieceReservation].Load()
	if orderedBytes := grantedBytes - b.earlyBytes.Load(); orderedBytes <= 0 || orderedBytes+byteCount <= b.limitBytes/guaranteedDivisor {
		if grantedBytes == 0 || grantedBytes+byteCount <= b.getMaxPieceCapacity() {
			b.Reserve(byteCount)
			return true
		}
	}
	return grantedBytes+byteCount <= b.GetPieceCapacity() && b.TryReserve(byteCount)
}

// SuspendPiece turns byteCount bytes of a PieceReservation into bytes that wait for a caller, which Release returns.
func (b *Budget) SuspendPiece(byteCount int64) {
	b.queue.grantedBytes[PieceReservation].Add(-byteCount)
	b.Release(0)
}

// ResumePiece reverses SuspendPiece without waiting.
func (b *Budget) ResumePiece(byteCount int64) { b.queue.grantedBytes[PieceReservation].Add(byteCount) }

// TryAddEarlyBytes permits byteCount more bytes of pieces to stay in memory until a hash has reached them, if there is room.
// It reserves nothing.
func (b *Budget) TryAddEarlyBytes(byteCount int64) bool {
	if b.earlyBytes.Add(byteCount) > b.getRemainderCapacity() && byteCount > 0 {
		b.earlyBytes.Add(-byteCount)
		b.earlyRefusalTime.Store(int64(wait.GetMonotonicTime()))
		return false
	}
	return true
}

// RemoveEarlyBytes reverses TryAddEarlyBytes.
func (b *Budget) RemoveEarlyBytes(byteCount int64) { b.earlyBytes.Add(-byteCount) }

// IsContended reports whether a transfer waits for memory, or has just been refused early bytes.
func (b *Budget) IsContended() bool {
	return b.HasWaiters() || wait.GetMonotonicTime()-time.Duration(b.earlyRefusalTime.Load()) < time.Second
}

// GetMaxHashBacklog returns how many bytes of one write may wait for its hash when it reads another piece.
func (b *Budget) GetMaxHashBacklog() int64 { return min(b.limitBytes/8, 8*segment.MaxPieceDataLength) }

// PlanExtentBatch is PlanBatch for the shares of an extent, whose batches are whole runs. Their queue divides the memory.
func (b *Budget) PlanExtentBatch(bytesPerRow int64) (rowCount, allowance int64) {
	estimate := b.window.GetEstimate()
	rowCount = min(MaxBatchRows, int64(estimate.CallSize/segment.BlockSize), b.limitBytes/extentBatchDivisor/bytesPerRow)
	rowCount = max(1, rowCount/segment.MaxRunRows) * segment.MaxRunRows
	return rowCount, max(2*rowCount*bytesPerRow, min(b.getRemainderCapacity(), allowanceWindowCount*estimate.Limit))
}
