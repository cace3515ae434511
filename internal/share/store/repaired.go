package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/coding/segment"
)

// RepairMode says what is known of a rebuilt range.
type RepairMode uint8

// The modes of WriteRepaired.
const (
	// Verified means that the range was checked against other shares.
	Verified RepairMode = iota
	// Unverified gives the share an UnverifiedSince, which is durable with it, whatever the modes of its other ranges.
	Unverified
	// Replacement is Verified for a share that supersedes the stored one when it is complete. A crash leaves one of the two.
	// Its ranges do not combine with those of the other modes.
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
	return s.writeRange(&descriptor, origin, mode == Unverified || mode == UnverifiedReplacement, offset, data, shareLength)
}

// replaceRecord appends added and erases the share's previous record. The caller holds the share's commit lock.
func (s *Store) replaceRecord(added inlineRecord) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	previous, found, err := s.findEntry(added.id)
	if err != nil {
		return err
	}
	if err := s.commitRecords(added); err != nil || !found {
		return err
	}
	if err := s.eraseShares([]record{{added.id, previous}}); err != nil {
		s.options.Logger.Warn("erase a replaced share", "segment", added.id.String(), "error", err)
	}
	return nil
}

// MarkVerified clears the UnverifiedSince of a share if it still has the given Generation. It does not sync, so a crash
// may restore the mark.
func (s *Store) MarkVerified(id segment.ID, generation uint64) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	marked, found, err := s.findEntry(id)
	if !found || marked.unverifiedSince == 0 || marked.getPosition() != generation {
		return err
	}
	file, err := s.openForWriting(marked.log.path)
	if err != nil {
		return classifyDiskError(err)
	}
	markEnd := marked.getInlineOffset()
	if err := errors.Join(writeZeros(file, extent{markEnd - markSize, markEnd}), file.Close()); err != nil {
		return classifyDiskError(err)
	}
	verified := record{id, marked}
	verified.entry.unverifiedSince = 0
	s.replaceEntry(&marked, &verified)
	if !marked.log.isSealed {
		return nil
	}
	err = s.updateIndex(pebble.NoSync, func(batch indexBatch) {
		batch.setRecord(&verified)
		batch.setLog(marked.log)
	})
	// The entry may have been evicted and read again before the commit.
	s.replaceEntry(&verified.entry, &verified)
	return classifyDiskError(err)
}

func (s *Store) replaceEntry(previous *entry, current *record) {
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	s.countEntry(previous, -1)
	s.countEntry(&current.entry, +1)
	s.entries[current.id] = current.entry
	s.indexVersion++
}
