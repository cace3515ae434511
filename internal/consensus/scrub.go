package consensus

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	scrubInterval       = 24 * time.Hour
	scrubBytesPerSecond = 32 << 20
)

// runScrubber verifies the checksums of every table file, at the start and then daily. Pebble checks only what it
// reads, so without this, damage could accumulate unnoticed on a quorum of voters. A damaged member rejoins.
func (n *node) runScrubber() error {
	for {
		levels, err := n.database.SSTables()
		if err != nil {
			return err
		}
		for _, tables := range levels {
			for _, table := range tables {
				if err := n.verifyTable(table); err != nil {
					return storage.ClassifyDamage(err)
				}
				if wait.Sleep(n.ctx, time.Duration(table.Size)*time.Second/scrubBytesPerSecond) != nil {
					return nil
				}
			}
		}
		if wait.Sleep(n.ctx, scrubInterval) != nil {
			return nil
		}
	}
}

// verifyTable reads the file past the block cache.
func (n *node) verifyTable(table pebble.SSTableInfo) error {
	file, err := n.databaseOptions.FS.Open(n.options.FS.PathJoin(n.directory, table.BackingSSTNum.String()+".sst"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // A compaction has replaced the table.
	} else if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(n.ctx, readable, n.databaseOptions.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}
