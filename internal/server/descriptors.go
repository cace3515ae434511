package server

import (
	"net"
	"syscall"

	"github.com/tinmoor/coset/internal/fdlimit"
)

// reservingListener fails as if the reserved descriptors did not exist. The transport then evicts an idle connection.
type reservingListener struct{ net.Listener }

func (l reservingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if socket, isSocket := conn.(syscall.Conn); isSocket && hasReservedDescriptor(socket) {
		_ = conn.Close()
		// net/http continues only after an error that is temporary without unwrapping.
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: syscall.EMFILE}
	}
	return conn, err
}

func hasReservedDescriptor(socket syscall.Conn) bool {
	raw, err := socket.SyscallConn()
	return err == nil && fdlimit.CheckSocket(raw, fdlimit.Incoming) != nil
}
