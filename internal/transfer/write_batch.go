package transfer

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/mrlrc"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/shareapi"
	"github.com/tinmoor/coset/internal/transport"
)

// writeBatch is a run of rows of an upload that goes to each server as one message.
type writeBatch struct {
	upload   *upload
	firstRow int64
	// The batch has reserved the shares of reservedRowCount rows, and plaintextBytesPerRow for each.
	reservedRowCount, plaintextBytesPerRow int
	// stepCount counts the chunks that are being encoded, plus one while more may follow.
	// The goroutine that takes it to zero sends the batch.
	stepCount atomic.Int32

	// The fields below are constant once the batch is sent. batchMessages is nil before the first chunk.
	*batchMessages
	// messageSize is the length of each share of the batch.
	messageSize int
	// payloadEnd is the payload offset at which the batch ends.
	payloadEnd int64
	isFinal    bool

	// upload.mutex guards the fields below.
	sendTime          time.Duration
	pending, accepted mrlrc.ShareSet
	overloadCount     int
}

// batchMessages holds the per-server state of a batch, by share index, and is pooled.
type batchMessages struct {
	calls  []transport.Call
	shares [][]byte
	// A bulk batch has one buffer per share, so that a slow server pins only its own. A small batch has slab.
	buffers []*buffer.Buffer
	slab    *buffer.Buffer
}

var batchMessagesPool = sync.Pool{New: func() any { return new(batchMessages) }}

func (b *writeBatch) getPlaintextReservation() int64 {
	return int64(b.reservedRowCount * b.plaintextBytesPerRow)
}

func (b *writeBatch) getShareReservation() int64 {
	return int64(b.reservedRowCount * segment.BlockSize)
}

func (b *writeBatch) getShareOffset() int64 {
	if b.firstRow == 0 {
		return 0
	}
	return segment.GetRowOffset(b.firstRow)
}

func (b *writeBatch) allocateShares(size int) {
	shareCount := len(b.upload.servers)
	b.upload.engine.backgroundCount.Add(1)
	b.batchMessages = batchMessagesPool.Get().(*batchMessages)
	if len(b.calls) != shareCount {
		*b.batchMessages = batchMessages{
			calls: make([]transport.Call, shareCount), shares: make([][]byte, shareCount), buffers: make([]*buffer.Buffer, shareCount),
		}
	}
	if size <= bulkMessageSize {
		b.slab = buffer.Get(shareCount * size)
	}
	for index := range shareCount {
		if b.slab != nil {
			b.shares[index] = b.slab.Bytes[index*size:][:size]
		} else {
			b.buffers[index] = buffer.Get(size)
			b.shares[index] = b.buffers[index].Bytes
		}
	}
}

// addChunk extends the batch by c, which must then call finishStep.
func (b *writeBatch) addChunk(c chunk) {
	encoder := b.upload.encoder
	b.messageSize = int(segment.GetRowOffset(c.firstRow)-b.getShareOffset()) + encoder.GetEncodedLength(c.firstRow, c.length)
	b.payloadEnd = c.firstRow*int64(encoder.GetRowPayloadSize()) + int64(c.length)
	if b.batchMessages == nil && c.isFinal {
		b.allocateShares(b.messageSize)
	} else if b.batchMessages == nil {
		b.allocateShares(int(segment.GetRowOffset(b.firstRow+int64(b.reservedRowCount)) - b.getShareOffset()))
	}
	b.stepCount.Add(1)
}

// sliceShares returns the part of every share that starts at row.
func (b *writeBatch) sliceShares(row int64) [][]byte {
	shares := slices.Clone(b.shares)
	skipBytes(shares, int(segment.GetRowOffset(row)-b.getShareOffset()))
	return shares
}

// finishInput says that no chunk follows. After an error, the batch is freed and not sent.
func (b *writeBatch) finishInput(isFinal bool, err error) {
	b.isFinal = isFinal
	if b.batchMessages == nil {
		b.allocateShares(0)
	}
	if err == nil && b.firstRow == 0 {
		err = b.upload.encoder.EncodeKey(b.shares)
	}
	b.finishStep(err)
}

func (b *writeBatch) finishStep(err error) {
	if err != nil {
		b.upload.abort(err)
	}
	if b.stepCount.Add(-1) == 0 {
		b.send()
	}
}

// releaseShare frees the share of index, which no call borrows any more.
func (b *writeBatch) releaseShare(index int) {
	b.buffers[index].Release()
	b.buffers[index], b.calls[index].Request.Body = nil, nil
	b.upload.engine.budget.release(b.getShareReservation())
}

// releaseMessages follows the releaseShare of every index.
func (b *writeBatch) releaseMessages() {
	b.slab.Release()
	b.slab = nil
	clear(b.shares)
	batchMessagesPool.Put(b.batchMessages)
	b.upload.engine.backgroundCount.Add(-1)
}

func (b *writeBatch) isBulk() bool {
	return b.firstRow > 0 || !b.isFinal || b.messageSize > bulkMessageSize
}

// send queues one message per server.
func (b *writeBatch) send() {
	u := b.upload
	request := shareapi.WriteRequest{Descriptor: u.descriptor, Offset: b.getShareOffset(), ShareLength: shareapi.UnknownLength}
	if b.isFinal {
		request.ShareLength = request.Offset + int64(b.messageSize)
	}
	onDone := b.recordResponse
	for index, share := range b.shares {
		request.Token = u.encoder.GetWriteToken(index)
		message := shareapi.Write.NewMessage(&request, share[:b.messageSize])
		if b.isBulk() {
			message.Priority = transport.Bulk
		}
		b.calls[index] = transport.Call{Request: message, Tag: index, OnDone: onDone}
	}
	callContext, recipients := u.startSending(b)
	u.engine.sentBytes.Add(int64(recipients.Count() * b.messageSize))
	// The messages stay allocated until the last of these calls is done.
	calls := b.calls
	for index := range recipients.All() {
		u.engine.Transport.Go(callContext, u.servers[index], &calls[index], nil)
	}
}

func (b *writeBatch) recordResponse(call *transport.Call) {
	call.Response.Body.Release()
	u, err := b.upload, call.Err
	var response *shareapi.WriteResponse
	if err == nil {
		response, err = shareapi.Write.DecodeResponse(call.Response.Header)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	// Sending the same bytes to the same server again reveals nothing, and is cheaper than a repair.
	if errors.Is(err, errcode.ErrOverloaded) && u.live.Has(call.Tag) && u.callContext.Err() == nil && b.overloadCount < maxResendCount*len(u.servers) {
		time.AfterFunc(getRetryDelay(b.overloadCount/len(u.servers)), func() { u.engine.Transport.Go(u.getCallContext(), call.Server, call, nil) })
		b.overloadCount++
		return
	}
	if err != nil {
		u.recordFailure(call.Tag, err)
	} else {
		u.recordAcceptance(b, call.Tag, response.Disk)
	}
	u.backlogBytes[call.Tag] -= int64(b.messageSize)
	b.pending.Remove(call.Tag)
	b.releaseShare(call.Tag)
	if b.pending.IsEmpty() {
		b.releaseMessages()
		u.completeBatch()
	}
}
