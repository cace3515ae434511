package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/pebblefs"
	"github.com/tinmoor/coset/internal/vfsfile"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// StagingDirectoryName, inside the database directory, holds a snapshot during its transfer.
	StagingDirectoryName = "staging"
	// ScrubInterval and ScrubBytesPerSecond pace each pass over the whole database.
	ScrubInterval       = 24 * time.Hour
	ScrubBytesPerSecond = 32 << 20
)

// Database is the Pebble database of a member, with its log and its state. DB is nil until Open has succeeded.
type Database struct {
	*pebble.DB
	Directory string
	// fs reports no failure to the member, unlike options.FS.
	fs       vfs.FS
	options  *pebble.Options
	pebbleFS *pebblefs.FS
}

// NewDatabase does not open the database. It calls onFailure with each error that must stop the member.
func NewDatabase(fs vfs.FS, directory string, memTableSize uint64, logger *slog.Logger, onFailure func(error)) *Database {
	d := &Database{Directory: directory, fs: fs, pebbleFS: WrapFS(fs, onFailure)}
	d.options = NewPebbleOptions(d.pebbleFS, logger, onFailure)
	d.options.MemTableSize = memTableSize
	return d
}

// Open opens or creates the database, and discards an unfinished snapshot.
func (d *Database) Open() (err error) {
	fs := d.fs
	if err := fs.MkdirAll(d.Directory, 0o700); err != nil {
		return err
	}
	// A lock that another process holds must not be mistaken for damage below.
	lock, err := pebble.LockDirectory(d.Directory, fs)
	if err != nil {
		return err
	}
	stagingPath := fs.PathJoin(d.Directory, StagingDirectoryName)
	if err := errors.Join(lock.Close(), vfsfile.SyncDirectory(fs, fs.PathDir(d.Directory)), fs.RemoveAll(stagingPath)); err != nil {
		return err
	}
	d.DB, err = pebble.Open(d.Directory, d.options)
	d.pebbleFS.MarkOpen()
	return cmp.Or(d.pebbleFS.GetFailure(), ClassifyDamage(err))
}

// CloseDatabase turns the panic with which Close reports a leaked table reference into an error. Close has released the
// directory's lock by then.
func (d *Database) CloseDatabase() (err error) {
	if d.DB == nil {
		return nil
	}
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("close the catalog database: %v", value)
		}
	}()
	return d.Close()
}

// NewTableBuilder starts the tables of a snapshot or a restore.
func (d *Database) NewTableBuilder() (*TableBuilder, error) {
	return NewTableBuilder(d.options, d.fs.PathJoin(d.Directory, StagingDirectoryName))
}

// RunScrubber verifies the checksums of every table file, at the start and then daily. Pebble checks only what it
// reads, so without this, damage could accumulate unnoticed on a quorum of voters. A damaged member rejoins.
func (d *Database) RunScrubber(ctx context.Context) error {
	for {
		levels, err := d.SSTables()
		if err != nil {
			return err
		}
		for _, tables := range levels {
			for _, table := range tables {
				if err := d.verifyTable(ctx, table); err != nil {
					return ClassifyDamage(err)
				}
				if wait.Sleep(ctx, time.Duration(table.Size)*time.Second/ScrubBytesPerSecond) != nil {
					return nil
				}
			}
		}
		if wait.Sleep(ctx, ScrubInterval) != nil {
			return nil
		}
	}
}

func (d *Database) getTablePath(table pebble.SSTableInfo) string {
	return d.fs.PathJoin(d.Directory, table.BackingSSTNum.String()+".sst")
}

// verifyTable reads the file past the block cache.
func (d *Database) verifyTable(ctx context.Context, table pebble.SSTableInfo) error {
	file, err := d.options.FS.Open(d.getTablePath(table))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A compaction has replaced the table.
	} else if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, d.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
