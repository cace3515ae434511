package store

import (
	"errors"
	"io/fs"

	"github.com/tinmoor/coset/internal/segment"
)

// minHoleLength is the length from which an erased record's blocks are freed, not overwritten.
const minHoleLength = 32 << 10

// Delete durably erases the shares of ids, complete or not. An absent share is no error.
func (s *Store) Delete(ids ...segment.ID) error {
	for _, id := range ids {
		s.Abort(id, FromClient)
		s.Abort(id, FromRepair)
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return s.eraseShares(ids)
}

// DropCorrupt erases a share that is known to be wrong and counts it as damage, which starts its repair.
func (s *Store) DropCorrupt(id segment.ID, cause error) {
	if entry, found := s.findEntry(id); found {
		s.dropEntry(id, entry, cause)
	}
}

// dropEntry erases a corrupt share if its entry is still the expected one, and reports whether it was.
func (s *Store) dropEntry(id segment.ID, expected entry, cause error) bool {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if current, _ := s.findEntry(id); current != expected {
		return false
	}
	err := s.eraseShares([]segment.ID{id})
	s.damageCount.Add(1)
	s.options.Logger.Warn("dropped a corrupt share", "segment", id.String(), "cause", cause, "erase_error", err)
	return true
}

// eraseShares unindexes and erases shares. The caller holds maintenanceMutex.
func (s *Store) eraseShares(ids []segment.ID) error {
	var errs []error
	changedLogs := map[*logFile]struct{}{}
	for _, id := range ids {
		s.indexMutex.Lock()
		entry, found := s.removeEntry(id)
		s.indexMutex.Unlock()
		if !found {
			continue
		}
		changedLogs[entry.log] = struct{}{}
		errs = append(errs, s.eraseExtent(entry.log, extent{int64(entry.recordOffset), entry.getRecordEnd()}))
		if entry.fileNumber != 0 {
			// The removal needs no fsync: Open removes a file without a record.
			if err := s.options.FS.Remove(s.getPath(shareNameFormat, entry.fileNumber)); !errors.Is(err, fs.ErrNotExist) {
				errs = append(errs, err)
			}
		}
	}
	for log := range changedLogs {
		errs = append(errs, s.syncErasures(log))
	}
	err := errors.Join(errs...)
	if err != nil {
		for log := range changedLogs {
			log.mayHoldUnindexedRecords.Store(true)
		}
	}
	return err
}

// eraseExtent makes a range of log read as zeros. It does not sync. The caller holds maintenanceMutex.
func (s *Store) eraseExtent(log *logFile, erased extent) error {
	if err := s.removeSummary(log); err != nil {
		return err
	}
	length := erased.end - erased.start
	if length >= minHoleLength && punchHole(log.file, erased.start, length) {
		log.holeBytes += length
		return nil
	}
	return log.erase(erased.start, length)
}

func (s *Store) syncErasures(log *logFile) error {
	s.appendMutex.Lock()
	if log == s.activeLog {
		// The kernel reports a failed writeback to one fsync only, so this one must not overlap a batch's.
		defer s.appendMutex.Unlock()
	} else {
		s.appendMutex.Unlock()
	}
	return log.file.SyncData()
}
