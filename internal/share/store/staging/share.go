package staging

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/wait"
)

// maxRangeCount is the largest number of disjoint ranges of a share.
const maxRangeCount = 1024

// Share is an incomplete share. It gets a file only if it is too large for its record or for memory, or idle.
// Only Key, GetDescriptor, GetWriteTime and GetRenewalTime may be used without its lock, which serializes its writes.
type Share struct {
	wait.Mutex
	Key Key
	// Length is negative while it is unknown.
	Length       int64
	IsUnverified bool
	RowHash      segment.RunHash
	File         File
	// KeptLength is the prefix of a rebuilt extent that comes from the stored share. If File.IsShared, it is that share's length.
	KeptLength int64
	// Append is used instead of ranges and Length for an open extent.
	Append AppendState

	table                  *Table
	lastWrite, lastRenewal atomic.Pointer[time.Time]
	descriptor             atomic.Pointer[segment.Descriptor]
	isFinished, isStored   bool
	ranges                 []byterange.Range
	// byteCount is the total length of ranges.
	byteCount int64
	// createdFileNumber is the key in Table.fileNumbers. Unlike File.Number, a commit does not reset it.
	createdFileNumber uint64
	// deferred holds deferredSize bytes of ranges that are not in the file.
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
	// IsShared means that the file belongs to a stored share, so that it outlasts the staging.
	IsShared bool
	// ShareOffset is the offset of the share in the file.
	ShareOffset int64
}

// AppendState is the progress of an open extent.
type AppendState struct {
	// Received holds the sorted, disjoint ranges that are deferred or in the file.
	Received      []byterange.Range
	DurableLength int64
	// IsSyncing means that an append uses File.Handle without the share's lock.
	IsSyncing bool
	// changed is nil without a waiter.
	changed chan struct{}
}

// GetReceivedLength returns the length of the prefix that has arrived.
func (a *AppendState) GetReceivedLength() int64 { return byterange.GetPrefixLength(a.Received) }

// AddRange records that a range has arrived.
func (a *AppendState) AddRange(added byterange.Range) {
	a.Received = byterange.Add(a.Received, added)
	a.NotifyChange()
}

// GetChangeChannel returns a channel that the next NotifyChange closes.
func (a *AppendState) GetChangeChannel() <-chan struct{} {
	if a.changed == nil {
		a.changed = make(chan struct{})
	}
	return a.changed
}

// NotifyChange wakes the appends that wait for a range or a sync.
func (a *AppendState) NotifyChange() {
	if a.changed != nil {
		close(a.changed)
		a.changed = nil
	}
}

// SetDescriptor has no effect after the first call.
func (s *Share) SetDescriptor(descriptor *segment.Descriptor) {
	if s.descriptor.Load() == nil {
		s.descriptor.Store(new(*descriptor))
	}
}

// MarkStored excludes an open extent from the table's counts, once it is a stored share.
func (s *Share) MarkStored() {
	s.File.IsShared, s.isStored = true, true
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	s.table.storedCount++
}

// GetDescriptor returns nil before the first range.
func (s *Share) GetDescriptor() *segment.Descriptor { return s.descriptor.Load() }

// RecordWrite sets the times of the last range and renewal. It needs no lock.
func (s *Share) RecordWrite() {
	now := time.Now()
	s.lastWrite.Store(&now)
	s.lastRenewal.Store(&now)
}

// GetWriteTime returns the time of the last range.
func (s *Share) GetWriteTime() time.Time { return *s.lastWrite.Load() }

// GetRenewalTime returns the time of the last range or renewal.
func (s *Share) GetRenewalTime() time.Time { return *s.lastRenewal.Load() }

// AddRange records that a range has arrived. shareLength is negative if its writer does not know it.
func (s *Share) AddRange(descriptor *segment.Descriptor, added byterange.Range, shareLength int64) error {
	end := max(added.End, s.GetEnd())
	if shareLength < 0 {
		shareLength = s.Length
	}
	// The length of an extent is that of the latest plan.
	if !descriptor.IsExtent && (s.Length >= 0 && shareLength != s.Length || shareLength >= 0 && end > shareLength) {
		return errcode.New(errcode.Invalid, "share length %d conflicts with earlier length %d or with a range that ends at %d",
			shareLength, s.Length, end)
	}
	if len(s.ranges) >= maxRangeCount {
		return errcode.New(errcode.Invalid, "an incomplete share has at most %d disjoint ranges", maxRangeCount)
	}
	s.Length, s.ranges = shareLength, byterange.Add(s.ranges, added)
	var byteCount int64
	for _, covered := range s.ranges {
		byteCount += covered.End - covered.Start
	}
	s.table.byteCount.Add(byteCount - s.byteCount)
	s.byteCount = byteCount
	s.SetDescriptor(descriptor)
	return nil
}

// GetEnd returns the end of the last range.
func (s *Share) GetEnd() int64 {
	if len(s.ranges) == 0 {
		return 0
	}
	return s.ranges[len(s.ranges)-1].End
}

// GetPrefixLength returns the end of the range that starts the share, or 0.
func (s *Share) GetPrefixLength() int64 { return byterange.GetPrefixLength(s.ranges) }

// IsComplete reports whether the ranges cover the share.
func (s *Share) IsComplete() bool {
	return s.Length >= 0 && s.GetPrefixLength() >= s.Length
}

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
	s.Append.NotifyChange()
	s.table.fileNumbers.Delete(s.createdFileNumber)
	s.table.byteCount.Add(-s.byteCount)
	s.table.mutex.Lock()
	defer s.table.mutex.Unlock()
	if delete(s.table.shares, s.Key); s.isStored {
		s.table.storedCount--
	}
}
