package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// requestOverhead is the memory charged for a request beyond its payload: a goroutine and a small response.
	requestOverhead = 32 << 10
	// maxRefusalQueueSize is the queue size in bytes, beyond the connection's request memory, at which
	// a peer that sends requests and reads no refusals is disconnected.
	maxRefusalQueueSize = 8 << 20
)

var errOverloaded = errcode.New(errcode.Overloaded, "server has no memory for more requests: retry later")

// serverConnection is one accepted connection.
type serverConnection struct {
	server   *Server
	socket   *socket
	sender   sender
	receiver receiver
	ctx      context.Context
	cancel   context.CancelFunc
	// peer is set once, by the handshake.
	peer          atomic.Pointer[identity.Peer]
	requestMemory atomic.Int64
	lastUseTime   atomic.Int64
	// progressCount counts the client's kindProgress frames.
	progressCount atomic.Uint64

	mutex    sync.Mutex
	requests map[uint64]*Request // by call ID, while their handlers run

	// isPreviousServer is set by the handshake. Every request of such a peer is refused once the upgrade has ended.
	isPreviousServer bool
	origin           originState

	// The read loop owns these fields; see finishDispatch.
	hasInlineReplies bool
	inlineSize       int
	claimedRoutes    []*route

	// The health check owns these fields.
	readStall, writeStall, idle stallDetector
}

func newServerConnection(server *Server, conn net.Conn) *serverConnection {
	connection := &serverConnection{server: server, socket: newSocket(conn), requests: make(map[uint64]*Request)}
	connection.ctx, connection.cancel = context.WithCancel(context.Background())
	connection.lastUseTime.Store(int64(wait.GetMonotonicTime()))
	return connection
}

// selectTLSConfig applies the rule of checkPeer to the handshake. crypto/tls answers every refusal
// with an alert that blames the peer's certificate, so a server that may have a wrong clock closes the socket first.
func (c *serverConnection) selectTLSConfig() *tls.Config {
	if c.server.options.Credentials.CheckSelf() == nil {
		return c.server.tlsConfig
	}
	config := c.server.tlsConfig.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		err := c.server.tlsConfig.VerifyConnection(state)
		if err != nil {
			_ = c.socket.Close()
		}
		return err
	}
	return config
}

// serve runs the handshake, and then leaves the connection to its read loop.
func (c *serverConnection) serve() {
	conn := tls.Server(c.socket, c.selectTLSConfig())
	ctx, cancel := context.WithTimeout(c.ctx, c.server.options.StallTimeout)
	defer cancel()
	c.socket.handshake = &handshakeSlot{ctx: ctx, server: c.server}
	err := runHandshake(ctx, conn)
	c.socket.handshake.release()
	if c.socket.handshake = nil; err == nil && conn.ConnectionState().NegotiatedProtocol == renewalProtocolName {
		c.server.serveRenewal(ctx, conn)
		c.close()
		return
	}
	if query, isQuery := errors.AsType[originQuery](err); isQuery {
		c.answerOriginQuery(ctx, query)
		c.close()
		return
	}
	peer, err := authenticatePeer(ctx, conn, c.server.options.Credentials)
	if err != nil {
		c.server.options.Logger.Debug("handshake failed", "address", c.socket.RemoteAddr(), "error", err)
		// Closing a socket with unread bytes resets the connection, which can discard the TLS alert.
		_ = c.socket.SetReadDeadline(time.Now().Add(alertTimeout))
		_, _ = io.CopyN(io.Discard, c.socket, batchSize)
		c.close()
		return
	}
	c.server.handshakeCount.Add(1)
	if conn.ConnectionState().DidResume {
		c.server.resumptionCount.Add(1)
	}
	c.origin.conn = conn
	c.isPreviousServer = isPreviousServer(conn, c.server.options.Credentials, peer)
	c.receiver.plaintext, c.receiver.handler, c.receiver.expectedSize = conn, c, &c.socket.expectedSize
	c.socket.beforeRead = c.finishDispatch
	c.peer.Store(peer)
	c.sender.start(conn, c.socket)
	// A new goroutine does not keep the large stack of the handshake.
	c.server.running.Go(func() {
		if err := c.receiver.run(); errors.Is(err, errProtocol) {
			c.server.options.Logger.Warn("closing connection", "peer", peer.Name, "error", err)
		}
		c.close()
		c.finishDispatch()
	})
}

func (c *serverConnection) close() {
	_ = c.socket.Close()
	c.cancel()
	c.sender.close()
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	delete(c.server.connections, c)
}

func (c *serverConnection) flush() {
	if c.sender.flush() != nil {
		c.close()
	}
}

// flushWithoutBlocking writes the queued replies if they are small and the socket has room, and otherwise
// leaves them to a goroutine.
func (c *serverConnection) flushWithoutBlocking() {
	if c.sender.claimFlush() && !c.sender.tryFlush() {
		go c.flush()
	}
}

// checkPeer attributes a failure to the peer only if the server's own certificate is valid. Otherwise its clock may be wrong.
func (c *serverConnection) checkPeer() error {
	credentials := c.server.options.Credentials
	err := credentials.CheckPeer(c.peer.Load())
	if err == nil {
		return nil
	}
	if ownErr := credentials.CheckSelf(); ownErr != nil {
		return errcode.New(errcode.Unavailable, "the server cannot check certificates; check its clock: %v", ownErr)
	}
	return err
}

func (c *serverConnection) recordMessage(event TapEvent) {
	event.Self, event.Peer = c.server.options.Credentials.GetSelf(), c.peer.Load()
	c.server.recordMessage(event)
}

func getRequestSize(frame *frameHeader) int64 { return int64(requestOverhead + frame.getPayloadSize()) }

func (c *serverConnection) admitMessage(frame *frameHeader) (bool, error) {
	if frame.kind != kindRequest && frame.kind != kindOneWay {
		return false, fmt.Errorf("%w: client sent a frame of kind %d", errProtocol, frame.kind)
	}
	c.lastUseTime.Store(int64(wait.GetMonotonicTime()))
	err := errOutdatedServer
	if !c.isPreviousServer || !hasUpgradeEnded(c.server.options.Credentials) {
		err = c.reserveMemory(getRequestSize(frame), frame.priority)
	}
	if err == nil || frame.kind == kindOneWay {
		return err == nil, nil
	}
	if queuedSize := c.sender.getQueuedSize(); int64(queuedSize) > c.requestMemory.Load()+maxRefusalQueueSize {
		return false, fmt.Errorf("%w: peer has not read %d bytes of responses", errProtocol, queuedSize)
	}
	code, text := encodeError(err)
	refusal := new(outgoingMessage)
	refusal.reset(frameHeader{kind: kindError, priority: Interactive, method: code, callID: frame.callID}, text, nil)
	c.sender.enqueue(refusal)
	c.hasInlineReplies = true
	return false, nil
}

func (c *serverConnection) abortMessage(frame *frameHeader) {
	c.releaseMemory(getRequestSize(frame), frame.priority)
}

func (c *serverConnection) handleControl(frame *frameHeader) {
	switch frame.kind {
	case kindPing:
		c.sender.enqueueControl(frameHeader{kind: kindPong})
		c.hasInlineReplies = true
	case kindProgress:
		c.progressCount.Add(1)
	case kindCancel:
		if request := c.takeRequest(frame.callID); request != nil {
			request.cancel()
		}
	}
}

func (c *serverConnection) takeRequest(callID uint64) *Request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request := c.requests[callID]
	delete(c.requests, callID)
	return request
}

func (c *serverConnection) handleMessage(frame *frameHeader, header []byte, body *buffer.Buffer) error {
	request := &Request{
		Peer: c.peer.Load(), Priority: frame.priority, Header: header, Body: body.GetBytes(),
		connection: c, frame: *frame, arrivalTime: c.socket.getReadTime(), body: body, reservedSize: getRequestSize(frame),
	}
	c.recordMessage(TapEvent{Method: frame.method, Header: header, Body: request.Body})
	c.dispatchRequest(request)
	return nil
}

// checkHealth closes a stalled, idle or revoked connection.
func (c *serverConnection) checkHealth() {
	if c.peer.Load() == nil {
		return
	}
	options, readCount := &c.server.options, c.socket.readCount.Load()
	// A live client pings while it waits for a response, so silence also ends a connection with running handlers.
	idleCount := c.idle.observe(readCount, true)
	if c.readStall.observe(readCount, c.receiver.openCount.Load() > 0) >= stallCheckCount ||
		c.writeStall.observe(c.socket.writeCount.Load()+c.progressCount.Load(), c.sender.isBusy()) >= stallCheckCount ||
		time.Duration(idleCount)*options.StallTimeout/stallCheckCount >= options.IdleTimeout ||
		c.checkPeer() != nil {
		c.close()
	}
}
