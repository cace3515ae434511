package consensus

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
)

// ReadLinearizable calls read on a state that includes every command committed before the call. Any member that has
// passed the restart gate serves it. The reader is a consistent snapshot and is valid until read returns.
func (h *Host) ReadLinearizable(ctx context.Context, read func(pebble.Reader) error) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	if err := n.waitForReadIndex(ctx); err != nil {
		return err
	}
	return n.readSnapshot(read)
}

// ReadLocal calls read on this member's state, which may be arbitrarily old.
func (h *Host) ReadLocal(read func(pebble.Reader) error) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	return n.readSnapshot(read)
}

// CompactRange drops the deleted and overwritten records from start to end, inclusive, from this member's files.
// The state does not change.
func (h *Host) CompactRange(start, end []byte) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	return n.useDatabase(func() error {
		return <-startGuarded(func() error { return n.database.Compact(n.ctx, start, end, false) })
	})
}

func (n *node) readSnapshot(read func(pebble.Reader) error) error {
	return n.useDatabase(func() error {
		snapshot := n.database.NewSnapshot()
		defer snapshot.Close()
		err := read(snapshot)
		if err != nil && n.ctx.Err() != nil {
			return n.getStopError() // A corrupt block stops the member; another member can serve the read.
		}
		return err
	})
}

func (n *node) waitForReadIndex(ctx context.Context) error {
	var batch *readBatch
	err := n.withLock(func() error {
		if err := n.checkGateLocked(); err != nil {
			return err
		}
		batch = n.reads.joinBatch()
		return nil
	})
	if err != nil {
		return err
	}
	if err := n.waitForChannel(ctx, batch.done); err != nil {
		return err
	}
	if batch.err != nil {
		return batch.err
	}
	return n.waitUntil(ctx, func() (bool, error) { return n.log.Applied.Position.Index >= batch.index, nil })
}
