package store

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/byterange"
)

// Listing describes a share to a sweep.
type Listing struct {
	ID          segment.ID
	UploadEpoch uint64
	// IsRecent is set for a share of an unsealed log.
	IsRecent bool
}

// VisitShares calls visit, until it returns false, for the recent shares, and then for the others in ascending order of ID.
// It may repeat a share, and miss one that is written or compacted meanwhile. It holds no lock or iterator during visit.
func (s *Store) VisitShares(visit func(Listing) bool) error {
	const pageLength = 8192
	var page []Listing
	s.entryMutex.RLock()
	for id, entry := range s.entries {
		if !entry.log.isSealed {
			page = append(page, Listing{id, entry.uploadEpoch, true})
		}
	}
	s.entryMutex.RUnlock()
	for start, isLast := []byte(nil), false; ; {
		if slices.ContainsFunc(page, func(listing Listing) bool { return !visit(listing) }) || isLast {
			return nil
		}
		page = page[:0]
		err := s.visitIndexedEntries(start, func(id segment.ID, decoded entry) bool {
			if decoded.log != nil && !s.isRetired(id) {
				page = append(page, Listing{ID: id, UploadEpoch: decoded.uploadEpoch})
			}
			return len(page) < pageLength
		})
		if err != nil {
			return err
		}
		if isLast = len(page) < pageLength; !isLast {
			start = append(bytes.Clone(page[pageLength-1].ID[:]), 0)
		}
	}
}

// ListIDs returns the IDs of all shares whose entries are readable, in ascending order. Its memory grows with their count.
func (s *Store) ListIDs() (ids []segment.ID) {
	_ = s.VisitShares(func(listing Listing) bool {
		ids = append(ids, listing.ID)
		return true
	})
	slices.SortFunc(ids, func(a, b segment.ID) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(ids)
}

// ListNextLog returns the first log after afterNumber and its shares in their order on disk. number is 0 if there is none.
// It first drops the shares that a removal or truncation of the log has taken.
func (s *Store) ListNextLog(afterNumber uint64) (number uint64, ids []segment.ID, err error) {
	logs := s.selectLogs(func(log *logFile) bool { return log.number > afterNumber })
	if len(logs) == 0 {
		return 0, nil, nil
	}
	if err := s.checkLogLength(logs[0]); err != nil {
		return 0, nil, classifyDiskError(err)
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	records, err := s.listRecords(logs[0])
	for _, record := range records {
		ids = append(ids, record.id)
	}
	return logs[0].number, ids, classifyDiskError(err)
}

// listRecords returns the live records of log in ascending order of offset. It indexes again those that a sealed or damaged
// log holds without an entry. The caller holds maintenanceMutex.
func (s *Store) listRecords(log *logFile) (records []record, err error) {
	s.entryMutex.RLock()
	needsScan := log.isSealed || log.needsRewrite && !log.isActive
	s.entryMutex.RUnlock()
	var unlisted []record
	if needsScan {
		if records, unlisted, err = s.scanIndexedLogs(log); err != nil {
			return nil, err
		}
	}
	for _, found := range unlisted {
		if isIndexed, err := s.reindexRecord(&found); err != nil {
			return nil, err
		} else if isIndexed {
			records = append(records, found)
		}
	}
	s.entryMutex.RLock()
	for _, id := range log.ids {
		if entry := s.entries[id]; entry.log == log {
			records = append(records, record{id, entry})
		}
	}
	s.entryMutex.RUnlock()
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.entry.recordOffset, b.entry.recordOffset) })
	// The scan and ids overlap, and a share that was erased and written again is twice in ids.
	return slices.Compact(records), nil
}

// scanIndexedLogs returns the entries that locate records of logs, and the valid records that have no entry. If the scan of
// a sealed log misses an entry, because the log is damaged, it reads the whole index.
func (s *Store) scanIndexedLogs(logs ...*logFile) (listed, unlisted []record, err error) {
	isIncomplete := map[*logFile]bool{}
	for _, log := range logs {
		s.entryMutex.RLock()
		unerased, start := slices.Clone(log.unerased), len(listed)
		s.entryMutex.RUnlock()
		if _, err := s.scanLog(log, func(scanned record) error {
			current, found, err := s.findEntry(scanned.id)
			if found && current.getPosition() == scanned.entry.getPosition() {
				listed = append(listed, record{scanned.id, current})
			} else if !byterange.ContainsOffset(unerased, int64(scanned.entry.recordOffset)) {
				unlisted = append(unlisted, scanned)
			}
			return err
		}); err != nil {
			return nil, nil, err
		}
		if log.isSealed && int64(len(listed)-start) != log.counts.ShareCount {
			listed, isIncomplete[log] = listed[:start], true
		}
	}
	if len(isIncomplete) > 0 {
		err = s.visitIndexedEntries(nil, func(id segment.ID, decoded entry) bool {
			if isIncomplete[decoded.log] && !s.isRetired(id) {
				listed = append(listed, record{id, decoded})
			}
			return true
		})
	}
	return listed, unlisted, err
}
