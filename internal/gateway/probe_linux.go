package gateway

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasUnacknowledgedBytes is false if the kernel does not report the length of the send queue.
func hasUnacknowledgedBytes(client net.Conn) bool {
	return querySocket(client, func(descriptor uintptr) bool {
		length, err := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
		return err == nil && length > 0
	})
}
