package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/pebblefs"
	"github.com/tinmoor/coset/internal/vfsfile"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	scrubInterval       = 24 * time.Hour
	scrubBytesPerSecond = 32 << 20
)

// database is the Pebble database of a member, with its log and its state. DB is nil until open has succeeded.
type database struct {
	*pebble.DB
	directory string
	// fs reports no failure to the member, unlike options.FS.
	fs       vfs.FS
	options  *pebble.Options
	pebbleFS *pebblefs.FS
}

// newDatabase does not open the database. It calls onFailure with each error that must stop the member.
func newDatabase(options *Options, directory string, onFailure func(error)) *database {
	d := &database{directory: directory, fs: options.FS, pebbleFS: storage.WrapFS(options.FS, onFailure)}
	d.options = storage.NewPebbleOptions(d.pebbleFS, options.Logger, onFailure)
	limits, _ := measureDisk(options)
	d.options.MemTableSize = limits.memTableSize
	return d
}

func (d *database) open() (err error) {
	fs := d.fs
	if err := fs.MkdirAll(d.directory, 0o700); err != nil {
		return err
	}
	// A lock that another process holds must not be mistaken for damage below.
	lock, err := pebble.LockDirectory(d.directory, fs)
	if err != nil {
		return err
	}
	stagingPath := fs.PathJoin(d.directory, stagingDirectoryName)
	if err := errors.Join(lock.Close(), vfsfile.SyncDirectory(fs, fs.PathDir(d.directory)), fs.RemoveAll(stagingPath)); err != nil {
		return err
	}
	d.DB, err = pebble.Open(d.directory, d.options)
	d.pebbleFS.MarkOpen()
	return cmp.Or(d.pebbleFS.GetFailure(), storage.ClassifyDamage(err))
}

// closeDatabase turns the panic with which Close reports a leaked table reference into an error. Close has released the
// directory's lock by then.
func (d *database) closeDatabase() (err error) {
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

func (d *database) newTableBuilder() (*storage.TableBuilder, error) {
	return storage.NewTableBuilder(d.options, d.fs.PathJoin(d.directory, stagingDirectoryName))
}

// runScrubber verifies the checksums of every table file, at the start and then daily. Pebble checks only what it
// reads, so without this, damage could accumulate unnoticed on a quorum of voters. A damaged member rejoins.
func (d *database) runScrubber(ctx context.Context) error {
	for {
		levels, err := d.SSTables()
		if err != nil {
			return err
		}
		for _, tables := range levels {
			for _, table := range tables {
				if err := d.verifyTable(ctx, table); err != nil {
					return storage.ClassifyDamage(err)
				}
				if wait.Sleep(ctx, time.Duration(table.Size)*time.Second/scrubBytesPerSecond) != nil {
					return nil
				}
			}
		}
		if wait.Sleep(ctx, scrubInterval) != nil {
			return nil
		}
	}
}

// verifyTable reads the file past the block cache.
func (d *database) verifyTable(ctx context.Context, table pebble.SSTableInfo) error {
	file, err := d.options.FS.Open(d.fs.PathJoin(d.directory, table.BackingSSTNum.String()+".sst"))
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
