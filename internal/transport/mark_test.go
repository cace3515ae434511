package transport_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/ipv4"

	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

func TestOnlyBackgroundConnectionIsMarked(t *testing.T) {
	const codePoint = 8
	network, cluster := transporttest.NewLoopbackNetwork(t), identitytest.NewCluster(t, identitytest.NewConfig(5))
	network.StartServer(transport.ServerOptions{Credentials: cluster.NewServerCredentials(serverID)}).Handle(echoMethod, echoRequest)
	var conn net.Conn
	client := network.NewClient(transport.ClientOptions{
		Credentials: cluster.NewServerCredentials(topology.ServerID{}), BackgroundDSCP: codePoint,
		Dial: func(ctx context.Context, server topology.ServerID, address string) (_ net.Conn, err error) {
			conn, err = network.Dial(ctx, server, address)
			return conn, err
		},
	})
	require.NoError(t, client.Connect(t.Context(), serverID, transport.Background))
	for _, step := range []struct {
		priority  transport.Priority
		codePoint int
	}{{transport.Background, codePoint}, {transport.Interactive, 0}, {transport.Background, 0}} {
		_, err := client.Call(t.Context(), serverID, transport.Message{Method: echoMethod, Priority: step.priority})
		require.NoError(t, err)
		trafficClass, err := ipv4.NewConn(conn).TOS()
		require.NoError(t, err)
		require.Equal(t, step.codePoint, trafficClass>>2)
	}
}
