// Package transporttest runs transport servers and clients in one test process.
package transporttest

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Network maps server IDs to the ports of started servers, so the configured addresses are not used.
// Everything that it starts is closed when the test ends. It is safe for concurrent use.
type Network struct {
	test      testing.TB
	addresses sync.Map // topology.ServerID to string
	listen    func() (net.Listener, error)
	dial      func(ctx context.Context, address string) (net.Conn, error)
}

// NewNetwork returns a Network without servers. It is in memory, so it also works under testing/synctest and needs
// no file descriptors. A benchmark gets loopback sockets, because it must pay for their system calls.
func NewNetwork(test testing.TB) *Network {
	if _, isBenchmark := test.(*testing.B); isBenchmark {
		return NewLoopbackNetwork(test)
	}
	var lastPort atomic.Int64
	endpoint := memnet.New(memnet.Options{}).AddHost("host", 0).NewEndpoint()
	return &Network{test: test, listen: func() (net.Listener, error) { return endpoint.Listen(int(lastPort.Add(1))) }, dial: endpoint.Dial}
}

// NewLoopbackNetwork is NewNetwork on real sockets.
func NewLoopbackNetwork(test testing.TB) *Network {
	return &Network{
		test:   test,
		listen: func() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") },
		dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	}
}

// Listen opens a port for server. It replaces any earlier one.
func (n *Network) Listen(server topology.ServerID) net.Listener {
	listener, err := n.listen()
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
	return n.dial(ctx, address.(string))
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
