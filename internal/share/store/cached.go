package store

import "github.com/tinmoor/coset/internal/coding/segment"

// maxRequiredCacheHitCount is the Store.requiredCacheHitCount after a miss.
const maxRequiredCacheHitCount = 4

// TryReadRanges is ReadRanges for ranges that are in the page cache, of a file that was read recently. It never waits for
// the disk. It returns false in every other case, errors included, which ReadRanges then handles.
func (s *Store) TryReadRanges(id segment.ID, ranges ...ReadRange) bool {
	// A miss makes the kernel read that range alone, ahead of the one read that covers them all.
	isCombinable := countNearRanges(ranges) > 1
	entry, found := s.findCachedEntry(id)
	if !found || isCombinable && s.requiredCacheHitCount.Load() > 0 {
		return false
	}
	// A miss starts readahead, which waits for the lock of the file that punching a hole holds across disk reads.
	if entry.fileNumber == 0 {
		if !entry.log.holeMutex.TryRLock() {
			return false
		}
		defer entry.log.holeMutex.RUnlock()
	}
	file, _ := s.files.findFile(entry.getFileKey())
	if file == nil {
		return false
	}
	defer s.files.releaseFile(file)
	for _, part := range ranges {
		if len(part.Destination) == 0 || checkRange(part.Offset, int64(len(part.Destination)), entry.shareLength) != nil ||
			!readCached(file.Fd(), part.Destination, entry.getShareOffset()+part.Offset) ||
			s.options.VerifyBlocks(id, entry.owner.Value().Dimension, part.Offset, part.Destination) != nil {
			if isCombinable {
				s.recordCacheResult(false)
			}
			return false
		}
	}
	// A deletion may have erased the bytes during the read.
	current, _ := s.findCachedEntry(id)
	return current == entry
}

func (s *Store) recordCacheResult(isHit bool) {
	if !isHit {
		s.requiredCacheHitCount.Store(maxRequiredCacheHitCount)
	} else if count := s.requiredCacheHitCount.Load(); count > 0 {
		s.requiredCacheHitCount.CompareAndSwap(count, count-1)
	}
}
