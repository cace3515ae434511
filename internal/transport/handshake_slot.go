package transport

import (
	"context"
	"runtime"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
)

// maxHandshakeWait is the default ClientOptions.StallTimeout, after which a lab client has given up its dial.
const maxHandshakeWait = 8 * time.Second

// countHandshakeSlots returns the number of handshakes that a Server computes at a time. The others wait outside the Go scheduler's
// queues, so a burst of new clients does not delay Raft and the open connections. One handshake may block on a reload of the certificate.
func countHandshakeSlots() int { return max(2, runtime.GOMAXPROCS(0)/2) }

// handshakeSlot is held from each read of a handshake until its next read or write, so a silent peer holds none.
// The methods of a nil handshakeSlot do nothing.
type handshakeSlot struct {
	ctx    context.Context
	server *Server
	isHeld bool
}

func (h *handshakeSlot) acquire() error {
	if h == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, maxHandshakeWait)
	defer cancel()
	if h.server.handshakeSlots.Acquire(ctx, 1) != nil {
		return errcode.New(errcode.Overloaded, "the handshake was not started within %s", maxHandshakeWait)
	}
	h.isHeld = true
	return nil
}

func (h *handshakeSlot) release() {
	if h != nil && h.isHeld {
		h.isHeld = false
		h.server.handshakeSlots.Release(1)
	}
}
