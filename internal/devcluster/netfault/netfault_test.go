//go:build unix

package netfault_test

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/devcluster/netfault"
	"github.com/tinmoor/coset/internal/topology"
)

const stallDuration = 50 * time.Millisecond

var (
	server         = topology.ServerID{Group: 2, Slot: 3}
	serverEndpoint = netfault.NewServerEndpoint(server)
	clientEndpoint = netfault.NewClientEndpoint(1)
)

// link is a connection from a client in zone 1 to server.
type link struct {
	path             string
	dial             func(context.Context) (net.Conn, error)
	dialer, acceptor net.Conn
}

func openLink(t *testing.T) *link {
	result := &link{path: filepath.Join(t.TempDir(), "table")}
	require.NoError(t, netfault.CreateTable(result.path))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	dial, err := netfault.NewDial(result.path, clientEndpoint)
	require.NoError(t, err)
	result.dial = func(ctx context.Context) (net.Conn, error) { return dial(ctx, server, listener.Addr().String()) }
	result.dialer, err = result.dial(t.Context())
	require.NoError(t, err)
	result.acceptor, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		result.setPartition(t, netfault.Both)
		listener.Close()
		result.dialer.Close()
		result.acceptor.Close()
	})
	return result
}

func (l *link) setPartition(t *testing.T, direction netfault.Direction, endpoints ...netfault.Endpoint) {
	require.NoError(t, netfault.SetPartition(l.path, endpoints, direction))
}

func readByte(connection net.Conn, timeout time.Duration) error {
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := connection.Read(make([]byte, 1))
	return err
}

func sendByte(connection net.Conn) { _, _ = connection.Write([]byte{1}) }

func TestPartitionStallsBlockedDirections(t *testing.T) {
	for name, scenario := range map[string]struct {
		direction                           netfault.Direction
		endpoints                           []netfault.Endpoint
		isRequestBlocked, isResponseBlocked bool
	}{
		"server":          {netfault.Both, []netfault.Endpoint{serverEndpoint}, true, true},
		"client":          {netfault.Both, []netfault.Endpoint{clientEndpoint}, true, true},
		"same side":       {netfault.Both, []netfault.Endpoint{serverEndpoint, clientEndpoint}, false, false},
		"other clients":   {netfault.Both, []netfault.Endpoint{netfault.NewClientEndpoint(-1)}, false, false},
		"server outbound": {netfault.Outbound, []netfault.Endpoint{serverEndpoint}, false, true},
		"server inbound":  {netfault.Inbound, []netfault.Endpoint{serverEndpoint}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			link := openLink(t)
			link.setPartition(t, scenario.direction, scenario.endpoints...)
			go sendByte(link.dialer)
			go sendByte(link.acceptor)
			var stalled []net.Conn
			for receiver, isBlocked := range map[net.Conn]bool{link.acceptor: scenario.isRequestBlocked, link.dialer: scenario.isResponseBlocked} {
				if isBlocked {
					require.ErrorIs(t, readByte(receiver, stallDuration), os.ErrDeadlineExceeded)
					stalled = append(stalled, receiver)
				} else {
					require.NoError(t, readByte(receiver, time.Minute))
				}
			}
			if len(stalled) > 0 {
				ctx, cancel := context.WithTimeout(t.Context(), stallDuration)
				defer cancel()
				_, err := link.dial(ctx)
				require.ErrorIs(t, err, context.DeadlineExceeded)
			}
			link.setPartition(t, netfault.Both)
			for _, receiver := range stalled {
				require.NoError(t, readByte(receiver, time.Minute), "no byte is lost")
			}
		})
	}
}

func TestPartitionStallsReadInProgress(t *testing.T) {
	link := openLink(t)
	result := make(chan error)
	go func() { result <- readByte(link.dialer, time.Minute) }()
	time.Sleep(stallDuration)
	link.setPartition(t, netfault.Both, serverEndpoint)
	sendByte(link.acceptor)
	time.Sleep(stallDuration)
	require.NoError(t, link.dialer.SetReadDeadline(time.Now()))
	require.ErrorIs(t, <-result, os.ErrDeadlineExceeded)
	link.setPartition(t, netfault.Both)
	require.NoError(t, readByte(link.dialer, time.Minute))
}

func TestCloseCrossesOnlyAfterHealing(t *testing.T) {
	link := openLink(t)
	link.setPartition(t, netfault.Both, serverEndpoint)
	result := make(chan error)
	go func() {
		_, err := link.dialer.Write([]byte{1})
		result <- err
	}()
	require.NoError(t, link.dialer.Close())
	require.ErrorIs(t, <-result, net.ErrClosed)
	require.ErrorIs(t, readByte(link.acceptor, stallDuration), os.ErrDeadlineExceeded)
	link.setPartition(t, netfault.Both)
	require.ErrorIs(t, readByte(link.acceptor, time.Minute), io.EOF)
}
