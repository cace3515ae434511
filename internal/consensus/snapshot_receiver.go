package consensus

import (
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// incomingSnapshot is a transfer in progress.
type incomingSnapshot struct {
	transferID   uint64
	nextSequence int
	applied      storage.Applied
	builder      *storage.TableBuilder
	installed    chan struct{}
}

// snapshotReceiver assembles the chunks of one transfer at a time. It is safe for concurrent use.
type snapshotReceiver struct {
	member   *lifetime
	database *database
	// lock guards transfer. It is taken before the node's applyLock.
	lock     wait.Mutex
	transfer *incomingSnapshot
}

// receiveChunk calls install when the transfer is complete, and then discards its files.
func (r *snapshotReceiver) receiveChunk(request *snapshotRequest, install func(*incomingSnapshot) error) error {
	r.lock.Lock()
	defer r.lock.Unlock()
	if r.member.ctx.Err() != nil {
		return r.member.getStopError() // The appender may still use the files of the previous transfer.
	}
	if request.Sequence == 0 {
		r.discardTransfer()
		builder, err := r.database.newTableBuilder()
		if err != nil {
			return err
		}
		r.transfer = &incomingSnapshot{transferID: request.TransferID, applied: request.Applied, builder: builder, installed: make(chan struct{})}
	}
	transfer := r.transfer
	if transfer == nil || transfer.transferID != request.TransferID || transfer.nextSequence != request.Sequence {
		return errcode.New(errcode.Stale, "%s does not expect chunk %d of this catalog snapshot", r.member.self, request.Sequence)
	}
	transfer.nextSequence++
	if len(request.Chunk) > 0 {
		err := transfer.builder.AddChunk(request.Chunk)
		if err != nil {
			r.discardTransfer()
		}
		return err
	}
	if err := install(transfer); err != nil {
		return err
	}
	r.discardTransfer()
	return nil
}

func (r *snapshotReceiver) discardTransfer() {
	if r.transfer != nil {
		r.transfer.builder.Discard()
		r.transfer = nil
	}
}
