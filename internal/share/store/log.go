package store

import (
	"encoding/binary"
	"io"

	"github.com/tinmoor/coset/internal/coding/segment"
)

const (
	// A log takes no more batches at maxLogSize or maxLogRecordCount.
	maxLogSize        = 128 << 20
	maxLogRecordCount = 1 << 16
	// scanWindowSize is the size of one read of a scan.
	scanWindowSize = 64 << 10
)

// zeros is the source of erasures and of log extensions.
var zeros [256 << 10]byte

// logFile describes a log. Its mutable fields change under entryMutex, and once it is closed, also under maintenanceMutex.
type logFile struct {
	path   string
	number uint64
	salt   uint32

	// length is the end of the last batch, or the file's length if the log was loaded.
	length int64
	// allocatedBytes is the space that the first length bytes take, which excludes holes.
	allocatedBytes int64
	counts         recordCounts
	// ids holds, until the log is sealed, the ID of every record that has been indexed, including those erased since.
	ids []segment.ID
	// isActive is set while the log takes batches, and isSealed once the index on disk has its records.
	isActive, isSealed bool
	// isPinned keeps the entries of a sealed log in memory, because their commit to the index failed.
	isPinned bool
	// needsRewrite is set by a failed write or erasure, which may have left bytes that no entry locates.
	needsRewrite bool
}

func (s *Store) requestRewrite(log *logFile) {
	s.entryMutex.Lock()
	defer s.entryMutex.Unlock()
	log.needsRewrite = true
}

// writeZeros overwrites a range with zeros. It does not sync.
func writeZeros(file io.WriterAt, zeroed extent) error {
	for offset := zeroed.start; offset < zeroed.end; offset += int64(len(zeros)) {
		if _, err := file.WriteAt(zeros[:min(int64(len(zeros)), zeroed.end-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}

// scanLog calls visit for each valid record of a closed log, and returns the ranges between records that are not all
// zeros: the remains of torn writes, torn erasures and corrupt headers.
func (s *Store) scanLog(log *logFile, visit func(record) error) (garbage []extent, err error) {
	storage, size := make([]byte, scanWindowSize), log.length
	// window holds the log's bytes from offset on.
	var window []byte
	isInGarbage := false
	for offset := int64(0); offset+recordAlignment <= size; {
		if int64(len(window)) < min(maxHeaderLength, size-offset) {
			window = storage[:min(scanWindowSize, size-offset)]
			if err := s.readFile(fileKey{log: log}, window, offset); err != nil {
				return nil, err
			}
		}
		length := int64(recordAlignment)
		if binary.LittleEndian.Uint64(window) != 0 {
			decoded, isValid := decodeRecord(window, log.salt)
			switch {
			case isValid && offset+int64(decoded.entry.recordLength) <= size:
				decoded.entry.log, decoded.entry.recordOffset = log, uint32(offset)
				if err := visit(decoded); err != nil {
					return nil, err
				}
				length, isInGarbage = int64(decoded.entry.recordLength), false
			case isInGarbage:
				garbage[len(garbage)-1].end = offset + length
			default:
				garbage, isInGarbage = append(garbage, extent{offset, offset + length}), true
			}
		}
		offset += length
		window = window[min(length, int64(len(window))):]
	}
	return garbage, nil
}
