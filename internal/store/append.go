package store

import (
	"errors"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var batchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// commitRecords makes records durable and indexes them. The first caller of a batch
// writes it. The caller must keep other writers of the same shares out.
func (s *Store) commitRecords(records ...inlineRecord) error {
	s.batchMutex.Lock()
	current, isWriter := s.pendingBatch, s.pendingBatch == nil
	var storage *[]byte
	if isWriter {
		storage = batchBuffers.Get().(*[]byte)
		current = &batch{encoded: (*storage)[:0], done: make(chan struct{})}
		s.pendingBatch = current
	}
	for _, added := range records {
		current.add(added)
	}
	s.batchMutex.Unlock()
	if !isWriter {
		<-current.done
		return current.err
	}

	s.appendMutex.Lock()
	s.batchMutex.Lock()
	s.pendingBatch = nil
	s.batchMutex.Unlock()
	current.err = s.writeBatch(current)
	s.appendMutex.Unlock()
	close(current.done)
	*storage = current.encoded
	batchBuffers.Put(storage)
	return current.err
}

// writeBatch appends, syncs and indexes a batch. The caller holds appendMutex.
func (s *Store) writeBatch(batch *batch) error {
	if s.isClosed {
		return os.ErrClosed
	}
	if s.activeLog == nil || s.activeLog.size >= maxLogSize {
		if err := s.createLog(); err != nil {
			return err
		}
	}
	log, length := s.activeLog, batch.length
	if err := log.writeAndSync(batch); err != nil {
		// After a failed fsync the state of the file's pages is unknown, so nothing more is appended to it.
		s.activeLog = nil
		log.mayHoldUnindexedRecords.Store(true)
		return errors.Join(err, log.erase(log.size, length))
	}
	s.indexMutex.Lock()
	for _, record := range batch.records {
		record.entry.log = log
		record.entry.recordOffset += uint32(log.size)
		s.setEntry(record.id, record.entry)
	}
	s.indexMutex.Unlock()
	log.size += length
	return nil
}

// writeAndSync writes batch at the end of the log. It extends the file with zeros ahead of small batches, because an
// fdatasync that changes no file size needs no file system journal commit.
func (l *logFile) writeAndSync(batch *batch) error {
	if err := batch.writeAt(l.file, l.size, l.salt); err != nil {
		return err
	}
	if end := l.size + batch.length; end > l.initializedSize {
		l.initializedSize = end
		if batch.length < int64(len(zeros)/8) {
			extension := min(int64(len(zeros)), max(end, 16<<10))
			if err := l.erase(end, extension); err != nil {
				return err
			}
			l.initializedSize += extension
		}
	}
	return l.file.SyncData()
}

// createLog starts a new active log. The caller holds appendMutex.
func (s *Store) createLog() error {
	s.lastLogNumber++
	log := &logFile{number: s.lastLogNumber, salt: uint32(drawNumber())}
	log.path = s.getPath(logNameFormat, log.number, log.salt)
	var err error
	if log.file, err = s.options.FS.OpenReadWrite(log.path, vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if err := s.directory.Sync(); err != nil {
		return errors.Join(err, log.close(), s.options.FS.Remove(log.path))
	}
	s.indexMutex.Lock()
	s.logs[log] = struct{}{}
	s.indexMutex.Unlock()
	s.activeLog = log
	return nil
}
