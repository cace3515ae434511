package store

import (
	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// A write to a file can block, so it needs a goroutine of its own, and waking threads for that costs more than the write.
// Ranges are therefore kept in memory, up to maxDeferredSize for each share, and written together.
const (
	maxDeferredSize = maxInlineLength
	// minChargedSize is the least that a range counts for, which bounds their number.
	minChargedSize = segment.BlockSize
)

// shareRange is a verified range of a share, in memory.
type shareRange struct {
	offset int64
	data   *buffer.Buffer
}

// TryDefer is Write from a client for a share whose length is not known yet, without any wait: it keeps the range in
// memory until a later Write. It then calls takeData for the buffer that holds data, and returns true. In every other
// case, errors included, the caller must use Write.
func (s *Store) TryDefer(descriptor segment.Descriptor, offset int64, data []byte, takeData func() *buffer.Buffer) bool {
	id, size := descriptor.ComputeID(), int64(len(data))
	if _, isStored := s.findCachedEntry(id); isStored || size == 0 || s.CheckHealth() != nil {
		return false
	}
	staging, err := s.getStaging(stagingKey{id, FromClient})
	if err != nil || !staging.mutex.TryLock() {
		return false
	}
	defer staging.mutex.Unlock()
	if staging.isFinished || staging.shareLength >= 0 || !s.canDefer(staging, len(data)) ||
		s.checkWrite(id, descriptor.Dimension, offset, data, -1) != nil || s.addRange(staging, offset, size, -1) != nil {
		return false
	}
	s.deferRange(staging, shareRange{offset, takeData()})
	return true
}

// canDefer reports whether the memory limits allow another range of size bytes. The caller holds the staging's mutex.
func (s *Store) canDefer(staging *staging, size int) bool {
	return staging.deferredSize+int64(size) <= maxDeferredSize && s.stagedMemory.Load() < maxStagedMemory
}

func (s *Store) deferRange(staging *staging, part shareRange) {
	size := int64(max(len(part.data.Bytes), minChargedSize))
	staging.deferred = append(staging.deferred, part)
	staging.deferredSize += size
	s.stagedMemory.Add(size)
}

func (s *Store) releaseDeferred(staging *staging) {
	for _, deferred := range staging.deferred {
		deferred.data.Release()
	}
	s.stagedMemory.Add(-staging.deferredSize)
	staging.deferred, staging.deferredSize = nil, 0
}
