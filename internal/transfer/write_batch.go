package transfer

import (
	"errors"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/mrlrc"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/shareapi"
	"github.com/tinmoor/coset/internal/transport"
)

// writeBatch is a run of rows of an upload, from its plaintext to the answer of the last server.
type writeBatch struct {
	upload           *upload
	firstRow         int64
	reservedRowCount int
	plaintext        *buffer.Buffer
	isFinal          bool

	*batchMessages
	// messageSize is the length of each share of the batch.
	messageSize int
	// payloadEnd is the payload offset at which the batch ends.
	payloadEnd int64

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
	return int64(b.reservedRowCount * segment.GetRowPayloadSize(b.upload.code))
}

func (b *writeBatch) getShareReservation() int64 {
	return int64(b.reservedRowCount * segment.BlockSize)
}

func (b *writeBatch) getReservation() int64 {
	return b.getPlaintextReservation() + int64(len(b.upload.servers))*b.getShareReservation()
}

// discard frees a batch that was never started.
func (b *writeBatch) discard() {
	b.plaintext.Release()
	b.upload.engine.budget.release(b.getReservation())
}

func (b *writeBatch) allocateShares() {
	shareCount := len(b.upload.servers)
	b.batchMessages = batchMessagesPool.Get().(*batchMessages)
	if len(b.calls) != shareCount {
		*b.batchMessages = batchMessages{
			calls: make([]transport.Call, shareCount), shares: make([][]byte, shareCount), buffers: make([]*buffer.Buffer, shareCount),
		}
	}
	if b.messageSize <= bulkMessageSize {
		b.slab = buffer.Get(shareCount * b.messageSize)
	}
	for index := range shareCount {
		if b.slab != nil {
			b.shares[index] = b.slab.Bytes[index*b.messageSize:][:b.messageSize]
		} else {
			b.buffers[index] = buffer.Get(b.messageSize)
			b.shares[index] = b.buffers[index].Bytes
		}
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

// encodeAndSend encodes the batch, which draws its random symbols, and queues one message per server.
func (b *writeBatch) encodeAndSend() {
	u := b.upload
	request := shareapi.WriteRequest{Descriptor: u.descriptor, Offset: segment.GetRowOffset(b.firstRow), ShareLength: shareapi.UnknownLength}
	keyLength := 0
	if b.firstRow == 0 {
		keyLength, request.Offset = segment.KeyBlockSize, 0
	}
	b.messageSize = keyLength + segment.GetEncodedLength(u.code, len(b.plaintext.Bytes))
	if b.isFinal {
		request.ShareLength = request.Offset + int64(b.messageSize)
	}
	message := shareapi.Write.NewMessage(&request, nil)
	if b.messageSize > bulkMessageSize || b.firstRow > 0 {
		message.Priority = transport.Bulk
	}
	u.engine.backgroundCount.Add(1)
	b.allocateShares()
	onDone := b.recordResponse
	for index, share := range b.shares {
		message.Body = share
		b.calls[index] = transport.Call{Request: message, Tag: index, OnDone: onDone}
	}
	var err error
	if keyLength > 0 {
		err = u.encoder.EncodeKey(b.shares)
		skipBytes(b.shares, keyLength)
	}
	if err == nil {
		err = u.encoder.EncodeRows(b.shares, b.plaintext.Bytes, b.firstRow, b.isFinal)
	}
	b.plaintext.Release()
	u.engine.budget.release(b.getPlaintextReservation())

	callContext, recipients := u.startSending(b, err)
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
