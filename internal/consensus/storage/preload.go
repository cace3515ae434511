package storage

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxPreloadedBytes is half of the memory of a server. A larger state is not preloaded.
	maxPreloadedBytes = 4 << 30
	// preloadChunkSize takes a hard disk as long as 3 seeks.
	preloadChunkSize = 4 << 20
	// The pause between two passes is preloadPauseFactor times the duration of the last, and at least minPreloadPause.
	preloadPauseFactor = 20
	minPreloadPause    = time.Minute
)

// RunPreloader keeps the table files in the page cache, by reading them in order until ctx ends. A hard disk reads 300 blocks that
// way in the time of one seek, and a lookup needs two random blocks. It omits the log, and the files in which every key starts with
// the same byte of sequentialPrefixes.
func (d *Database) RunPreloader(ctx context.Context, sequentialPrefixes []byte) error {
	for {
		startTime := time.Now()
		levels, err := d.SSTables()
		if err != nil {
			return err
		}
		var totalBytes uint64
		tables := slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool {
			first, last := table.Smallest.UserKey, table.Largest.UserKey
			return bytes.Compare(last, stateStartKey) < 0 || first[0] == last[0] && slices.Contains(sequentialPrefixes, first[0])
		})
		for _, table := range tables {
			totalBytes += table.Size
		}
		if totalBytes <= maxPreloadedBytes {
			chunk := make([]byte, min(totalBytes, preloadChunkSize))
			for _, table := range tables {
				d.readTable(ctx, table, chunk)
			}
		}
		if wait.Sleep(ctx, max(minPreloadPause, preloadPauseFactor*time.Since(startTime))) != nil {
			return nil
		}
	}
}

// readTable ignores errors: a compaction may have replaced the table, and RunScrubber reports damage.
func (d *Database) readTable(ctx context.Context, table pebble.SSTableInfo, chunk []byte) {
	file, err := d.fs.Open(d.getTablePath(table))
	if err != nil {
		return
	}
	defer file.Close()
	for offset := int64(0); err == nil && ctx.Err() == nil && offset < int64(table.Size); offset += int64(len(chunk)) {
		_, err = file.ReadAt(chunk, offset)
	}
}
