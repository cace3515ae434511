// Package adminapi defines the RPC with which an administrator asks one server about itself.
package adminapi

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// describeTimeout bounds one call, the handshake included.
	describeTimeout     = 3 * time.Second
	describeConcurrency = 256
)

// DescribeServer needs an administrator's grant. It works without the catalog.
var DescribeServer = transport.Endpoint[struct{}, Description]{Method: transport.MembershipMethods + 0x80, Priority: transport.Interactive}

// Description is a server's state at the time of the request.
type Description struct {
	// Certificate holds the claims of the certificate that new connections get.
	Certificate  identity.Peer
	ConfigSerial uint64
	// BootID is drawn at each start.
	BootID  uint64
	Uptime  time.Duration
	Version string
	Clock   time.Time
	// IsReady reports whether the server has fetched the map and serves shares.
	IsReady bool
	// IsVoting reports whether the server is a catalog member that has passed the restart gate.
	IsVoting bool
}

// DescribeServers asks servers in parallel. Each server is in exactly one of the results.
func DescribeServers(ctx context.Context, client *transport.Client, servers []topology.ServerID) (
	descriptions map[topology.ServerID]*Description, failures map[topology.ServerID]error,
) {
	descriptions, failures = map[topology.ServerID]*Description{}, map[topology.ServerID]error{}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(describeConcurrency)
	for _, server := range servers {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, describeTimeout)
			defer cancel()
			description, err := DescribeServer.Call(ctx, client, server, &struct{}{})
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures[server] = err
			} else {
				descriptions[server] = description
			}
			return nil
		})
	}
	_ = group.Wait() // Errors are in failures.
	return descriptions, failures
}
