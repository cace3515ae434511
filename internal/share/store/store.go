// Package store keeps one server's shares on disk.
//
// Every share has one record in an append-only log. A small share is part of its record, so that many share one fsync.
// A large share is a file of its own, made durable before its record. Erasure zeroes the record and removes the file,
// so erased bytes do not wait for a compaction.
//
// The share of an extent is a file that grows and that identifies itself. It gets its record only some time after it is closed.
//
// The records of the newest logs are indexed in memory, and Open scans those logs. Older logs are sealed: an index on
// disk locates their records. That index is only a cache. Open scans each log that has changed since the index described
// it, and nothing is erased because the index lacks it.
//
// The subpackages own the state that has locks of its own.
package store

import (
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/store/deletemark"
	"github.com/tinmoor/coset/internal/share/store/disk"
	"github.com/tinmoor/coset/internal/share/store/diskqueue"
	"github.com/tinmoor/coset/internal/share/store/index"
	"github.com/tinmoor/coset/internal/share/store/keytable"
	"github.com/tinmoor/coset/internal/share/store/quarantine"
	"github.com/tinmoor/coset/internal/share/store/readahead"
	"github.com/tinmoor/coset/internal/share/store/readcache"
	"github.com/tinmoor/coset/internal/share/store/rowfile"
	"github.com/tinmoor/coset/internal/share/store/staging"
	"github.com/tinmoor/coset/internal/share/store/statefile"
	"github.com/tinmoor/coset/internal/share/store/tombstone"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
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
	// ClusterID is the cluster of Server. A directory that names no cluster adopts it.
	ClusterID string
	// VerifyBlocks checks the fingerprints of a block-aligned range of a share.
	VerifyBlocks func(id segment.ID, dimension int, offset int64, data []byte) error
	Logger       *slog.Logger
	// InlineLength lowers the length up to which new shares are stored in their records. Zero selects the highest.
	InlineLength int64
	// ReservedSpace is that of disk.Options.
	ReservedSpace int64
}

// Info describes a stored share.
type Info struct {
	Descriptor segment.Descriptor
	// Length is durable. Only that of an extent grows.
	Length int64
	// VerifiedLength is Length without an UnverifiedSince. Otherwise it is 0, or for an extent the prefix that is never replaced.
	VerifiedLength int64
	// IsOpen means that the writer of an extent may still append to the share.
	IsOpen bool
	// UnverifiedSince is when repair stored the share without a check against other shares, or zero.
	UnverifiedSince time.Time
	// Generation differs after the share was deleted and written again, replaced, extended by repair or compacted.
	// It ascends in the order of the shares on the disk, and is valid until Close.
	Generation uint64
	// RowHash is that of the segment.Generation of the rows.
	RowHash segment.RunHash
}

// Usage counts what the store holds.
type Usage struct {
	// ShareBytes and UnverifiedCount include the row files.
	ShareCount, ShareBytes int64
	// UnverifiedCount counts the shares with an UnverifiedSince.
	UnverifiedCount int64
	// IncompleteCount and IncompleteBytes count the shares of which only some ranges have arrived.
	IncompleteCount, IncompleteBytes int64
	// QuarantinedCount and QuarantinedBytes count the quarantined shares, which the other fields exclude.
	QuarantinedCount, QuarantinedBytes int64
	// DamageCount is the number of corrupt or unreadable shares dropped since Open.
	DamageCount uint64
	// MissingKeyCount is the number of times since Open that a share was found without the key block of its decided generation.
	MissingKeyCount uint64
}

// Store is safe for concurrent use. The lock order is foreignSearch, restoreMutex, a staging's mutex (a repair's before
// a client's), lockCommit, the queue's turn, maintenanceMutex,
// appendMutex, entryMutex. Only the locks of type wait.Mutex are held across I/O.
type Store struct {
	options Options
	monitor *disk.Monitor
	queue   *diskqueue.Queue
	// fs is the monitor's file system.
	fs          vfs.FS
	diskID      topology.DiskID
	lock        io.Closer
	directory   vfs.File
	files       fileCache
	absent      absentFiles
	damageCount atomic.Uint64
	// requiredCacheHitCount is the number of hits in the page cache that TryReadRanges waits for after a miss.
	requiredCacheHitCount atomic.Int32

	// formatMutex guards formatVersion, which is that of the marker. isFormatRaised means that FormatVersion is durable.
	formatMutex    wait.Mutex
	formatVersion  uint64
	isFormatRaised atomic.Bool

	pinnedDirectory, pinnedLock pinnedFile
	catalogOrigins              []topology.CatalogOrigin

	tombstones  *tombstone.Set
	quarantined *quarantine.List
	// savedUptime is the time.Duration of the last saveUptime.
	savedUptime   atomic.Int64
	restoreMutex  wait.Mutex
	deleteMarks   *deletemark.File
	foreignSearch foreignSearch

	// A change of keyTable may take maintenanceMutex. verifyAllBlocks is Options.VerifyBlocks without the tolerance of loadKeyTable.
	keyTable        *keytable.Table
	verifyAllBlocks func(id segment.ID, dimension int, offset int64, data []byte) error
	missingKeyCount atomic.Uint64
	rowFiles        rowfile.List
	partials        partialTable

	// maintenanceMutex serializes erasure, quarantine, replacement, compaction and every change of index.
	maintenanceMutex wait.Mutex
	unidentified     unidentifiedFiles
	// index is nil until the first log is sealed.
	index atomic.Pointer[index.Index]
	// indexOpenFailure is why Open, at indexOpenTime, left the index read-only or unused. No log is sealed then.
	indexOpenFailure error
	indexOpenTime    time.Time

	// appendMutex is held while a batch is written and synced. It guards activeLog and lastLogNumber.
	appendMutex   wait.Mutex
	activeLog     *activeLog
	lastLogNumber uint64
	isClosed      bool

	// batchMutex guards pendingBatch, which collects records while another batch is being synced.
	batchMutex   sync.Mutex
	pendingBatch *batch

	entryTable
	// unremovedFiles holds the files whose removal has failed. entryMutex guards it.
	unremovedFiles map[fileKey]struct{}

	stagings      *staging.Table
	repairCommits repairCommits
	recentRanges  readcache.RecentRanges
	trackers      readahead.Table
	keyBlocks     readcache.KeyBlocks
	commitLocks
}

// GetDiskID returns the identity of the data directory.
func (s *Store) GetDiskID() topology.DiskID { return s.diskID }

// GetMonitor returns the monitor of the store's disk. The caller runs it.
func (s *Store) GetMonitor() *disk.Monitor { return s.monitor }

// GetQueue returns the queue of the store's disk. The caller of ReadRanges for a client passes it first.
func (s *Store) GetQueue() *diskqueue.Queue { return s.queue }

// CheckHealth returns errcode.ErrUnavailable while the disk counts as lost. The store then takes no share, and what
// Stat finds may be unreadable.
func (s *Store) CheckHealth() error {
	if failure := s.monitor.GetHealth().Failure; failure != nil {
		return errcode.New(errcode.Unavailable, "the disk of server %s has failed: %v", s.options.Server, failure)
	}
	return nil
}

// GetUsage returns the current counts. It does not wait for the disk.
func (s *Store) GetUsage() Usage {
	usage := Usage{DamageCount: s.damageCount.Load(), MissingKeyCount: s.missingKeyCount.Load()}
	usage.QuarantinedCount, usage.QuarantinedBytes = s.quarantined.GetCounts()
	usage.IncompleteCount, usage.IncompleteBytes = s.stagings.GetCounts()
	s.entryMutex.RLock()
	defer s.entryMutex.RUnlock()
	usage.ShareCount, usage.ShareBytes, usage.UnverifiedCount = s.totals.ShareCount, s.totals.ShareBytes, s.totals.UnverifiedCount
	for _, id := range s.rowFiles.ListIDs() {
		for _, file := range s.rowFiles.ListFiles(id) {
			if usage.ShareBytes += file.Length; file.UnverifiedSince != 0 {
				usage.UnverifiedCount++
			}
		}
	}
	return usage
}

// SaveState keeps a short value, such as the cursor of a background task, beside the shares. After a crash LoadState
// may find an older value or none.
func (s *Store) SaveState(name string, value any) error {
	return statefile.Save(s.fs, s.getPath(stateNameFormat, name), value)
}

// LoadState returns the value that SaveState kept, or the zero value if there is no valid one.
func LoadState[Value any](s *Store, name string) Value {
	return statefile.Load[Value](s.fs, s.getPath(stateNameFormat, name))
}

// MarkDelete is that of deletemark.File.
func (s *Store) MarkDelete(bucket string, backupSequence uint64) error {
	return classifyDiskError(s.deleteMarks.MarkDelete(bucket, backupSequence))
}

// ListMarkedBuckets is that of deletemark.File.
func (s *Store) ListMarkedBuckets(backupSequence uint64) ([]string, error) {
	buckets, err := s.deleteMarks.ListMarkedBuckets(backupSequence)
	return buckets, classifyDiskError(err)
}

// Close discards incomplete shares, closes the extents and releases the directory. No other call may be in progress.
func (s *Store) Close() error {
	for _, staged := range s.stagings.ListShares() {
		s.Abort(staged.Key.ID, Origin(staged.Key.Origin))
	}
	_ = s.recordClosedExtents(0) // Open recovers an extent without a record.
	_ = s.saveUptime(0)          // A failure only prolongs the quarantine.
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	s.isClosed = true
	s.closeActiveLog()
	s.files.closeFiles(func(*openFile) bool { return true })
	return errors.Join(s.closeIndex(), s.directory.Close(), s.lock.Close())
}

// classifyDiskError gives a failed disk operation the code that tells the caller to use another server.
func classifyDiskError(err error) error {
	switch {
	case errcode.GetCode(err) != errcode.Internal:
		return err
	case disk.IsSpaceError(err):
		return errcode.New(errcode.NoSpace, "share store: %w", err)
	default:
		return errcode.New(errcode.Unavailable, "share store: %w", err)
	}
}
