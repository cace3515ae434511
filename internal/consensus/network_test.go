package consensus

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest/bubble"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// runInVirtualTime runs test in parallel with the others, in a bubble of its own.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Runs last, and lets the timeouts of closed connections expire.
		test(t)
	})
}

type testNetwork interface {
	Listen(topology.ServerID) net.Listener
	NewClient(transport.ClientOptions) *transport.Client
}

// memoryNetwork has one host for each server. Only the test's goroutine may call its methods.
type memoryNetwork struct {
	*memnet.Network
	test      testing.TB
	hosts     map[topology.ServerID]*memnet.Host
	listeners map[topology.ServerID]net.Listener
}

func newMemoryNetwork(test testing.TB) *memoryNetwork {
	network := memnet.New(memnet.Options{Jitter: 200 * time.Microsecond})
	return &memoryNetwork{Network: network, test: test, hosts: map[topology.ServerID]*memnet.Host{},
		listeners: map[topology.ServerID]net.Listener{}}
}

func (n *memoryNetwork) getHost(server topology.ServerID) *memnet.Host {
	if n.hosts[server] == nil {
		n.hosts[server] = n.AddHost(server.String(), int(server.Group%5))
	}
	return n.hosts[server]
}

func (n *memoryNetwork) Listen(server topology.ServerID) net.Listener {
	if previous := n.listeners[server]; previous != nil {
		_ = previous.Close() // A server that stops at once may not have begun to serve.
	}
	listener, err := n.getHost(server).NewEndpoint().Listen(1)
	require.NoError(n.test, err)
	n.listeners[server] = listener
	return listener
}

// NewClient puts a client that is no server on the host of server 0.
func (n *memoryNetwork) NewClient(options transport.ClientOptions) *transport.Client {
	endpoint := n.getHost(options.Credentials.GetSelf().Server).NewEndpoint()
	options.Dial = func(ctx context.Context, server topology.ServerID, _ string) (net.Conn, error) {
		return endpoint.Dial(ctx, server.String()+":1")
	}
	client := transport.NewClient(options)
	n.test.Cleanup(client.Close)
	return client
}

// dropTraffic replaces the partition. isDropped receives the indexes of two servers.
func (c *testCluster) dropTraffic(isDropped func(sender, receiver int) bool) {
	findIndex := func(host *memnet.Host) int {
		return slices.IndexFunc(c.servers, func(server *testServer) bool { return server.id.String() == host.Name })
	}
	c.memoryNetwork.SetPartition(func(sender, receiver *memnet.Host) bool { return isDropped(findIndex(sender), findIndex(receiver)) })
}

// partition drops the traffic between the servers of inside and the others.
func (c *testCluster) partition(inside ...int) {
	c.dropTraffic(func(sender, receiver int) bool {
		return slices.Contains(inside, sender) != slices.Contains(inside, receiver)
	})
}

func (c *testCluster) heal() { c.memoryNetwork.SetPartition(nil) }
