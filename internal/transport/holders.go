package transport

import (
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// SetHolders directs the calls of each server in holders to that spare, and those of all others to their primaries. The handshake
// checks the share index of either, so holders need not be trusted. The caller must not modify holders afterwards.
func (c *Client) SetHolders(holders map[topology.ServerID]topology.ServerID) {
	previous := c.holders.Swap(&holders)
	if previous == nil {
		previous = new(map[topology.ServerID]topology.ServerID)
	}
	for _, servers := range []map[topology.ServerID]topology.ServerID{holders, *previous} {
		for server := range servers {
			if remote := c.remotes.Find(server); remote != nil && holders[server] != (*previous)[server] {
				remote.leaveHolder()
			}
		}
	}
}

// NewPrimaryClient returns a Client with the options of c, whose calls reach the primaries whichever machines hold their slots.
// The caller must close it.
func (c *Client) NewPrimaryClient() *Client { return NewClient(c.options) }

// getHolder returns the machine that serves as server.
func (c *Client) getHolder(server topology.ServerID) topology.ServerID {
	if holders := c.holders.Load(); holders != nil {
		if spare, exists := (*holders)[server]; exists {
			return spare
		}
	}
	return server
}

// getAddress returns the address of the holder of server, which must be a slot of the configuration.
func (c *Client) getAddress(server topology.ServerID) (string, error) {
	holder := c.getHolder(server)
	address, isKnown := c.options.Credentials.GetConfig().GetMachineAddress(holder)
	if !isKnown || server.IsSpare() {
		return "", errcode.New(errcode.Unavailable, "server %s is not in the cluster configuration", holder)
	}
	return address, nil
}

// leaveHolder closes the connection, so that the next call dials the new holder.
func (r *remote) leaveHolder() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connection != nil {
		r.connection.closeLocked(errcode.New(errcode.Unavailable, "another machine now serves as %s", r.server), false)
	}
	r.updateAddressLocked()
}
