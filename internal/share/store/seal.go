package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/share/store/index"
)

// The closed logs are sealed once they reach one of these limits, which bound the scan at Open and the entries in memory.
// A small store therefore has no index on disk.
const (
	maxUnsealedLogCount    = 16
	maxUnsealedRecordCount = maxLogRecordCount / 2
	maxUnsealedBytes       = maxLogSize / 2
)

// Checkpoint moves the entries of the closed logs to the index on disk, saves what is only in memory, and closes the files
// that were not read since the last call. The caller calls it every few seconds.
func (s *Store) Checkpoint() error {
	s.files.closeIdleFiles()
	return errors.Join(s.tombstones.SaveIDs(), s.saveUptime(uptimeSaveInterval), s.recordClosedExtents(maxUnrecordedAge), s.sealClosedLogs(), s.syncIndex())
}

func (s *Store) sealClosedLogs() error {
	closed, active := s.listUnsealedLogs()
	if active != nil {
		// Appends to a removed log succeed.
		if err := s.checkLogLength(active); err != nil {
			return err
		}
	}
	if s.isSealDue(closed) && s.getIndexFailure() == nil {
		for _, log := range closed {
			if database := s.index.Load(); database != nil && database.IsBacklogged() {
				break
			}
			if err := s.sealLog(log); err != nil {
				return err
			}
		}
	}
	if s.index.Load() == nil {
		return nil
	}
	return s.restoreReservedFile()
}

// listUnsealedLogs returns the logs that sealLog accepts, and the active log or nil.
func (s *Store) listUnsealedLogs() (closed []*logFile, active *logFile) {
	closed = s.selectLogs(func(log *logFile) bool {
		if log.isActive {
			active = log
		}
		return log.isSealable()
	})
	return closed, active
}

func (l *logFile) isSealable() bool { return !l.isActive && !l.isSealed && !l.needsRewrite }

func (s *Store) isSealDue(closed []*logFile) bool {
	s.entryMutex.RLock()
	defer s.entryMutex.RUnlock()
	var total index.Counts
	for _, log := range closed {
		total.Add(log.counts)
	}
	return len(closed) >= maxUnsealedLogCount || total.ShareCount >= maxUnsealedRecordCount || total.RecordBytes >= maxUnsealedBytes
}

func (s *Store) sealLog(log *logFile) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.entryMutex.RLock()
	isSealable := s.logs[log.number] == log && log.isSealable()
	s.entryMutex.RUnlock()
	if !isSealable {
		return nil
	}
	records, err := s.listRecords(log)
	if err != nil {
		return err
	}
	info, err := s.fs.Stat(log.path)
	if err != nil || info.Size() < log.length {
		s.requestRewrite(log)
		return err
	}
	log.stamp = getStamp(info)
	// A failed commit may be on disk all the same. The stamp then shows whether the log has changed since.
	if err := s.updateIndex(pebble.Sync, func(batch indexBatch) {
		for position := range records {
			batch.setRecord(&records[position])
		}
		s.entryMutex.RLock()
		defer s.entryMutex.RUnlock()
		batch.setLog(log)
		batch.setStamp(log)
	}); err != nil {
		return err
	}
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	log.isSealed, log.ids = true, nil
	s.indexVersion++
	s.evictEntries(4 * len(records))
	return nil
}
