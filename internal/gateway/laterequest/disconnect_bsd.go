//go:build darwin || freebsd || netbsd || openbsd

package laterequest

import (
	"errors"

	"golang.org/x/sys/unix"
)

// isClosedByPeer uses kqueue, whose EV_EOF also reports a FIN behind unread bytes, such as the last TLS alert.
func isClosedByPeer(descriptor uintptr) bool {
	queue, err := unix.Kqueue()
	if err != nil {
		return true
	}
	defer unix.Close(queue)
	changes, events := make([]unix.Kevent_t, 1), make([]unix.Kevent_t, 1)
	unix.SetKevent(&changes[0], int(descriptor), unix.EVFILT_READ, unix.EV_ADD)
	for {
		if _, err := unix.Kevent(queue, changes, events, &unix.Timespec{}); !errors.Is(err, unix.EINTR) {
			return err != nil || events[0].Flags&unix.EV_EOF != 0
		}
	}
}
