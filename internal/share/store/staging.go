package store

import (
	"errors"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/staging"
)

// finishStaging releases an incomplete share, and removes its file unless an entry refers to it. It closes an open extent.
// The caller holds its lock.
func (s *Store) finishStaging(staged *staging.Share) {
	staged.Finish(func(file *staging.File) {
		var err error
		if file.Handle != nil && !staged.Append.IsSyncing {
			err = file.Handle.Close()
		}
		switch {
		case staged.Append.DurableLength > 0:
			s.requestRecord(staged.Key.ID)
		case file.Number == 0 || file.IsShared:
		case file.IsRenamed:
			err = errors.Join(err, s.removeFile(fileKey{fileNumber: file.Number}), s.directory.Sync())
		default:
			err = errors.Join(err, s.removeFile(makeIncompleteKey(file.Number)))
		}
		if err != nil {
			s.options.Logger.Warn("release an incomplete share", "segment", staged.Key.ID.String(), "error", err)
		}
	})
}

// Abort discards the incomplete share of id from origin, if there is one.
func (s *Store) Abort(id segment.ID, origin Origin) {
	if staged := s.stagings.FindShare(makeStagingKey(id, origin)); staged != nil {
		staged.Lock()
		defer staged.Unlock()
		s.finishStaging(staged)
	}
}

// VisitIncompleteUploads calls visit for each incomplete share from a client. It does not wait for the disk.
func (s *Store) VisitIncompleteUploads(visit func(id segment.ID, descriptor *segment.Descriptor, renewedAt time.Time)) {
	for _, staged := range s.stagings.ListShares() {
		origin := Origin(staged.Key.Origin)
		_, isStored := s.findCachedEntry(staged.Key.ID)
		if descriptor := staged.GetDescriptor(); descriptor != nil && (origin == FromClient || origin == fromAppend && !isStored) {
			visit(staged.Key.ID, descriptor, staged.GetRenewalTime())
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
	// OpenExtent is the time without an append after which a stored extent is closed.
	OpenExtent time.Duration
}

// ExpireIncomplete applies timeouts to the incomplete shares. It also discards the idle ones that are stored by now.
func (s *Store) ExpireIncomplete(timeouts StagingTimeouts) {
	for _, staged := range s.stagings.ListShares() {
		if time.Since(staged.GetWriteTime()) < timeouts.Idle || !staged.TryLock() {
			continue
		}
		if Origin(staged.Key.Origin) == fromAppend {
			s.expireOpenExtent(staged, timeouts)
			staged.Unlock()
			continue
		}
		origin, timeout := Origin(staged.Key.Origin), timeouts.Repair
		if origin == FromClient || s.monitor.GetSpace().IsFull {
			timeout = timeouts.Client
		}
		_, isStored := s.findCachedEntry(staged.Key.ID)
		isObsolete := isStored && !origin.isReplacing() && !staged.File.IsShared || time.Since(staged.GetRenewalTime()) >= timeout
		staysInMemory := origin != FromClient && staged.File.Number == 0 && time.Since(staged.GetWriteTime()) < timeouts.RepairIdle
		if isObsolete || !staysInMemory && s.spillToFile(staged) != nil {
			s.finishStaging(staged)
		}
		staged.Unlock()
	}
}

// spillToFile moves the ranges of a staging to its file and closes that. The caller holds its mutex.
func (s *Store) spillToFile(staged *staging.Share) error {
	if len(staged.ListDeferred()) > 0 {
		if err := s.writeToFile(staged, staged.ListDeferred()); err != nil {
			return err
		}
	}
	// A later open of a stored share's file could race with its removal, and create it again.
	if staged.IsFinished() || staged.File.Handle == nil || staged.File.IsShared {
		return nil
	}
	// A later descriptor might not learn of a failed writeback.
	file := staged.File.Handle
	staged.File.Handle = nil
	return errors.Join(file.SyncData(), file.Close())
}
