//go:build linux || darwin

package rawtcp

import (
	"net"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes bounds the bytes that the kernel queues beyond the peer's receive window. A limit of 0 restores the default.
// A failure costs only latency, so it is ignored.
func LimitUnsentBytes(connection *net.TCPConn, limit int) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limit)
		})
	}
}
