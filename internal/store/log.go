package store

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/segment"
)

const (
	// maxLogSize is the size at which a log takes no more batches.
	maxLogSize = 128 << 20
	// scanWindowSize is the size of one read of a scan.
	scanWindowSize = 64 << 10
)

// zeros is the source of erasures and of log extensions.
var zeros [256 << 10]byte

// logFile is an open log.
type logFile struct {
	path   string
	number uint64
	salt   uint32
	// size is the end of the last record and initializedSize the end of the zeros after it. appendMutex guards both.
	size, initializedSize int64
	// liveBytes is the total length of the indexed records.
	liveBytes int64
	// ids holds the ID of every record that has been indexed, including those erased since.
	ids []segment.ID

	// maintenanceMutex guards the next fields. holeBytes counts the erased bytes that take no space.
	holeBytes int64
	// hasSummary is set if a summary may exist.
	hasSummary bool

	// mayHoldUnindexedRecords is set by a failed write, erasure or compaction. It rules out a summary, so that Open finds them.
	mayHoldUnindexedRecords atomic.Bool

	// mutex keeps close from overlapping a read. file is nil after close.
	mutex sync.RWMutex
	file  vfs.File
}

func (l *logFile) readAt(destination []byte, offset int64) error {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.file == nil {
		return os.ErrClosed
	}
	return readFull(l.file, destination, offset)
}

// readFull fills destination. A short file gives io.ErrUnexpectedEOF.
func readFull(file io.ReaderAt, destination []byte, offset int64) error {
	count, err := file.ReadAt(destination, offset)
	if count == len(destination) {
		return nil
	}
	if err == nil || errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// erase overwrites a range with zeros. It does not sync.
func (l *logFile) erase(offset, length int64) error {
	for end := offset + length; offset < end; offset += int64(len(zeros)) {
		if _, err := l.file.WriteAt(zeros[:min(int64(len(zeros)), end-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}

func (l *logFile) close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file := l.file
	l.file = nil
	return file.Close()
}

// scan calls visit for each valid record in the first size bytes, and returns the ranges between records that are not
// all zeros: the remains of torn writes, torn erasures and corrupt headers.
func (l *logFile) scan(size int64, visit func(record) error) (garbage []extent, err error) {
	storage := make([]byte, scanWindowSize)
	// window holds the log's bytes from offset on.
	var window []byte
	isInGarbage := false
	for offset := int64(0); offset+recordAlignment <= size; {
		if int64(len(window)) < min(recordHeaderSize+maxDescriptorLength, size-offset) {
			window = storage[:min(scanWindowSize, size-offset)]
			if err := l.readAt(window, offset); err != nil {
				return nil, err
			}
		}
		length := int64(recordAlignment)
		if binary.LittleEndian.Uint64(window) != 0 {
			decoded, isValid := decodeRecord(window, l.salt)
			switch {
			case isValid && offset+int64(decoded.entry.recordLength) <= size:
				decoded.entry.log, decoded.entry.recordOffset = l, uint32(offset)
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
