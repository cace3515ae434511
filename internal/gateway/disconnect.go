package gateway

import (
	"net"
	"syscall"
)

// isDisconnected reports whether the kernel has received the client's FIN or reset. net/http notices them only in a
// background read, which a gateway that was paused has not run before it executes the request.
func isDisconnected(client net.Conn) (isClosed bool) {
	socket, isSocket := client.(syscall.Conn)
	if !isSocket {
		return false
	}
	connection, err := socket.SyscallConn()
	return err != nil || connection.Control(func(descriptor uintptr) { isClosed = isClosedByPeer(descriptor) }) != nil || isClosed
}
