package rawtcp

import (
	"net"

	"golang.org/x/sys/unix"
)

// DisableLoopbackPacing selects Reno, which every kernel has and which does not pace, if the peer is a loopback address.
// Such a path has no congestion, and BBR delayed one large read in six by tens of milliseconds (journal/large-files.md).
// Any other connection keeps the system's algorithm. A failure costs only latency, so it is ignored.
func DisableLoopbackPacing(connection *net.TCPConn) {
	address, _ := connection.RemoteAddr().(*net.TCPAddr)
	if raw, err := connection.SyscallConn(); err == nil && address.AddrPort().Addr().IsLoopback() {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		})
	}
}
