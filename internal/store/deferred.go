package store

import (
	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/segment"
)

// A write to a file can block, so it needs a goroutine of its own, and waking threads for that costs more than the write.
// Ranges are therefore kept in memory, up to maxDeferredSize for each share, and written together.
const (
	maxDeferredSize = 1 << 20
	// minDeferredSize bounds the number of a share's deferred ranges.
	minDeferredSize = 16 << 10
)

// deferredRange is a verified range that the next Write of its share writes to the file.
type deferredRange struct {
	offset int64
	data   *buffer.Buffer
}

// TryDefer is Write from a client for a share whose length is not known yet, without any wait: it keeps the range in
// memory until a later Write. It then calls takeData for the buffer that holds data, and returns true. In every other
// case, errors included, the caller must use Write.
func (s *Store) TryDefer(descriptor segment.Descriptor, offset int64, data []byte, takeData func() *buffer.Buffer) bool {
	id, size := descriptor.ComputeID(), int64(len(data))
	if _, isStored := s.findEntry(id); isStored || size < minDeferredSize {
		return false
	}
	staging, err := s.getStaging(stagingKey{id, FromClient})
	if err != nil || !staging.mutex.TryLock() {
		return false
	}
	defer staging.mutex.Unlock()
	if staging.isFinished || staging.shareLength >= 0 || staging.deferredSize+size > maxDeferredSize || s.stagedMemory.Load() >= maxStagedMemory ||
		s.checkWrite(id, descriptor.Dimension, offset, data, -1) != nil || staging.addRange(offset, size, -1) != nil {
		return false
	}
	staging.deferred = append(staging.deferred, deferredRange{offset, takeData()})
	staging.deferredSize += size
	s.stagedMemory.Add(size)
	return true
}

// writeDeferred writes the deferred ranges to the staging's file. The caller holds its mutex.
func (s *Store) writeDeferred(staging *staging) error {
	defer s.releaseDeferred(staging)
	for _, deferred := range staging.deferred {
		if _, err := staging.file.WriteAt(deferred.data.Bytes, deferred.offset); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) releaseDeferred(staging *staging) {
	for _, deferred := range staging.deferred {
		deferred.data.Release()
	}
	s.stagedMemory.Add(-staging.deferredSize)
	staging.deferred, staging.deferredSize = nil, 0
}
