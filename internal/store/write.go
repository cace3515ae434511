package store

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/segment"
)

// Origin separates the ranges that a client writes from those that repair rebuilds.
type Origin uint8

// The origins of a write.
const (
	FromClient Origin = iota
	FromRepair
)

const (
	// maxStagingCount is the largest number of incomplete shares.
	maxStagingCount = 1 << 16
	// maxStagedMemory bounds the deferred ranges of all shares. Beyond it they go to files.
	maxStagedMemory = 64 << 20
	// maxExtentCount is the largest number of disjoint ranges of an incomplete share.
	maxExtentCount = 1024
	// writebackInterval is the number of bytes after which writeback of a share file starts, so that its fsync is short.
	writebackInterval = 1 << 20
)

type stagingKey struct {
	id     segment.ID
	origin Origin
}

// staging is an incomplete share. It gets a file only if it is too large for its record or for memory.
type staging struct {
	// lastWrite is the time of the last write.
	lastWrite atomic.Pointer[time.Time]

	// mutex guards the other fields and serializes the writes of the share.
	mutex       sync.Mutex
	isFinished  bool
	shareLength int64
	extents     []extent
	file        vfs.File
	fileNumber  uint64
	// deferred holds deferredSize bytes of extents that are not in file.
	deferred     []shareRange
	deferredSize int64
	// writebackOffset is where writeback was last started.
	writebackOffset int64
}

// Write verifies and stores a block-aligned range of a share. shareLength is negative while it is unknown. Ranges may
// come in any order and may repeat. isStored is true only if the whole share is durable; a stored share never changes.
// After an error other than errcode.ErrInvalid and errcode.ErrCorrupt, the earlier ranges may be lost.
func (s *Store) Write(descriptor segment.Descriptor, origin Origin, offset int64, data []byte, shareLength int64) (isStored bool, err error) {
	id := descriptor.ComputeID()
	if _, isStored := s.findEntry(id); isStored {
		return true, nil
	}
	if err := s.checkWrite(id, descriptor.Dimension, offset, data, shareLength); err != nil {
		return false, err
	}
	key := stagingKey{id, origin}
	staging, err := s.lockStaging(key)
	if err != nil {
		return false, err
	}
	defer staging.mutex.Unlock()
	if err := staging.addRange(offset, int64(len(data)), shareLength); err != nil {
		return false, err
	}
	latest := shareRange{offset, buffer.Wrap(data)}
	isInline := staging.file == nil && max(staging.shareLength, staging.getEnd()) <= s.options.InlineLength
	switch {
	case isInline && staging.isComplete():
		err = s.commitStaging(id, &descriptor, staging, append(staging.deferred, latest))
	case isInline && s.canDefer(staging, len(data)):
		latest.data = buffer.Get(len(data))
		copy(latest.data.Bytes, data)
		s.deferRange(staging, latest)
		return false, nil
	default:
		if err = s.writeToFile(staging, latest); err != nil {
			break
		}
		if !staging.isComplete() {
			return false, nil
		}
		err = s.commitStaging(id, &descriptor, staging, nil)
	}
	s.finishStaging(key, staging)
	return err == nil, classifyDiskError(err)
}

func (s *Store) checkWrite(id segment.ID, dimension int, offset int64, data []byte, shareLength int64) error {
	if shareLength < 0 {
		shareLength = MaxShareLength
	} else if shareLength < segment.KeyBlockSize || shareLength > MaxShareLength || shareLength%recordAlignment != 0 {
		return errcode.New(errcode.Invalid, "share length %d is not a multiple of %d from %d to %d",
			shareLength, recordAlignment, segment.KeyBlockSize, int64(MaxShareLength))
	}
	if err := checkRange(offset, int64(len(data)), shareLength); err != nil {
		return err
	}
	return s.options.VerifyBlocks(id, dimension, offset, data)
}

// getStaging returns the staging of key, new or not. It may be finished by the time that its mutex is held.
func (s *Store) getStaging(key stagingKey) (*staging, error) {
	now := time.Now()
	s.stagingMutex.Lock()
	defer s.stagingMutex.Unlock()
	current := s.stagings[key]
	if current == nil {
		if len(s.stagings) >= maxStagingCount {
			return nil, errcode.New(errcode.Overloaded, "the server holds %d incomplete shares", maxStagingCount)
		}
		current = &staging{shareLength: -1}
		s.stagings[key] = current
	}
	current.lastWrite.Store(&now)
	return current, nil
}

// lockStaging returns the unfinished staging of key with its mutex held.
func (s *Store) lockStaging(key stagingKey) (*staging, error) {
	for {
		current, err := s.getStaging(key)
		if err != nil {
			return nil, err
		}
		current.mutex.Lock()
		if !current.isFinished {
			return current, nil
		}
		current.mutex.Unlock()
	}
}

func (t *staging) addRange(offset, length, shareLength int64) error {
	end := max(offset+length, t.getEnd())
	if shareLength < 0 {
		shareLength = t.shareLength
	}
	if (t.shareLength >= 0 && shareLength != t.shareLength) || (shareLength >= 0 && end > shareLength) {
		return errcode.New(errcode.Invalid, "share length %d conflicts with earlier length %d or with a range that ends at %d", shareLength, t.shareLength, end)
	}
	if len(t.extents) >= maxExtentCount {
		return errcode.New(errcode.Invalid, "an incomplete share has at most %d disjoint ranges", maxExtentCount)
	}
	t.shareLength = shareLength
	t.extents = addExtent(t.extents, extent{offset, offset + length})
	return nil
}

// getEnd returns the end of the last range.
func (t *staging) getEnd() int64 {
	if len(t.extents) == 0 {
		return 0
	}
	return t.extents[len(t.extents)-1].end
}

func (t *staging) isComplete() bool { return t.extents[0] == extent{0, t.shareLength} }

// writeToFile writes the deferred ranges and latest to the staging's file, which it creates if necessary.
func (s *Store) writeToFile(staging *staging, latest shareRange) (err error) {
	defer s.releaseDeferred(staging)
	if staging.file == nil {
		fileNumber := drawNumber()
		file, err := s.options.FS.OpenReadWrite(s.getPath(shareNameFormat, fileNumber), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		staging.file, staging.fileNumber = file, fileNumber
	}
	if err := writeRanges(staging.file, 0, append(staging.deferred, latest)); err != nil {
		return err
	}
	if end := staging.extents[0].end; end-staging.writebackOffset >= writebackInterval && !staging.isComplete() {
		staging.writebackOffset = end
		_, err = staging.file.SyncTo(end)
	}
	return err
}

// commitStaging makes a complete share durable: its file and the file's name first, then its record.
func (s *Store) commitStaging(id segment.ID, descriptor *segment.Descriptor, staging *staging, inlineRanges []shareRange) error {
	if staging.file != nil {
		if err := staging.file.SyncData(); err != nil {
			return err
		}
		if err := s.directory.Sync(); err != nil {
			return err
		}
	}
	// A client's write and a repair can complete the same share at once; only one of them may append a record.
	defer s.lockCommit(id)()
	if _, isStored := s.findEntry(id); isStored {
		return nil
	}
	if err := s.commitRecords(inlineRecord{newRecord(id, descriptor, staging.shareLength, staging.fileNumber), inlineRanges}); err != nil {
		return err
	}
	staging.fileNumber = 0
	return nil
}

// lockCommit excludes other commits of id until the returned function is called.
func (s *Store) lockCommit(id segment.ID) (unlock func()) {
	for {
		unlock, released := s.tryLockCommit(id)
		if unlock != nil {
			return unlock
		}
		<-released
	}
}

// tryLockCommit is lockCommit if no other commit of id is in progress. Otherwise it returns a nil
// function, and a channel that is closed when that commit ends.
func (s *Store) tryLockCommit(id segment.ID) (unlock func(), released <-chan struct{}) {
	done := make(chan struct{})
	if other, isHeld := s.commits.LoadOrStore(id, done); isHeld {
		return nil, other.(chan struct{})
	}
	return func() {
		s.commits.Delete(id)
		close(done)
	}, nil
}

// finishStaging releases a staging, and removes its file unless a record refers to it. The caller holds its mutex.
func (s *Store) finishStaging(key stagingKey, staging *staging) {
	if staging.isFinished {
		return
	}
	staging.isFinished = true
	s.releaseDeferred(staging)
	if staging.file != nil {
		err := staging.file.Close()
		if staging.fileNumber != 0 {
			err = errors.Join(err, s.options.FS.Remove(s.getPath(shareNameFormat, staging.fileNumber)))
		}
		if err != nil {
			s.options.Logger.Warn("release an incomplete share", "segment", key.id.String(), "error", err)
		}
	}
	s.stagingMutex.Lock()
	delete(s.stagings, key)
	s.stagingMutex.Unlock()
}

// Abort discards the incomplete share of id from origin, if there is one.
func (s *Store) Abort(id segment.ID, origin Origin) {
	key := stagingKey{id, origin}
	s.stagingMutex.Lock()
	staging := s.stagings[key]
	s.stagingMutex.Unlock()
	if staging != nil {
		staging.mutex.Lock()
		defer staging.mutex.Unlock()
		s.finishStaging(key, staging)
	}
}

// ExpireIncomplete discards the incomplete shares that have had no write for idleTimeout, or that are stored by now.
func (s *Store) ExpireIncomplete(idleTimeout time.Duration) {
	s.discardStagings(func(key stagingKey, staging *staging) bool {
		_, isStored := s.findEntry(key.id)
		return isStored || time.Since(*staging.lastWrite.Load()) >= idleTimeout
	})
}

func (s *Store) discardStagings(isDiscarded func(stagingKey, *staging) bool) {
	var keys []stagingKey
	s.stagingMutex.Lock()
	for key, staging := range s.stagings {
		if isDiscarded(key, staging) {
			keys = append(keys, key)
		}
	}
	s.stagingMutex.Unlock()
	for _, key := range keys {
		s.Abort(key.id, key.origin)
	}
}
