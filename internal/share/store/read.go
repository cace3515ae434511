package store

import (
	"errors"
	"io"
	"io/fs"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/disk"
)

// maxReadGap is the distance up to which two ranges are read together. A hard disk reads that much in half a seek.
const maxReadGap = 512 << 10

// ReadRange is a block-aligned range of a share, and the memory that receives it.
type ReadRange struct {
	Offset      int64
	Destination []byte
}

func (r ReadRange) getEnd() int64 { return r.Offset + int64(len(r.Destination)) }

// ReadAt is ReadRanges for one range.
func (s *Store) ReadAt(id segment.ID, destination []byte, offset int64) error {
	return s.ReadRanges(id, ReadRange{offset, destination})
}

// ReadRanges fills ranges of a share and verifies their fingerprints. Ascending ranges that are near each other, such as
// the key block, a region and the trailer of an S3 part, cost one read of the disk.
// It returns errcode.ErrNotFound without the share and errcode.ErrInvalid for a range that is not whole blocks of it.
// A short, unreadable or corrupt share is dropped, so that it is repaired, and gives errcode.ErrCorrupt.
func (s *Store) ReadRanges(id segment.ID, ranges ...ReadRange) error {
	reader := s.NewBatchReader()
	defer reader.DropDamaged()
	return reader.readRanges(id, ranges)
}

// ReadAt is Store.ReadAt with a deferred drop.
func (r *BatchReader) ReadAt(id segment.ID, destination []byte, offset int64) error {
	return r.readRanges(id, []ReadRange{{offset, destination}})
}

func (r *BatchReader) readRanges(id segment.ID, ranges []ReadRange) error {
	for s := r.store; ; {
		entry, err := s.requireEntry(id)
		if err != nil {
			return err
		}
		for _, part := range ranges {
			if err := checkRange(part.Offset, int64(len(part.Destination)), entry.shareLength); err != nil {
				return err
			}
		}
		err = s.readEntryRanges(id, &entry, ranges)
		if err == nil {
			return nil
		}
		// Otherwise a compaction or a deletion overlapped the read.
		if s.isCurrent(id, &entry) {
			return r.classifyFailure(id, entry, err)
		}
	}
}

func (s *Store) requireEntry(id segment.ID) (entry, error) {
	entry, found, err := s.findEntry(id)
	if err == nil && !found {
		err = errcode.New(errcode.NotFound, "no share of segment %s", id)
	}
	return entry, err
}

// isDamage reports whether a failed read means that its bytes are lost, while the rest of the disk works.
func (s *Store) isDamage(err error) bool {
	if code := errcode.GetCode(err); code != errcode.Internal {
		return code == errcode.Corrupt
	}
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) || s.monitor.IsLocalDamage(err)
}

// checkRange checks that a range consists of whole blocks of a share of length shareLength.
func checkRange(offset, length, shareLength int64) error {
	if offset < 0 || offset > shareLength || length > shareLength-offset || !isBlockBoundary(offset, shareLength) ||
		!isBlockBoundary(offset+length, shareLength) {
		return errcode.New(errcode.Invalid, "range of %d bytes at offset %d is not whole blocks of a share of %d bytes",
			length, offset, shareLength)
	}
	return nil
}

func isBlockBoundary(offset, shareLength int64) bool {
	return offset == 0 || offset == shareLength || (offset-segment.KeyBlockSize)%segment.BlockSize == 0
}

func (s *Store) readEntry(id segment.ID, entry *entry, destination []byte, offset int64) error {
	return s.readEntryRanges(id, entry, []ReadRange{{offset, destination}})
}

func (s *Store) readEntryRanges(id segment.ID, entry *entry, ranges []ReadRange) error {
	file, err := s.acquireFile(entry.getFileKey())
	if err != nil {
		return err
	}
	defer s.files.releaseFile(file)
	shareOffset := entry.getShareOffset()
	// The disk works on the distant ranges while the first is read.
	for _, part := range ranges[countNearRanges(ranges):] {
		_ = file.Prefetch(shareOffset+part.Offset, int64(len(part.Destination)))
	}
	for remaining := ranges; len(remaining) > 0; {
		count := countNearRanges(remaining)
		if err := s.readNearRanges(file, shareOffset, remaining[:count]); err != nil {
			return err
		}
		remaining = remaining[count:]
	}
	for _, part := range ranges {
		if err := s.options.VerifyBlocks(id, entry.owner.Value().Dimension, part.Offset, part.Destination); err != nil {
			return err
		}
	}
	return nil
}

// countNearRanges returns how many of the first ranges one read covers. Long ranges are not worth a copy.
func countNearRanges(ranges []ReadRange) int {
	for count := 1; count < len(ranges); count++ {
		previous, next := ranges[count-1], ranges[count]
		if gap := next.Offset - previous.getEnd(); gap < 0 || gap > maxReadGap || next.getEnd()-ranges[0].Offset > 2*maxReadGap {
			return count
		}
	}
	return len(ranges)
}

func (s *Store) readNearRanges(file *openFile, shareOffset int64, ranges []ReadRange) error {
	start := ranges[0].Offset
	if len(ranges) == 1 {
		return readFull(file, ranges[0].Destination, shareOffset+start)
	}
	covering := buffer.Get(int(ranges[len(ranges)-1].getEnd() - start))
	defer covering.Release()
	isCached := disk.ReadCached(file.Fd(), covering.Bytes, shareOffset+start)
	if s.recordCacheResult(isCached); !isCached {
		if err := readFull(file, covering.Bytes, shareOffset+start); err != nil {
			return err
		}
	}
	for _, part := range ranges {
		copy(part.Destination, covering.Bytes[part.Offset-start:])
	}
	return nil
}

// chunkSize is the size of one read of a whole share.
const chunkSize = 256 * segment.BlockSize

// visitChunks calls visit, until it fails, with a buffer for each of the block-aligned ranges that cover a share.
func visitChunks(shareLength int64, visit func(chunk []byte, offset int64) error) error {
	chunk := make([]byte, min(shareLength, segment.KeyBlockSize+chunkSize))
	for offset, end := int64(0), int64(segment.KeyBlockSize); offset < shareLength; offset = end {
		end = min(end+chunkSize, shareLength)
		if err := visit(chunk[:end-offset], offset); err != nil {
			return err
		}
	}
	return nil
}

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
			!disk.ReadCached(file.Fd(), part.Destination, entry.getShareOffset()+part.Offset) ||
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
