//go:build !race

package rawtcp

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// maxTransferSize bounds the time in one system call, during which the goroutine cannot be preempted.
const maxTransferSize = 512 << 10

type connection struct {
	net.Conn
	rawConn     syscall.RawConn
	read, write transfer
}

// transfer holds the arguments and results of one direction, so that a call allocates nothing.
type transfer struct {
	trap  uintptr
	data  []byte
	size  int
	errno syscall.Errno
	// isImmediate makes a socket that is not ready an error.
	isImmediate bool
	// attempt is the method value of tryTransfer.
	attempt func(descriptor uintptr) bool
}

// Wrap returns a replacement for a *net.TCPConn, and any other connection unchanged.
// The replacement allows one Read and one Write at a time.
func Wrap(conn net.Conn) net.Conn {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	rawConn, err := tcpConn.SyscallConn()
	if err != nil {
		return conn
	}
	wrapped := &connection{Conn: conn, rawConn: rawConn, read: transfer{trap: syscall.SYS_READ}, write: transfer{trap: syscall.SYS_WRITE}}
	wrapped.read.attempt, wrapped.write.attempt = wrapped.read.tryTransfer, wrapped.write.tryTransfer
	return wrapped
}

// tryTransfer returns false if the socket is not ready.
func (t *transfer) tryTransfer(descriptor uintptr) bool {
	for {
		size, _, errno := syscall.RawSyscall(t.trap, descriptor, uintptr(unsafe.Pointer(&t.data[0])), uintptr(min(len(t.data), maxTransferSize)))
		if errno != syscall.EINTR {
			t.size, t.errno = int(size), errno
			return errno != syscall.EAGAIN || t.isImmediate
		}
	}
}

// run transfers a part of data, which is not empty. wait is the RawConn's Read or Write.
func (t *transfer) run(name string, wait func(func(uintptr) bool) error, data []byte) (int, error) {
	t.data = data
	err := wait(t.attempt)
	t.data = nil
	if err != nil {
		return 0, err
	}
	if t.errno != 0 {
		return 0, os.NewSyscallError(name, t.errno)
	}
	return t.size, nil
}

func (c *connection) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	size, err := c.read.run("read", c.rawConn.Read, data)
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

func (c *connection) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) && err == nil {
		var size int
		size, err = c.write.run("write", c.rawConn.Write, data[writtenSize:])
		writtenSize += size
	}
	return writtenSize, err
}

func (c *connection) TryWrite(data []byte) (size int) {
	if len(data) > 0 {
		c.write.isImmediate = true
		size, _ = c.write.run("write", c.rawConn.Write, data)
		c.write.isImmediate = false
	}
	return size
}

// NetConn returns the underlying connection, for socket options.
func (c *connection) NetConn() net.Conn { return c.Conn }
