package store

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/extent"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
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
	origin := FromRepair
	if mode == Replacement || mode == UnverifiedReplacement {
		origin = FromReplacement
	}
	return s.writeRange(RangeWrite{
		Descriptor: &descriptor, Origin: origin, IsUnverified: mode == Unverified || mode == UnverifiedReplacement,
		Offset: offset, Data: data, ShareLength: shareLength,
	})
}

// RepairedRange holds the arguments and the result of the write of one share's part in a repair job.
type RepairedRange struct {
	Descriptor segment.Descriptor
	// ShareLength is the length that the share has once all its ranges have arrived. For an extent that is stored with a lower length,
	// only the ranges from that length on are needed, and the first of them closes the share. A replacement needs those from its VerifiedLength on.
	ShareLength int64
	Mode        RepairMode
	// KeyBlock and Data may be empty. Offset is that of Data in the share.
	KeyBlock, Data []byte
	Offset         int64

	// IsStored is true only if the share is durable with ShareLength.
	IsStored bool
	Err      error
}

// WriteRepairedBatch is WriteRepaired for the ranges of a job. The shares that it and concurrent calls complete have one commit.
// order is that of ReadBatch.
func (s *Store) WriteRepairedBatch(ctx context.Context, order int64, ranges []RepairedRange) {
	var writes errgroup.Group
	writes.SetLimit(32)
	for index := range ranges {
		writes.Go(func() error {
			added := &ranges[index]
			if added.Err = ctx.Err(); added.Err == nil && len(added.KeyBlock) > 0 {
				added.IsStored, added.Err = s.WriteRepaired(added.Descriptor, 0, added.KeyBlock, added.ShareLength, added.Mode)
			}
			if added.Err == nil && len(added.Data) > 0 {
				added.IsStored, added.Err = s.WriteRepaired(added.Descriptor, added.Offset, added.Data, added.ShareLength, added.Mode)
			}
			return nil
		})
	}
	_ = writes.Wait() // The errors are in ranges.
}

// replaceRecord quarantines the stored share, unless that is verified, and appends added. The caller holds the share's commit lock.
func (s *Store) replaceRecord(added inlineRecord) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	previous, err := s.findRecords([]segment.ID{added.id})
	if err != nil {
		return err
	}
	if len(previous) > 0 && previous[0].entry.unverifiedSince == 0 {
		return newVerifiedShareError(added.id)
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

// MarkVerified clears the UnverifiedSince of a share if it still has the given Generation. A crash may restore the mark.
func (s *Store) MarkVerified(id segment.ID, generation uint64) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	marked, found, err := s.findEntry(id)
	if !found || marked.unverifiedSince == 0 || marked.getPosition() != generation {
		return err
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

// RaiseVerifiedLength records that the first length bytes of a share are verified, if it still has the given Generation.
// For a share that is no extent, only its whole length has an effect.
func (s *Store) RaiseVerifiedLength(id segment.ID, generation uint64, length int64) error {
	if info, _ := s.Stat(id); length < info.Length {
		return nil
	}
	return s.MarkVerified(id, generation)
}

// clearMark zeroes the mark in the record of marked, or leaves that to a rewrite if it is unreadable.
func (s *Store) clearMark(marked *entry) error {
	mark := extent.New(marked.getInlineOffset()-markSize, marked.getInlineOffset())
	if err := s.readFile(fileKey{log: marked.log}, make([]byte, markSize), mark.Start); err != nil && s.isDamage(err) {
		s.requestRewrite(marked.log)
		return nil
	}
	return s.modifyLog(marked.log, func(file vfs.File, _ int64) error { return writeZeros(file, mark) })
}
