package laterequest

import (
	"net"

	"golang.org/x/sys/unix"
)

const hasSendQueueLength = true

// getSendQueueLength returns the number of bytes that the peer's TCP has not acknowledged.
func getSendQueueLength(client net.Conn) (length uint32, isKnown bool) {
	querySocket(client, func(descriptor uintptr) bool {
		var err error
		length, err = unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
		isKnown = err == nil
		return isKnown
	})
	return length, isKnown
}
