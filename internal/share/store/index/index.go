// Package index is the Pebble database that locates the records of a store's sealed logs. It is only a cache of those logs.
package index

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/fdlimit"
	"github.com/tinmoor/coset/internal/pebblefs"
)

const (
	cacheSize = 96 << 20
	// MemTableSize is the space that a writable index needs to open.
	MemTableSize = 16 << 20
	// Beyond these backlogs the index takes no more logs until its flushes and compactions have caught up.
	maxMemTableCount   = 4
	maxLevel0Sublevels = 16
)

// Options configure Open.
type Options struct {
	FS         vfs.FS
	Directory  string
	IsReadOnly bool
	Logger     *slog.Logger
	// IsDamage reports whether a failed read means that its bytes are lost, while the disk works.
	IsDamage func(error) bool
	// MarkInvalid durably records that the index must be rebuilt.
	MarkInvalid func() error
	// EnsureSpace is called before a commit of byteCount bytes.
	EnsureSpace func(byteCount int64)
}

// Index is safe for concurrent use, but its caller serializes Update, LoadCommitNumber and HasCommitNumbers. Its keys are in format.go.
type Index struct {
	options  Options
	database *pebble.DB
	fs       *pebblefs.FS
	// commitNumber is that of the last commit.
	commitNumber      uint64
	hasUnsyncedCommit atomic.Bool
	isInvalid         atomic.Bool
}

// Open opens or creates an index.
func Open(options Options) (*Index, error) {
	index := &Index{options: options}
	index.fs = pebblefs.New(options.FS, pebblefs.Options{
		RetriesTables: true, OnFailure: func(err error) { index.RecordFailure(fmt.Errorf("write the share index: %w", err)) },
	})
	pebbleOptions := &pebble.Options{
		FS: index.fs, ReadOnly: options.IsReadOnly, FormatMajorVersion: pebble.FormatTableFormatV6, Logger: pebbleLogger{options.Logger},
		CacheSize: cacheSize, MemTableSize: MemTableSize, L0CompactionThreshold: 8, LBaseMaxBytes: 256 << 20,
		// A commit must not wait for a flush that fails; IsBacklogged takes the role of these limits.
		MemTableStopWritesThreshold: 1 << 10, L0StopWritesThreshold: 1 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { options.Logger.Warn("maintain the share index", "error", err) },
			DataCorruption:  func(info pebble.DataCorruptionInfo) { index.invalidate(info.Details) },
		},
	}
	pebbleOptions.MaxOpenFiles = fdlimit.GetCacheCapacity(1000)
	pebbleOptions.Experimental.FileCacheShards = 1
	pebbleOptions.Levels[0] = pebble.LevelOptions{
		FilterPolicy: bloom.FilterPolicy(10),
		Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression }, // IDs and nonces are random.
	}
	var err error
	if index.database, err = pebble.Open(options.Directory, pebbleOptions); err != nil {
		return nil, errors.Join(index.fs.GetFailure(), err)
	}
	if index.fs.MarkOpen(); index.fs.GetFailure() != nil {
		return nil, errors.Join(index.fs.GetFailure(), index.database.Close())
	}
	return index, nil
}

// Close closes the database.
func (i *Index) Close() error { return i.database.Close() }

// GetFailure returns why the index takes no more commits, or nil.
func (i *Index) GetFailure() error { return i.fs.GetFailure() }

// RecordFailure makes the index refuse all further commits.
func (i *Index) RecordFailure(cause error) { i.fs.Detach(cause) }

// IsInvalid reports whether a read has found damage.
func (i *Index) IsInvalid() bool { return i.isInvalid.Load() }

func (i *Index) invalidate(cause error) {
	if !i.isInvalid.Swap(true) {
		i.RecordFailure(errors.Join(cause, i.options.MarkInvalid()))
	}
}

// Update commits the changes that build makes.
func (i *Index) Update(durability *pebble.WriteOptions, build func(Batch)) error {
	if err := i.GetFailure(); err != nil {
		return err
	}
	batch := i.database.NewBatch()
	defer batch.Close()
	build(Batch{batch})
	i.commitNumber++
	i.hasUnsyncedCommit.Store(!durability.Sync)
	Batch{batch}.setCommitNumber(i.commitNumber)
	i.options.EnsureSpace(int64(batch.Len()))
	return errors.Join(batch.Commit(durability), i.GetFailure())
}

// HasUnsyncedCommit reports whether a crash may lose the last commit.
func (i *Index) HasUnsyncedCommit() bool { return i.hasUnsyncedCommit.Load() }

// StartFlush moves the write-ahead log to tables. It closes the result when that is done.
func (i *Index) StartFlush() <-chan struct{} {
	flushed, _ := i.database.AsyncFlush() // It fails only for a read-only index, which has nothing to flush.
	return flushed
}

// IsBacklogged reports whether flushes or compactions lag behind the commits.
func (i *Index) IsBacklogged() bool {
	metrics := i.database.Metrics()
	return metrics.MemTable.Count > maxMemTableCount || metrics.Levels[0].Sublevels > maxLevel0Sublevels
}

type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("share index error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf is left with Pebble's violated invariants, because package pebblefs hides the write errors that would lead here.
func (pebbleLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
