package storage

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/wait"
)

// readaheadBytes is the size of the tables that are read before a scan has reached them.
const readaheadBytes = 128 << 20

// ScanChunksWithReadahead is ScanChunksAfter for a snapshot of d. It reads the table files into the page cache just ahead of the scan,
// in large requests. Pebble's own requests have at most 256 KiB, and on a voter's hard disk each waits for a sync of the log.
func (d *Database) ScanChunksWithReadahead(ctx context.Context, snapshot pebble.Reader, lastKey []byte, visit func(chunk []byte) error) error {
	levels, err := d.SSTables()
	if err != nil {
		return err
	}
	tables := slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool {
		return bytes.Compare(table.Largest.UserKey, stateStartKey) < 0 || bytes.Compare(table.Largest.UserKey, lastKey) <= 0
	})
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	position := new(scanPosition)
	position.setKey(lastKey)
	var reader sync.WaitGroup
	defer reader.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader.Go(func() { d.readTablesAhead(ctx, tables, position) })
	return ScanChunksAfter(snapshot, lastKey, func(chunk []byte) error {
		firstKey, _, _ := cutField(chunk)
		position.setKey(firstKey)
		return visit(chunk)
	})
}

// readTablesAhead reads each of tables once at most readaheadBytes of the earlier ones start above position.
func (d *Database) readTablesAhead(ctx context.Context, tables []pebble.SSTableInfo, position *scanPosition) {
	buffer := make([]byte, preloadChunkSize)
	unreached, unreachedBytes := tables, uint64(0)
	for _, table := range tables {
		for unreachedBytes > readaheadBytes {
			if position.waitForKey(ctx, unreached[0].Smallest.UserKey) != nil {
				return
			}
			unreachedBytes -= unreached[0].Size
			unreached = unreached[1:]
		}
		if ctx.Err() != nil {
			return
		}
		d.readTable(ctx, table, buffer)
		unreachedBytes += table.Size
	}
}

// scanPosition is the key that a scan has reached.
type scanPosition struct {
	key      atomic.Pointer[[]byte]
	advanced wait.Broadcast
}

func (p *scanPosition) setKey(key []byte) {
	p.key.Store(new(bytes.Clone(key)))
	p.advanced.Wake()
}

func (p *scanPosition) waitForKey(ctx context.Context, key []byte) error {
	for {
		advanced := p.advanced.Watch()
		if bytes.Compare(*p.key.Load(), key) >= 0 {
			return nil
		}
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
