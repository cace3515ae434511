package consensus

import (
	"context"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"

	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// maxReadBatchCount bounds the ReadIndex requests in flight. Later reads share the next request.
	maxReadBatchCount  = 2
	readRetryTickCount = 4
	// readTimeoutTickCount outlasts two elections.
	readTimeoutTickCount = 4 * electionTickCount
)

// readBatch is one ReadIndex request. It is sent only after all of its readers have arrived.
type readBatch struct {
	done      chan struct{}
	index     uint64
	err       error
	tickCount int
}

type readTable struct {
	// nextID starts at a random value, so that a response to an earlier run does not match.
	nextID   uint64
	next     *readBatch
	inFlight map[uint64]*readBatch
}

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
		if n.reads.next == nil {
			n.reads.next = &readBatch{done: make(chan struct{})}
			n.wakeReadyLoop.notify()
		}
		batch = n.reads.next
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

func (n *node) flushReadsLocked() {
	table := &n.reads
	if table.next == nil || len(table.inFlight) >= maxReadBatchCount {
		return
	}
	table.nextID++
	table.inFlight[table.nextID], table.next = table.next, nil
	n.requestReadIndexLocked(table.nextID)
}

func (n *node) requestReadIndexLocked(id uint64) {
	n.raw.ReadIndex(binary.BigEndian.AppendUint64(nil, id))
}

// retryReadsLocked runs on every tick. Raft drops a request silently if there is no leader or a message is lost.
func (n *node) retryReadsLocked() {
	for id, batch := range n.reads.inFlight {
		batch.tickCount++
		if batch.tickCount >= readTimeoutTickCount {
			n.finishReadLocked(id, 0, errcode.New(errcode.Unavailable, "%s cannot reach a quorum of catalog voters", n.options.Self))
		} else if batch.tickCount%readRetryTickCount == 0 {
			n.requestReadIndexLocked(id)
		}
	}
}

func (n *node) completeReadsLocked(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) == 8 {
			n.finishReadLocked(binary.BigEndian.Uint64(state.RequestCtx), state.Index, nil)
		}
	}
}

func (n *node) finishReadLocked(id, index uint64, err error) {
	batch := n.reads.inFlight[id]
	if batch == nil {
		return
	}
	delete(n.reads.inFlight, id)
	batch.index, batch.err = index, err
	close(batch.done)
	if n.reads.next != nil {
		n.wakeReadyLoop.notify()
	}
}
