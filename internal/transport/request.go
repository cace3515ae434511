package transport

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport/rawtcp"
	"github.com/tinmoor/coset/internal/wait"
)

// Request is a received message. A handler must not use it after returning, except for Peer and Header.
type Request struct {
	Peer     *identity.Peer
	Priority Priority
	Header   []byte
	// Body is valid until the handler returns, unless the handler calls TakeBody.
	Body []byte

	connection  *serverConnection
	frame       frameHeader
	arrivalTime time.Duration
	body        *buffer.Buffer
	cancel      context.CancelFunc
	// reservedSize is the request's part of the server's request memory. allocatedSize of it is for the response.
	reservedSize  int64
	allocatedSize int
	reply         outgoingMessage
	replyBody     *buffer.Buffer
}

// GetTimeSinceRead returns the time since the read loop received the end of the request.
func (r *Request) GetTimeSinceRead() time.Duration { return wait.GetMonotonicTime() - r.arrivalTime }

// GetWaitTime returns a lower bound of the time since the request reached this machine. That includes its wait in the kernel, for the read loop.
func (r *Request) GetWaitTime() time.Duration {
	waitTime := r.GetTimeSinceRead()
	tcpConn := findTCPConn(r.connection.socket.Conn)
	if tcpConn == nil {
		return waitTime
	}
	return max(waitTime, rawtcp.GetReceiveAge(tcpConn))
}

// TakeBody transfers the ownership of Body to the handler. It returns nil for an empty body.
// The buffer stops counting toward MaxRequestMemory when the handler returns.
func (r *Request) TakeBody() *buffer.Buffer {
	body := r.body
	r.body = nil
	return body
}

// AllocateBody returns a buffer for the response that counts toward MaxRequestMemory, or
// errcode.ErrOverloaded. A handler that returns an error after this call releases the buffer itself.
func (r *Request) AllocateBody(size int) (*buffer.Buffer, error) {
	if err := validateSizes(0, size); err != nil {
		return nil, err
	}
	if err := r.reserveMemory(size); err != nil {
		return nil, err
	}
	r.allocatedSize += size
	return buffer.Get(size), nil
}

func (r *Request) reserveMemory(size int) error {
	err := r.connection.reserveMemory(int64(size), r.frame.priority)
	if err == nil {
		r.reservedSize += int64(size)
	}
	return err
}

// prepareReply turns a handler's result into r.reply.
func (r *Request) prepareReply(response Response, err error) {
	if err == nil {
		err = r.admitResponse(response)
	}
	frame := frameHeader{kind: kindResponse, priority: r.frame.priority, callID: r.frame.callID}
	frame.method = encodeServiceTime(wait.GetMonotonicTime() - r.arrivalTime)
	if err != nil {
		response.Body.Release()
		response.Body, frame.kind = nil, kindError
		frame.method, response.Header = encodeError(err)
	}
	r.replyBody = response.Body
	r.reply.reset(frame, response.Header, response.Body.GetBytes())
	r.reply.owner = r
	r.connection.recordMessage(TapEvent{
		Method: r.frame.method, IsOutgoing: true, IsResponse: true, IsError: err != nil, Header: r.reply.header, Body: r.reply.body,
	})
}

// admitResponse checks that the peer is still valid and that the response fits in memory. A response of up
// to requestOverhead bytes always fits. The handler has run, so it returns neither errcode.ErrPermission nor
// errcode.ErrOverloaded, which tell the caller that its request had no effect.
func (r *Request) admitResponse(response Response) error {
	headerSize, bodySize := len(response.Header), len(response.Body.GetBytes())
	if err := validateSizes(headerSize, bodySize); err != nil {
		return err
	}
	err := r.connection.checkPeer()
	if unreservedSize := headerSize + bodySize - r.allocatedSize; err == nil && unreservedSize > requestOverhead {
		err = r.reserveMemory(unreservedSize)
	}
	if err != nil {
		return errcode.New(errcode.Unavailable, "the response is withheld: %v", err)
	}
	return nil
}

// releasePayload frees everything that the request holds.
func (r *Request) releasePayload() {
	r.replyBody.Release()
	r.body.Release()
	r.connection.releaseMemory(r.reservedSize, r.frame.priority)
}
