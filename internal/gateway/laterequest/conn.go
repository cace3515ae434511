package laterequest

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"

	"github.com/tinmoor/coset/internal/httpserver"
)

// A probe has two segments while fewer than twoSegmentProbeLimit bytes are sent. Linux delays the acknowledgement of one by 40 ms.
const twoSegmentProbeLimit = 4

var errProbesExhausted = errors.New("the status line has no more bytes that precede the status")

// NewListener returns a listener whose connections are those of inner, each as a *Conn. logger gets the failed TLS handshakes.
func NewListener(inner net.Listener, logger *slog.Logger) net.Listener {
	return listener{inner, logger}
}

type listener struct {
	net.Listener
	logger *slog.Logger
}

func (l listener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: connection, completeHandshake: sync.OnceValue(func() error { return l.completeHandshake(connection) })}, nil
}

// completeHandshake reports a failure as net/http does, which does not recognize TLS below a Conn.
func (l listener) completeHandshake(connection net.Conn) error {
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

// Conn can send the first bytes of a response early. Write then omits them.
type Conn struct {
	net.Conn
	completeHandshake func() error

	mutex            sync.Mutex
	sentPrefixLength int
}

// NetConn is for httpserver.UnwrapTLS.
func (c *Conn) NetConn() net.Conn { return httpserver.UnwrapTLS(c.Conn) }

func (c *Conn) Read(destination []byte) (int, error) {
	if err := c.completeHandshake(); err != nil {
		return 0, err
	}
	return c.Conn.Read(destination)
}

// CloseWrite lets net/http deliver a response whose request body it has not read.
func (c *Conn) CloseWrite() error {
	if connection, canCloseWrite := c.Conn.(interface{ CloseWrite() error }); canCloseWrite {
		return connection.CloseWrite()
	}
	return nil
}

// SendPrefixBytes sends one or two more bytes of prefix, with which the next response must start.
func (c *Conn) SendPrefixBytes(prefix string) error {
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

func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	omittedLength := min(c.sentPrefixLength, len(data))
	if c.sentPrefixLength -= omittedLength; omittedLength > 0 {
		httpserver.SetResetOnClose(c.NetConn(), false)
	}
	length, err := c.Conn.Write(data[omittedLength:])
	return omittedLength + length, err
}
