// Package rawtcp makes TCP connections whose reads and writes do not notify the Go scheduler.
//
// An ordinary system call in an idle process wakes the runtime's monitor thread, which then polls for a
// while. A server that handles one small request at a time spends more on that than on the request
// (journal/decisions/transport.md). A call on a non-blocking socket never sleeps, so it needs no monitor.
package rawtcp

import (
	"context"
	"net"
	"syscall"

	"github.com/tinmoor/coset/internal/fdlimit"
)

// TryWriter is implemented by the connections that Wrap replaces.
type TryWriter interface {
	// TryWrite writes as much of data as the socket takes at once, and returns that size. It counts as a Write.
	// It leaves errors to the next Write.
	TryWrite(data []byte) int
}

// Dial connects to address, without TCP keep-alive probes.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: func(_, _ string, socket syscall.RawConn) error {
		DelayAcknowledgements(socket)
		return fdlimit.CheckSocket(socket, fdlimit.OwnWork)
	}}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		fdlimit.RecordDialError(err)
		return nil, err
	}
	// The end of TCP's handshake has reset the option.
	if socket, err := conn.(*net.TCPConn).SyscallConn(); err == nil {
		DelayAcknowledgements(socket)
	}
	return Wrap(conn), nil
}

// Listen opens a TCP listener with settings.
func Listen(settings net.ListenConfig, address string) (net.Listener, error) {
	listener, err := settings.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	if socket, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
		DelayAcknowledgements(socket)
	}
	return listener, nil
}
