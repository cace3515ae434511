package store

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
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
	counts         recordCounts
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
	unerased []extent
	// holeMutex is held for writing while a hole is punched.
	holeMutex sync.RWMutex
}

func (l *logFile) mayHoldUnlocatedBytes() bool { return l.needsRewrite && !l.areGapsZeroed }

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
func writeZeros(file io.WriterAt, zeroed extent) error {
	for offset := zeroed.start; offset < zeroed.end; offset += int64(len(zeros)) {
		if _, err := file.WriteAt(zeros[:min(int64(len(zeros)), zeroed.end-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}
