package transport_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

func TestClientReconnectsWithBackoff(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	var dialCount atomic.Int32
	client := f.newClient(transport.ClientOptions{Dial: func(ctx context.Context, server topology.ServerID, address string) (net.Conn, error) {
		dialCount.Add(1)
		return f.Dial(ctx, server, address)
	}})
	require.NoError(t, client.Connect(t.Context(), serverID, transport.Interactive))
	require.True(t, client.GetLoad(serverID).IsConnected)
	f.server.Close()
	for range 1000 {
		require.ErrorIs(t, callEcho(client), errcode.ErrUnavailable)
	}
	require.ErrorIs(t, callEcho(client), transport.ErrNotSent)
	require.Less(t, dialCount.Load(), int32(100))
	require.True(t, client.GetLoad(serverID).IsDown)

	f.startServer(transport.ServerOptions{})
	waitUntil(t, func() bool { return callEcho(client) == nil })
	require.False(t, client.GetLoad(serverID).IsDown)
}

func TestFirstCallAfterAddressChangeDialsNewAddress(t *testing.T) {
	for name, isDialPending := range map[string]bool{"during backoff": false, "during dial": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				t.Cleanup(func() { time.Sleep(time.Minute) }) // The bubble must outlast the closing connections.
				const newAddress = "replacement.invalid:7000"
				f := &fixture{Network: transporttest.NewNetwork(t), cluster: identitytest.NewCluster(t, identitytest.NewConfig(5))}
				f.serverCredentials, f.clientCredentials = f.cluster.NewServerCredentials(serverID), f.cluster.NewClientCredentials("lab1", "genomes:read")
				f.startServer(transport.ServerOptions{})
				client := f.newClient(transport.ClientOptions{Dial: func(ctx context.Context, server topology.ServerID, address string) (net.Conn, error) {
					if address == newAddress {
						return f.Dial(ctx, server, address)
					}
					if isDialPending {
						<-ctx.Done()
					}
					return nil, net.ErrClosed
				}})
				done := startCalls(t.Context(), client, 1, transport.Message{Method: echoMethod})
				synctest.Wait()
				require.NoError(t, f.clientCredentials.ApplySignedConfig(f.cluster.UpdateConfig(func(config *topology.Config) {
					config.Groups[serverID.Group].Addresses[serverID.Slot] = newAddress
				})))
				require.NoError(t, callEcho(client))
				require.ErrorIs(t, (<-done).Err, transport.ErrNotSent)
			})
		})
	}
}

func TestUnresponsiveServerNeverBlocksCaller(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	client, link := f.newPausableClient(t, transport.ClientOptions{StallTimeout: time.Hour})
	link.writeLimit.Store(1)
	ctx, cancel := context.WithCancel(t.Context())
	done := startCalls(ctx, client, 100, transport.Message{Method: echoMethod, Body: make([]byte, 1<<20)})
	cancel()
	for range 100 {
		require.ErrorIs(t, (<-done).Err, context.Canceled)
	}
	require.Positive(t, client.GetLoad(serverID).UnresponsiveDuration)

	var err error
	for range 100 {
		err = client.Send(serverID, transport.Message{Method: echoMethod, Body: make([]byte, 1<<20)})
	}
	require.ErrorIs(t, err, errcode.ErrOverloaded)
}

func TestStalledConnectionFailsCalls(t *testing.T) {
	client, link := newFixture(t, transport.ServerOptions{}).newPausableClient(t, transport.ClientOptions{StallTimeout: shortStallTimeout})
	link.writeLimit.Store(1)
	require.ErrorIs(t, callEcho(client), errcode.ErrUnavailable)
	require.True(t, client.GetLoad(serverID).IsDown)
}

func TestStalledHandshakeFailsCalls(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	f.Listen(serverID)
	err := callEcho(f.newClient(transport.ClientOptions{StallTimeout: shortStallTimeout}))
	require.ErrorIs(t, err, transport.ErrNotSent)
	require.NotErrorIs(t, err, context.DeadlineExceeded)
}

func TestSlowHandlerIsNotAStall(t *testing.T) {
	client := newFixture(t, transport.ServerOptions{}).newClient(transport.ClientOptions{StallTimeout: time.Second})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := client.Call(ctx, serverID, transport.Message{Method: blockMethod})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestIdleConnectionIsSilentThenClosedThenResumed(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	client, link := f.newPausableClient(t, transport.ClientOptions{StallTimeout: shortStallTimeout, IdleTimeout: shortStallTimeout})
	writeCount := link.writeCount.Load()
	f.waitForConnectionCount(t, 0)
	require.Equal(t, writeCount, link.writeCount.Load())
	require.NoError(t, callEcho(client))
	require.EqualValues(t, 1, f.server.GetStats().ResumptionCount)
}

func TestNoSessionOutlastsTheAuthorityOfItsServer(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	applyAuthorities := func(authorities ...[]byte) {
		signed := f.cluster.UpdateConfig(func(config *topology.Config) { config.Authorities = authorities })
		require.NoError(t, f.serverCredentials.ApplySignedConfig(signed))
		require.NoError(t, f.clientCredentials.ApplySignedConfig(signed))
	}
	previous := f.cluster.Authority
	f.cluster.Authority = identitytest.NewAuthority(t, previous)
	applyAuthorities(f.cluster.Authority.GetCertificate(), previous.GetCertificate())
	require.NoError(t, f.clientCredentials.ReplaceCertificate(f.cluster.IssueKeyPair(*f.clientCredentials.GetSelf())))
	client := f.newClient(transport.ClientOptions{IdleTimeout: time.Millisecond})
	require.NoError(t, callEcho(client))
	f.waitForConnectionCount(t, 0)
	require.NoError(t, f.serverCredentials.ReplaceCertificate(f.cluster.IssueKeyPair(*f.serverCredentials.GetSelf())))
	applyAuthorities(f.cluster.Authority.GetCertificate())
	require.NoError(t, callEcho(client))
}

func TestRevokedClientIsRefused(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{StallTimeout: shortStallTimeout})
	client := f.newClient(transport.ClientOptions{})
	require.NoError(t, callEcho(client))
	require.NoError(t, f.serverCredentials.ApplySignedConfig(f.cluster.RevokePeer(f.clientCredentials.GetSelf())))
	require.Error(t, callEcho(client), "open connection")
	f.waitForConnectionCount(t, 0)
	waitUntil(t, func() bool { return !client.GetLoad(serverID).IsConnected })
	require.ErrorIs(t, callEcho(client), errcode.ErrPermission, "resumed session")
	err := callEcho(f.newClient(transport.ClientOptions{}))
	require.ErrorIs(t, err, errcode.ErrPermission, "new session")
	require.ErrorIs(t, err, transport.ErrNotSent, "callers must be free to ask another server")
	require.EqualValues(t, 1, f.server.GetStats().HandshakeCount)

	require.NoError(t, f.clientCredentials.ReplaceCertificate(f.cluster.IssueKeyPair(identity.NewClientPeer("lab1", nil))))
	waitUntil(t, func() bool { return callEcho(client) == nil })
}

func TestResponseIsWithheldAfterRevocation(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	f.server.Handle(customMethod, func(_ context.Context, request *transport.Request) (transport.Response, error) {
		return transport.Response{Header: []byte("share")}, f.serverCredentials.ApplySignedConfig(f.cluster.RevokePeer(request.Peer))
	})
	response, err := f.newClient(transport.ClientOptions{}).Call(t.Context(), serverID, transport.Message{Method: customMethod})
	require.ErrorIs(t, err, errcode.ErrUnavailable, "the request was executed, so the error must not be a definite refusal")
	require.Empty(t, response.Header)
}

// A clock far in the future makes both certificates invalid for the server, as the revocations do here.
func TestServerWithInvalidCertificateDoesNotBlameTheClient(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	client := f.newClient(transport.ClientOptions{})
	require.NoError(t, callEcho(client))
	f.cluster.RevokePeer(f.serverCredentials.GetSelf())
	require.NoError(t, f.serverCredentials.ApplySignedConfig(f.cluster.RevokePeer(f.clientCredentials.GetSelf())))
	require.ErrorContains(t, callEcho(client), "check its clock")
	require.ErrorIs(t, callEcho(f.newClient(transport.ClientOptions{})), errcode.ErrUnavailable, "new connection")
	require.EqualValues(t, 1, f.server.GetStats().HandshakeCount)
}

func TestRefusalOfReplacedCertificateIsRetryable(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	client := f.newClient(transport.ClientOptions{})
	require.NoError(t, callEcho(client))
	previous := f.clientCredentials.GetSelf()
	require.NoError(t, f.clientCredentials.ReplaceCertificate(f.cluster.IssueKeyPair(identity.NewClientPeer("lab1", nil))))
	require.NoError(t, f.serverCredentials.ApplySignedConfig(f.cluster.RevokePeer(previous)))
	require.NotErrorIs(t, callEcho(client), errcode.ErrPermission)
	require.NoError(t, callEcho(client))
}

func TestNothingIsSentToRevokedServer(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	client := f.newClient(transport.ClientOptions{})
	require.NoError(t, callEcho(client))
	require.NoError(t, f.clientCredentials.ApplySignedConfig(f.cluster.RevokePeer(f.serverCredentials.GetSelf())))
	require.ErrorIs(t, callEcho(client), errcode.ErrUnavailable)
	f.waitForConnectionCount(t, 0)
	require.ErrorIs(t, callEcho(client), transport.ErrNotSent)
	require.EqualValues(t, 1, f.server.GetTraffic(echoMethod, transport.ClientLink).ReceivedMessages)
}

func TestCertificatesMustMatchClusterAndServer(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	misrouted := f.newClient(transport.ClientOptions{Dial: func(ctx context.Context, _ topology.ServerID, address string) (net.Conn, error) {
		return f.Dial(ctx, serverID, address)
	}})
	require.ErrorContains(t, misrouted.Connect(t.Context(), topology.ServerID{Group: 1, Slot: 3}, transport.Interactive), "g01s02")
	foreign := identitytest.NewCluster(t, identitytest.NewConfig(5)).NewAdministratorCredentials()
	require.ErrorIs(t, callEcho(f.newClient(transport.ClientOptions{Credentials: foreign})), transport.ErrNotSent)
}

func TestOverloadIsRefusedAndServersKeepReserve(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{MaxRequestMemory: 16 << 20})
	ctx, cancel := context.WithCancel(t.Context())
	for range 6 {
		done := startCalls(ctx, f.newClient(transport.ClientOptions{}), 200, transport.Message{Method: blockMethod})
		require.ErrorIs(t, (<-done).Err, errcode.ErrOverloaded)
	}
	f.waitForBlockedCount(t, 416) // 13/16 of 16 MiB, at 32 KiB per request
	client := f.newClient(transport.ClientOptions{})
	_, err := client.Call(t.Context(), serverID, transport.Message{Method: echoMethod, Body: make([]byte, 2<<20)})
	require.ErrorIs(t, err, errcode.ErrOverloaded)
	serverClient := f.newClient(transport.ClientOptions{Credentials: f.cluster.NewServerCredentials(topology.ServerID{})})
	_, err = serverClient.Call(t.Context(), serverID, transport.Message{Method: echoMethod, Priority: transport.Background})
	require.NoError(t, err, "repair has a reserve")
	waitUntil(t, func() bool { return f.server.ReserveMemory(1 << 20) })
	require.False(t, f.server.ReserveMemory(1))
	require.NoError(t, callEcho(serverClient))
	f.server.ReleaseMemory(1 << 20)

	cancel()
	f.waitForFreeMemory(t)
	require.NoError(t, callEcho(client))
}

func TestClientThatStopsReadingIsBoundedAndClosed(t *testing.T) {
	const memoryLimit = 64 << 20
	f := newFixture(t, transport.ServerOptions{MaxRequestMemory: memoryLimit, StallTimeout: time.Second})
	f.server.Handle(customMethod, func(_ context.Context, request *transport.Request) (transport.Response, error) {
		body, err := request.AllocateBody(4 << 20)
		return transport.Response{Body: body}, err
	})
	client, link := f.newPausableClient(t, transport.ClientOptions{StallTimeout: time.Hour})
	link.readMutex.Lock()
	defer link.readMutex.Unlock()
	startCalls(t.Context(), client, 100, transport.Message{Method: customMethod})
	waitUntil(t, func() bool { return f.server.GetStats().RefusalCount > 90 })
	f.waitForConnectionCount(t, 0)
	f.waitForFreeMemory(t)
}

func TestClientThatStopsInMessageIsClosed(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{StallTimeout: time.Second})
	client, link := f.newPausableClient(t, transport.ClientOptions{StallTimeout: time.Hour})
	link.writeLimit.Store(link.writeCount.Load() + 1)
	startCalls(t.Context(), client, 1, transport.Message{Method: echoMethod, Body: make([]byte, 4<<20)})
	waitUntil(t, func() bool { return f.server.GetStats().RequestMemory > 4<<20 })
	f.waitForConnectionCount(t, 0)
	f.waitForFreeMemory(t)
}

func TestConnectionLimitEvictsOnlyIdleConnections(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{MaxConnectionCount: 2})
	startCalls(t.Context(), f.newClient(transport.ClientOptions{}), 1, transport.Message{Method: blockMethod})
	f.waitForBlockedCount(t, 1)
	var client *transport.Client
	for range 5 {
		client = f.newClient(transport.ClientOptions{})
		require.NoError(t, callEcho(client))
		require.Equal(t, 2, f.server.GetStats().ConnectionCount)
	}
	startCalls(t.Context(), client, 1, transport.Message{Method: blockMethod})
	f.waitForBlockedCount(t, 2)
	require.ErrorIs(t, callEcho(f.newClient(transport.ClientOptions{})), errcode.ErrUnavailable)
}

func TestProtocolViolationsCloseConnection(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	oversized := []byte{1, 0, 0, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0x7f}
	for _, protocols := range [][]string{{"coset/3"}, {"coset/0"}, nil} {
		rawConn, err := f.Dial(t.Context(), serverID, "")
		require.NoError(t, err)
		require.NoError(t, rawConn.SetDeadline(time.Now().Add(testTimeout)))
		config := f.clientCredentials.NewClientTLSConfig(serverID)
		config.NextProtos = protocols
		conn := tls.Client(rawConn, config)
		_, _ = conn.Write(oversized)
		data, err := io.ReadAll(conn)
		require.Empty(t, data)
		if failure, isNetwork := errors.AsType[net.Error](err); isNetwork {
			require.False(t, failure.Timeout())
		}
		require.NoError(t, rawConn.Close())
	}
	require.EqualValues(t, 1, f.server.GetStats().HandshakeCount)
	f.waitForFreeMemory(t)
}

func TestResponseThatDoesNotFitIsNoRefusal(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{MaxRequestMemory: 1 << 20})
	f.server.Handle(customMethod, func(context.Context, *transport.Request) (transport.Response, error) {
		return transport.Response{Header: make([]byte, 1<<20)}, nil
	})
	_, err := f.newClient(transport.ClientOptions{}).Call(t.Context(), serverID, transport.Message{Method: customMethod})
	require.Equal(t, errcode.Unavailable, errcode.GetCode(err), "errcode.Overloaded states that the handler has not run")
}
