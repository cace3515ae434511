package store

import (
	"errors"
	"io"
	"io/fs"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/diskqueue"
	"github.com/tinmoor/coset/internal/share/store/readahead"
)

const (
	// maxReadGap is the distance up to which two ranges are read together. A hard disk reads that much in half a seek.
	maxReadGap = 512 << 10
	// regionReadahead follows a short read of an extent that goes to the disk, because a region query often continues. It holds 1.3 MB
	// of the file, and takes a hard disk 2% of a seek.
	regionReadahead = 32 << 10
)

// ReadRange is a block-aligned range of a share, and the memory that receives it.
type ReadRange struct {
	Offset      int64
	Destination []byte
}

func (r ReadRange) getEnd() int64 { return r.Offset + int64(len(r.Destination)) }

// ReadAt is ReadRanges for one range, without readahead and without the copy of a key block in memory.
func (s *Store) ReadAt(id segment.ID, destination []byte, offset int64) error {
	reader := s.NewBatchReader()
	defer reader.DropDamaged()
	return reader.ReadAt(id, destination, offset)
}

// ReadRanges fills ranges of a share and verifies their fingerprints. Ascending ranges that are near each other, such as
// the key block, a region and the trailer of an S3 part, cost one read of the disk.
// It returns errcode.ErrNotFound without the share and errcode.ErrInvalid for a range that is not whole blocks of it.
// A short, unreadable or corrupt share is dropped, so that it is repaired, and gives errcode.ErrCorrupt.
func (s *Store) ReadRanges(id segment.ID, ranges ...ReadRange) error {
	reader := s.NewBatchReader()
	defer reader.DropDamaged()
	reader.isForClient = true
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
		if err := checkRanges(ranges, entry.shareLength); err != nil {
			return err
		}
		if r.isForClient && entry.isExtent() {
			err = s.readExtentRanges(id, &entry, ranges)
		} else {
			err = s.readEntryRanges(id, &entry, ranges)
		}
		if err == nil {
			if r.isForClient {
				s.recentRanges.MarkRecent(id, getLongestRange(ranges))
			}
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

func checkRanges(ranges []ReadRange, shareLength int64) error {
	for _, part := range ranges {
		if err := checkRange(part.Offset, int64(len(part.Destination)), shareLength); err != nil {
			return err
		}
	}
	return nil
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
	return s.verifyRanges(id, entry, ranges)
}

func (s *Store) verifyRanges(id segment.ID, entry *entry, ranges []ReadRange) error {
	for _, part := range ranges {
		if err := s.options.VerifyBlocks(id, entry.owner.Value().Dimension, part.Offset, part.Destination); err != nil {
			return err
		}
	}
	return nil
}

// readExtentRanges is readEntryRanges with readahead for the longest of ranges, and with the cache of key blocks.
func (s *Store) readExtentRanges(id segment.ID, entry *entry, ranges []ReadRange) error {
	if ranges = s.takeCachedKeyBlock(entry, ranges); len(ranges) == 0 {
		return nil
	}
	// The first reads of a transfer arrive together, and all count by the time that the file is open.
	rows, tracker := getLongestRange(ranges), s.trackers.GetTracker(entry.fileNumber)
	tracker.RecordRead(rows)
	file, err := s.acquireFile(entry.getFileKey())
	if err != nil {
		return err
	}
	defer s.files.releaseFile(file)
	file.disableReadahead.Do(func() { disk.DisableReadahead(file.Fd()) })
	shareOffset := entry.getShareOffset()
	prefetch := func(window byterange.Range) {
		s.recentRanges.MarkRecent(id, window)
		prefetchRange(file, byterange.New(shareOffset+window.Start, shareOffset+window.End))
	}
	detectEviction(tracker, file, shareOffset, rows)
	window := tracker.Prefetch(rows, entry.shareLength, prefetch)
	// The rows and their readahead are one request, so the page cache is asked only afterwards.
	if last := ranges[len(ranges)-1]; window.IsEmpty() && last.Offset == rows.Start && s.needsRegionReadahead(id, rows) {
		region := byterange.New(rows.Start, min(rows.End+regionReadahead, entry.shareLength))
		if countNearRanges(ranges) == len(ranges) {
			region.Start = ranges[0].Offset
		}
		prefetch(region)
		s.recordCacheResult(disk.ReadCached(file.Fd(), last.Destination, shareOffset+rows.Start))
	}
	if err := s.readEntryRanges(id, entry, ranges); err != nil {
		return err
	}
	if len(ranges[0].Destination) > 0 && ranges[0].Offset == 0 {
		s.keyBlocks.Add(entry.fileNumber, [segment.KeyBlockSize]byte(ranges[0].Destination))
		if current, _ := s.findCachedEntry(id); current.fileNumber != entry.fileNumber {
			s.keyBlocks.Evict(entry.fileNumber) // An erasure has overlapped the read.
		}
	}
	// The caller keeps its slot in the queue until the disk has finished the window.
	if !window.IsEmpty() && s.queue.IsCongested() {
		_ = readFull(file, make([]byte, 1), entry.getShareOffset()+window.End-1)
	}
	return nil
}

// needsRegionReadahead reports whether rows are a short read of an extent that no recent read has requested from the kernel.
func (s *Store) needsRegionReadahead(id segment.ID, rows byterange.Range) bool {
	isShort := !rows.IsEmpty() && rows.End-rows.Start <= regionReadahead
	return isShort && !s.recentRanges.IsRecent(id, rows.End-1)
}

func detectEviction(tracker *readahead.Tracker, file *openFile, shareOffset int64, rows byterange.Range) {
	tracker.DetectEviction(rows, func(offset int64) bool { return disk.IsUncached(file.Fd(), shareOffset+offset) })
}

// takeCachedKeyBlock fills the first of ranges if it is a cached key block, and returns those that remain to be read.
func (s *Store) takeCachedKeyBlock(entry *entry, ranges []ReadRange) []ReadRange {
	if len(ranges) > 0 && ranges[0].Offset == 0 && len(ranges[0].Destination) == segment.KeyBlockSize &&
		s.keyBlocks.Copy(entry.fileNumber, ranges[0].Destination) {
		return ranges[1:]
	}
	return ranges
}

func getLongestRange(ranges []ReadRange) (longest byterange.Range) {
	for _, part := range ranges {
		if int64(len(part.Destination)) > longest.End-longest.Start {
			longest = byterange.New(part.Offset, part.getEnd())
		}
	}
	return longest
}

// prefetchRange starts to read a range of file. Linux cuts a request to about 1 MiB, and a failure only costs time.
func prefetchRange(file *openFile, span byterange.Range) {
	for offset := span.Start; offset < span.End; offset += diskqueue.StepSize {
		_ = file.Prefetch(offset, min(diskqueue.StepSize, span.End-offset))
	}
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
	entry, found := s.findCachedEntry(id)
	if !found {
		return false
	}
	if entry.isExtent() {
		ranges = s.takeCachedKeyBlock(&entry, ranges)
	}
	// A miss makes the kernel read that range alone, ahead of the one read that covers them all, and ahead of the queue.
	rows := getLongestRange(ranges)
	isCombinable := countNearRanges(ranges) > 1 || entry.isExtent() && s.needsRegionReadahead(id, rows)
	if isCombinable && s.requiredCacheHitCount.Load() > 0 || s.queue.IsCongested() && !s.recentRanges.IsRecent(id, rows.Start) {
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
	var tracker *readahead.Tracker
	if entry.isExtent() {
		tracker = s.trackers.GetTracker(entry.fileNumber)
		if tracker.RecordRead(rows); tracker.IsWindowDue(rows, entry.shareLength) {
			return false
		}
	}
	for _, part := range ranges {
		if len(part.Destination) == 0 || checkRange(part.Offset, int64(len(part.Destination)), entry.shareLength) != nil ||
			!disk.ReadCached(file.Fd(), part.Destination, entry.getShareOffset()+part.Offset) ||
			s.options.VerifyBlocks(id, entry.owner.Value().Dimension, part.Offset, part.Destination) != nil {
			if isCombinable {
				s.recordCacheResult(false)
			}
			// The miss loads the rows, which would hide the eviction from ReadRanges.
			if tracker != nil {
				detectEviction(tracker, file, entry.getShareOffset(), rows)
				s.recentRanges.MarkRecent(id, rows) // Readahead would now be a second request.
			}
			return false
		}
	}
	s.recentRanges.MarkRecent(id, rows)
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
