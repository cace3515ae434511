package store

import (
	"errors"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
)

const (
	// maxQuarantinedCount bounds the memory of the quarantine. Beyond it a share stays stored.
	maxQuarantinedCount = 1 << 20
	uptimeStateName     = "uptime"
	uptimeSaveInterval  = time.Minute
)

// Quarantine durably moves the stored shares of ids to files of their own, where they are neither served nor claimed.
// An absent share is no error. A share that cannot be moved stays stored, and a crash may leave one in both states.
func (s *Store) Quarantine(reason quarantine.Reason, ids ...segment.ID) error {
	_, err := s.quarantineShares(reason, ids)
	return err
}

// DropCorrupt quarantines a share that is reported to be wrong and counts it as damage, which starts its repair.
func (s *Store) DropCorrupt(id segment.ID, cause error) {
	count, err := s.quarantineShares(quarantine.Reported, []segment.ID{id})
	s.damageCount.Add(uint64(count))
	s.options.Logger.Warn("quarantine a wrong share", "segment", id.String(), "cause", cause, "error", err)
}

func (s *Store) quarantineShares(reason quarantine.Reason, ids []segment.ID) (count int, err error) {
	for _, id := range ids {
		s.Abort(id, fromAppend)
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	records, err := s.findRecords(ids)
	if err != nil {
		return 0, err
	}
	count, err = s.copyToQuarantine(reason, records)
	return count, classifyDiskError(errors.Join(err, s.eraseData(listShareData(records[:count]))))
}

// copyToQuarantine returns how many of the first records may now be erased. The caller holds maintenanceMutex.
func (s *Store) copyToQuarantine(reason quarantine.Reason, records []record) (count int, err error) {
	for ; count < len(records); count++ {
		if err = s.createQuarantineFile(reason, &records[count]); err != nil {
			break
		}
	}
	if count > 0 {
		if err := s.directory.Sync(); err != nil {
			return 0, err
		}
	}
	return count, err
}

// createQuarantineFile creates nothing for a share that is damaged.
func (s *Store) createQuarantineFile(reason quarantine.Reason, source *record) error {
	if count, _ := s.quarantined.GetCounts(); count >= maxQuarantinedCount {
		return errcode.New(errcode.NoSpace, "the server holds %d quarantined shares, which is the limit", count)
	}
	entry := &source.entry
	share := quarantine.Share{
		ID: source.id, UploadEpoch: entry.uploadEpoch, Length: entry.shareLength, Reason: reason, FileNumber: entry.fileNumber,
		WasUnverified: entry.unverifiedSince != 0, UptimeSeconds: int64((s.quarantined.GetUptime() + time.Second - 1) / time.Second),
	}
	data := make([]byte, entry.getInlineLength())
	if isIntact, err := s.readIfIntact(source, data); !isIntact {
		return err
	}
	var err error
	switch {
	case entry.fileNumber == 0:
		share.FileNumber = drawNumber()
		err = s.writeQuarantineFile(&share, entry, data)
	case s.quarantined.HasShare(share.ID, share.FileNumber):
		return nil
	default:
		if err = s.ensureLabel(entry); err == nil {
			err = s.fs.Link(s.getFilePath(entry.getFileKey()), s.getFilePath(fileKey{name: share.GetFileName()}))
		}
	}
	if err == nil {
		s.quarantined.AddShare(share)
	}
	return err
}

func (s *Store) writeQuarantineFile(share *quarantine.Share, source *entry, data []byte) error {
	reservation, err := s.monitor.Reserve(disk.ForReclamation, share.Length)
	if err != nil {
		return err
	}
	defer reservation.Release()
	incomplete := makeIncompleteKey(share.FileNumber)
	file, err := s.createFile(s.getFilePath(incomplete))
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	if err = errors.Join(err, writeLabel(file, *source, share.FileNumber), file.SyncData(), file.Close()); err == nil {
		err = s.fs.Rename(s.getFilePath(incomplete), s.getFilePath(fileKey{name: share.GetFileName()}))
	}
	if err != nil {
		return errors.Join(err, s.removeFile(incomplete))
	}
	return nil
}

// ListQuarantined returns the quarantined shares, oldest first. It does not wait for the disk.
func (s *Store) ListQuarantined() []quarantine.Share { return s.quarantined.ListShares() }

// IsQuarantined reports whether id has a quarantined share. It may have a stored one too.
func (s *Store) IsQuarantined(id segment.ID) bool { return s.quarantined.HasShare(id, 0) }

// GetQuarantinePath returns the path of the file with the bytes of share. They begin it, unless they are those of an extent.
func (s *Store) GetQuarantinePath(share *quarantine.Share) string {
	return s.getFilePath(fileKey{name: share.GetFileName()})
}

// ReadQuarantinedBucket returns the bucket of a result of ListQuarantined, or "" if its file cannot be read.
func (s *Store) ReadQuarantinedBucket(share *quarantine.Share) string {
	label, err := s.readLabel(fileKey{name: share.GetFileName()}, share.FileNumber)
	if err != nil {
		return ""
	}
	return label.entry.getDescriptor().Bucket
}

// Restore stores a result of ListQuarantined again. Unless its reason is Unknown, it is then unverified.
// It returns errcode.ErrExists if a verified share of the segment is stored, and quarantines an unverified one as Replaced.
// A damaged copy is erased and gives errcode.ErrCorrupt.
func (s *Store) Restore(share quarantine.Share) error {
	s.restoreMutex.Lock()
	defer s.restoreMutex.Unlock()
	if !s.quarantined.HasShare(share.ID, share.FileNumber) {
		return errcode.New(errcode.NotFound, "the share of segment %s is not quarantined", share.ID)
	}
	if info, isStored := s.Stat(share.ID); isStored && info.UnverifiedSince.IsZero() {
		return newVerifiedShareError(share.ID)
	}
	defer s.Abort(share.ID, fromQuarantine)
	err := s.copyFromQuarantine(&share)
	if err != nil && !s.isDamage(err) {
		return classifyDiskError(err)
	}
	if err != nil {
		err = errcode.New(errcode.Corrupt, "the quarantined share of segment %s is corrupt: %v", share.ID, err)
	}
	return errors.Join(err, s.Erase(Erasure{Released: []quarantine.Share{share}}))
}

func newVerifiedShareError(id segment.ID) error {
	return errcode.New(errcode.Exists, "a verified share of segment %s is stored", id)
}

func (s *Store) copyFromQuarantine(share *quarantine.Share) error {
	key := fileKey{name: share.GetFileName()}
	label, err := s.readLabel(key, share.FileNumber)
	if err != nil {
		return err
	}
	descriptor, isUnverified := label.entry.getDescriptor(), share.WasUnverified || share.Reason != quarantine.Unknown
	isStored := false
	err = visitChunks(share.Length, func(chunk []byte, offset int64) (err error) {
		if err = s.readFile(key, chunk, getFileShareOffset(descriptor.IsExtent)+offset); err == nil {
			isStored, err = s.writeRange(RangeWrite{
				Descriptor: &descriptor, Origin: fromQuarantine, IsUnverified: isUnverified, Offset: offset, Data: chunk, ShareLength: share.Length,
				RowHash: label.entry.getAttributes().RowHash,
			})
		}
		return err
	})
	if err == nil && !isStored {
		return errcode.New(errcode.Unavailable, "the restore of segment %s was aborted", share.ID)
	}
	return err
}

// saveUptime saves the clock of the quarantine if the last save is at least minInterval old.
func (s *Store) saveUptime(minInterval time.Duration) error {
	uptime := s.quarantined.GetUptime()
	if count, _ := s.quarantined.GetCounts(); count == 0 || uptime-time.Duration(s.savedUptime.Load()) < minInterval {
		return nil
	}
	s.savedUptime.Store(int64(uptime))
	return s.SaveState(uptimeStateName, uptime)
}
