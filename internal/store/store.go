// Package store keeps one server's shares on disk.
//
// Every share has one record in an append-only log, and an in-memory index locates the records. A small share is part
// of its record, so that many share one fsync. A large share is a file of its own, made durable before its record.
// Deletion zeroes the record and removes the file, so deleted bytes do not wait for a compaction.
package store

import (
	"cmp"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"unique"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/topology"
)

// MaxShareLength is the length limit of a share. It allows the longest segment that the catalog accepts.
const MaxShareLength = 256 << 30

// Options configure Open.
type Options struct {
	FS vfs.FS
	// Directory is created if it does not exist.
	Directory string
	// Server is the server whose shares the directory holds.
	Server topology.ServerID
	// VerifyBlocks checks the fingerprints of a block-aligned range of a share.
	VerifyBlocks func(id segment.ID, dimension int, offset int64, data []byte) error
	Logger       *slog.Logger
	// InlineLength lowers the length up to which new shares are stored in their records. Zero selects the highest.
	InlineLength int64
}

// Info describes a stored share.
type Info struct {
	Descriptor segment.Descriptor
	Length     int64
}

// Usage counts what the store holds.
type Usage struct {
	ShareCount, ShareBytes int64
	// DamageCount is the number of corrupt shares dropped since Open.
	DamageCount uint64
}

// owner holds the descriptor fields that many shares have in common.
type owner struct {
	writer, bucket string
	dimension      int
	isSigned       bool
}

// entry is the index entry of a durable share. Entries are comparable: a changed entry means that the share moved.
type entry struct {
	log          *logFile
	recordOffset uint32
	recordLength uint32
	shareLength  int64
	// fileNumber names the file of a large share. It is zero if the share ends its record.
	fileNumber  uint64
	owner       unique.Handle[owner]
	uploadEpoch uint64
	nonce       [16]byte
}

func (e *entry) getInfo() Info {
	owner := e.owner.Value()
	return Info{Length: e.shareLength, Descriptor: segment.Descriptor{
		Writer: owner.writer, Bucket: owner.bucket, Dimension: owner.dimension, UploadEpoch: e.uploadEpoch, Nonce: e.nonce,
		IsSigned: owner.isSigned,
	}}
}

// Store is safe for concurrent use. The lock order is maintenanceMutex, appendMutex, indexMutex.
type Store struct {
	options     Options
	disk        topology.DiskID
	lock        io.Closer
	directory   vfs.File
	damageCount atomic.Uint64

	// maintenanceMutex serializes deletion and compaction.
	maintenanceMutex sync.Mutex

	// appendMutex is held while a batch is written and synced. It guards activeLog and lastLogNumber.
	appendMutex   sync.Mutex
	activeLog     *logFile
	lastLogNumber uint64
	isClosed      bool

	// batchMutex guards pendingBatch, which collects records while another batch is being synced.
	batchMutex   sync.Mutex
	pendingBatch *batch

	// indexMutex guards index, logs, shareBytes and each log's liveBytes and ids.
	indexMutex sync.RWMutex
	index      map[segment.ID]entry
	logs       map[*logFile]struct{}
	shareBytes int64

	stagingMutex sync.Mutex
	stagings     map[stagingKey]*staging
	// stagedMemory is the total size of the buffers and deferred ranges of stagings.
	stagedMemory atomic.Int64
	// commits maps the ID of each share whose record is being appended to a channel that is closed afterwards.
	commits sync.Map
}

// GetDiskID returns the identity of the data directory.
func (s *Store) GetDiskID() topology.DiskID { return s.disk }

// Stat returns the description of a durable share, and whether there is one.
func (s *Store) Stat(id segment.ID) (Info, bool) {
	entry, found := s.findEntry(id)
	if !found {
		return Info{}, false
	}
	return entry.getInfo(), true
}

func (s *Store) findEntry(id segment.ID) (entry, bool) {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	entry, found := s.index[id]
	return entry, found
}

// ListIDs returns the IDs of all durable shares, in no particular order.
func (s *Store) ListIDs() []segment.ID {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	ids := make([]segment.ID, 0, len(s.index))
	for id := range s.index {
		ids = append(ids, id)
	}
	return ids
}

// GetUsage returns the current counts.
func (s *Store) GetUsage() Usage {
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	return Usage{ShareCount: int64(len(s.index)), ShareBytes: s.shareBytes, DamageCount: s.damageCount.Load()}
}

// setEntry adds or replaces the entry of id. The caller holds indexMutex.
func (s *Store) setEntry(id segment.ID, entry entry) {
	s.removeEntry(id)
	s.index[id] = entry
	s.shareBytes += entry.shareLength
	entry.log.liveBytes += int64(entry.recordLength)
	entry.log.ids = append(entry.log.ids, id)
}

// listRecords returns the indexed records of log in ascending order of offset.
func (s *Store) listRecords(log *logFile) (records []record) {
	s.indexMutex.RLock()
	for _, id := range log.ids {
		if entry := s.index[id]; entry.log == log {
			records = append(records, record{id, entry})
		}
	}
	s.indexMutex.RUnlock()
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(a.entry.recordOffset, b.entry.recordOffset) })
	// A share that was erased and written again is twice in ids.
	return slices.Compact(records)
}

// selectLogs returns the logs that isSelected accepts. None of them takes further records.
func (s *Store) selectLogs(isSelected func(*logFile) bool) (selected []*logFile) {
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	s.indexMutex.RLock()
	defer s.indexMutex.RUnlock()
	for log := range s.logs {
		if isSelected(log) {
			selected = append(selected, log)
		}
	}
	if slices.Contains(selected, s.activeLog) {
		s.activeLog = nil
	}
	return selected
}

// removeEntry removes and returns the entry of id. The caller holds indexMutex.
func (s *Store) removeEntry(id segment.ID) (entry, bool) {
	entry, found := s.index[id]
	if found {
		delete(s.index, id)
		s.shareBytes -= entry.shareLength
		entry.log.liveBytes -= int64(entry.recordLength)
	}
	return entry, found
}

// Close discards incomplete shares and releases the directory. No other call may be in progress.
func (s *Store) Close() error {
	s.discardStagings(func(stagingKey, *staging) bool { return true })
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	s.isClosed = true
	var errs []error
	for log := range s.logs {
		errs = append(errs, log.close())
	}
	return errors.Join(append(errs, s.directory.Close(), s.lock.Close())...)
}

// classifyDiskError gives a failed disk operation the code that tells the caller to use another server.
func classifyDiskError(err error) error {
	switch {
	case errcode.GetCode(err) != errcode.Internal:
		return err
	case errors.Is(err, syscall.ENOSPC):
		return errcode.New(errcode.NoSpace, "share store: %w", err)
	default:
		return errcode.New(errcode.Unavailable, "share store: %w", err)
	}
}
