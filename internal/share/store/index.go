package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/fdlimit"
	"github.com/tinmoor/coset/internal/share/store/disk"
)

const (
	indexCacheSize    = 96 << 20
	indexMemTableSize = 16 << 20
	// Beyond these backlogs the index takes no more logs until its flushes and compactions have caught up.
	maxMemTableCount   = 4
	maxLevel0Sublevels = 16
	// reservedFileSize is the space that the index keeps for the time at which other files have filled the disk.
	reservedFileSize = 16 << 20
)

// diskIndex is the Pebble database of the sealed logs. Its keys are in index_format.go.
type diskIndex struct {
	database *pebble.DB
	fs       *failStopFS
	// commitNumber is that of the last commit. maintenanceMutex guards it.
	commitNumber      uint64
	hasUnsyncedCommit atomic.Bool
	isInvalid         atomic.Bool
}

// openIndex opens or creates the index. The caller holds maintenanceMutex.
func (s *Store) openIndex() (*diskIndex, error) {
	if index := s.index.Load(); index != nil {
		return index, nil
	}
	if s.indexOpenFailure != nil {
		return nil, s.indexOpenFailure
	}
	s.ensureIndexSpace(indexMemTableSize)
	return s.openDatabase(false)
}

func (s *Store) openDatabase(isReadOnly bool) (*diskIndex, error) {
	index := &diskIndex{fs: &failStopFS{FS: s.fs}}
	options := &pebble.Options{
		FS: index.fs, ReadOnly: isReadOnly, FormatMajorVersion: pebble.FormatTableFormatV6, Logger: indexLogger{s.options.Logger},
		CacheSize: indexCacheSize, MemTableSize: indexMemTableSize, L0CompactionThreshold: 8, LBaseMaxBytes: 256 << 20,
		// A commit must not wait for a flush that fails; isBacklogged takes the role of these limits.
		MemTableStopWritesThreshold: 1 << 10, L0StopWritesThreshold: 1 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { s.options.Logger.Warn("maintain the share index", "error", err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.invalidateIndex(index, info.Details) },
		},
	}
	options.MaxOpenFiles = fdlimit.GetCacheCapacity(1000)
	options.Experimental.FileCacheShards = 1
	options.Levels[0] = pebble.LevelOptions{
		FilterPolicy: bloom.FilterPolicy(10),
		Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression }, // IDs and nonces are random.
	}
	var err error
	if index.database, err = pebble.Open(s.getPath(indexName), options); err != nil {
		return nil, errors.Join(index.fs.getFailure(), err)
	}
	if index.fs.isOpen.Store(true); index.fs.getFailure() != nil {
		return nil, errors.Join(index.fs.getFailure(), index.database.Close())
	}
	s.index.Store(index)
	return index, nil
}

func (s *Store) closeIndex() error {
	if index := s.index.Swap(nil); index != nil {
		return index.database.Close()
	}
	return nil
}

// invalidateIndex makes the next Open rebuild the index, and CheckDirectory ask for that restart.
func (s *Store) invalidateIndex(index *diskIndex, cause error) {
	if !index.isInvalid.Swap(true) {
		index.fs.recordFailure(errors.Join(cause, s.createMarker(s.getPath(invalidIndexName))))
	}
}

// checkIndexRead returns err, after it has invalidated an index that is at fault.
func (s *Store) checkIndexRead(index *diskIndex, err error) error {
	if err != nil && (pebble.IsCorruptionError(err) || errors.Is(err, errcode.ErrInvalid) || s.isDamage(err)) {
		s.invalidateIndex(index, err)
	}
	if err != nil {
		return errcode.New(errcode.Unavailable, "read the share index: %w", err)
	}
	return nil
}

func (s *Store) readIndexEntry(index *diskIndex, id segment.ID) (entry, bool, error) {
	// Get ignores the filters of the last level, so each lookup of an absent share would read a block of it.
	iterator, err := index.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return entry{}, false, s.checkIndexRead(index, err)
	}
	var decoded entry
	if iterator.SeekPrefixGE(makeShareKey(id)) {
		decoded, err = s.decodeEntry(iterator.Value())
	}
	err = errors.Join(err, iterator.Close())
	return decoded, err == nil && decoded.log != nil, s.checkIndexRead(index, err)
}

// visitIndex calls visit, until it returns false, for the keys of a table from table+start on, without the table's byte.
func (s *Store) visitIndex(table byte, start []byte, visit func(key, value []byte) (bool, error)) error {
	index := s.index.Load()
	if index == nil {
		return nil
	}
	iterator, err := index.database.NewIter(&pebble.IterOptions{LowerBound: append([]byte{table}, start...), UpperBound: []byte{table + 1}})
	if err != nil {
		return err
	}
	for proceeds := iterator.First(); proceeds; proceeds = proceeds && err == nil && iterator.Next() {
		proceeds, err = visit(iterator.Key()[1:], iterator.Value())
	}
	return s.checkIndexRead(index, errors.Join(err, iterator.Close()))
}

// updateIndex commits the changes that build makes. The caller holds maintenanceMutex.
func (s *Store) updateIndex(durability *pebble.WriteOptions, build func(indexBatch)) error {
	index, err := s.openIndex()
	if err != nil {
		return err
	}
	if err := index.fs.getFailure(); err != nil {
		return err
	}
	batch := index.database.NewBatch()
	defer batch.Close()
	build(indexBatch{batch})
	index.commitNumber++
	index.hasUnsyncedCommit.Store(!durability.Sync)
	indexBatch{batch}.setCommitNumber(index.commitNumber)
	s.ensureIndexSpace(int64(batch.Len()))
	return errors.Join(batch.Commit(durability), index.fs.getFailure())
}

// updateSealedLogs commits the changes that build makes for each sealed one of logs. It returns a failure of the index only
// once: the store goes on without the commits, and the stamps tell the next Open which logs to scan.
func (s *Store) updateSealedLogs(durability *pebble.WriteOptions, logs []*logFile, build func(indexBatch, *logFile)) error {
	logs = slices.DeleteFunc(slices.Clone(logs), func(log *logFile) bool { return !log.isSealed })
	if len(logs) == 0 || s.getIndexFailure() != nil {
		return nil
	}
	return s.updateIndex(durability, func(batch indexBatch) {
		s.entryMutex.RLock()
		defer s.entryMutex.RUnlock()
		for _, log := range logs {
			build(batch, log)
		}
	})
}

// syncIndex makes the last commits durable. Otherwise a crash loses their stamps, and Open must scan those logs.
func (s *Store) syncIndex() error {
	if index := s.index.Load(); index == nil || !index.hasUnsyncedCommit.Load() || index.fs.getFailure() != nil {
		return nil
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return s.updateIndex(pebble.Sync, func(indexBatch) {})
}

// getIndexFailure returns why the index takes no more commits, or nil.
func (s *Store) getIndexFailure() error {
	if index := s.index.Load(); index != nil {
		return index.fs.getFailure()
	}
	return s.indexOpenFailure
}

func (i *diskIndex) isBacklogged() bool {
	metrics := i.database.Metrics()
	return metrics.MemTable.Count > maxMemTableCount || metrics.Levels[0].Sublevels > maxLevel0Sublevels
}

// ensureIndexSpace gives up the reserved file if the disk has no room for byteCount.
func (s *Store) ensureIndexSpace(byteCount int64) {
	if reservation, err := s.monitor.Reserve(disk.ForReclamation, byteCount); err == nil {
		reservation.Release()
	} else {
		_ = s.fs.Remove(s.getPath(reservedFileName)) // Without it, the write may still succeed.
	}
}

// restoreReservedFile creates the reserved file if it is absent and there is room. Where Preallocate does nothing, it stays empty.
func (s *Store) restoreReservedFile() error {
	path, space := s.getPath(reservedFileName), s.monitor.GetSpace()
	if _, err := s.fs.Stat(path); err == nil || space.FreeBytes < space.ReservedBytes+2*reservedFileSize {
		return nil
	}
	reservation, err := s.monitor.Reserve(disk.ForShares, reservedFileSize)
	if err != nil {
		return err
	}
	defer reservation.Release()
	file, err := s.createFile(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, reservedFileSize), file.Close())
}

func appendNumbers(key []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

type indexLogger struct{ logger *slog.Logger }

func (indexLogger) Infof(string, ...any) {}

func (l indexLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("share index error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf is left with Pebble's violated invariants, because failStopFS hides the write errors that would lead here.
func (indexLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
