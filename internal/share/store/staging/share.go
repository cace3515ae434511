package staging

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/extent"
	"github.com/tinmoor/coset/internal/wait"
)

// maxExtentCount is the largest number of disjoint ranges of a share.
const maxExtentCount = 1024

// Share is an incomplete share. It gets a file only if it is too large for its record or for memory, or idle.
// Only Key, GetDescriptor, GetWriteTime and GetRenewalTime may be used without its lock, which serializes its writes.
type Share struct {
	wait.Mutex
	Key Key
	// Length is negative while it is unknown.
	Length       int64
	IsUnverified bool
	File         File

	table                  *Table
	lastWrite, lastRenewal atomic.Pointer[time.Time]
	descriptor             atomic.Pointer[segment.Descriptor]
	isFinished             bool
	extents                []extent.Extent
	// byteCount is the total length of extents.
	byteCount int64
	// createdFileNumber is the key in Table.fileNumbers. Unlike File.Number, a commit does not reset it.
	createdFileNumber uint64
	// deferred holds deferredSize bytes of extents that are not in the file.
	deferred     []Range
	deferredSize int64
}

// File is the state of a share's file, which the store writes.
type File struct {
	// Number is 0 without a file. Handle is nil while that is closed.
	Number uint64
	Handle vfs.File
	Length int64
	// WritebackOffset is where writeback was last started.
	WritebackOffset int64
	// IsRenamed is set once the file has the name of a share file.
	IsRenamed bool
}

// GetDescriptor returns nil before the first range.
func (s *Share) GetDescriptor() *segment.Descriptor { return s.descriptor.Load() }

// GetWriteTime returns the time of the last range.
func (s *Share) GetWriteTime() time.Time { return *s.lastWrite.Load() }

// GetRenewalTime returns the time of the last range or renewal.
func (s *Share) GetRenewalTime() time.Time { return *s.lastRenewal.Load() }

// AddRange records that a range has arrived. shareLength is negative if its writer does not know it.
func (s *Share) AddRange(descriptor *segment.Descriptor, added extent.Extent, shareLength int64) error {
	end := max(added.End, s.GetEnd())
	if shareLength < 0 {
		shareLength = s.Length
	}
	if (s.Length >= 0 && shareLength != s.Length) || (shareLength >= 0 && end > shareLength) {
		return errcode.New(errcode.Invalid, "share length %d conflicts with earlier length %d or with a range that ends at %d",
			shareLength, s.Length, end)
	}
	if len(s.extents) >= maxExtentCount {
		return errcode.New(errcode.Invalid, "an incomplete share has at most %d disjoint ranges", maxExtentCount)
	}
	s.Length, s.extents = shareLength, extent.Add(s.extents, added)
	var byteCount int64
	for _, covered := range s.extents {
		byteCount += covered.End - covered.Start
	}
	s.table.byteCount.Add(byteCount - s.byteCount)
	s.byteCount = byteCount
	if s.descriptor.Load() == nil {
		s.descriptor.Store(new(*descriptor))
	}
	return nil
}

// GetEnd returns the end of the last range.
func (s *Share) GetEnd() int64 {
	if len(s.extents) == 0 {
		return 0
	}
	return s.extents[len(s.extents)-1].End
}

// GetFirstRangeEnd returns the end of the first of the disjoint ranges, of which there must be one.
func (s *Share) GetFirstRangeEnd() int64 { return s.extents[0].End }

// IsComplete reports whether the ranges, of which there must be one, cover the share.
func (s *Share) IsComplete() bool { return s.extents[0] == extent.New(0, s.Length) }

// SetFileNumber must precede the creation of the file.
func (s *Share) SetFileNumber(number uint64) {
	s.File.Number, s.createdFileNumber = number, number
	s.table.fileNumbers.Store(number, nil)
}

// IsFinished reports whether Finish has been called.
func (s *Share) IsFinished() bool { return s.isFinished }

// Finish calls releaseFile, and then removes the share from its table. Further calls do nothing.
func (s *Share) Finish(releaseFile func(*File)) {
	if s.isFinished {
		return
	}
	s.isFinished = true
	s.ReleaseDeferred()
	releaseFile(&s.File)
	s.table.fileNumbers.Delete(s.createdFileNumber)
	s.table.byteCount.Add(-s.byteCount)
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	delete(s.table.shares, s.Key)
}
