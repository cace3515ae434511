package server

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// A process that exits releases its PID file before its other locks and its sockets. On a busy
// machine its successor can start in between, and waits for them up to releaseTimeout.
const (
	releaseTimeout      = 3 * time.Second
	releasePollInterval = 20 * time.Millisecond
)

// acquireResource calls acquire again while another process holds the lock or the address.
func acquireResource[T any](acquire func() (T, error)) (T, error) {
	for deadline := time.Now().Add(releaseTimeout); ; time.Sleep(releasePollInterval) {
		resource, err := acquire()
		if isHeld := errors.Is(err, syscall.EADDRINUSE) || errors.Is(err, syscall.EAGAIN); !isHeld || time.Now().After(deadline) {
			return resource, err
		}
	}
}

func openListener(address string) (net.Listener, error) {
	listener, err := acquireResource(func() (net.Listener, error) { return net.Listen("tcp", address) })
	return reservingListener{listener}, err
}
