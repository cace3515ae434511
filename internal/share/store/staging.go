package store

import (
	"errors"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxStagingCount is the largest number of incomplete shares.
	maxStagingCount = 1 << 16
	// maxExtentCount is the largest number of disjoint ranges of an incomplete share.
	maxExtentCount = 1024
)

type stagingKey struct {
	id     segment.ID
	origin Origin
}

// staging is an incomplete share. It gets a file only if it is too large for its record or for memory, or idle.
type staging struct {
	// lastWrite is the time of the last range, and lastRenewal that of the last range or renewal.
	lastWrite, lastRenewal atomic.Pointer[time.Time]
	// descriptor is nil before the first range.
	descriptor atomic.Pointer[segment.Descriptor]

	// mutex guards the other fields and serializes the writes of the share.
	mutex        wait.Mutex
	isFinished   bool
	isUnverified bool
	shareLength  int64
	extents      []extent
	// byteCount is the total length of extents.
	byteCount int64
	// fileNumber is 0 without a file. file is nil while that is closed.
	fileNumber uint64
	// createdFileNumber is the key in stagedFileNumbers. Unlike fileNumber, a commit does not reset it.
	createdFileNumber uint64
	file              vfs.File
	fileLength        int64
	// isRenamed is set once the file has the name of a share file.
	isRenamed bool
	// deferred holds deferredSize bytes of extents that are not in file.
	deferred     []shareRange
	deferredSize int64
	// writebackOffset is where writeback was last started.
	writebackOffset int64
}

// stagingTable holds the incomplete shares. It does no I/O.
type stagingTable struct {
	stagingMutex sync.Mutex
	stagings     map[stagingKey]*staging
	// stagedMemory is the total size of the deferred ranges of stagings, and incompleteBytes that of all their ranges.
	stagedMemory, incompleteBytes atomic.Int64
	// stagedFileNumbers has the fileNumber of each staging as a key.
	stagedFileNumbers sync.Map
}

// getStaging returns the staging of key, new or not. It may be finished by the time that its mutex is held.
func (s *Store) getStaging(key stagingKey) (*staging, error) {
	now := time.Now()
	s.stagingMutex.Lock()
	defer s.stagingMutex.Unlock()
	current := s.stagings[key]
	if current == nil {
		// Under the mutex, this either sees the tombstone of an Erase, or that finds the staging.
		if err := s.checkNotDead(key.id); err != nil {
			return nil, err
		}
		if len(s.stagings) >= maxStagingCount {
			return nil, errcode.New(errcode.Overloaded, "the server holds %d incomplete shares", maxStagingCount)
		}
		current = &staging{shareLength: -1}
		s.stagings[key] = current
	}
	current.lastWrite.Store(&now)
	current.lastRenewal.Store(&now)
	return current, nil
}

func (t *stagingTable) findStaging(key stagingKey) *staging {
	t.stagingMutex.Lock()
	defer t.stagingMutex.Unlock()
	return t.stagings[key]
}

func (t *stagingTable) listStagings() map[stagingKey]*staging {
	t.stagingMutex.Lock()
	defer t.stagingMutex.Unlock()
	return maps.Clone(t.stagings)
}

// lockStaging returns the unfinished staging of key with its mutex held. With WaitNever it returns nil if that is in use.
func (s *Store) lockStaging(key stagingKey, mode WaitMode) (*staging, error) {
	for {
		current, err := s.getStaging(key)
		if err != nil {
			return nil, err
		}
		if mode != WaitNever {
			current.mutex.Lock()
		} else if !current.mutex.TryLock() {
			return nil, nil
		}
		if !current.isFinished {
			return current, nil
		}
		current.mutex.Unlock()
	}
}

// renewStaging restarts the expiry of an incomplete share.
func (t *stagingTable) renewStaging(key stagingKey) error {
	current := t.findStaging(key)
	if current == nil {
		return errcode.New(errcode.Stale, "the server holds no range of segment %s; write again", key.id)
	}
	current.lastRenewal.Store(new(time.Now()))
	return nil
}

func (t *stagingTable) addRange(staging *staging, offset, length, shareLength int64) error {
	end := max(offset+length, staging.getEnd())
	if shareLength < 0 {
		shareLength = staging.shareLength
	}
	if (staging.shareLength >= 0 && shareLength != staging.shareLength) || (shareLength >= 0 && end > shareLength) {
		return errcode.New(errcode.Invalid, "share length %d conflicts with earlier length %d or with a range that ends at %d",
			shareLength, staging.shareLength, end)
	}
	if len(staging.extents) >= maxExtentCount {
		return errcode.New(errcode.Invalid, "an incomplete share has at most %d disjoint ranges", maxExtentCount)
	}
	staging.shareLength = shareLength
	staging.extents = addExtent(staging.extents, extent{offset, offset + length})
	var byteCount int64
	for _, covered := range staging.extents {
		byteCount += covered.end - covered.start
	}
	t.incompleteBytes.Add(byteCount - staging.byteCount)
	staging.byteCount = byteCount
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

// finishStaging releases a staging, and removes its file unless a record refers to it. The caller holds its mutex.
func (s *Store) finishStaging(key stagingKey, staging *staging) {
	if staging.isFinished {
		return
	}
	staging.isFinished = true
	s.releaseDeferred(staging)
	var err error
	if staging.file != nil {
		err = staging.file.Close()
	}
	if staging.fileNumber != 0 && staging.isRenamed {
		err = errors.Join(err, s.removeFile(fileKey{fileNumber: staging.fileNumber}), s.directory.Sync())
	} else if staging.fileNumber != 0 {
		err = errors.Join(err, s.removeFile(makeIncompleteKey(staging.fileNumber)))
	}
	if err != nil {
		s.options.Logger.Warn("release an incomplete share", "segment", key.id.String(), "error", err)
	}
	s.stagedFileNumbers.Delete(staging.createdFileNumber)
	s.incompleteBytes.Add(-staging.byteCount)
	s.stagingMutex.Lock()
	delete(s.stagings, key)
	s.stagingMutex.Unlock()
}

// Abort discards the incomplete share of id from origin, if there is one.
func (s *Store) Abort(id segment.ID, origin Origin) {
	key := stagingKey{id, origin}
	if staging := s.findStaging(key); staging != nil {
		staging.mutex.Lock()
		defer staging.mutex.Unlock()
		s.finishStaging(key, staging)
	}
}

// VisitIncompleteUploads calls visit for each incomplete share from a client. It does not wait for the disk.
func (s *Store) VisitIncompleteUploads(visit func(id segment.ID, descriptor *segment.Descriptor, renewedAt time.Time)) {
	for key, staging := range s.listStagings() {
		if descriptor := staging.descriptor.Load(); descriptor != nil && key.origin == FromClient {
			visit(key.id, descriptor, *staging.lastRenewal.Load())
		}
	}
}

// StagingTimeouts are the limits of ExpireIncomplete.
type StagingTimeouts struct {
	// Idle is the time without a range after which an incomplete share gives up its memory and its descriptor.
	Idle time.Duration
	// RepairIdle replaces Idle for a rebuilt share that is only in memory. A throttled job would otherwise create a file for each item.
	RepairIdle time.Duration
	// Client and Repair are the times without a range or a renewal after which it is discarded. On a full disk, Client
	// applies to all.
	Client, Repair time.Duration
}

// ExpireIncomplete applies timeouts to the incomplete shares. It also discards the idle ones that are stored by now.
func (s *Store) ExpireIncomplete(timeouts StagingTimeouts) {
	for key, staging := range s.listStagings() {
		if time.Since(*staging.lastWrite.Load()) < timeouts.Idle || !staging.mutex.TryLock() {
			continue
		}
		timeout := timeouts.Repair
		if key.origin == FromClient || s.monitor.GetSpace().IsFull {
			timeout = timeouts.Client
		}
		_, isStored := s.findCachedEntry(key.id)
		isObsolete := isStored && !key.origin.isReplacing() || time.Since(*staging.lastRenewal.Load()) >= timeout
		staysInMemory := key.origin != FromClient && staging.fileNumber == 0 && time.Since(*staging.lastWrite.Load()) < timeouts.RepairIdle
		if isObsolete || !staysInMemory && s.spillToFile(staging) != nil {
			s.finishStaging(key, staging)
		}
		staging.mutex.Unlock()
	}
}

// spillToFile moves the ranges of a staging to its file and closes that. The caller holds its mutex.
func (s *Store) spillToFile(staging *staging) error {
	if len(staging.deferred) > 0 {
		if err := s.writeToFile(staging, staging.deferred); err != nil {
			return err
		}
	}
	if staging.isFinished || staging.file == nil {
		return nil
	}
	// A later descriptor might not learn of a failed writeback.
	file := staging.file
	staging.file = nil
	return errors.Join(file.SyncData(), file.Close())
}
