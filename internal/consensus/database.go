package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/errcode"
)

// The block cache and the memtables are allocated as they fill, so a small state uses little memory.
const (
	blockCacheSize  = 384 << 20
	maxMemTableSize = 16 << 20
)

// NewPebbleOptions returns the options of a member's database. onFailure receives disk errors and corruption that
// Pebble detects in the background.
func NewPebbleOptions(fs vfs.FS, logger *slog.Logger, onFailure func(error)) *pebble.Options {
	options := &pebble.Options{
		FS:                          fs,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		Merger:                      counterMerger,
		CacheSize:                   blockCacheSize,
		MemTableSize:                maxMemTableSize,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       100,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      pebbleLogger{logger, onFailure},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if isDiskError(err) {
					onFailure(err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				onFailure(errcode.New(errcode.Corrupt, "file %s: %w", info.Path, info.Details))
			},
		},
	}
	options.Experimental.FileCacheShards = 4
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.EnsureDefaults()
	return options
}

// isDiskError reports whether the operating system refused an operation, as opposed to a file being damaged or missing.
func isDiskError(err error) bool {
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

var errDatabaseAborted = errors.New("the catalog database aborted the operation after a disk error")

// startGuarded runs operation in a goroutine of its own, which Pebble may end through Fatalf or with a panic that
// carries a disk error. The channel receives exactly one value.
func startGuarded(operation func() error) <-chan error {
	result := make(chan error, 1)
	go func() {
		err := errDatabaseAborted
		defer func() {
			if value := recover(); value != nil {
				cause, ok := value.(error)
				if !ok || !isDiskError(cause) {
					panic(value)
				}
				err = cause
			}
			result <- err
		}()
		err = operation()
	}()
	return result
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func isCorruption(err error) bool {
	return errors.Is(err, errcode.ErrCorrupt) || pebble.IsCorruptionError(err)
}

// closeDatabase tolerates the panic with which Close reports a leaked table reference, if the member has stopped
// because of damage or a disk error. Close has released the directory's lock by then.
func (n *node) closeDatabase() (err error) {
	if cause := context.Cause(n.ctx); isCorruption(cause) || isDiskError(cause) {
		defer func() {
			if value := recover(); value != nil {
				err = fmt.Errorf("close the damaged catalog database: %v", value)
			}
		}()
	}
	return n.database.Close()
}
