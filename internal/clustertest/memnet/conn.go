package memnet

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// conn is one end of a connection.
type conn struct {
	endpoint      *Endpoint
	local, remote address
	input, output *pipe
	mutex         *sync.Mutex
	// readerDone wakes the readers that wait for the one that is blocked on input.readTimer.
	readerDone sync.Cond

	writeDeadline      time.Time
	writeDeadlineTimer *time.Timer
}

// newConn must be called with the network's mutex held.
func newConn(endpoint *Endpoint, local, remote address, input, output *pipe) *conn {
	c := &conn{endpoint: endpoint, local: local, remote: remote, input: input, output: output, mutex: &endpoint.host.network.mutex}
	c.readerDone.L = c.mutex
	endpoint.host.connections[c] = struct{}{}
	return c
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

// SetDSCP implements rawtcp.Marker.
func (c *conn) SetDSCP(codePoint int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output.route.isMarked = codePoint != 0
}

func (c *conn) Read(destination []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for input := c.input; ; c.waitForInputLocked() {
		now := time.Now()
		if input.isReaderClosed {
			return 0, newError("read", c.remote, net.ErrClosed)
		}
		if hasPassed(input.readDeadline, now) {
			return 0, newError("read", c.remote, os.ErrDeadlineExceeded)
		}
		if size, isEOF := input.readLocked(destination, now); isEOF {
			return 0, io.EOF
		} else if size > 0 || len(destination) == 0 {
			return size, nil
		}
	}
}

func (c *conn) waitForInputLocked() {
	if c.input.isReaderBlocked {
		c.readerDone.Wait()
		return
	}
	c.input.isReaderBlocked = true
	c.input.scheduleReaderLocked()
	c.mutex.Unlock()
	<-c.input.readTimer.C
	c.mutex.Lock()
	c.input.isReaderBlocked = false
	c.readerDone.Broadcast()
}

func (c *conn) Write(data []byte) (size int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for ; ; c.output.writable.Wait() {
		if err := c.checkWritableLocked(); err != nil {
			return size, newError("write", c.remote, err)
		}
		if size += c.output.writeLocked(data[size:]); size == len(data) {
			return size, nil
		}
	}
}

// TryWrite implements rawtcp.TryWriter, so that the transport takes the same path as on a socket.
func (c *conn) TryWrite(data []byte) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.checkWritableLocked() != nil {
		return 0
	}
	return c.output.writeLocked(data)
}

func (c *conn) checkWritableLocked() error {
	switch now := time.Now(); {
	case c.input.isReaderClosed:
		return net.ErrClosed
	case hasPassed(c.writeDeadline, now):
		return os.ErrDeadlineExceeded
	case hasPassed(c.input.finTime, now):
		return syscall.EPIPE
	}
	return nil
}

// Close ends local reads and writes at once. The peer reads the bytes written so far, and then io.EOF.
func (c *conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.input.isReaderClosed {
		return newError("close", c.remote, net.ErrClosed)
	}
	c.closeLocked()
	return nil
}

func (c *conn) closeLocked() {
	if c.input.isReaderClosed {
		return
	}
	delete(c.endpoint.host.connections, c)
	c.input.isReaderClosed = true
	c.input.discardSentPacketsLocked()
	c.input.scheduleReaderLocked()
	c.input.transmitLocked()
	c.output.packets = append(c.output.packets, packet{})
	c.output.transmitLocked()
	c.output.writable.Broadcast()
}

func (c *conn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline) // It never fails.
	return c.SetWriteDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.input.readDeadline = deadline
	c.input.scheduleReaderLocked()
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeDeadline = deadline
	if c.writeDeadlineTimer != nil {
		c.writeDeadlineTimer.Stop()
	}
	if !deadline.IsZero() {
		c.writeDeadlineTimer = time.AfterFunc(time.Until(deadline), func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.output.writable.Broadcast()
		})
	}
	return nil
}

// hasPassed reports whether limit is set and is not after now.
func hasPassed(limit, now time.Time) bool { return !limit.IsZero() && !limit.After(now) }
