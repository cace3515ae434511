package store

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/staging"
)

// activeLog is the log that takes batches.
type activeLog struct {
	*logFile
	file   vfs.File
	pinned pinnedFile
	// initializedLength is the end of the zeros after the last record.
	initializedLength int64
	recordCount       int
}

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
	current.records = slices.Grow(current.records, len(records))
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
	release := s.queue.Bypass()
	current.err = s.writeBatch(current, disk.ForShares)
	release()
	s.appendMutex.Unlock()
	close(current.done)
	*storage = current.encoded
	batchBuffers.Put(storage)
	return current.err
}

// writeBatch appends, syncs and indexes a batch. The caller holds appendMutex.
func (s *Store) writeBatch(batch *batch, purpose disk.Purpose) error {
	if s.isClosed {
		return os.ErrClosed
	}
	if active := s.activeLog; active != nil && (active.length >= s.getMaxLogSize() || active.recordCount >= maxLogRecordCount) {
		s.closeActiveLog()
	}
	// An append to a truncated log would restore its length, and so hide the loss from checkLogLength.
	if active := s.activeLog; active != nil && active.pinned.checkFile(active.length) != nil {
		s.requestRewrite(active.logFile)
		s.closeActiveLog()
	}
	extension := s.planExtension(batch.length)
	reservation, err := s.monitor.Reserve(purpose, batch.length+extension)
	if err != nil {
		return err
	}
	defer reservation.Release()
	if s.activeLog == nil {
		if err := s.createLog(); err != nil {
			return err
		}
	}
	active := s.activeLog
	if err = active.writeAndSync(batch, extension); err == nil {
		// No restart would find the batch if the log or its directory has been replaced.
		err = active.pinned.checkFile(active.length + batch.length)
	}
	if err != nil {
		// After a failed fsync the state of the file's pages is unknown, so nothing more is appended to it.
		// The zeros keep a restart from finding records that are only in the page cache.
		failed := byterange.New(active.length, active.length+batch.length)
		err = errors.Join(err, writeZeros(active.file, failed))
		s.requestRewrite(active.logFile, failed)
		s.closeActiveLog()
		return err
	}
	active.recordCount += len(batch.records)
	s.indexBatch(active.logFile, batch, purpose == disk.ForShares)
	return nil
}

// getMaxLogSize keeps a log well within the reserve, which its compaction borrows where the file system has no holes.
func (s *Store) getMaxLogSize() int64 {
	if reservedBytes := s.monitor.GetSpace().ReservedBytes; reservedBytes > 0 {
		return min(maxLogSize, max(reservedBytes/4, compactionBatchSize))
	}
	return maxLogSize
}

// planExtension returns the number of zeros to write after a batch. They go ahead of small batches, because an fdatasync
// that changes no file size needs no file system journal commit.
func (s *Store) planExtension(batchLength int64) int64 {
	end, initializedLength := batchLength, int64(0)
	if active := s.activeLog; active != nil {
		end, initializedLength = active.length+batchLength, active.initializedLength
	}
	if end <= initializedLength || batchLength >= int64(len(zeros)/8) || s.monitor.GetSpace().IsFull {
		return 0
	}
	return min(int64(len(zeros)), max(end, 16<<10))
}

func (l *activeLog) writeAndSync(batch *batch, extension int64) error {
	end := l.length + batch.length
	if err := batch.writeAt(l.file, l.length, l.salt); err != nil {
		return err
	}
	if err := writeZeros(l.file, byterange.New(end, end+extension)); err != nil {
		return err
	}
	l.initializedLength = max(l.initializedLength, end+extension)
	if batch.writeBack != nil {
		if err := batch.writeBack(l.file, byterange.New(l.length, end)); err != nil {
			return err
		}
	}
	return l.file.SyncData()
}

func (s *Store) indexBatch(log *logFile, batch *batch, hasNewShares bool) {
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	for _, added := range batch.records {
		added.entry.log = log
		added.entry.recordOffset += uint32(log.length)
		s.addRecord(&added.record)
		if hasNewShares {
			s.addNewID(added.id)
		}
	}
	log.length += batch.length
	log.allocatedBytes += batch.length
}

// createLog starts a new active log. The caller holds appendMutex.
func (s *Store) createLog() error {
	s.lastLogNumber++
	log := s.newLog(s.lastLogNumber, uint32(drawNumber()))
	file, err := s.createFile(log.path)
	if err != nil {
		return err
	}
	pinned, err := s.pinFile(log.path)
	if err := errors.Join(err, s.directory.Sync(), s.pinnedDirectory.checkFile(0)); err != nil {
		// checkNoForeignData would attribute an unregistered log to another program.
		return errors.Join(err, file.Close(), s.removeFile(fileKey{log: log}))
	}
	s.entryMutex.Lock()
	s.logs[log.number], log.isActive = log, true
	s.entryMutex.Unlock()
	s.activeLog = &activeLog{logFile: log, file: file, pinned: pinned}
	return nil
}

// closeActiveLog makes the next batch start a log. The caller holds appendMutex.
func (s *Store) closeActiveLog() {
	if active := s.activeLog; active != nil {
		_ = active.file.Close() // Every batch was synced.
		s.entryMutex.Lock()
		s.activeLog, active.isActive = nil, false
		if zeroCount := active.initializedLength - active.length; zeroCount > 0 && !active.needsRewrite {
			active.length += zeroCount
			active.allocatedBytes += zeroCount
		}
		s.entryMutex.Unlock()
	}
}

// closeLog ensures that log takes no further batch.
func (s *Store) closeLog(log *logFile) {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	if s.activeLog != nil && s.activeLog.logFile == log {
		s.closeActiveLog()
	}
}

// minBorrowedLength is the share length from which separate writes cost less than a copy into the batch.
const minBorrowedLength = 64 << 10

// batch is a group commit: the records that arrived while the previous batch was being synced.
type batch struct {
	records []batchRecord
	// encoded holds the records without their borrowed shares. length includes those.
	encoded []byte
	length  int64
	// writeBack, if it is set, precedes the sync.
	writeBack func(vfs.File, byterange.Range) error
	// done is closed when err is final.
	done chan struct{}
	err  error
}

// inlineRecord is a record with ranges that cover its share, unless the share has a file.
type inlineRecord struct {
	record
	ranges []staging.Range
}

// batchRecord has a record offset relative to its batch, and ranges only if its share is borrowed.
type batchRecord struct {
	inlineRecord
	encodedOffset int
}

// add appends a record. The ranges of a long share must stay valid until the batch is written.
func (b *batch) add(added inlineRecord) {
	start, inlineLength := len(b.encoded), added.entry.getInlineLength()
	b.encoded = appendRecordHeader(b.encoded, &added.entry)
	headerEnd := len(b.encoded)
	if inlineLength < minBorrowedLength {
		b.encoded = slices.Grow(b.encoded, inlineLength)[:headerEnd+inlineLength]
		for _, part := range added.ranges {
			copy(b.encoded[headerEnd+int(part.Offset):], part.Data.Bytes)
		}
		added.ranges = nil
	}
	added.entry.recordOffset, added.entry.recordLength = uint32(b.length), uint32(headerEnd-start+inlineLength)
	b.length += int64(added.entry.recordLength)
	b.records = append(b.records, batchRecord{added, start})
}

// writeAt writes the batch at offset of a log with the given salt.
func (b *batch) writeAt(file io.WriterAt, offset int64, salt uint32) error {
	writtenLength := 0
	for _, record := range b.records {
		setRecordChecksum(b.encoded[record.encodedOffset:], salt)
		if record.ranges == nil {
			continue
		}
		preceding := b.encoded[writtenLength : record.encodedOffset+record.entry.getHeaderLength()]
		if _, err := file.WriteAt(preceding, offset); err != nil {
			return err
		}
		if err := writeRanges(file, offset+int64(len(preceding)), record.ranges); err != nil {
			return err
		}
		writtenLength += len(preceding)
		offset += int64(len(preceding)) + record.entry.shareLength
	}
	_, err := file.WriteAt(b.encoded[writtenLength:], offset)
	return err
}

// writeRanges writes ranges of a share that starts at shareOffset of file.
func writeRanges(file io.WriterAt, shareOffset int64, ranges []staging.Range) error {
	for _, part := range ranges {
		if _, err := file.WriteAt(part.Data.Bytes, shareOffset+part.Offset); err != nil {
			return err
		}
	}
	return nil
}
