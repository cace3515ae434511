package rawtcp

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// DelayAcknowledgements makes a socket acknowledge with its next data from the start, as Linux otherwise does only after the first
// exchange. That saves a TLS handshake three packets. A listener passes it on to its connections. A failure costs only those packets.
func DelayAcknowledgements(socket syscall.RawConn) {
	_ = socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
}
