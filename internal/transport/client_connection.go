package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxPendingCallCount limits the calls to one server that have no response yet.
	maxPendingCallCount = 1 << 16
	// maxOneWayQueueSize is the queue size in bytes above which one-way messages are refused.
	maxOneWayQueueSize = 32 << 20
)

// clientConnection is one dial and, if that succeeds, the connection. Messages queue during the dial.
type clientConnection struct {
	remote *remote
	sender sender
	// ownSerial is the serial of this process's certificate when the dial began.
	ownSerial uint64
	// dialDone is closed when the dial has ended; dialErr is its result.
	dialDone chan struct{}
	dialErr  error
	// urgent is closed when a message other than a Background one waits for the dial.
	urgent chan struct{}

	// remote.mutex guards the fields below. socket, session, peer and connectTime are set once, when the dial succeeds.
	socket       *socket
	session      *tls.Conn
	peer         *identity.Peer
	connectTime  time.Duration
	isUrgent     bool
	isClosed     bool
	calls        map[uint64]*Call
	lastCallID   uint64
	pendingBytes int
	holder       requestHolder
	// waitStart is the time since which the server has been expected to send a frame; zero if none is expected.
	waitStart time.Duration
	// longPollCount counts the calls with Message.IsLongPoll.
	longPollCount int
	// progressTime is Load.ProgressTime.
	progressTime time.Duration
	verifier     connectionVerifier
	// isPingPending is true between a ping and its pong.
	isPingPending bool
	// isUnconfirmed is true if a one-way message was queued since the last received frame.
	isUnconfirmed bool
	useCount      uint64
	stall         stallDetector
	idle          stallDetector
}

func newClientConnection(remote *remote) *clientConnection {
	return &clientConnection{
		remote:    remote,
		ownSerial: remote.client.options.Credentials.GetSelf().Serial,
		dialDone:  make(chan struct{}),
		urgent:    make(chan struct{}),
		calls:     make(map[uint64]*Call),
	}
}

func (c *clientConnection) markUsedLocked(priority Priority) {
	c.useCount++
	if priority != Background && !c.isUrgent {
		c.isUrgent = true
		close(c.urgent)
	}
}

func (c *clientConnection) startCallLocked(ctx context.Context, call *Call) error {
	if len(c.calls) >= maxPendingCallCount {
		return errcode.New(errcode.Overloaded, "%d calls to server %s are pending", len(c.calls), c.remote.server)
	}
	if err := c.enqueueLocked(kindRequest, &call.Request, &call.message, call.IsGrouped); err != nil {
		return err
	}
	callID := c.lastCallID
	c.calls[callID] = call
	c.pendingBytes += call.message.frame.getPayloadSize()
	call.startTime, call.stopWatch = wait.GetMonotonicTime(), nil
	if call.Request.IsLongPoll {
		c.longPollCount, c.isUnconfirmed = c.longPollCount+1, true // The health check sends one ping.
	} else {
		c.waitStart = cmp.Or(c.waitStart, call.startTime)
		c.startVerificationLocked()
	}
	if ctx.Done() != nil {
		call.stopWatch = context.AfterFunc(ctx, func() { c.cancelCall(callID, ctx.Err()) })
	}
	return nil
}

func (c *clientConnection) sendOneWayLocked(message *Message) error {
	if queuedSize := c.sender.getQueuedSize(); queuedSize > maxOneWayQueueSize {
		return errcode.New(errcode.Overloaded, "%d bytes are queued for server %s", queuedSize, c.remote.server)
	}
	c.isUnconfirmed = true
	return c.enqueueLocked(kindOneWay, message, new(outgoingMessage), false)
}

// enqueueLocked fills outgoing with message and queues it.
func (c *clientConnection) enqueueLocked(kind frameKind, message *Message, outgoing *outgoingMessage, isGrouped bool) error {
	c.lastCallID++
	frame := frameHeader{kind: kind, priority: message.Priority, method: message.Method, callID: c.lastCallID}
	outgoing.reset(frame, message.Header, message.Body)
	if c.peer != nil {
		if err := c.checkPeer(); err != nil {
			go c.close(err)
			return err
		}
		c.recordRequest(outgoing)
	}
	c.sender.enqueue(outgoing)
	c.flushOrHoldLocked(&outgoing.frame, isGrouped)
	return nil
}

// checkPeer reports a revoked or expired server as unavailable, because the caller's own permission is not in question.
func (c *clientConnection) checkPeer() error {
	if err := c.remote.client.options.Credentials.CheckPeer(c.peer); err != nil {
		return c.classifyError(err)
	}
	return nil
}

func (c *clientConnection) recordRequest(message *outgoingMessage) {
	c.recordMessage(TapEvent{Method: message.frame.method, IsOutgoing: true, Header: message.header, Body: message.body})
}

func (c *clientConnection) recordMessage(event TapEvent) {
	event.Self, event.Peer = c.remote.client.options.Credentials.GetSelf(), c.peer
	c.remote.client.recordMessage(event)
}

func (c *clientConnection) startFlush(isClaimed bool) {
	if isClaimed {
		go c.flush()
	}
}

func (c *clientConnection) flush() {
	if c.sender.flush() != nil {
		// The read loop closes the connection, after it has read any TLS alert that names the cause.
		_ = c.socket.SetReadDeadline(time.Now().Add(alertTimeout))
	}
}

// takeCallLocked removes a pending call, whose delivery is then up to the caller. It returns nil if there is none.
// responseTime is zero if the call ends without a response.
func (c *clientConnection) takeCallLocked(callID uint64, responseTime time.Duration) *Call {
	call := c.calls[callID]
	if call != nil {
		if delete(c.calls, callID); call.Request.IsLongPoll {
			c.longPollCount, responseTime = c.longPollCount-1, 0
		}
		c.recordCallEndLocked(&call.message.frame, max(responseTime-call.startTime, 0))
		c.pendingBytes -= call.message.frame.getPayloadSize()
		if call.stopWatch != nil {
			call.stopWatch()
		}
	}
	return call
}

func (c *clientConnection) cancelCall(callID uint64, err error) {
	c.remote.mutex.Lock()
	call := c.takeCallLocked(callID, 0)
	if call == nil {
		c.remote.mutex.Unlock()
		return
	}
	c.startFlush(c.sender.withdraw(&call.message))
	if len(c.calls) == c.longPollCount && !call.Request.IsLongPoll {
		// No response will end the wait, so a pong must.
		c.sendPingLocked()
	}
	c.remote.mutex.Unlock()
	call.finish(Response{}, err)
}

func (c *clientConnection) sendPingLocked() {
	if !c.isPingPending {
		c.isPingPending = true
		c.sender.enqueueControl(frameHeader{kind: kindPing})
		c.startFlush(c.claimFlushLocked())
	}
}

// recordProgressLocked records that the server has sent bytes.
func (c *clientConnection) recordProgressLocked(now time.Duration) {
	c.waitStart, c.isUnconfirmed = 0, false
	c.remote.backoff.Reset()
	if len(c.calls) > c.longPollCount {
		c.waitStart = now
	}
}

// getUnresponsiveDurationLocked returns Load.UnresponsiveDuration, given that waitStart is set.
func (c *clientConnection) getUnresponsiveDurationLocked() time.Duration {
	startTime := c.waitStart
	if c.socket != nil {
		startTime = max(startTime, c.socket.getReadTime())
	}
	return wait.GetMonotonicTime() - startTime
}

func (c *clientConnection) admitMessage(frame *frameHeader) (bool, error) {
	if frame.kind != kindResponse && frame.kind != kindError {
		return false, fmt.Errorf("%w: server sent a frame of kind %d", errProtocol, frame.kind)
	}
	if frame.getPayloadSize() <= chunkSize {
		return true, nil
	}
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	return c.calls[frame.callID] != nil, nil
}

func (c *clientConnection) abortMessage(*frameHeader) {}

func (c *clientConnection) handleControl(frame *frameHeader) {
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	switch frame.kind {
	case kindPong:
		c.isPingPending = false
		c.recordProgressLocked(c.socket.getReadTime())
	case kindProgress:
		c.progressTime = c.socket.getReadTime()
	}
}

func (c *clientConnection) handleMessage(frame *frameHeader, header []byte, body *buffer.Buffer) error {
	if err := c.checkPeer(); err != nil {
		body.Release()
		return err
	}
	now := wait.GetMonotonicTime()
	c.remote.mutex.Lock()
	call := c.takeCallLocked(frame.callID, now)
	c.recordProgressLocked(now)
	if call != nil {
		call.TransitTime = frame.getTransitTime(now - max(call.startTime, c.connectTime))
		c.remote.client.observeTransit(call.TransitTime)
		c.remote.recordRoundTripLocked(call.TransitTime)
		// A refusal can arrive while the request is still being sent.
		c.startFlush(c.sender.reclaim(&call.message))
	}
	c.remote.mutex.Unlock()
	if call == nil {
		body.Release()
		return nil
	}
	c.recordMessage(TapEvent{Method: call.Request.Method, IsResponse: true, IsError: frame.kind == kindError, Header: header,
		Body: body.GetBytes()})
	if frame.kind == kindError {
		body.Release()
		if err := decodeError(frame.method, header); errcode.GetCode(err) == errcode.Permission {
			go func() { call.finish(Response{}, c.reviseRefusal(err)) }()
		} else {
			call.finish(Response{}, err)
		}
	} else {
		call.finish(Response{Header: header, Body: body}, nil)
	}
	return nil
}
