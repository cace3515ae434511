package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/wait"
)

// alertTimeout is how long a failed connection stays open so that its TLS alert can be read.
const alertTimeout = 250 * time.Millisecond

var errStalled = fmt.Errorf("%w to pings", ErrNoAnswer)

// ErrUnknownAuthority is wrapped by the error of a dial whose server has a certificate of a CA that the caller does not trust.
var ErrUnknownAuthority = errors.New("check that the credential files and the address belong to the same cluster")

// connect dials, and then leaves the connection to its read loop.
func (c *clientConnection) connect() {
	defer close(c.dialDone)
	c.waitForDialPermit()
	conn, peer, err := c.dial()
	if err != nil {
		c.dialErr = c.reviseRefusal(c.classifyError(err))
		c.close(c.dialErr)
		return
	}
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	if c.isClosed {
		c.dialErr = errClientClosed
		_ = conn.NetConn().Close()
		return
	}
	c.attachLocked(conn, peer)
}

// attachLocked sends the queued messages over conn, and starts the read loop.
func (c *clientConnection) attachLocked(conn *tls.Conn, peer *identity.Peer) {
	socket := conn.NetConn().(*socket)
	c.socket, c.session, c.peer, c.connectTime, c.remote.failure = socket, conn, peer, wait.GetMonotonicTime(), nil
	for _, message := range slices.Concat(c.sender.queues[:]...) {
		c.recordRequest(message)
	}
	c.sender.start(conn, socket)
	c.startFlush(c.claimFlushLocked())
	// A new goroutine does not keep the large stack of the handshake.
	go func() {
		receiver := receiver{plaintext: conn, handler: c, expectedSize: &socket.expectedSize}
		socket.beforeRead = func() { c.reportProgress(&receiver) }
		c.close(c.reviseRefusal(c.classifyError(receiver.run())))
	}()
}

// waitForDialPermit delays a dial that only Background messages wait for.
func (c *clientConnection) waitForDialPermit() {
	c.remote.mutex.Lock()
	isUrgent := c.isUrgent
	c.remote.mutex.Unlock()
	if isUrgent {
		return
	}
	select {
	case <-time.After(c.remote.client.backgroundDials.Reserve().Delay()):
	case <-c.urgent:
	case <-c.remote.client.ctx.Done():
	}
}

func (c *clientConnection) dial() (*tls.Conn, *identity.Peer, error) {
	client, server := c.remote.client, c.remote.server
	address, err := client.getAddress(server)
	if err != nil {
		return nil, nil, err
	}
	ctx, restartTimeout, cancel := client.newDialContext()
	defer cancel()
	startTime := wait.GetMonotonicTime()
	rawConn, err := client.options.Dial(ctx, client.getHolder(server), address)
	if err != nil {
		return nil, nil, cmp.Or(context.Cause(ctx), err)
	}
	config := configureTLS(client.options.Credentials.NewClientTLSConfig(server))
	// Of the hybrid key exchanges, crypto/tls computes this one fastest.
	config.CurvePreferences = []tls.CurveID{tls.SecP256r1MLKEM768}
	config.ClientSessionCache = client.sessionCache
	// The name is the key of the session cache. A session keeps both certificates that it began with,
	// so a renewal of this process's certificate, or the retirement of a CA, needs another key.
	credentials := client.options.Credentials
	config.ServerName = fmt.Sprintf("%s.%d.%d.%s", server, credentials.GetSelf().Serial, len(credentials.GetConfig().Authorities), config.ServerName)
	socket := newSocket(rawConn)
	// A client that is short of cores needs much of the timeout to send its first flight. A new dial would repeat that work.
	socket.beforeRead = sync.OnceFunc(restartTimeout)
	conn := tls.Client(socket, config)
	peer, err := authenticatePeer(ctx, conn, credentials)
	if err == nil && isPreviousServer(conn, credentials, peer) && hasUpgradeEnded(credentials) {
		err = errOutdatedServer
	}
	if err == nil && c.sender.getQueuedSize() == 0 {
		err = socket.writeHeldRecords()
	}
	if err != nil {
		_ = rawConn.Close()
		return nil, nil, cmp.Or(context.Cause(ctx), err)
	}
	// A dial takes two round trips.
	roundTrip := (wait.GetMonotonicTime() - startTime) / 2
	client.observeTransit(roundTrip)
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	c.remote.recordRoundTripLocked(roundTrip)
	return conn, peer, nil
}

// classifyError gives a connection failure its code. It wraps only this package's sentinels, so that a dial's
// timeout is not mistaken for the caller's.
func (c *clientConnection) classifyError(err error) error {
	credentials := c.remote.client.options.Credentials
	if ownErr := credentials.CheckPeer(credentials.GetSelf()); ownErr != nil {
		return ownErr
	}
	if errors.Is(err, syscall.ENETUNREACH) || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ETIMEDOUT) {
		err = fmt.Errorf("%w: %s", ErrNoAnswer, err.Error())
	}
	if errors.Is(err, ErrNoAnswer) || errors.Is(err, syscall.ECONNREFUSED) {
		return errcode.New(errcode.Unavailable, "server %s: %w", c.remote.server, err)
	}
	if errors.As(err, new(x509.UnknownAuthorityError)) {
		return errcode.New(errcode.Permission, "%v; %w", err, ErrUnknownAuthority)
	}
	// crypto/tls reports a received alert as a net.OpError, and exports no type for the alert itself.
	if failure, isNetwork := errors.AsType[*net.OpError](err); isNetwork && failure.Op == "remote error" &&
		strings.Contains(failure.Err.Error(), "certificate") {
		// In TLS 1.3 the alert arrives after this side's handshake has ended, but the server has read no request.
		return notSentError{errcode.New(errcode.Permission,
			"server %s refused this certificate (%v): check that it is neither revoked nor expired",
			c.remote.server, failure.Err)}
	}
	return errcode.New(errcode.Unavailable, "server %s: %v", c.remote.server, err)
}

// reviseRefusal asks for a renewed certificate after a refusal, and so may block. It makes the refusal of a certificate that has
// since been replaced retryable, and closes the connection, so that the retry presents the new one. Other errors stay unchanged.
func (c *clientConnection) reviseRefusal(refusal error) error {
	if errcode.GetCode(refusal) != errcode.Permission {
		return refusal
	}
	credentials := c.remote.client.options.Credentials
	var renewalErr error
	if credentials.GetSelf().Serial == c.ownSerial {
		renewalErr = c.remote.client.renewCertificate(c.remote.server)
	}
	var err error
	switch {
	case credentials.GetSelf().Serial != c.ownSerial:
		err = errcode.New(errcode.Unavailable, "server %s %w: %v", c.remote.server, ErrCertificateReplaced, refusal)
	case renewalErr != nil && credentials.CheckPeer(credentials.GetSelf()) != nil:
		err = errcode.New(errcode.Unavailable, "%v; server %s: %v", refusal, c.remote.server, renewalErr)
	default:
		return refusal
	}
	if errors.As(refusal, new(notSentError)) {
		err = notSentError{err}
	}
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	c.closeLocked(err, credentials.GetSelf().Serial == c.ownSerial)
	return err
}

// close fails every pending call with err. Only the first call has an effect.
func (c *clientConnection) close(err error) {
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	c.closeLocked(err, c.peer == nil || errors.Is(err, errcode.ErrPermission))
}

// closeLocked closes the connection. If isFailure is true, the next dial is delayed.
func (c *clientConnection) closeLocked(err error, isFailure bool) {
	if c.isClosed {
		return
	}
	c.isClosed = true
	if c.remote.connection != c {
		c.remote.retired = slices.DeleteFunc(c.remote.retired, func(retired *clientConnection) bool { return retired == c })
	} else if c.remote.connection = nil; isFailure {
		c.remote.recordFailureLocked(err)
	}
	c.sender.close()
	if c.socket != nil && len(c.calls) == 0 && !c.isUnconfirmed && errors.Is(err, errClientClosed) && !c.remote.client.options.Credentials.GetSelf().IsServer() {
		c.socket.enableReset()
	}
	var calls []*Call
	for callID := range c.calls {
		calls = append(calls, c.takeCallLocked(callID, 0))
	}
	// Neither Call.OnDone nor Close, which waits for a system call in progress, may run under the mutex.
	go func() {
		if c.socket == nil {
			err = notSentError{err}
		} else {
			_ = c.socket.Close()
		}
		if !errors.Is(err, ErrNotSent) {
			err = interruptedError{err}
		}
		for _, call := range calls {
			call.finish(Response{}, err)
		}
	}()
}
