package laterequest

import (
	"net"
	"syscall"
)

// isDisconnected reports whether the kernel has received the client's FIN or reset. net/http notices them only in a
// background read, which a gateway that was paused has not run before it executes the request.
func isDisconnected(client net.Conn) bool { return querySocket(client, isClosedByPeer) }

// querySocket returns the result of query for the descriptor of client. It is false without a socket, and true for a closed one.
func querySocket(client net.Conn, query func(descriptor uintptr) bool) (result bool) {
	socket, isSocket := client.(syscall.Conn)
	if !isSocket {
		return false
	}
	connection, err := socket.SyscallConn()
	return err != nil || connection.Control(func(descriptor uintptr) { result = query(descriptor) }) != nil || result
}
