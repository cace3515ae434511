package storage

import (
	"context"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// SnapshotChunk is one part of a snapshot. Sequence 0 starts a transfer, and an empty Chunk ends it.
type SnapshotChunk struct {
	TransferID uint64
	Sequence   int
	Applied    Applied
	Chunk      []byte
}

// IncomingSnapshot is a transfer in progress.
type IncomingSnapshot struct {
	transferID   uint64
	nextSequence int
	Applied      Applied
	Builder      *TableBuilder
	// Installed is closed by the appender.
	Installed chan struct{}
}

// SnapshotReceiver assembles the chunks of one transfer at a time. It is safe for concurrent use.
type SnapshotReceiver struct {
	Database *Database
	// lock guards transfer. It is taken before the node's applyLock.
	lock     wait.Mutex
	transfer *IncomingSnapshot
}

// ReceiveChunk calls install when the transfer is complete, and then discards its files. It refuses once member has ended.
func (r *SnapshotReceiver) ReceiveChunk(member context.Context, request *SnapshotChunk, install func(*IncomingSnapshot) error) error {
	r.lock.Lock()
	defer r.lock.Unlock()
	if member.Err() != nil {
		// The appender may still use the files of the previous transfer.
		return errcode.New(errcode.Unavailable, "the catalog member has stopped: %v", context.Cause(member))
	}
	if request.Sequence == 0 {
		r.DiscardTransfer()
		builder, err := r.Database.NewTableBuilder()
		if err != nil {
			return err
		}
		r.transfer = &IncomingSnapshot{transferID: request.TransferID, Applied: request.Applied, Builder: builder, Installed: make(chan struct{})}
	}
	transfer := r.transfer
	if transfer == nil || transfer.transferID != request.TransferID || transfer.nextSequence != request.Sequence {
		return errcode.New(errcode.Stale, "the member does not expect chunk %d of this catalog snapshot", request.Sequence)
	}
	transfer.nextSequence++
	if len(request.Chunk) > 0 {
		err := transfer.Builder.AddChunk(request.Chunk)
		if err != nil {
			r.DiscardTransfer()
		}
		return err
	}
	if err := install(transfer); err != nil {
		return err
	}
	r.DiscardTransfer()
	return nil
}

// DiscardTransfer deletes the files of a transfer in progress. No call of ReceiveChunk may be running.
func (r *SnapshotReceiver) DiscardTransfer() {
	if r.transfer != nil {
		r.transfer.Builder.Discard()
		r.transfer = nil
	}
}
