package transport_test

import (
	"context"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/clustertest/memnet"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// linkFixture is a client that reaches one server over a simulated link. It needs a synctest bubble.
type linkFixture struct {
	network *memnet.Network
	lab     *memnet.Host
	server  *transport.Server
	client  *transport.Client
}

// newLinkFixture serves echoMethod, and customMethod, which sleeps for as many seconds as its header has bytes.
func newLinkFixture(t *testing.T, link memnet.Link, options transport.ClientOptions) *linkFixture {
	cluster, network := identitytest.NewCluster(t, identitytest.NewConfig(5)), memnet.New(memnet.Options{})
	f := &linkFixture{network: network, lab: network.AddHost("lab", 0)}
	f.lab.SetLink(link)
	listener, err := network.AddHost("server", 0).NewEndpoint().Listen(1)
	require.NoError(t, err)
	f.server = transport.NewServer(transport.ServerOptions{Credentials: cluster.NewServerCredentials(serverID)})
	f.server.Handle(echoMethod, echoRequest)
	f.server.Handle(customMethod, func(_ context.Context, request *transport.Request) (transport.Response, error) {
		time.Sleep(time.Duration(len(request.Header)) * time.Second)
		return transport.Response{Body: buffer.Wrap([]byte("done"))}, nil
	})
	go func() { _ = f.server.Serve(listener) }()
	endpoint := f.lab.NewEndpoint()
	options.Credentials = cluster.NewClientCredentials("lab1", "genomes:read")
	options.Dial = func(ctx context.Context, _ topology.ServerID, _ string) (net.Conn, error) {
		return endpoint.Dial(ctx, "server:1")
	}
	f.client = transport.NewClient(options)
	t.Cleanup(func() {
		f.client.Close()
		f.server.Close()
		time.Sleep(time.Minute)
	})
	require.NoError(t, callEcho(f.client))
	return f
}

func TestMessageLongerThanStallTimeoutCrossesSlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLinkFixture(t, memnet.Link{BitsPerSecond: 20_000}, transport.ClientOptions{})
		body := makeRandomBytes(1, 600_000)
		response, err := f.client.Call(t.Context(), serverID, transport.Message{Method: echoMethod, Body: body})
		require.NoError(t, err)
		require.Equal(t, body, response.Body.Bytes)
		require.EqualValues(t, 1, f.server.GetStats().HandshakeCount)
	})
}

func TestTransitTimeExcludesServersTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLinkFixture(t, memnet.Link{Delay: 10 * time.Millisecond}, transport.ClientOptions{})
		done := startCalls(t.Context(), f.client, 1, transport.Message{Method: customMethod, Header: make([]byte, 2)})
		require.InDelta(t, 20*time.Millisecond, (<-done).TransitTime, float64(time.Millisecond))
	})
}

func TestDroppedConnectionIsReplacedWithinASecond(t *testing.T) {
	for _, idleTime := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			f := newLinkFixture(t, memnet.Link{Delay: 10 * time.Millisecond}, transport.ClientOptions{})
			time.Sleep(idleTime)
			f.lab.DropConnections()
			startTime := time.Now()
			require.ErrorIs(t, callEcho(f.client), transport.ErrNoAnswer)
			require.NoError(t, callEcho(f.client))
			require.Less(t, time.Since(startTime), 500*time.Millisecond)
		})
	}
}

func TestSlowHandlerKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLinkFixture(t, memnet.Link{Delay: 10 * time.Millisecond}, transport.ClientOptions{})
		_, err := f.client.Call(t.Context(), serverID, transport.Message{Method: customMethod, Header: make([]byte, 30)})
		require.NoError(t, err)
		require.EqualValues(t, 1, f.server.GetStats().HandshakeCount)
	})
}

func TestBusyLinkExtendsStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLinkFixture(t, memnet.Link{Delay: time.Second}, transport.ClientOptions{StallTimeout: 6 * time.Second})
		f.network.SetPartition(func(_, _ *memnet.Host) bool { return true })
		time.AfterFunc(12*time.Second, func() { f.network.SetPartition(nil) })
		require.NoError(t, callEcho(f.client))
	})
}

func TestConnectionIsReplacedAfterItsVolumeWithoutFailingCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newLinkFixture(t, memnet.Link{BitsPerSecond: 8e6}, transport.ClientOptions{MaxConnectionBytes: 4 << 20})
		longCall := startCalls(t.Context(), f.client, 1, transport.Message{Method: customMethod, Header: make([]byte, 10)})
		var callers sync.WaitGroup
		for range 4 {
			callers.Go(func() {
				for range 50 {
					if _, err := f.client.Call(t.Context(), serverID,
						transport.Message{Method: echoMethod, Body: make([]byte, 100_000)}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		callers.Wait()
		require.NoError(t, (<-longCall).Err)
		require.GreaterOrEqual(t, f.server.GetStats().HandshakeCount, int64(5), "40 MB have passed")
		time.Sleep(5 * time.Second)
		require.LessOrEqual(t, f.server.GetStats().ConnectionCount, 1)
	})
}
