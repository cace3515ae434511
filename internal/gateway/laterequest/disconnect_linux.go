package laterequest

import (
	"errors"

	"golang.org/x/sys/unix"
)

// isClosedByPeer also detects a FIN behind unread bytes, such as the last TLS alert.
func isClosedByPeer(descriptor uintptr) bool {
	descriptors := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
	for {
		if readyCount, err := unix.Poll(descriptors, 0); !errors.Is(err, unix.EINTR) {
			return err != nil || readyCount > 0
		}
	}
}
