package store

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/vfsfile"
)

// Format 2 kept a summary beside most closed logs: their records without the shares. The upgrade reads it in place of a
// part of every record, and removes it before the log changes.
//
//	size  field
//	8     length of the log's file
//	      for each record: its offset in 8 bytes, then the record without its share
//	4     CRC-32C of the above, seeded with the log's salt
const summaryOffsetSize = 8

// visitRecords is scanLog, from the log's summary if hasSummary is set and the summary is valid.
func (s *Store) visitRecords(log *logFile, hasSummary bool, visit func(record) error) (scanResult, error) {
	if !hasSummary {
		return s.scanLog(log, visit)
	}
	path := s.getPath(summaryNameFormat, log.number, log.salt)
	encoded, err := vfsfile.Read(s.fs, path)
	if disk.IsAccessError(err) { // Any other error makes the summary invalid.
		return scanResult{}, err
	}
	if err := s.fs.Remove(path); err != nil {
		return scanResult{}, err
	}
	if err := s.directory.Sync(); err != nil {
		return scanResult{}, err
	}
	records, isValid := decodeSummary(log, encoded)
	if !isValid {
		return s.scanLog(log, visit)
	}
	for _, record := range records {
		if err := visit(record); err != nil {
			return scanResult{}, err
		}
	}
	return scanResult{}, nil
}

func decodeSummary(log *logFile, encoded []byte) (records []record, isValid bool) {
	end := len(encoded) - crc32.Size
	if end < summaryOffsetSize || binary.LittleEndian.Uint64(encoded) != uint64(log.length) ||
		binary.LittleEndian.Uint32(encoded[end:]) != crc32.Update(log.salt, checksumTable, encoded[:end]) {
		return nil, false
	}
	for position := summaryOffsetSize; position+summaryOffsetSize < end; {
		decoded, isValid := decodeRecord(encoded[position+summaryOffsetSize:end], log.salt)
		decoded.entry.log, decoded.entry.recordOffset = log, uint32(binary.LittleEndian.Uint64(encoded[position:]))
		if !isValid || decoded.entry.getRecordEnd() > log.length {
			return nil, false
		}
		records = append(records, decoded)
		position += summaryOffsetSize + decoded.entry.getHeaderLength()
	}
	return records, true
}
