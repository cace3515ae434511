package store

import (
	"errors"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// batch is a group commit: the records that arrived while the previous batch was being synced.
type batch struct {
	// records have offsets into encoded until the batch is written.
	records []record
	encoded []byte
	// done is closed when err is final.
	done chan struct{}
	err  error
}

var batchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// add appends record, and returns the part of it that the caller must fill with the share before the next call.
func (b *batch) add(record record) (inlineShare []byte) {
	start, inlineLength := len(b.encoded), record.entry.getInlineLength()
	withHeader := appendRecordHeader(b.encoded, &record.entry)
	b.encoded = slices.Grow(withHeader, inlineLength)[:len(withHeader)+inlineLength]
	record.entry.recordOffset, record.entry.recordLength = uint32(start), uint32(len(b.encoded)-start)
	b.records = append(b.records, record)
	return b.encoded[len(withHeader):]
}

// inlineRecord is a record with ranges that cover its share, unless the share has a file.
type inlineRecord struct {
	record
	ranges []shareRange
}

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
		inlineShare := current.add(added.record)
		for _, part := range added.ranges {
			copy(inlineShare[part.offset:], part.data.Bytes)
		}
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
	log, length := s.activeLog, int64(len(batch.encoded))
	for _, record := range batch.records {
		setRecordChecksum(batch.encoded[record.entry.recordOffset:], log.salt)
	}
	if err := log.writeAndSync(batch.encoded); err != nil {
		// After a failed fsync the state of the file's pages is unknown, so nothing more is appended to it.
		s.activeLog = nil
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

// writeAndSync writes encoded at the end of the log. It extends the file with zeros ahead of small batches, because an
// fdatasync that changes no file size needs no file system journal commit.
func (l *logFile) writeAndSync(encoded []byte) error {
	if _, err := l.file.WriteAt(encoded, l.size); err != nil {
		return err
	}
	if end := l.size + int64(len(encoded)); end > l.initializedSize {
		l.initializedSize = end
		if len(encoded) < len(zeros)/8 {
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
