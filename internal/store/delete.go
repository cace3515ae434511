package store

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/tinmoor/coset/internal/segment"
)

const (
	// minCompactionGain is the number of dead bytes below which a log with live records is not rewritten.
	minCompactionGain = 256 << 10
	// compactionBatchSize bounds the memory of a compaction and the time for which it delays writes.
	compactionBatchSize = 1 << 20
)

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
		errs = append(errs, entry.log.erase(int64(entry.recordOffset), int64(entry.recordLength)))
		if entry.fileNumber != 0 {
			// The removal needs no fsync: Open removes a file without a record.
			if err := s.options.FS.Remove(s.getPath(shareNameFormat, entry.fileNumber)); !errors.Is(err, fs.ErrNotExist) {
				errs = append(errs, err)
			}
		}
	}
	if len(changedLogs) == 0 {
		return nil
	}
	// The kernel reports a failed writeback to one fsync only, so a sync of the active log must not overlap a batch's.
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	for log := range changedLogs {
		errs = append(errs, log.file.SyncData())
	}
	return errors.Join(errs...)
}

// Compact rewrites and removes the logs that are mostly erased records.
func (s *Store) Compact() error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	var selected []*logFile
	s.appendMutex.Lock()
	s.indexMutex.RLock()
	for log := range s.logs {
		if log.liveBytes == 0 || log.size-log.liveBytes > max(log.liveBytes, minCompactionGain) {
			selected = append(selected, log)
		}
	}
	s.indexMutex.RUnlock()
	if slices.Contains(selected, s.activeLog) {
		s.activeLog = nil
	}
	s.appendMutex.Unlock()
	var errs []error
	for _, log := range selected {
		errs = append(errs, s.compactLog(log))
	}
	return errors.Join(errs...)
}

// compactLog moves the live records of log to the active log and removes it. The caller holds maintenanceMutex.
func (s *Store) compactLog(log *logFile) error {
	var live []record
	s.indexMutex.RLock()
	if log.liveBytes > 0 {
		for id, entry := range s.index {
			if entry.log == log {
				live = append(live, record{id, entry})
			}
		}
	}
	s.indexMutex.RUnlock()
	slices.SortFunc(live, func(a, b record) int { return int(a.entry.recordOffset) - int(b.entry.recordOffset) })

	share := make([]byte, maxInlineLength)
	var copies batch
	for index, record := range live {
		inlineShare := share[:record.entry.getInlineLength()]
		if err := log.readAt(inlineShare, record.entry.getInlineOffset()); err != nil {
			return err
		}
		copies.add(record, record.encodeDescriptor(), inlineShare)
		if len(copies.encoded) < compactionBatchSize && index < len(live)-1 {
			continue
		}
		s.appendMutex.Lock()
		err := s.writeBatch(&copies)
		s.appendMutex.Unlock()
		if err != nil {
			return err
		}
		copies = batch{encoded: copies.encoded[:0]}
	}
	if err := s.options.FS.Remove(log.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.indexMutex.Lock()
	delete(s.logs, log)
	s.indexMutex.Unlock()
	return errors.Join(log.close(), s.directory.Sync())
}
