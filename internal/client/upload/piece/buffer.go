// Package piece cuts the input of a write into pieces: buffers of up to 8 MiB within the client's memory budget. An input that
// stalls keeps only the chunk into which it is reading.
package piece

import (
	"io"
	"sync/atomic"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/client/memory"
)

// Buffer holds the plaintext of one piece. Its data never changes, and it is freed by the last Release.
type Buffer struct {
	// Offset is the position of the data in the input.
	Offset int64
	// IsLast says that the input ends with the data.
	IsLast bool
	// Trailer follows the data in the payload. The receiver of the last piece sets it.
	Trailer []byte

	budget *memory.Budget
	chunks []*buffer.Buffer
	// length counts the data, which is a memory.PieceReservation.
	length          int64
	extraOwnerCount atomic.Int32
}

// GetLength returns the length of the data.
func (b *Buffer) GetLength() int64 { return b.length }

// Retain adds an owner.
func (b *Buffer) Retain() { b.extraOwnerCount.Add(1) }

// Release removes an owner.
func (b *Buffer) Release() {
	if b.extraOwnerCount.Add(-1) >= 0 {
		return
	}
	for _, chunk := range b.chunks {
		chunk.Release()
	}
	b.chunks = nil
	b.budget.ReleaseGranted(memory.PieceReservation, b.length)
}

// WriteTo writes the data to output.
func (b *Buffer) WriteTo(output io.Writer) (total int64, err error) {
	for _, chunk := range b.chunks {
		count, err := output.Write(chunk.Bytes)
		if total += int64(count); err != nil {
			return total, err
		}
	}
	return total, nil
}

// ReadAt reads the payload, which is the data and then the trailer.
func (b *Buffer) ReadAt(destination []byte, offset int64) (count int, err error) {
	for _, chunk := range b.chunks {
		if offset < int64(len(chunk.Bytes)) {
			count += copy(destination[count:], chunk.Bytes[offset:])
		}
		offset = max(0, offset-int64(len(chunk.Bytes)))
	}
	if count += copy(destination[count:], b.Trailer[min(offset, int64(len(b.Trailer))):]); count < len(destination) {
		return count, io.EOF
	}
	return count, nil
}

// UseRange calls use with a range of the payload. It copies the range only if that is not within one chunk.
func (b *Buffer) UseRange(offset, length int64, use func([]byte) error) error {
	start := offset
	for _, chunk := range b.chunks {
		if start >= 0 && start+length <= int64(len(chunk.Bytes)) {
			return use(chunk.Bytes[start : start+length])
		}
		start -= int64(len(chunk.Bytes))
	}
	copied := buffer.GetPlaintext(int(length))
	defer copied.Release()
	if _, err := b.ReadAt(copied.Bytes, offset); err != nil {
		return err
	}
	return use(copied.Bytes)
}
