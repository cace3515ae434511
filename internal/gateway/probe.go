package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/httpserver"
	"github.com/tinmoor/coset/internal/wait"
)

// A socket that its process has closed answers data with a reset, also if its FIN was lost. So TCP's acknowledgement of a
// probe proves that the client still waited when the probe was sent. A probe consists of the next bytes of the status line
// that do not depend on the result, because s3cmd would take an interim response for the final one.

const (
	probeTimeout         = time.Minute
	minProbePollInterval = 100 * time.Microsecond
	maxProbePollInterval = 5 * time.Millisecond
	// A probe has two segments while fewer than twoSegmentProbeLimit bytes are sent. Linux delays the acknowledgement of one by 40 ms.
	twoSegmentProbeLimit = 4
)

var errProbesExhausted = errors.New("the status line has no more bytes that precede the status")

// probeClient returns nil once the client's TCP has acknowledged bytes that this call has sent.
func (r *request) probeClient(ctx context.Context) error {
	r.earlyResponseMutex.Lock()
	defer r.earlyResponseMutex.Unlock()
	if err := r.sendProbe(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	for interval := minProbePollInterval; hasUnacknowledgedBytes(r.getConnection()); interval = min(2*interval, maxProbePollInterval) {
		if isDisconnected(r.getConnection()) || wait.Sleep(ctx, interval) != nil {
			return errClientGone
		}
	}
	return nil
}

func (r *request) sendProbe() error {
	connection := r.getProbingConn()
	switch {
	case r.isKeptAlive:
		return r.flushBodyText(" ")
	case r.ProtoAtLeast(1, 1):
		return connection.sendPrefixBytes("HTTP/1.1 ")
	default:
		return connection.sendPrefixBytes("HTTP/1.0 ")
	}
}

// probingListener returns each connection as a probingConn.
type probingListener struct {
	net.Listener
	logger *slog.Logger
}

func (l probingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &probingConn{Conn: connection, completeHandshake: sync.OnceValue(func() error { return l.completeHandshake(connection) })}, nil
}

// completeHandshake reports a failure as net/http does, which does not recognize TLS below a probingConn.
func (l probingListener) completeHandshake(connection net.Conn) error {
	tlsConnection, isTLS := connection.(*tls.Conn)
	if !isTLS {
		return nil
	}
	err := tlsConnection.HandshakeContext(context.Background()) // The deadline of headerTimeout applies.
	if recordErr, isRecordErr := errors.AsType[tls.RecordHeaderError](err); isRecordErr && recordErr.Conn != nil {
		_, _ = io.WriteString(recordErr.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
	}
	if err != nil {
		l.logger.Warn("TLS handshake error", "address", connection.RemoteAddr(), "error", err)
	}
	return err
}

// probingConn can send the first bytes of a response early. Write then omits them.
type probingConn struct {
	net.Conn
	completeHandshake func() error

	mutex            sync.Mutex
	sentPrefixLength int
}

// NetConn is for httpserver.UnwrapTLS.
func (c *probingConn) NetConn() net.Conn { return httpserver.UnwrapTLS(c.Conn) }

func (c *probingConn) usesTLS() bool { return c.NetConn() != c.Conn }

func (c *probingConn) Read(destination []byte) (int, error) {
	if err := c.completeHandshake(); err != nil {
		return 0, err
	}
	return c.Conn.Read(destination)
}

// CloseWrite lets net/http deliver a response whose request body it has not read.
func (c *probingConn) CloseWrite() error {
	if connection, canCloseWrite := c.Conn.(interface{ CloseWrite() error }); canCloseWrite {
		return connection.CloseWrite()
	}
	return nil
}

// sendPrefixBytes sends one or two more bytes of prefix, with which the next response must start.
func (c *probingConn) sendPrefixBytes(prefix string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sentPrefixLength == len(prefix) {
		return errProbesExhausted
	}
	// If the process ends now, no client may take the prefix for a whole response.
	httpserver.SetResetOnClose(c.NetConn(), true)
	endOffset := c.sentPrefixLength + 1
	if endOffset < twoSegmentProbeLimit {
		endOffset++
	}
	for ; c.sentPrefixLength < endOffset; c.sentPrefixLength++ {
		if _, err := c.Conn.Write([]byte{prefix[c.sentPrefixLength]}); err != nil {
			return err
		}
	}
	return nil
}

func (c *probingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	omittedLength := min(c.sentPrefixLength, len(data))
	if c.sentPrefixLength -= omittedLength; omittedLength > 0 {
		httpserver.SetResetOnClose(c.NetConn(), false)
	}
	length, err := c.Conn.Write(data[omittedLength:])
	return omittedLength + length, err
}
