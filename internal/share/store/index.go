package store

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/index"
)

// reservedFileSize is the space that the index keeps for the time at which other files have filled the disk.
const reservedFileSize = 16 << 20

// openIndex opens or creates the index. The caller holds maintenanceMutex.
func (s *Store) openIndex() (*index.Index, error) {
	if database := s.index.Load(); database != nil {
		return database, nil
	}
	if s.indexOpenFailure != nil {
		return nil, s.indexOpenFailure
	}
	s.ensureIndexSpace(index.MemTableSize)
	return s.openDatabase(false)
}

func (s *Store) openDatabase(isReadOnly bool) (*index.Index, error) {
	opened, err := index.Open(index.Options{
		FS: s.fs, Directory: s.getPath(indexName), IsReadOnly: isReadOnly, Logger: s.options.Logger, IsDamage: s.isDamage, EnsureSpace: s.ensureIndexSpace,
		// The next Open rebuilds the index, and CheckDirectory asks for that restart.
		MarkInvalid: func() error { return s.createMarker(s.getPath(invalidIndexName)) },
	})
	s.index.Store(opened)
	return opened, err
}

func (s *Store) closeIndex() error {
	if database := s.index.Swap(nil); database != nil {
		return database.Close()
	}
	return nil
}

// decodeEntry returns an entry without a log if that is removed or not sealed, which makes the entry void.
func (s *Store) decodeEntry(stored *index.Entry) entry {
	decoded := entry{
		log: s.findSealedLog(stored.LogNumber), recordOffset: stored.RecordOffset, recordLength: stored.RecordLength,
		shareLength: stored.ShareLength, fileNumber: stored.FileNumber, unverifiedSince: stored.UnverifiedSince,
	}
	decoded.setDescriptor(stored.Descriptor)
	decoded.setAttributes(stored.Attributes)
	return decoded
}

func (s *Store) readIndexEntry(database *index.Index, id segment.ID) (entry, bool, error) {
	stored, found, err := database.FindEntry(id)
	if !found {
		return entry{}, false, err
	}
	decoded := s.decodeEntry(&stored)
	return decoded, decoded.log != nil, nil
}

// visitIndexedEntries is index.Index.VisitEntries with the results of decodeEntry.
func (s *Store) visitIndexedEntries(start []byte, visit func(segment.ID, entry) bool) error {
	return s.index.Load().VisitEntries(start, func(id segment.ID, stored *index.Entry) bool { return visit(id, s.decodeEntry(stored)) })
}

// indexBatch translates the store's records and logs for an index.Batch.
type indexBatch struct{ index.Batch }

func (b indexBatch) setRecord(added *record) {
	entry := &added.entry
	b.SetEntry(added.id, &index.Entry{
		LogNumber: entry.log.number, RecordOffset: entry.recordOffset, RecordLength: entry.recordLength, ShareLength: entry.shareLength,
		FileNumber: entry.fileNumber, UnverifiedSince: entry.unverifiedSince, Descriptor: entry.getDescriptor(), Attributes: entry.getAttributes(),
	})
}

func (b indexBatch) deleteRecord(deleted *record) {
	b.DeleteEntry(deleted.id, deleted.entry.fileNumber)
}

// setLog needs maintenanceMutex, without which the counts of a closed log do not change.
func (b indexBatch) setLog(log *logFile) {
	b.SetLog(log.number, &index.Log{Salt: log.salt, Length: log.length, Counts: log.counts})
}

// setStamp needs entryMutex. A log that needs a rewrite gets none, so that Open scans it.
func (b indexBatch) setStamp(log *logFile) {
	if !log.needsRewrite {
		b.SetStamp(log.number, log.stamp)
	}
}

func (b indexBatch) deleteLog(log *logFile) { b.DeleteLog(log.number) }

// updateIndex commits the changes that build makes. The caller holds maintenanceMutex.
func (s *Store) updateIndex(durability *pebble.WriteOptions, build func(indexBatch)) error {
	database, err := s.openIndex()
	if err != nil {
		return err
	}
	return database.Update(durability, func(batch index.Batch) { build(indexBatch{batch}) })
}

// updateSealedLogs commits the changes that build makes for each sealed one of logs. It returns a failure of the index only
// once: the store goes on without the commits, and the stamps tell the next Open which logs to scan.
func (s *Store) updateSealedLogs(durability *pebble.WriteOptions, logs []*logFile, build func(indexBatch, *logFile)) error {
	logs = slices.DeleteFunc(slices.Clone(logs), func(log *logFile) bool { return !log.isSealed })
	if len(logs) == 0 || s.getIndexFailure() != nil {
		return nil
	}
	return s.updateIndex(durability, func(batch indexBatch) {
		s.entryMutex.RLock()
		defer s.entryMutex.RUnlock()
		for _, log := range logs {
			build(batch, log)
		}
	})
}

// syncIndex makes the last commits durable. Otherwise a crash loses their stamps, and Open must scan those logs.
func (s *Store) syncIndex() error {
	if database := s.index.Load(); database == nil || !database.HasUnsyncedCommit() || database.GetFailure() != nil {
		return nil
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return s.updateIndex(pebble.Sync, func(indexBatch) {})
}

// getIndexFailure returns why the index takes no more commits, or nil.
func (s *Store) getIndexFailure() error {
	if database := s.index.Load(); database != nil {
		return database.GetFailure()
	}
	return s.indexOpenFailure
}

// ensureIndexSpace gives up the reserved file if the disk has no room for byteCount.
func (s *Store) ensureIndexSpace(byteCount int64) {
	if reservation, err := s.monitor.Reserve(disk.ForReclamation, byteCount); err == nil {
		reservation.Release()
	} else {
		_ = s.fs.Remove(s.getPath(reservedFileName)) // Without it, the write may still succeed.
	}
}

// restoreReservedFile creates the reserved file if it is absent and there is room. Where Preallocate does nothing, it stays empty.
func (s *Store) restoreReservedFile() error {
	path, space := s.getPath(reservedFileName), s.monitor.GetSpace()
	if _, err := s.fs.Stat(path); err == nil || space.FreeBytes < space.ReservedBytes+2*reservedFileSize {
		return nil
	}
	reservation, err := s.monitor.Reserve(disk.ForShares, reservedFileSize)
	if err != nil {
		return err
	}
	defer reservation.Release()
	file, err := s.createFile(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, reservedFileSize), file.Close())
}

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
