package upload

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/client/memory"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload/writestate"
	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// messageOverhead is the memory of a message's header and call, in bytes.
const messageOverhead = 512

// reconnectTimeout is how long after an outage of all connections a dial may still fail because of the transport's backoff.
const reconnectTimeout = 3 * time.Second

// writeBatch encodes and sends one writestate.Batch.
type writeBatch struct {
	writestate.Batch
	*batchMessages
	attempt *attempt
	// shareOffset is where the batch starts in each share.
	shareOffset int64
	isFinal     bool
	// mode is set for a batch of an extent, which is never final.
	mode shareapi.AppendMode
	// chunkCount counts the chunks that are being encoded. The goroutine that takes it to zero sends the batch.
	chunkCount atomic.Int32

	// attempt.mutex guards these fields. Both are zero until a message has to be sent again.
	backoffs         []wait.Backoff // by share index
	firstFailureTime time.Duration

	// attempt.mutex guards these fields too. optionalTime is when reclaimMemory first found no required call pending, or 0.
	reclaimTimer *time.Timer
	optionalTime time.Duration
}

// batchMessages holds the per-server state of a batch, by share index, and is pooled.
type batchMessages struct {
	flight window.Flight
	calls  []transport.Call
	shares [][]byte
	// Each share has its own buffer, so that a slow server pins only that one.
	buffers []*buffer.Buffer
}

var batchMessagesPool = sync.Pool{New: func() any { return new(batchMessages) }}

// newWriteBatch describes the batch that consists of chunks. It has no memory yet.
func newWriteBatch(a *attempt, chunks []chunk) *writeBatch {
	last := &chunks[len(chunks)-1]
	b := &writeBatch{attempt: a, isFinal: last.isFinal}
	if chunks[0].firstRow > 0 {
		b.shareOffset = segment.GetRowOffset(chunks[0].firstRow)
	}
	b.MessageSize = int(segment.GetRowOffset(last.firstRow)-b.shareOffset) + a.encoder.GetEncodedLength(last.firstRow, last.getLength())
	b.PayloadEnd = last.firstRow*int64(a.encoder.GetRowPayloadSize()) + int64(last.getLength())
	b.chunkCount.Store(int32(len(chunks)))
	return b
}

func (b *writeBatch) getBytesPerMessage() int64 { return int64(b.MessageSize + messageOverhead) }

func (b *writeBatch) isBulk() bool {
	return b.shareOffset > 0 || !b.isFinal || b.MessageSize > transfer.BulkMessageSize
}

func (b *writeBatch) allocateShares() {
	shareCount, size := len(b.attempt.servers), b.MessageSize
	b.attempt.uploader.StartBackgroundWork()
	b.batchMessages = batchMessagesPool.Get().(*batchMessages)
	if len(b.calls) != shareCount {
		b.calls, b.shares, b.buffers = make([]transport.Call, shareCount), make([][]byte, shareCount), make([]*buffer.Buffer, shareCount)
	}
	for index := range shareCount {
		b.buffers[index] = buffer.Get(size)
		b.shares[index] = b.buffers[index].Bytes
	}
}

// sliceShares returns the part of every share that starts at row.
func (b *writeBatch) sliceShares(row int64) [][]byte {
	shares := slices.Clone(b.shares)
	transfer.SkipShareBytes(shares, int(segment.GetRowOffset(row)-b.shareOffset))
	return shares
}

// finishChunk records the result of one chunk's encoding. After an error, the batch is freed and not sent.
func (b *writeBatch) finishChunk(err error) {
	if err != nil {
		b.attempt.abort(err)
	}
	switch {
	case b.chunkCount.Add(-1) > 0:
	case b.attempt.extent != nil:
		b.attempt.extent.sendEncodedBatches()
	default:
		b.send()
	}
}

func (b *writeBatch) getShareEnd() int64 { return b.shareOffset + int64(b.MessageSize) }

func (b *writeBatch) newMessages() *shareapi.WriteMessages {
	switch descriptor := b.attempt.writeKey.GetDescriptor(); {
	case descriptor.IsExtent:
		return shareapi.NewAppendMessages(descriptor, b.shareOffset, b.mode)
	case b.isFinal:
		return shareapi.NewWriteMessages(descriptor, b.shareOffset, b.getShareEnd())
	default:
		return shareapi.NewWriteMessages(descriptor, b.shareOffset, shareapi.UnknownLength)
	}
}

// decodeResponse returns the disk on which the share is durable up to the end of the batch, or 0.
func (b *writeBatch) decodeResponse(header []byte) (topology.DiskID, error) {
	if b.attempt.extent == nil {
		response, err := shareapi.Write.DecodeResponse(header)
		if err != nil {
			return 0, err
		}
		return response.Disk, nil
	}
	response, err := shareapi.Append.DecodeResponse(header)
	if err != nil || b.mode == shareapi.AppendWithoutSync {
		return 0, err
	}
	if response.Disk == 0 || response.Length < b.getShareEnd() {
		return 0, errcode.New(errcode.Unavailable, "the share is durable up to offset %d after a sync up to %d", response.Length, b.getShareEnd())
	}
	return response.Disk, nil
}

func (b *writeBatch) send() {
	a, onDone, messages := b.attempt, b.recordResponse, b.newMessages()
	for index, share := range b.shares {
		b.calls[index] = transport.Call{
			Request: messages.NewMessage(a.writeKey.GetWriteToken(index), share), Tag: index, OnDone: onDone, IsGrouped: a.sendSignal != nil,
		}
		if b.isBulk() {
			b.calls[index].Request.Priority = transport.Bulk
		}
	}
	if a.sendSignal != nil {
		<-a.sendSignal
	}
	// The messages stay allocated until the last call is done.
	if flight, recipients := &b.flight, b.start(); !recipients.IsEmpty() {
		a.uploader.sentBytes.Add(int64(recipients.Count() * b.MessageSize))
		flight.Send(recipients)
	}
}

// start returns the servers that get the batch, and frees the shares of the others.
func (b *writeBatch) start() mrlrc.ShareSet {
	a := b.attempt
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if b.isBulk() && a.cancel == nil {
		a.callContext, a.cancel = context.WithCancel(a.callContext)
	}
	b.flight.Reset(a.callContext, a.uploader.Window, a.servers, b.calls, b.MessageSize, b.shareOffset == 0 && b.isFinal)
	a.sentBatches = append(a.sentBatches, b)
	maxBacklogBytes := max(minBacklogBytes, a.uploader.Budget.GetEqualPart()/backlogDivisor)
	if a.extent != nil {
		a.extent.sequence.Add(&b.flight)
		maxBacklogBytes = max(3*int64(b.MessageSize), a.uploader.MemoryLimit/extentBacklogDivisor)
	}
	recipients := a.state.StartBatch(&b.Batch, maxBacklogBytes, wait.GetMonotonicTime())
	b.reclaimTimer = time.AfterFunc(reclaimInterval, b.reclaimMemory)
	b.releaseSharesLocked(a.config.Shape.GetAllShares().Subtract(recipients))
	return recipients
}

// releaseSharesLocked frees the shares at indexes, which no call borrows any more, and the rest of the batch after its last call.
func (b *writeBatch) releaseSharesLocked(indexes mrlrc.ShareSet) {
	a := b.attempt
	for index := range indexes.All() {
		b.buffers[index].Release()
		b.buffers[index], b.shares[index], b.calls[index] = nil, nil, transport.Call{}
	}
	a.uploader.Budget.ReleaseGranted(memory.ShareReservation, int64(indexes.Count()*b.MessageSize))
	if !b.GetPending().IsEmpty() {
		return
	}
	// One pending call pins all of batchMessages.
	a.uploader.Budget.ReleaseGranted(memory.ShareReservation, int64(len(b.calls)*messageOverhead))
	b.reclaimTimer.Stop()
	batchMessagesPool.Put(b.batchMessages)
	a.uploader.FinishBackgroundWork()
	a.removeBatchLocked(b)
}

func (b *writeBatch) recordResponse(call *transport.Call) {
	b.flight.Complete(call)
	call.Response.Body.Release()
	a, index, err, now := b.attempt, call.Tag, call.Err, wait.GetMonotonicTime()
	var disk topology.DiskID
	if err == nil {
		disk, err = b.decodeResponse(call.Response.Header)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case err == nil:
		if a.state.RecordAcceptance(&b.Batch, index, disk, a.clusterMap.GetServer(call.Server).Disk, now) {
			wait.SendSignal(a.signal)
		}
	case b.scheduleResendLocked(index, err, now):
		return
	default:
		a.recordErrorLocked(index, err)
		a.state.RecordFailure(&b.Batch, index, now)
		wait.SendSignal(a.signal)
	}
	b.releaseSharesLocked(mrlrc.NewShareSet(index))
}

// scheduleResendLocked repeats a message whose failure leaves the server's earlier ranges intact, and reports whether it does.
// Sending the same bytes to the same server again reveals nothing, and is cheaper than a repair or another attempt.
func (b *writeBatch) scheduleResendLocked(index int, err error, now time.Duration) bool {
	a := b.attempt
	isTransient := errors.Is(err, errcode.ErrOverloaded) || errors.Is(err, transport.ErrCertificateReplaced) ||
		a.usable.Has(index) && a.isLinkFailureLocked(err, now)
	if !isTransient || !a.state.GetLive().Has(index) || a.callContext.Err() != nil {
		return false
	}
	if b.backoffs == nil {
		b.backoffs, b.firstFailureTime = make([]wait.Backoff, len(a.servers)), now
	}
	if elapsed := now - b.firstFailureTime; elapsed > a.uploader.Timeout || elapsed > transfer.DrainTimeout && a.state.IsFinished() {
		return false
	}
	a.hasResentShares = a.hasResentShares || !errors.Is(err, errcode.ErrOverloaded)
	time.AfterFunc(b.backoffs[index].GetNextDelay(transfer.MaxRetryDelay), func() { b.flight.Send(mrlrc.NewShareSet(index)) })
	return true
}

// isLinkFailureLocked reports whether the network or a relay can have caused err. A refused dial counts only if a
// segment is partly stored and no connection to its servers was left recently, as during the restart of a relay.
func (a *attempt) isLinkFailureLocked(err error, now time.Duration) bool {
	switch {
	case errors.Is(err, transport.ErrNoAnswer):
		return true
	case !errors.Is(err, errcode.ErrUnavailable):
		return false
	case !errors.Is(err, transport.ErrNotSent):
		return errors.Is(err, transport.ErrInterrupted)
	}
	isConnected := func(server topology.ServerID) bool { return a.uploader.Transport.GetLoad(server).IsConnected }
	if !a.state.GetHolders().IsEmpty() && !slices.ContainsFunc(a.servers, isConnected) {
		a.reconnectDeadline = now + reconnectTimeout
	}
	return now < a.reconnectDeadline
}
