package store

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
	"github.com/tinmoor/coset/internal/share/store/staging"
)

// RepairMode says what is known of a rebuilt range.
type RepairMode uint8

// The modes of WriteRepaired.
const (
	// Verified means that the range was checked against other shares.
	Verified RepairMode = iota
	// Unverified gives the share an UnverifiedSince, which is durable with it, whatever the modes of its other ranges.
	Unverified
	// Replacement is Verified for a share that supersedes the stored, unverified one when it is complete, and quarantines that.
	// A crash leaves one of the two stored. Its ranges do not combine with those of the other modes.
	Replacement
	// UnverifiedReplacement is Replacement for a range that is Unverified.
	UnverifiedReplacement
)

// WriteRepaired is Write for a range that repair has rebuilt.
func (s *Store) WriteRepaired(descriptor segment.Descriptor, offset int64, data []byte, shareLength int64, mode RepairMode) (bool, error) {
	return s.writeRange(s.newRepairWrite(&RepairedRange{Descriptor: descriptor, ShareLength: shareLength, Mode: mode, Data: data, Offset: offset}))
}

// newRepairWrite omits the key block.
func (s *Store) newRepairWrite(added *RepairedRange) RangeWrite {
	origin := FromRepair
	if added.Mode == Replacement || added.Mode == UnverifiedReplacement {
		origin = FromReplacement
	}
	if added.Descriptor.IsExtent && origin == FromReplacement {
		// Nothing of a verified extent is replaced, but it may be extended.
		if info, _ := s.Stat(added.Descriptor.ComputeID()); info.Length > 0 && info.UnverifiedSince.IsZero() && info.Length < added.ShareLength {
			origin = FromRepair
		}
	}
	return RangeWrite{
		Descriptor: &added.Descriptor, Origin: origin, IsUnverified: added.Mode == Unverified || added.Mode == UnverifiedReplacement,
		Offset: added.Offset, Data: added.Data, ShareLength: added.ShareLength, RowHash: added.RowHash,
	}
}

// replaceRecord quarantines the stored share and appends added, unless more than the keptLength bytes that they have in common are
// verified. The caller holds the share's commit lock.
func (s *Store) replaceRecord(added inlineRecord, keptLength int64) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	previous, err := s.findRecords([]segment.ID{added.id})
	if err != nil {
		return err
	}
	if len(previous) > 0 && previous[0].entry.getAttributes().RowHash != added.entry.getAttributes().RowHash {
		return newOtherRowsError(added.id)
	}
	if len(previous) > 0 && previous[0].entry.unverifiedSince == 0 {
		return newVerifiedShareError(added.id)
	}
	if len(previous) > 0 && previous[0].entry.unverifiedSince != 0 && previous[0].entry.getVerifiedLength() > keptLength {
		return newChangedShareError(added.id)
	}
	if _, err := s.copyToQuarantine(quarantine.Replaced, previous); err != nil {
		return err
	}
	if err := s.commitRecords(added); err != nil {
		return err
	}
	if err := s.eraseData(listShareData(previous)); err != nil {
		s.options.Logger.Warn("erase the record of a replaced share", "segment", added.id.String(), "error", err)
	}
	return nil
}

// MarkVerified is RaiseVerifiedLength for the whole share.
func (s *Store) MarkVerified(id segment.ID, generation uint64) error {
	return s.RaiseVerifiedLength(id, generation, MaxShareLength)
}

// RaiseVerifiedLength records that the first length bytes of a share are verified, if it still has the given Generation. The whole
// length clears the UnverifiedSince, which a crash may restore. A lower one has an effect only on an extent, and changes its Generation.
func (s *Store) RaiseVerifiedLength(id segment.ID, generation uint64, length int64) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	marked, found, err := s.findEntry(id)
	if !found || marked.unverifiedSince == 0 || marked.getPosition() != generation {
		return err
	}
	if length < marked.shareLength {
		if length = alignToRow(length); !marked.isExtent() || length <= max(marked.getVerifiedLength(), segment.KeyBlockSize) {
			return nil
		}
		raised := record{id, marked}
		raised.entry.setVerifiedLength(length, marked.unverifiedSince)
		return classifyDiskError(s.supersedeRecords([]record{{id, marked}}, []record{raised}))
	}
	if err := s.clearMark(&marked); err != nil {
		return classifyDiskError(err)
	}
	verified := record{id, marked}
	verified.entry.unverifiedSince = 0
	s.replaceEntry(&marked, &verified)
	err = s.updateSealedLogs(pebble.NoSync, []*logFile{marked.log}, func(batch indexBatch, log *logFile) {
		batch.setRecord(&verified)
		batch.setLog(log)
		batch.setStamp(log)
	})
	// The entry may have been evicted and read again before the commit.
	s.replaceEntry(&verified.entry, &verified)
	return classifyDiskError(err)
}

// clearMark zeroes the mark in the record of marked, or leaves that to a rewrite if it is unreadable.
func (s *Store) clearMark(marked *entry) error {
	mark := byterange.New(marked.getInlineOffset()-markSize, marked.getInlineOffset())
	if err := s.readFile(fileKey{log: marked.log}, make([]byte, markSize), mark.Start); err != nil && s.isDamage(err) {
		s.requestRewrite(marked.log)
		return nil
	}
	return s.modifyLog(marked.log, func(file vfs.File, _ int64) error { return writeZeros(file, mark) })
}

func newOtherRowsError(id segment.ID) error {
	return errcode.New(errcode.Exists, "the stored share of segment %s has rows of another generation", id)
}

func newChangedShareError(id segment.ID) error {
	return errcode.New(errcode.Stale, "the share of segment %s changed during its repair", id)
}

// prepareExtentWrite removes from write what the stored share of the extent provides, and reports whether the rest is to be staged.
// The caller holds the staging's lock.
func (s *Store) prepareExtentWrite(staged *staging.Share, write *RangeWrite) (isNeeded bool, err error) {
	if staged.GetDescriptor() == nil {
		if err := s.startExtentStaging(staged, write); err != nil || write.ShareLength <= staged.KeptLength {
			s.finishStaging(staged)
			return false, err
		}
	}
	if write.ShareLength <= staged.KeptLength {
		return false, nil
	}
	skippedLength := min(max(0, staged.KeptLength-write.Offset), int64(len(write.Data)))
	write.Offset, write.Data = write.Offset+skippedLength, write.Data[skippedLength:]
	return true, nil
}

// startExtentStaging closes the stored share, if there is one. An extension then continues its file, and a replacement copies its
// verified prefix. The staging exists by now, which keeps a client from creating the share.
func (s *Store) startExtentStaging(staged *staging.Share, write *RangeWrite) error {
	id := staged.Key.ID
	s.Abort(id, fromAppend)
	staged.File.ShareOffset = getFileShareOffset(true)
	stored, isStored, err := s.findEntry(id)
	if err = cmp.Or(err, s.raiseFormat()); err != nil || !isStored {
		return err
	}
	if stored.getAttributes().RowHash != write.RowHash {
		return newOtherRowsError(id)
	}
	if write.Origin.isReplacing() {
		if staged.KeptLength = stored.getVerifiedLength(); stored.unverifiedSince == 0 || write.ShareLength <= staged.KeptLength {
			return newVerifiedShareError(id)
		}
		return visitChunks(staged.KeptLength, func(chunk []byte, offset int64) error {
			if err := s.ReadAt(id, chunk, offset); err != nil {
				return err
			}
			err := staged.AddRange(write.Descriptor, byterange.New(offset, offset+int64(len(chunk))), write.ShareLength)
			return cmp.Or(err, s.writeToFile(staged, []staging.Range{{Offset: offset, Data: buffer.Wrap(chunk)}}))
		})
	}
	if staged.KeptLength = stored.shareLength; write.ShareLength <= staged.KeptLength {
		return nil
	}
	if err := s.openForExtension(staged, stored.fileNumber); err != nil {
		return err
	}
	return staged.AddRange(write.Descriptor, byterange.New(0, staged.KeptLength), write.ShareLength)
}

// openForExtension gives a staging the file of its stored share. It first makes the label state which rows are verified, because
// Open would otherwise take rebuilt rows for the writer's if the share has no record.
func (s *Store) openForExtension(staged *staging.Share, fileNumber uint64) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	stored, err := s.findExtendedEntry(staged, fileNumber)
	if err != nil {
		return err
	}
	file := &staged.File
	if file.Handle, err = s.reopenForWriting(stored.getFileKey()); err != nil {
		return err
	}
	file.Number, file.IsShared, file.Length, file.WritebackOffset = fileNumber, true, stored.shareLength, stored.shareLength
	labelled := stored.getAttributes()
	labelled.VerifiedLength = stored.getVerifiedLength()
	stored.setAttributes(labelled)
	if err := writeLabel(file.Handle, stored, fileNumber); err != nil {
		return err
	}
	return file.Handle.SyncData()
}

// findExtendedEntry fails unless the share that a staging extends is still stored. The caller holds maintenanceMutex.
func (s *Store) findExtendedEntry(staged *staging.Share, fileNumber uint64) (entry, error) {
	stored, _, err := s.findEntry(staged.Key.ID)
	if err == nil && (stored.fileNumber != fileNumber || stored.shareLength != staged.KeptLength) {
		err = newChangedShareError(staged.Key.ID)
	}
	return stored, err
}

// commitExtension makes the rows that repair has added to a stored extent durable, and then its new record.
func (s *Store) commitExtension(staged *staging.Share) error {
	if err := staged.File.Handle.SyncData(); err != nil {
		return err
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	previous, err := s.findExtendedEntry(staged, staged.File.Number)
	if err != nil {
		return err
	}
	extended := record{staged.Key.ID, previous}
	extended.entry.shareLength = staged.Length
	if staged.IsUnverified {
		extended.entry.setVerifiedLength(previous.getVerifiedLength(), time.Now().Unix())
	}
	return s.supersedeRecords([]record{{staged.Key.ID, previous}}, []record{extended})
}
