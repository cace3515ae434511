package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/coding/segment"
)

// minHoleLength is the length from which an erased range's blocks are freed, not overwritten.
const minHoleLength = 32 << 10

// erasureConcurrency is the number of logs that one deletion erases and syncs at once.
const erasureConcurrency = 16

// erasures holds sorted, disjoint ranges by log.
type erasures map[*logFile][]extent

func listErasures(records []record) erasures {
	ranges := erasures{}
	for _, record := range records {
		entry := &record.entry
		ranges[entry.log] = addExtent(ranges[entry.log], extent{int64(entry.recordOffset), entry.getRecordEnd()})
	}
	return ranges
}

// Delete durably erases the shares of ids, complete or not. An absent share is no error.
func (s *Store) Delete(ids ...segment.ID) error {
	for _, id := range ids {
		for origin := range originCount {
			s.Abort(id, origin)
		}
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	var records []record
	isListed := map[segment.ID]bool{}
	for _, id := range ids {
		entry, found, err := s.findEntry(id)
		if err != nil {
			return err
		}
		if found && !isListed[id] {
			records, isListed[id] = append(records, record{id, entry}), true
		}
	}
	return s.eraseShares(records)
}

// DropCorrupt erases a share that is known to be wrong and counts it as damage, which starts its repair.
func (s *Store) DropCorrupt(id segment.ID, cause error) {
	if entry, found, _ := s.findEntry(id); found {
		s.dropEntry(id, entry, cause)
	}
}

// dropEntry erases a corrupt share if its entry is still the expected one, and reports whether it was.
func (s *Store) dropEntry(id segment.ID, expected entry, cause error) bool {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if !s.isCurrent(id, &expected) {
		return false
	}
	s.dropRecords([]record{{id, expected}}, cause)
	return true
}

// dropRecords erases damaged shares and counts them. The caller holds maintenanceMutex.
func (s *Store) dropRecords(records []record, cause error) {
	if len(records) == 0 {
		return
	}
	err := s.eraseShares(records)
	s.damageCount.Add(uint64(len(records)))
	s.options.Logger.Warn("dropped damaged shares", "count", len(records), "first_segment", records[0].id.String(),
		"cause", cause, "erase_error", err)
}

// eraseShares retires records and removes their files. The caller holds maintenanceMutex.
func (s *Store) eraseShares(records []record) error {
	err := s.retireRecords(records, listErasures(records))
	for _, record := range records {
		if record.entry.fileNumber != 0 {
			// The removal needs no fsync: Open removes a file without a record.
			err = errors.Join(err, s.removeFile(record.entry.getFileKey()))
		}
	}
	return err
}

// retireRecords unindexes live records and durably zeroes ranges, which cover them. The index on disk lists the ranges
// first, so that a crash leaves neither an entry without its bytes nor bytes without an entry. The caller holds
// maintenanceMutex.
func (s *Store) retireRecords(records []record, ranges erasures) error {
	sealed := s.removeEntries(records)
	var indexErr error
	if len(sealed) > 0 {
		indexErr = s.deleteIndexEntries(sealed, ranges)
	}
	// The bytes go even if the index has failed: deletion is what frees a full disk.
	var logs errgroup.Group
	logs.SetLimit(erasureConcurrency)
	for log, extents := range ranges {
		logs.Go(func() error { return s.eraseExtents(log, extents) })
	}
	return errors.Join(indexErr, logs.Wait())
}

// removeEntries returns those of records that the index on disk has.
func (s *Store) removeEntries(records []record) (sealed []record) {
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	for _, removed := range records {
		s.countEntry(&removed.entry, -1)
		// A copy or a replacement may have taken the entry.
		if s.entries[removed.id] == removed.entry {
			delete(s.entries, removed.id)
		}
		if removed.entry.log.isSealed {
			sealed, s.retired[removed.id] = append(sealed, removed), struct{}{}
			s.indexVersion++
		}
	}
	return sealed
}

func (s *Store) deleteIndexEntries(records []record, ranges erasures) error {
	err := s.updateIndex(pebble.Sync, func(batch indexBatch) {
		for position := range records {
			batch.deleteRecord(&records[position])
		}
		for log, extents := range ranges {
			if log.isSealed {
				batch.setLog(log)
				for _, erased := range extents {
					batch.setValue(makeErasureKey(log, erased), nil)
				}
			}
		}
	})
	if err == nil {
		s.entryMutex.Lock()
		clear(s.retired)
		s.entryMutex.Unlock()
	}
	return err
}

// eraseExtents durably makes ranges of log read as zeros. The caller holds maintenanceMutex.
func (s *Store) eraseExtents(log *logFile, extents []extent) error {
	if err := s.zeroExtents(log, extents); err != nil {
		s.requestRewrite(log)
		return err
	}
	if !log.isSealed || len(extents) == 0 {
		return nil
	}
	return s.updateIndex(pebble.NoSync, func(batch indexBatch) {
		for _, erased := range extents {
			batch.deleteKey(makeErasureKey(log, erased))
		}
	})
}

// zeroExtents uses a descriptor of its own: the kernel reports a failed writeback once to each, and a batch must get it.
func (s *Store) zeroExtents(log *logFile, extents []extent) (err error) {
	file, err := s.openForWriting(log.path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	before, err := file.Stat()
	if err != nil {
		return err
	}
	var freedBytes int64
	isFull := s.monitor.GetSpace().IsFull
	for _, erased := range extents {
		erased.end = min(erased.end, before.Size())
		// A disk without a free block cannot compact, so there every block counts.
		length := erased.end - erased.start
		if (length >= minHoleLength || isFull && erased.getWholeBlockBytes() > 0) && punchHole(file, erased.start, length) {
			freedBytes += erased.getWholeBlockBytes()
		} else if err := writeZeros(file, erased); err != nil {
			return err
		}
	}
	s.entryMutex.Lock()
	log.allocatedBytes -= freedBytes
	s.entryMutex.Unlock()
	return file.SyncData()
}
