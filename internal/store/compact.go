package store

import (
	"errors"
	"io/fs"

	"github.com/tinmoor/coset/internal/buffer"
)

const (
	// minCompactionGain is the number of dead bytes below which a log with live records is not rewritten.
	minCompactionGain = 256 << 10
	// compactionBatchSize bounds the memory of a compaction and the time for which it delays writes.
	compactionBatchSize = 1 << 20
)

// Compact rewrites and removes the logs that are empty, or whose space is mostly erased records.
func (s *Store) Compact() error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	var errs []error
	for _, log := range s.selectLogs(func(log *logFile) bool {
		return log.liveBytes == 0 || log.size-log.liveBytes-log.holeBytes > max(log.liveBytes, minCompactionGain)
	}) {
		errs = append(errs, s.compactLog(log))
	}
	return errors.Join(errs...)
}

// compactLog moves the live records of log to the active log and removes it. The caller holds maintenanceMutex.
func (s *Store) compactLog(log *logFile) error {
	if err := s.removeSummary(log); err != nil {
		return err
	}
	log.mayHoldUnindexedRecords.Store(true)
	live := s.listRecords(log)
	var copies batch
	for index, record := range live {
		inlineShare := make([]byte, record.entry.getInlineLength())
		if err := log.readAt(inlineShare, record.entry.getInlineOffset()); err != nil {
			return err
		}
		copies.add(inlineRecord{record, []shareRange{{0, buffer.Wrap(inlineShare)}}})
		if copies.length < compactionBatchSize && index < len(live)-1 {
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
