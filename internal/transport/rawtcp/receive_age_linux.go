package rawtcp

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// GetReceiveAge returns the time since the kernel last received data on connection, with the precision of its tick, or 0 after a failure.
func GetReceiveAge(connection *net.TCPConn) (age time.Duration) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0
	}
	_ = raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}
