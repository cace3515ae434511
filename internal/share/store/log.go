package store

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/store/byterange"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/index"
)

const (
	// A log takes no more batches at maxLogSize or maxLogRecordCount.
	maxLogSize        = 128 << 20
	maxLogRecordCount = 1 << 16
)

// zeros is the source of erasures and of log extensions.
var zeros [256 << 10]byte

// logFile describes a log. Its mutable fields change under entryMutex, and once it is closed, also under maintenanceMutex.
type logFile struct {
	path   string
	number uint64
	salt   uint32

	// length is the end of the last batch while the log is active, and then the file's length.
	length int64
	// allocatedBytes is the space that the first length bytes take, which excludes holes.
	allocatedBytes int64
	counts         index.Counts
	// ids holds, until the log is sealed, the ID of every record that has been indexed, including those erased since.
	ids []segment.ID
	// isActive is set while the log takes batches, and isSealed once the index on disk has its records.
	isActive, isSealed bool
	// stamp is the modification time of a sealed log, in Unix nanoseconds, after the store's last change.
	stamp int64
	// hasUncheckedEntries is set for a log from an index without stamps, until checkEntries has scanned it.
	hasUncheckedEntries atomic.Bool
	// needsRewrite is set by damage and by a failed write or erasure, which may have left bytes that no entry locates.
	needsRewrite bool
	// areGapsZeroed means that everything but the live records was erased since the last request of a rewrite.
	areGapsZeroed bool
	// isCompactionUnfinished selects the log for Compact, because allocatedBytes is too low once a compaction has erased ranges with holes.
	isCompactionUnfinished bool
	// unerased holds the sorted ranges whose zeroing has failed. Their records must not be indexed again.
	unerased []byterange.Range
	// holeMutex is held for writing while a hole is punched.
	holeMutex sync.RWMutex
}

func (l *logFile) mayHoldUnlocatedBytes() bool { return l.needsRewrite && !l.areGapsZeroed }

// punchHole is disk.PunchHole for the log's file.
func (l *logFile) punchHole(file vfs.File, hole byterange.Range) bool {
	l.holeMutex.Lock()
	defer l.holeMutex.Unlock()
	return disk.PunchHole(file.Fd(), hole.Start, hole.End-hole.Start)
}

func getStamp(info fs.FileInfo) int64 { return info.ModTime().UnixNano() }

// modifyLog runs change on the file of log and updates the stamp. The caller holds maintenanceMutex.
// It uses a descriptor of its own: the kernel reports a failed writeback once to each, and a batch must get it.
func (s *Store) modifyLog(log *logFile, change func(file vfs.File, fileLength int64) error) (err error) {
	// The open would create an absent log, and a log that has returned may hold intact records where entries were dropped.
	if _, _ = s.statFile(fileKey{log: log}); s.absent.hasFile(fileKey{log: log}) {
		log.stamp = 0 // The next Open scans the log.
		s.requestRewrite(log)
		return nil
	}
	file, err := s.openForWriting(log.path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if log.isSealed && getStamp(info) != log.stamp {
		s.requestRewrite(log) // Another program has changed the file.
	}
	if err := change(file, info.Size()); err != nil || !log.isSealed {
		return err
	}
	if info, err = file.Stat(); err == nil {
		log.stamp = getStamp(info)
	}
	return err
}

// writeZeros overwrites a range with zeros. It does not sync.
func writeZeros(file io.WriterAt, zeroed byterange.Range) error {
	for offset := zeroed.Start; offset < zeroed.End; offset += int64(len(zeros)) {
		if _, err := file.WriteAt(zeros[:min(int64(len(zeros)), zeroed.End-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}

const (
	// scanWindowSize is the size of one read of a scan.
	scanWindowSize = 64 << 10
	// maxUnreadableBlockCount ends the scan of a log, because a disk takes seconds for each failed read.
	maxUnreadableBlockCount = 256
)

// scanResult describes the parts of a log that hold no valid record.
type scanResult struct {
	// garbage holds the ranges that are not all zeros: the remains of torn writes, torn erasures and corrupt headers.
	garbage []byterange.Range
	// damage is the error of an unreadable block, or nil.
	damage error
}

// logScanner reads a log with zeros in place of its unreadable blocks.
type logScanner struct {
	scanResult
	store      *Store
	log        *logFile
	unreadable map[int64]bool
}

// scanLog calls visit for each valid and readable record header of a closed log.
func (s *Store) scanLog(log *logFile, visit func(record) error) (scanResult, error) {
	info, err := s.statFile(fileKey{log: log})
	if err != nil {
		if s.isDamage(err) {
			return scanResult{damage: err}, nil
		}
		return scanResult{}, err
	}
	scanner := logScanner{store: s, log: log, unreadable: map[int64]bool{}}
	err = scanner.visitRecords(info.Size(), visit)
	return scanner.scanResult, err
}

func (l *logScanner) visitRecords(size int64, visit func(record) error) error {
	storage := make([]byte, scanWindowSize)
	// window holds the log's bytes from offset on.
	var window []byte
	isInGarbage := false
	for offset := int64(0); offset+recordAlignment <= size && len(l.unreadable) < maxUnreadableBlockCount; {
		if int64(len(window)) < min(maxHeaderLength, size-offset) {
			window = storage[:min(scanWindowSize, size-offset)]
			if err := l.readWindow(window, offset); err != nil {
				return err
			}
		}
		length := int64(recordAlignment)
		if binary.LittleEndian.Uint64(window) != 0 {
			decoded, isValid := decodeRecord(window, l.log.salt)
			switch {
			case isValid && offset+int64(decoded.entry.recordLength) <= size:
				decoded.entry.log, decoded.entry.recordOffset = l.log, uint32(offset)
				if err := visit(decoded); err != nil {
					return err
				}
				length, isInGarbage = int64(decoded.entry.recordLength), false
			case isInGarbage:
				l.garbage[len(l.garbage)-1].End = offset + length
			default:
				l.garbage, isInGarbage = append(l.garbage, byterange.New(offset, offset+length)), true
			}
		}
		offset += length
		window = window[min(length, int64(len(window))):]
	}
	return nil
}

// readWindow reads block by block if window cannot be read whole.
func (l *logScanner) readWindow(window []byte, offset int64) error {
	key := fileKey{log: l.log}
	err := l.store.readFile(key, window, offset)
	if err == nil || !l.store.isDamage(err) {
		return err
	}
	for len(window) > 0 {
		block := byterange.AlignToBlock(offset)
		part := window[:min(int64(len(window)), block+byterange.BlockSize-offset)]
		if l.unreadable[block] {
			clear(part)
		} else if err := l.store.readFile(key, part, offset); err != nil {
			if !l.store.isDamage(err) {
				return err
			}
			l.unreadable[block], l.damage = true, err
			clear(part)
		}
		window, offset = window[len(part):], offset+int64(len(part))
	}
	return nil
}
