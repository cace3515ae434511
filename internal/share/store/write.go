package store

import (
	"cmp"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/disk"
)

// Origin separates the ranges that a client writes from those that repair rebuilds.
type Origin uint8

// The origins of a write.
const (
	FromClient Origin = iota
	FromRepair
	// FromReplacement is the origin of the RepairMode Replacement.
	FromReplacement
	fromQuarantine
	originCount
)

// isReplacing reports whether a share from o supersedes a stored one.
func (o Origin) isReplacing() bool { return o == FromReplacement || o == fromQuarantine }

const (
	// maxStagedMemory bounds the deferred ranges of all shares. Beyond it they go to files.
	maxStagedMemory = 64 << 20
	// writebackInterval is the number of bytes after which writeback of a share file starts, so that its fsync is short.
	writebackInterval = 1 << 20
)

// Write verifies and stores a block-aligned range of a share. shareLength is negative while it is unknown. Ranges may
// come in any order and may repeat. isStored is true only if the whole share is durable; a stored share never changes.
// After an error other than errcode.ErrInvalid and errcode.ErrCorrupt, the earlier ranges may be lost.
// An empty range with an unknown length renews a share, complete or not; without one it gives errcode.ErrStale.
func (s *Store) Write(descriptor segment.Descriptor, origin Origin, offset int64, data []byte, shareLength int64) (bool, error) {
	return s.writeRange(&descriptor, origin, false, offset, data, shareLength)
}

func (s *Store) writeRange(descriptor *segment.Descriptor, origin Origin, isUnverified bool, offset int64, data []byte,
	shareLength int64) (isStored bool, err error) {
	key, isRenewal := stagingKey{descriptor.ComputeID(), origin}, len(data) == 0 && shareLength < 0
	if err := cmp.Or(s.CheckHealth(), s.checkNotDead(key.id)); err != nil {
		return false, err
	}
	if _, isStored, err := s.findEntry(key.id); err != nil || isStored && !origin.isReplacing() {
		s.Abort(key.id, origin)
		if isStored && isRenewal {
			s.entryMutex.Lock()
			s.addNewID(key.id)
			s.entryMutex.Unlock()
		}
		return isStored, err
	}
	if isRenewal {
		return false, s.renewStaging(key)
	}
	if err := s.checkWrite(key.id, descriptor.Dimension, offset, data, shareLength); err != nil {
		return false, err
	}
	staging, err := s.lockStaging(key)
	if err != nil {
		return false, err
	}
	defer staging.mutex.Unlock()
	if err := s.addRange(staging, offset, int64(len(data)), shareLength); err != nil {
		return false, err
	}
	staging.isUnverified = staging.isUnverified || isUnverified
	if err = s.stageRange(key, descriptor, staging, shareRange{offset, buffer.Wrap(data)}); err == nil && !staging.isComplete() {
		return false, nil
	}
	s.finishStaging(key, staging)
	return err == nil, classifyDiskError(err)
}

// stageRange keeps the latest range of a staging, and commits the share if that is complete.
func (s *Store) stageRange(key stagingKey, descriptor *segment.Descriptor, staging *staging, latest shareRange) error {
	isInline := staging.fileNumber == 0 && max(staging.shareLength, staging.getEnd()) <= s.options.InlineLength
	switch {
	case isInline && staging.isComplete():
		return s.commitStaging(key, descriptor, staging, append(staging.deferred, latest))
	case isInline && s.canDefer(staging, len(latest.data.Bytes)):
		copied := buffer.Get(len(latest.data.Bytes))
		copy(copied.Bytes, latest.data.Bytes)
		s.deferRange(staging, shareRange{latest.offset, copied})
		return nil
	}
	if err := s.writeToFile(staging, append(staging.deferred, latest)); err != nil || !staging.isComplete() {
		return err
	}
	return s.commitStaging(key, descriptor, staging, nil)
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

// writeToFile writes ranges, which include the deferred ones, to the staging's file. It creates or opens that if necessary.
func (s *Store) writeToFile(staging *staging, ranges []shareRange) error {
	defer s.releaseDeferred(staging)
	var byteCount int64
	for _, part := range ranges {
		byteCount += int64(len(part.data.Bytes))
	}
	// A file system may allocate a gap. Only a short one counts, or one far offset would make the disk full.
	growth := min(staging.getEnd()-staging.fileLength, byteCount+maxInlineLength)
	staging.fileLength = staging.getEnd()
	reservation, err := s.monitor.Reserve(disk.ForShares, max(byteCount, growth))
	if err != nil {
		return err
	}
	defer reservation.Release()
	if err := s.openStagingFile(staging); err != nil {
		return err
	}
	if err := writeRanges(staging.file, 0, ranges); err != nil {
		return err
	}
	if end := staging.extents[0].end; end-staging.writebackOffset >= writebackInterval && !staging.isComplete() {
		staging.writebackOffset = end
		_, err = staging.file.SyncTo(end)
	}
	return err
}

func (s *Store) openStagingFile(staging *staging) (err error) {
	switch {
	case staging.file != nil:
	case staging.fileNumber == 0:
		staging.fileNumber = drawNumber()
		staging.file, err = s.createFile(s.getFilePath(makeIncompleteKey(staging.fileNumber)))
	default:
		// The open would create a removed file again, without its ranges.
		path := s.getFilePath(makeIncompleteKey(staging.fileNumber))
		if _, err = s.fs.Stat(path); err == nil {
			staging.file, err = s.openForWriting(path)
		}
	}
	return err
}

// commitStaging makes a complete share durable: its file and the file's name first, then its record.
func (s *Store) commitStaging(key stagingKey, descriptor *segment.Descriptor, staging *staging, inlineRanges []shareRange) error {
	added := inlineRecord{newRecord(key.id, descriptor, staging.shareLength, staging.fileNumber), inlineRanges}
	if staging.file != nil {
		if err := s.completeFile(staging, &added.entry); err != nil {
			return err
		}
	}
	if staging.isUnverified {
		added.entry.unverifiedSince = time.Now().Unix()
	}
	// A client's write and a repair can complete the same share at once; only one of them may append a record.
	defer s.lockCommit(key.id)()
	_, isStored, err := s.findEntry(key.id)
	switch err = cmp.Or(err, s.checkNotDead(key.id)); {
	case err != nil || isStored && !key.origin.isReplacing():
		return err
	case isStored:
		err = s.replaceRecord(added, key.origin)
	default:
		err = s.commitRecords(added)
	}
	if err == nil {
		staging.fileNumber = 0
	}
	return err
}

// completeFile makes the file of a staging durable under the name of a share file.
func (s *Store) completeFile(staging *staging, share *entry) error {
	if err := writeTrailer(staging.file, *share, staging.fileNumber); err != nil {
		return err
	}
	if err := staging.file.SyncData(); err != nil {
		return err
	}
	if err := s.fs.Rename(s.getFilePath(makeIncompleteKey(staging.fileNumber)), s.getFilePath(share.getFileKey())); err != nil {
		return err
	}
	staging.isRenamed = true
	return s.directory.Sync()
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
