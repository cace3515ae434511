package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A summary repeats the records of a log without their shares, so that Open reads one short file in place of a part of
// every record. It is only a cache: it is removed, durably, before its log changes, and an invalid one is ignored.
//
//	size  field
//	8     length of the log's file
//	      for each record: its offset in 8 bytes, then the record without its share
//	4     CRC-32C of the above, seeded with the log's salt
const (
	summaryOffsetSize = 8
	// minSummarizedRecordLength is the mean record length below which a scan is about as fast as a summary.
	minSummarizedRecordLength = 4 << 10
)

func (s *Store) getSummaryPath(log *logFile) string {
	return s.getPath(summaryNameFormat, log.number, log.salt)
}

// WriteSummaries writes the missing summaries of the logs that take no more records.
func (s *Store) WriteSummaries() error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	var errs []error
	for _, log := range s.selectLogs(func(log *logFile) bool {
		return log != s.activeLog && !log.hasSummary && !log.mayHoldUnindexedRecords.Load() && int64(len(log.ids))*minSummarizedRecordLength < log.size
	}) {
		if err := s.writeSummary(log); err != nil {
			errs = append(errs, err, s.removeSummary(log))
		}
	}
	return errors.Join(errs...)
}

// writeSummary does not sync the summary, because a torn one fails its checksum.
func (s *Store) writeSummary(log *logFile) error {
	// The previous process may have been killed between an erasure and its fsync.
	if err := log.file.SyncData(); err != nil {
		log.mayHoldUnindexedRecords.Store(true)
		return err
	}
	status, err := log.file.Stat()
	if err != nil {
		return err
	}
	encoded := binary.LittleEndian.AppendUint64(nil, uint64(status.Size()))
	for _, record := range s.listRecords(log) {
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(record.entry.recordOffset))
		start := len(encoded)
		encoded = appendRecordHeader(encoded, &record.entry)
		setRecordChecksum(encoded[start:], log.salt)
	}
	log.hasSummary = true
	file, err := s.options.FS.Create(s.getSummaryPath(log), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(binary.LittleEndian.AppendUint32(encoded, crc32.Update(log.salt, checksumTable, encoded)))
	return errors.Join(err, file.Close())
}

// removeSummary must succeed before log is changed. The caller holds maintenanceMutex.
func (s *Store) removeSummary(log *logFile) error {
	if !log.hasSummary {
		return nil
	}
	if err := s.options.FS.Remove(s.getSummaryPath(log)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := s.directory.Sync()
	log.hasSummary = err != nil
	return err
}

// readSummary returns the records of a log whose file has logLength bytes, and whether it has a valid summary.
func (s *Store) readSummary(log *logFile, logLength int64) (records []record, isValid bool) {
	if !log.hasSummary {
		return nil, false
	}
	file, err := s.options.FS.Open(s.getSummaryPath(log))
	if err != nil {
		return nil, false
	}
	defer file.Close()
	encoded, err := io.ReadAll(file)
	end := len(encoded) - crc32.Size
	if err != nil || end < summaryOffsetSize || binary.LittleEndian.Uint64(encoded) != uint64(logLength) ||
		binary.LittleEndian.Uint32(encoded[end:]) != crc32.Update(log.salt, checksumTable, encoded[:end]) {
		return nil, false
	}
	for position := summaryOffsetSize; position+summaryOffsetSize < end; {
		decoded, isValid := decodeRecord(encoded[position+summaryOffsetSize:end], log.salt)
		decoded.entry.log, decoded.entry.recordOffset = log, uint32(binary.LittleEndian.Uint64(encoded[position:]))
		if !isValid || decoded.entry.getRecordEnd() > logLength {
			return nil, false
		}
		records = append(records, decoded)
		position += summaryOffsetSize + decoded.entry.getHeaderLength()
	}
	return records, true
}
