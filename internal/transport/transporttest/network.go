// Package transporttest runs transport servers and clients in one test process, on loopback ports.
package transporttest

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Network maps server IDs to the ports of started servers, so the configured addresses are not used.
// Everything that it starts is closed when the test ends. It is safe for concurrent use.
type Network struct {
	test      testing.TB
	addresses sync.Map // topology.ServerID to string
}

// NewNetwork returns a Network without servers.
func NewNetwork(test testing.TB) *Network { return &Network{test: test} }

// Listen opens a port for server. It replaces any earlier one.
func (n *Network) Listen(server topology.ServerID) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(n.test, err)
	n.addresses.Store(server, listener.Addr().String())
	n.test.Cleanup(func() { _ = listener.Close() })
	return listener
}

// Dial is a transport.DialFunc that connects to the port that Listen opened for server.
func (n *Network) Dial(ctx context.Context, server topology.ServerID, _ string) (net.Conn, error) {
	address, isStarted := n.addresses.Load(server)
	if !isStarted {
		return nil, fmt.Errorf("server %s has not been started", server)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address.(string))
}

// StartServer starts a server under the ID in options.Credentials. Handlers can be added afterwards.
func (n *Network) StartServer(options transport.ServerOptions) *transport.Server {
	server := transport.NewServer(options)
	listener := n.Listen(options.Credentials.GetSelf().Server)
	go func() { _ = server.Serve(listener) }()
	n.test.Cleanup(server.Close)
	return server
}

// NewClient returns a client that dials through the Network, unless options.Dial is set.
func (n *Network) NewClient(options transport.ClientOptions) *transport.Client {
	if options.Dial == nil {
		options.Dial = n.Dial
	}
	client := transport.NewClient(options)
	n.test.Cleanup(client.Close)
	return client
}
