// Package readcache holds what a store remembers of its clients' reads. It does no I/O.
package readcache

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/byterange"
)

// MaxKeyBlockCount is about the number of extents on a full disk. They take 15 MB.
const MaxKeyBlockCount = 1 << 18

// KeyBlocks caches the key blocks of extents by file number. A key block is far from most rows, and would cost a region query a second
// seek, or a whole page of the page cache. It is safe for concurrent use, and the zero value is empty.
type KeyBlocks struct {
	mutex  sync.RWMutex
	blocks map[uint64][segment.KeyBlockSize]byte
}

// Add evicts a random block if the cache is full.
func (k *KeyBlocks) Add(fileNumber uint64, block [segment.KeyBlockSize]byte) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.blocks == nil {
		k.blocks = map[uint64][segment.KeyBlockSize]byte{}
	}
	for evicted := range k.blocks {
		if len(k.blocks) < MaxKeyBlockCount {
			break
		}
		delete(k.blocks, evicted)
	}
	k.blocks[fileNumber] = block
}

// Copy fills destination, and reports whether the block is cached.
func (k *KeyBlocks) Copy(fileNumber uint64, destination []byte) bool {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	block, isCached := k.blocks[fileNumber]
	copy(destination, block[:])
	return isCached
}

// HasBlock reports whether the block of a file is cached.
func (k *KeyBlocks) HasBlock(fileNumber uint64) bool {
	k.mutex.RLock()
	defer k.mutex.RUnlock()
	_, isCached := k.blocks[fileNumber]
	return isCached
}

// Evict must be called when the block of a file is erased or changed.
func (k *KeyBlocks) Evict(fileNumber uint64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	delete(k.blocks, fileNumber)
}

const (
	// unitSize is the precision of RecentRanges, which remembers about unitCount units.
	unitSize  = 16 << 10
	unitCount = 1 << 13
)

// RecentRanges guesses which ranges of shares are in the page cache. Asking the kernel would start the read of an absent one.
// It is safe for concurrent use, and the zero value is empty.
type RecentRanges struct{ tags [unitCount]atomic.Uint32 }

func (r *RecentRanges) findUnit(id segment.ID, offset int64) (slot *atomic.Uint32, tag uint32) {
	unit := binary.LittleEndian.Uint64(id[:]) + uint64(offset/unitSize)
	return &r.tags[unit%unitCount], uint32(unit / unitCount)
}

// MarkRecent records that a range of the share of id was read.
func (r *RecentRanges) MarkRecent(id segment.ID, read byterange.Range) {
	for offset := read.Start &^ (unitSize - 1); offset < read.End; offset += unitSize {
		slot, tag := r.findUnit(id, offset)
		slot.Store(tag)
	}
}

// IsRecent reports whether the share of id was read at offset, as far as r remembers.
func (r *RecentRanges) IsRecent(id segment.ID, offset int64) bool {
	slot, tag := r.findUnit(id, offset)
	return slot.Load() == tag
}
