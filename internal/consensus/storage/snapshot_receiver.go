package storage

import (
	"bytes"
	"context"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// SnapshotWindowLength is the most chunks of one transfer in transit. At a round trip of 20 ms it permits 200 MB/s, which is more
// than a receiver writes.
const SnapshotWindowLength = 4

// SnapshotChunk is one part of a snapshot. Sequence 0 starts or resumes a transfer, and an empty Chunk ends it.
// TransferID is never 0, and is equal only for transfers of the same state.
type SnapshotChunk struct {
	TransferID uint64
	Sequence   int
	Applied    Applied
	Chunk      []byte
}

// SnapshotProgress answers a chunk. It is empty from release 0.5.0, which refuses a chunk that overtakes another.
type SnapshotProgress struct {
	// WindowLength is the number of chunks that the sender may have in transit. The other fields answer only the first chunk of a
	// transfer that the receiver has begun before, with this sender or another.
	WindowLength int `cbor:",omitempty"`
	// NextSequence is that of the next chunk, which must begin after LastKey.
	NextSequence int    `cbor:",omitempty"`
	LastKey      []byte `cbor:",omitempty"`
	// IsComplete means that the receiver has the whole snapshot.
	IsComplete bool `cbor:",omitempty"`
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
	// completedID is the TransferID of the last complete transfer.
	completedID uint64
	// chunkReceived wakes the callers of WaitForEarlierChunks.
	chunkReceived wait.Broadcast
}

// WaitForEarlierChunks waits while request is ahead of its transfer by less than SnapshotWindowLength, because the handlers of the
// chunks in transit run in any order. It returns early if ctx or member ends.
func (r *SnapshotReceiver) WaitForEarlierChunks(ctx, member context.Context, request *SnapshotChunk) error {
	for {
		received := r.chunkReceived.Watch()
		if !r.isAhead(request) {
			return nil
		}
		select {
		case <-received:
		case <-member.Done():
			return nil // ReceiveChunk refuses.
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *SnapshotReceiver) isAhead(request *SnapshotChunk) bool {
	r.lock.Lock()
	defer r.lock.Unlock()
	if r.transfer == nil || r.transfer.transferID != request.TransferID {
		return false
	}
	distance := request.Sequence - r.transfer.nextSequence
	return distance > 0 && distance < SnapshotWindowLength
}

// ReceiveChunk calls install when the transfer is complete, and then discards its files. It refuses once member has ended.
// After an error of install, the transfer can be resumed.
func (r *SnapshotReceiver) ReceiveChunk(member context.Context, request *SnapshotChunk, install func(*IncomingSnapshot) error) (SnapshotProgress, error) {
	defer r.chunkReceived.Wake()
	r.lock.Lock()
	defer r.lock.Unlock()
	switch transfer := r.transfer; {
	case member.Err() != nil:
		// The appender may still use the files of the previous transfer.
		return SnapshotProgress{}, errcode.New(errcode.Unavailable, "the catalog member has stopped: %v", context.Cause(member))
	case request.Sequence > 0:
	case request.TransferID == r.completedID:
		return SnapshotProgress{IsComplete: true}, nil
	case transfer != nil && transfer.transferID == request.TransferID && transfer.Applied.Position == request.Applied.Position:
		return SnapshotProgress{NextSequence: transfer.nextSequence, LastKey: bytes.Clone(transfer.Builder.lastKey)}, nil
	default:
		r.DiscardTransfer()
		builder, err := r.Database.NewTableBuilder()
		if err != nil {
			return SnapshotProgress{}, err
		}
		r.transfer = &IncomingSnapshot{transferID: request.TransferID, Applied: request.Applied, Builder: builder, Installed: make(chan struct{})}
	}
	return SnapshotProgress{}, r.addChunk(request, install)
}

func (r *SnapshotReceiver) addChunk(request *SnapshotChunk, install func(*IncomingSnapshot) error) error {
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
	r.completedID = transfer.transferID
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
