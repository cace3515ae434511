// Package buffer pools byte slices by size class.
//
// Pooled memory is not cleared: a caller must overwrite every byte that it later reads or sends.
// The garbage collector frees buffers that stay unused, so an idle process holds none.
package buffer

import (
	"math/bits"
	"sync"
)

const (
	minimumShift = 8
	maximumShift = 26
	// stepShift gives 4 size classes per power of two, so at most 20% of a buffer is unused.
	stepShift  = 2
	classCount = (maximumShift-minimumShift)<<stepShift + 1

	// MaxPooledSize is the largest size that is pooled. Larger buffers are allocated on every Get.
	MaxPooledSize = 1 << maximumShift
)

// pool holds the unused buffers of one kind of contents, by size class.
type pool struct {
	small [classCount]sync.Pool
	large [classCount]freeList
}

// A buffer that has held plaintext never serves as a message, so a bug that sends stale bytes cannot send a file.
var messagePool, plaintextPool pool

// Buffer is a byte slice with one owner, who may reslice Bytes freely and calls Release once.
// A Buffer that is never released is garbage collected.
type Buffer struct {
	Bytes []byte

	storage    []byte // nil if the buffer is not pooled
	pool       *pool
	isReleased bool
}

// Get returns a buffer with len(Bytes) == size and unspecified contents. It must never hold plaintext.
func Get(size int) *Buffer { return messagePool.get(size) }

// GetPlaintext is Get for a buffer that holds plaintext and is never sent to a server.
func GetPlaintext(size int) *Buffer { return plaintextPool.get(size) }

func (p *pool) get(size int) *Buffer {
	if size > MaxPooledSize {
		return Wrap(make([]byte, size))
	}
	class, capacity := getSizeClass(size)
	var buffer *Buffer
	if capacity >= minSharedSize {
		buffer = p.large[class].pop()
	} else {
		buffer, _ = p.small[class].Get().(*Buffer)
	}
	if buffer == nil {
		buffer = &Buffer{storage: make([]byte, capacity), pool: p}
		buffer.fillWithPoison()
	}
	buffer.Bytes, buffer.isReleased = buffer.storage[:size], false
	return buffer
}

// Wrap returns a buffer that refers to data and never enters a pool.
func Wrap(data []byte) *Buffer {
	return &Buffer{Bytes: data}
}

// GetBytes returns Bytes, or nil for a nil buffer.
func (b *Buffer) GetBytes() []byte {
	if b == nil {
		return nil
	}
	return b.Bytes
}

// Release returns the buffer to its pool. No slice of Bytes may be used afterwards.
// Releasing a nil buffer does nothing.
func (b *Buffer) Release() {
	if b == nil || b.storage == nil {
		return
	}
	if b.isReleased {
		panic("buffer: Release called twice")
	}
	b.Bytes, b.isReleased = nil, true
	b.fillWithPoison()
	if class, capacity := getSizeClass(len(b.storage)); capacity >= minSharedSize {
		b.pool.large[class].push(b)
	} else {
		b.pool.small[class].Put(b)
	}
}

// getSizeClass returns the index and capacity of the smallest class that holds size bytes.
func getSizeClass(size int) (class, capacity int) {
	if size <= 1<<minimumShift {
		return 0, 1 << minimumShift
	}
	exponent := bits.Len(uint(size-1)) - 1
	stepCount := (size-1)>>(exponent-stepShift) + 1
	return (exponent-minimumShift-1)<<stepShift + stepCount, stepCount << (exponent - stepShift)
}
