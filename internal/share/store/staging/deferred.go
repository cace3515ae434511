package staging

import (
	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// A write to a file can block, so it needs a goroutine of its own, and waking threads for that costs more than the write.
// Ranges are therefore kept in memory, and written together.
const (
	// MaxDeferredSize bounds the deferred ranges of one share.
	MaxDeferredSize = 2 << 20
	// MaxMemory bounds the deferred ranges of all shares. Beyond it they go to files.
	MaxMemory = 64 << 20
	// minChargedSize is the least that a range counts for, which bounds their number.
	minChargedSize = segment.BlockSize
)

// Range is a verified range of a share, in memory.
type Range struct {
	Offset int64
	Data   *buffer.Buffer
}

// CanDefer reports whether the memory limits allow another range of size bytes.
func (s *Share) CanDefer(size int) bool {
	return s.deferredSize+int64(size) <= MaxDeferredSize && s.table.memory.Load() < MaxMemory
}

// DeferRange keeps a range in memory, and takes its buffer.
func (s *Share) DeferRange(part Range) {
	size := int64(max(len(part.Data.Bytes), minChargedSize))
	s.deferred = append(s.deferred, part)
	s.deferredSize += size
	s.table.memory.Add(size)
}

// ListDeferred returns the ranges that are not in the share's file. They are valid until ReleaseDeferred.
func (s *Share) ListDeferred() []Range { return s.deferred }

// ReleaseDeferred frees the deferred ranges.
func (s *Share) ReleaseDeferred() {
	for _, deferred := range s.deferred {
		deferred.Data.Release()
	}
	s.table.memory.Add(-s.deferredSize)
	s.deferred, s.deferredSize = nil, 0
}
