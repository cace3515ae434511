package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/fdlimit"
	"github.com/tinmoor/coset/internal/pebblefs"
)

// The block cache and the memtables are allocated as they fill, so a small state uses little memory.
const (
	// MaxMemTableSize is the memtable size on a disk that is not small.
	MaxMemTableSize = 16 << 20
	blockCacheSize  = 384 << 20
)

// WrapFS returns the file system for a member's database on fs. onFailure receives each disk error, and must stop the member before it returns.
func WrapFS(fs vfs.FS, onFailure func(error)) *pebblefs.FS {
	// Pebble and the state machine do not always pass an errno on, so a refused permission or descriptor could be taken for damage.
	// An unreadable sector is damage to one file, and no failure of the disk.
	checkRead := func(name string, err error) error {
		if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) {
			err = errcode.New(errcode.Corrupt, "file %s is unreadable: %w", name, err)
		}
		if IsDiskError(err) {
			onFailure(err)
		}
		return err
	}
	return pebblefs.New(fs, pebblefs.Options{OnFailure: onFailure, CheckRead: checkRead})
}

// NewPebbleOptions returns the options of a member's database. onFailure receives disk errors and corruption that
// Pebble detects in the background.
func NewPebbleOptions(fs vfs.FS, logger *slog.Logger, onFailure func(error)) *pebble.Options {
	options := &pebble.Options{
		FS:                          fs,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		Merger:                      counterMerger,
		CacheSize:                   blockCacheSize,
		MemTableSize:                MaxMemTableSize,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      pebbleLogger{logger, onFailure},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				logger.Warn("maintain the catalog database", "error", err)
				if IsDiskError(err) {
					onFailure(err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				onFailure(errcode.New(errcode.Corrupt, "file %s: %w", info.Path, info.Details))
			},
		},
	}
	options.MaxOpenFiles = fdlimit.GetCacheCapacity(1000)
	options.Experimental.FileCacheShards = 4
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.EnsureDefaults()
	return options
}

// IsDiskError reports whether the operating system refused an operation, as opposed to a file being damaged or missing.
func IsDiskError(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return ok && errno != syscall.ENOENT
}

type pebbleLogger struct {
	logger    *slog.Logger
	onFailure func(error)
}

func (l pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("catalog database error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when an fsync fails, and would then report the write as durable.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf(format, arguments...)
	for _, argument := range arguments {
		if cause, ok := argument.(error); ok {
			err = errors.Join(errors.New("fatal database error"), cause)
		}
	}
	l.onFailure(err)
	runtime.Goexit()
}

// IsCorruption reports whether err means that the database is damaged.
func IsCorruption(err error) bool {
	return errors.Is(err, errcode.ErrCorrupt) || pebble.IsCorruptionError(err)
}

// ClassifyDamage marks an error from reading the database as corruption unless the disk or the configuration caused it.
func ClassifyDamage(err error) error {
	if err == nil || IsDiskError(err) || errors.Is(err, errcode.ErrConfig) {
		return err
	}
	return errcode.New(errcode.Corrupt, "%w", err)
}
