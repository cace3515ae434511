package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// The closed logs are sealed once they reach one of these limits, which bound the scan at Open and the entries in memory.
// A small store therefore has no index on disk.
const (
	maxUnsealedLogCount    = 16
	maxUnsealedRecordCount = maxLogRecordCount / 2
	maxUnsealedBytes       = maxLogSize / 2
)

// Checkpoint moves the entries of the closed logs to the index on disk, and closes the files that were not read since
// the last call. The caller calls it every few seconds.
func (s *Store) Checkpoint() error {
	s.files.closeIdleFiles()
	closed, active := s.listUnsealedLogs()
	if active != nil {
		// Appends to a removed log succeed.
		if err := s.checkLogLength(active); err != nil {
			return err
		}
	}
	if s.isSealDue(closed) {
		for _, log := range closed {
			if index := s.index.Load(); index != nil && index.isBacklogged() {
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
	return s.restoreBallast()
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
	var total recordCounts
	for _, log := range closed {
		total.add(log.counts)
	}
	return len(closed) >= maxUnsealedLogCount || total.ShareCount >= maxUnsealedRecordCount || total.RecordBytes >= maxUnsealedBytes
}

func (s *Store) sealLog(log *logFile) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if s.findLog(log.number) != log || !log.isSealable() {
		return nil
	}
	records, err := s.listRecords(log)
	err = errors.Join(err, s.updateIndex(pebble.Sync, func(batch indexBatch) {
		for position := range records {
			batch.setRecord(&records[position])
		}
		batch.setLog(log)
	}))
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	// A failed commit may be on disk all the same. The index then takes no more changes, and deletions must fail on it.
	if s.index.Load() != nil {
		log.isSealed, log.isPinned, log.ids = true, err != nil, nil
		s.indexVersion++
		s.evictEntries(4 * len(records))
	}
	return err
}
