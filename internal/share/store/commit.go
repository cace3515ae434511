package store

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/attributes"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/staging"
)

// writebackInterval is the number of bytes after which writeback of a share file starts, so that its fsync is short.
const writebackInterval = 1 << 20

// commitGroup collects whole small shares, which need no staging, for one commit. It holds their commit locks.
type commitGroup struct {
	records []inlineRecord
	writes  []*RangeWrite
	unlocks []func()
}

func newCommitGroup(capacity int) commitGroup {
	return commitGroup{make([]inlineRecord, 0, capacity), make([]*RangeWrite, 0, capacity), make([]func(), 0, capacity)}
}

// joinGroup returns false if another commit of id is in progress. keyBlock is empty if write has the whole share.
func (s *Store) joinGroup(group *commitGroup, id segment.ID, write *RangeWrite, keyBlock []byte) bool {
	unlock, _ := s.tryLockCommit(id)
	if unlock == nil {
		return false
	}
	if isStored, err := s.checkCommit(id); isStored || err != nil {
		unlock()
		write.setResult(isStored, err)
		return true
	}
	added := newShareRecord(id, write.Descriptor, write.ShareLength, 0, write.IsUnverified, write.RowHash)
	ranges := []staging.Range{{Offset: write.Offset, Data: buffer.Wrap(write.Data)}}
	if len(keyBlock) > 0 {
		ranges = []staging.Range{{Data: buffer.Wrap(keyBlock)}, ranges[0]}
	}
	group.records = append(group.records, inlineRecord{added, ranges})
	group.writes, group.unlocks = append(group.writes, write), append(group.unlocks, unlock)
	return true
}

func (s *Store) commitGroup(group *commitGroup) {
	if len(group.records) == 0 {
		return
	}
	var err error
	if first := group.writes[0]; first.Origin == FromRepair {
		err = s.commitRepaired(&repairCommit{order: first.order, records: group.records})
	} else {
		err = s.commitRecords(group.records...)
	}
	for index, write := range group.writes {
		write.setResult(true, classifyDiskError(err))
		group.unlocks[index]()
	}
	*group = commitGroup{}
}

// checkCommit needs the commit lock of id, under which neither result changes unnoticed.
func (s *Store) checkCommit(id segment.ID) (isStored bool, err error) {
	_, isStored, err = s.findEntry(id)
	return isStored, cmp.Or(err, s.checkNotDead(id))
}

func newShareRecord(id segment.ID, descriptor *segment.Descriptor, shareLength int64, fileNumber uint64, isUnverified bool, rowHash segment.RunHash) record {
	created := newRecord(id, descriptor, shareLength, fileNumber)
	created.entry.setAttributes(attributes.Attributes{RowHash: rowHash})
	if isUnverified {
		created.entry.unverifiedSince = time.Now().Unix()
	}
	return created
}

// writeToFile writes ranges, which include the deferred ones, to the staging's file. It creates or opens that if necessary.
func (s *Store) writeToFile(staged *staging.Share, ranges []staging.Range) error {
	defer staged.ReleaseDeferred()
	byteCount := countBytes(ranges)
	// A file system may allocate a gap. Only a short one counts, or one far offset would make the disk full.
	growth := min(staged.GetEnd()-staged.File.Length, byteCount+maxInlineLength)
	staged.File.Length = staged.GetEnd()
	reservation, err := s.monitor.Reserve(disk.ForShares, max(byteCount, growth))
	if err != nil {
		return err
	}
	defer reservation.Release()
	if err := s.openStagingFile(staged); err != nil {
		return err
	}
	return writeRanges(staged.File.Handle, staged.File.ShareOffset, ranges)
}

func countBytes(ranges []staging.Range) (byteCount int64) {
	for _, part := range ranges {
		byteCount += int64(len(part.Data.Bytes))
	}
	return byteCount
}

// startWriteback writes the complete prefix of an incomplete share to the disk, once enough of it is new.
func (s *Store) startWriteback(staged *staging.Share, order int64) (err error) {
	file, end := &staged.File, staged.GetPrefixLength()
	switch length := end - file.WritebackOffset; {
	case Origin(staged.Key.Origin) == FromClient && length >= writebackInterval:
		file.WritebackOffset = end
		_, err = file.Handle.SyncTo(file.ShareOffset + end)
	case length >= repairWritebackInterval:
		releaseTurn, _ := s.queue.AcquireTurn(context.Background(), order) // Only the context can make it fail.
		defer releaseTurn()
		err = s.writeBackStaging(staged, end)
	}
	return err
}

func (s *Store) openStagingFile(staged *staging.Share) (err error) {
	switch {
	case staged.File.Handle != nil:
	case staged.File.Number == 0:
		staged.SetFileNumber(drawNumber())
		staged.File.Handle, err = admitFile(s.createFile(s.getFilePath(makeIncompleteKey(staged.File.Number))))
	default:
		staged.File.Handle, err = s.reopenForWriting(makeIncompleteKey(staged.File.Number))
	}
	return err
}

// commitStaging makes a complete share durable: its file and the file's name first, then its record.
func (s *Store) commitStaging(staged *staging.Share, inlineRanges []staging.Range, order int64) error {
	if staged.File.IsShared {
		return s.commitExtension(staged)
	}
	id, origin := staged.Key.ID, Origin(staged.Key.Origin)
	added := inlineRecord{newShareRecord(id, staged.GetDescriptor(), staged.Length, staged.File.Number, staged.IsUnverified, staged.RowHash), inlineRanges}
	if staged.KeptLength > 0 && staged.IsUnverified {
		added.entry.setVerifiedLength(staged.KeptLength, added.entry.unverifiedSince)
	}
	var files []*staging.Share
	if staged.File.Handle != nil {
		if err := writeLabel(staged.File.Handle, added.entry, staged.File.Number); err != nil {
			return err
		}
		files = append(files, staged)
	}
	if origin != FromRepair {
		if err := s.completeFiles(files); err != nil {
			return err
		}
	}
	// A client's write and a repair can complete the same share at once; only one of them may append a record.
	defer s.lockCommit(id)()
	isStored, err := s.checkCommit(id)
	switch {
	case err != nil:
		return err
	case isStored && !origin.isReplacing():
		if info, _ := s.Stat(id); added.entry.isExtent() && info.Length < staged.Length {
			return newChangedShareError(id)
		}
		return nil
	case isStored:
		err = s.replaceRecord(added, staged.KeptLength)
	case origin == FromRepair:
		err = s.commitRepaired(&repairCommit{order: order, records: []inlineRecord{added}, files: files})
	default:
		err = s.commitRecords(added)
	}
	if err == nil {
		staged.File.Number = 0
	}
	return err
}

// maxParallelSyncCount bounds the threads of completeFiles. Concurrent syncs share the disk's flush.
const maxParallelSyncCount = 32

// completeFiles makes the files of stagings durable under the names of share files.
func (s *Store) completeFiles(stagings []*staging.Share) error {
	if len(stagings) == 0 {
		return nil
	}
	var syncs errgroup.Group
	syncs.SetLimit(maxParallelSyncCount)
	for _, staged := range stagings {
		syncs.Go(staged.File.Handle.SyncData)
	}
	if err := syncs.Wait(); err != nil {
		return err
	}
	for _, staged := range stagings {
		number := staged.File.Number
		if err := s.fs.Rename(s.getFilePath(makeIncompleteKey(number)), s.getFilePath(fileKey{fileNumber: number})); err != nil {
			return err
		}
		staged.File.IsRenamed = true
	}
	return s.directory.Sync()
}

// maxCommitLockWait is the wait for a commit lock after which background work is late.
const maxCommitLockWait = time.Second

// commitLocks holds the IDs of the shares whose records are being appended.
type commitLocks struct {
	commitMutex sync.Mutex
	// commits has a channel, which is closed when the commit ends, only for an ID that a second caller has asked for.
	commits map[segment.ID]chan struct{}
}

// lockCommit excludes other commits of id until the returned function is called.
func (s *Store) lockCommit(id segment.ID) (unlock func()) {
	for {
		unlock, released := s.tryLockCommit(id)
		if unlock != nil {
			return unlock
		}
		// A commit of rebuilt shares holds its locks while it yields to clients, which must not delay an erasure or a write for long.
		clearDeadline := s.queue.SetDeadline(maxCommitLockWait)
		<-released
		clearDeadline()
	}
}

// tryLockCommit is lockCommit if no other commit of id is in progress. Otherwise it returns a nil
// function, and a channel that is closed when that commit ends.
func (c *commitLocks) tryLockCommit(id segment.ID) (unlock func(), released <-chan struct{}) {
	c.commitMutex.Lock()
	defer c.commitMutex.Unlock()
	if done, isHeld := c.commits[id]; isHeld {
		if done == nil {
			done = make(chan struct{})
			c.commits[id] = done
		}
		return nil, done
	}
	if c.commits == nil {
		c.commits = map[segment.ID]chan struct{}{}
	}
	c.commits[id] = nil
	return func() {
		c.commitMutex.Lock()
		defer c.commitMutex.Unlock()
		if done := c.commits[id]; done != nil {
			close(done)
		}
		delete(c.commits, id)
	}, nil
}
