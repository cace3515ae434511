package transport

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// CancelCall makes call fail with context.Canceled if it is pending at server, and otherwise does nothing. It returns before
// call is done. Until it returns, call must not be reused for another server.
func (c *Client) CancelCall(server topology.ServerID, call *Call) {
	remote := c.remotes.Find(server)
	if remote == nil {
		return
	}
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	callID := call.message.frame.callID
	for _, connection := range append(slices.Clip(remote.retired), remote.connection) {
		if connection != nil && connection.calls[callID] == call {
			go connection.cancelCall(callID, context.Canceled)
		}
	}
}
