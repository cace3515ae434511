package segment

import (
	"github.com/tinmoor/coset/internal/coding/gf64"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
)

// A share is a key block followed by one block per row:
//
//	| 4 key symbols, fingerprint | 127 symbols, fingerprint | ... | 1 to 127 symbols, fingerprint |
//
// The blocks of one row, across all shares, encode one GCM chunk.
const (
	// KeyBlockSize is the size of a share's first block, in bytes.
	KeyBlockSize = keySize + FingerprintSize
	// BlockSize is the size of every later block, in bytes. The last may be shorter.
	BlockSize = 1024
	// FingerprintSize is the size of the fingerprint that ends each block, in bytes.
	FingerprintSize = gf64.SymbolSize
	// MaxPayloadLength is the largest payload of a segment, in bytes (16 TiB).
	MaxPayloadLength = 1 << 44

	keySize       = 32
	tagSize       = 16
	blockDataSize = BlockSize - FingerprintSize
	minBlockSize  = gf64.SymbolSize + FingerprintSize
)

// rowFormat gives the sizes of the rows of a segment.
type rowFormat struct {
	code     *mrlrc.Code
	isSigned bool
	// isPiece says that every row is padded to full size, and that the payload begins at row baseRow of its extent.
	isPiece bool
	baseRow int64
}

func newRowFormat(code *mrlrc.Code, descriptor Descriptor) rowFormat {
	return rowFormat{code: code, isSigned: descriptor.IsSigned, isPiece: descriptor.IsExtent}
}

// getPaddedLength returns the bytes that precede the proof in a row that holds plaintextLength bytes.
func (f rowFormat) getPaddedLength(plaintextLength int) int {
	if f.isPiece {
		return f.getRowSize()
	}
	return plaintextLength
}

// getRowSize returns the payload bytes in each row but the last.
func (f rowFormat) getRowSize() int {
	size := f.code.GetDataCount()*blockDataSize - tagSize
	if f.isSigned {
		size -= fullProofSize
	}
	return size
}

// getProofSize returns the size of the proof of a row that holds plaintextLength bytes.
func (f rowFormat) getProofSize(row int64, plaintextLength int) int {
	switch {
	case !f.isSigned:
		return 0
	case row == 0 && f.getPaddedLength(plaintextLength) < f.getRowSize():
		return shortProofSize
	}
	return fullProofSize
}

// getBlockSize returns the size of the blocks of a row that holds plaintextLength bytes.
func (f rowFormat) getBlockSize(row int64, plaintextLength int) int {
	stripeSize, chunkSize := f.code.GetDataCount()*gf64.SymbolSize, f.getPaddedLength(plaintextLength)+f.getProofSize(row, plaintextLength)+tagSize
	return (chunkSize+stripeSize-1)/stripeSize*gf64.SymbolSize + FingerprintSize
}

// ValidateShareLength returns errcode.ErrInvalid unless a share can have the given length.
func ValidateShareLength(length int64) error {
	lastBlockSize := (length-KeyBlockSize-1)%BlockSize + 1
	if length <= KeyBlockSize || length%gf64.SymbolSize != 0 || lastBlockSize < minBlockSize {
		return errcode.New(errcode.Invalid, "share length %d is not a key block followed by whole blocks", length)
	}
	return nil
}

// IsBlockStart reports whether a block of a share can begin at offset.
func IsBlockStart(offset int64) bool {
	return offset == 0 || (offset >= KeyBlockSize && (offset-KeyBlockSize)%BlockSize == 0)
}

// GetRowOffset returns the offset within a share of the block of a row.
func GetRowOffset(row int64) int64 { return KeyBlockSize + row*BlockSize }

// Layout maps between payload bytes, rows and share bytes for one segment or one piece. Rows and payload offsets count
// from the start of the piece, and share offsets from the start of the share.
type Layout struct {
	rowFormat
	payloadLength int64
}

// NewLayout returns the layout of a payload of 0 to MaxPayloadLength bytes.
func NewLayout(code *mrlrc.Code, descriptor Descriptor, payloadLength int64) Layout {
	return Layout{newRowFormat(code, descriptor), payloadLength}
}

// GetPayloadLength returns the length of the payload in bytes.
func (l Layout) GetPayloadLength() int64 { return l.payloadLength }

// GetRowPayloadSize returns the payload bytes in each row but the last.
func (l Layout) GetRowPayloadSize() int64 { return int64(l.getRowSize()) }

// GetRowCount returns the number of rows. An empty payload has one.
func (l Layout) GetRowCount() int64 { return max(l.payloadLength-1, 0)/l.GetRowPayloadSize() + 1 }

// GetShareLength returns the length of each share in bytes, key block included. For a piece it is the offset of its end.
func (l Layout) GetShareLength() int64 {
	lastRow := l.GetRowCount() - 1
	_, lastLength := l.GetPayloadRange(lastRow, 1)
	return GetRowOffset(l.baseRow+lastRow) + int64(l.getBlockSize(lastRow, int(lastLength)))
}

// GetRows returns the rows that cover a range within the payload. An empty range has no rows.
func (l Layout) GetRows(offset, length int64) (firstRow, rowCount int64) {
	firstRow = offset / l.GetRowPayloadSize()
	if length <= 0 {
		return firstRow, 0
	}
	return firstRow, (offset+length-1)/l.GetRowPayloadSize() + 1 - firstRow
}

// GetPayloadRange returns the payload bytes that the given rows hold.
func (l Layout) GetPayloadRange(firstRow, rowCount int64) (offset, length int64) {
	offset = min(firstRow*l.GetRowPayloadSize(), l.payloadLength)
	return offset, min(rowCount*l.GetRowPayloadSize(), l.payloadLength-offset)
}

// GetShareRange returns the bytes of each share that hold the given rows.
func (l Layout) GetShareRange(firstRow, rowCount int64) (offset, length int64) {
	shareLength := l.GetShareLength()
	offset = min(GetRowOffset(l.baseRow+firstRow), shareLength)
	return offset, min(rowCount*BlockSize, shareLength-offset)
}
