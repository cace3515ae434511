package store

import (
	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// A write to a file can block, so it needs a goroutine of its own, and waking threads for that costs more than the write.
// Ranges are therefore kept in memory, up to maxDeferredSize for each share, and written together.
const (
	maxDeferredSize = maxInlineLength
	// maxStagedMemory bounds the deferred ranges of all shares. Beyond it they go to files.
	maxStagedMemory = 64 << 20
	// minChargedSize is the least that a range counts for, which bounds their number.
	minChargedSize = segment.BlockSize
)

// shareRange is a verified range of a share, in memory.
type shareRange struct {
	offset int64
	data   *buffer.Buffer
}

// canDefer reports whether the memory limits allow another range of size bytes. The caller holds the staging's mutex.
func (t *stagingTable) canDefer(staging *staging, size int) bool {
	return staging.deferredSize+int64(size) <= maxDeferredSize && t.stagedMemory.Load() < maxStagedMemory
}

func (t *stagingTable) deferRange(staging *staging, write *RangeWrite) {
	part := shareRange{offset: write.Offset}
	if write.TakeData != nil && len(write.Data) > 0 {
		part.data = write.TakeData()
	} else {
		part.data = buffer.Get(len(write.Data))
		copy(part.data.Bytes, write.Data)
	}
	size := int64(max(len(part.data.Bytes), minChargedSize))
	staging.deferred = append(staging.deferred, part)
	staging.deferredSize += size
	t.stagedMemory.Add(size)
}

func (t *stagingTable) releaseDeferred(staging *staging) {
	for _, deferred := range staging.deferred {
		deferred.data.Release()
	}
	t.stagedMemory.Add(-staging.deferredSize)
	staging.deferred, staging.deferredSize = nil, 0
}
