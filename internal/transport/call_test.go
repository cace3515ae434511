package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

func TestPayloadsRoundTripAtChunkBoundaries(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	client := f.newClient(transport.ClientOptions{})
	sizes := []int{0, 1, 16<<10 - 20, 16 << 10, 64<<10 - 1, 64 << 10, 64<<10 + 1, 300_000, transport.MaxBodySize}
	data := makeRandomBytes(1, transport.MaxBodySize+1)
	for _, headerSize := range sizes {
		for _, bodySize := range sizes {
			request := transport.Message{Method: echoMethod, Priority: transport.Bulk, Header: data[:headerSize], Body: data[1:][:bodySize]}
			response, err := client.Call(t.Context(), serverID, request)
			require.NoError(t, err)
			require.True(t, bytes.Equal(request.Header, response.Header), "header of %d+%d bytes", headerSize, bodySize)
			require.True(t, bytes.Equal(request.Body, response.Body.GetBytes()), "body of %d+%d bytes", headerSize, bodySize)
			response.Body.Release()
		}
	}
	f.waitForFreeMemory(t)
}

func TestInvalidMessagesAreNotSent(t *testing.T) {
	client := newFixture(t, transport.ServerOptions{}).newClient(transport.ClientOptions{})
	oversized := make([]byte, transport.MaxBodySize+1)
	for _, request := range []transport.Message{{Body: oversized}, {Header: oversized}, {Priority: 3}} {
		_, err := client.Call(t.Context(), serverID, request)
		require.ErrorIs(t, err, errcode.ErrInvalid)
		require.ErrorIs(t, err, transport.ErrNotSent)
		require.ErrorIs(t, client.Send(serverID, request), errcode.ErrInvalid)
	}
	_, err := client.Call(t.Context(), topology.ServerID{Group: 99}, transport.Message{})
	require.ErrorIs(t, err, transport.ErrNotSent)
}

// Each goroutine overwrites its body after every call, so the race detector sees any late use of it.
func TestConcurrentCallsWithCancellation(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	client := f.newClient(transport.ClientOptions{})
	var group errgroup.Group
	for seed := range uint64(24) {
		group.Go(func() error {
			random := rand.New(rand.NewPCG(seed, 0))
			data := makeRandomBytes(seed, 1<<20)
			for iteration := range 100 {
				timeout := testTimeout
				if iteration%2 == 0 {
					timeout = time.Duration(random.IntN(3000)) * time.Microsecond
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				body := data[:random.IntN(1<<random.IntN(21))]
				response, err := client.Call(ctx, serverID, transport.Message{Method: echoMethod, Priority: transport.Priority(random.IntN(3)), Body: body})
				cancel()
				if err == nil && !bytes.Equal(body, response.Body.GetBytes()) {
					return errors.New("response differs from request")
				}
				if err != nil && (timeout == testTimeout || !errors.Is(err, context.DeadlineExceeded)) {
					return err
				}
				response.Body.Release()
				copy(body, data[1:])
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	f.waitForFreeMemory(t)
	require.EqualValues(t, 1, f.server.GetStats().HandshakeCount)
}

func TestEndpointCarriesValuesAndErrorCodes(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	client := f.newClient(transport.ClientOptions{})
	endpoint := transport.Endpoint[string, string]{Method: customMethod}
	key := "a"
	_, err := endpoint.Call(t.Context(), client, serverID, &key)
	require.ErrorIs(t, err, errcode.ErrUnavailable, "the method is not registered yet")

	endpoint.Handle(f.server, func(_ context.Context, peer *identity.Peer, key *string) (*string, error) {
		if *key == "missing" {
			return nil, errcode.New(errcode.NotFound, "key %s does not exist", *key)
		}
		return new(peer.Name + "/" + *key), nil
	})
	value, err := endpoint.Call(t.Context(), client, serverID, &key)
	require.NoError(t, err)
	require.Equal(t, "lab1/a", *value)

	_, err = endpoint.Call(t.Context(), client, serverID, new("missing"))
	require.ErrorIs(t, err, errcode.ErrNotFound)
	require.NotErrorIs(t, err, transport.ErrNotSent)
	require.EqualError(t, err, "key missing does not exist")

	_, err = client.Call(t.Context(), serverID, transport.Message{Method: customMethod, Header: []byte{0xff}})
	require.ErrorIs(t, err, errcode.ErrInvalid)
}

func TestCancellationAndDisconnectionReachHandler(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	client := f.newClient(transport.ClientOptions{})
	ctx, cancel := context.WithCancel(t.Context())
	cancelled := startCalls(ctx, client, 1, transport.Message{Method: blockMethod})
	disconnected := startCalls(t.Context(), client, 1, transport.Message{Method: blockMethod})
	f.waitForBlockedCount(t, 2)
	require.Equal(t, 2, client.GetLoad(serverID).PendingCallCount)

	cancel()
	require.ErrorIs(t, (<-cancelled).Err, context.Canceled)
	f.waitForBlockedCount(t, 1)

	client.Close()
	err := (<-disconnected).Err
	require.ErrorIs(t, err, errcode.ErrUnavailable)
	require.NotErrorIs(t, err, transport.ErrNotSent)
	f.waitForBlockedCount(t, 0)
	f.waitForFreeMemory(t)
	require.ErrorIs(t, callEcho(client), transport.ErrNotSent)
}

func TestCallbackMayStartCalls(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	client := f.newClient(transport.ClientOptions{})
	done := make(chan error)
	call := &transport.Call{Request: transport.Message{Method: echoMethod}}
	call.OnDone = func(call *transport.Call) {
		if call.Tag++; call.Tag == 100 || call.Err != nil {
			done <- call.Err
			return
		}
		client.Go(t.Context(), serverID, call, nil)
	}
	client.Go(t.Context(), serverID, call, nil)
	require.NoError(t, <-done)
}

func TestInlineHandlerSeesOneWayMessagesInOrder(t *testing.T) {
	const messageCount = 2000
	f := newFixture(t, transport.ServerOptions{})
	received := make(chan uint32, messageCount)
	f.server.HandleInline(customMethod, func(_ context.Context, request *transport.Request) (transport.Response, error) {
		received <- binary.LittleEndian.Uint32(request.Header)
		return transport.Response{}, nil
	})
	client := f.newClient(transport.ClientOptions{})
	for index := range uint32(messageCount) {
		require.NoError(t, client.Send(serverID, transport.Message{Method: customMethod, Header: binary.LittleEndian.AppendUint32(nil, index)}))
	}
	for index := range uint32(messageCount) {
		require.Equal(t, index, <-received)
	}
	f.waitForFreeMemory(t)
}

func TestQueuedRequestsShareSystemCalls(t *testing.T) {
	client, link := newFixture(t, transport.ServerOptions{}).newPausableClient(t, transport.ClientOptions{})
	initialCount := link.writeCount.Load()
	link.writeMutex.Lock()
	done := startCalls(t.Context(), client, 500, transport.Message{Method: echoMethod, Priority: transport.Bulk, Body: make([]byte, 200)})
	link.writeMutex.Unlock()
	for range 500 {
		require.NoError(t, (<-done).Err)
	}
	require.LessOrEqual(t, link.writeCount.Load()-initialCount, int64(2))
}

func TestHeldRequestIsSentWithoutEarlierResponses(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	client := f.newClient(transport.ClientOptions{StallTimeout: time.Hour})
	startCalls(t.Context(), client, 10, transport.Message{Method: blockMethod})
	f.waitForBlockedCount(t, 10)
	require.NoError(t, callEcho(client))
}

func TestGroupedRequestIsSentWithoutOthers(t *testing.T) {
	client, done := newFixture(t, transport.ServerOptions{}).newClient(transport.ClientOptions{StallTimeout: time.Hour}), make(chan *transport.Call, 1)
	require.NoError(t, callEcho(client))
	client.Go(t.Context(), serverID, &transport.Call{Request: transport.Message{Method: echoMethod}, IsGrouped: true}, done)
	require.NoError(t, (<-done).Err)
}

func TestInteractiveRequestPassesBulkRequests(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	arrivals := make(chan transport.Priority, 3)
	f.server.HandleInline(customMethod, func(_ context.Context, request *transport.Request) (transport.Response, error) {
		arrivals <- request.Priority
		return transport.Response{}, nil
	})
	client, link := f.newPausableClient(t, transport.ClientOptions{})
	link.writeMutex.Lock()
	body := make([]byte, 4<<20)
	require.NoError(t, client.Send(serverID, transport.Message{Method: customMethod, Priority: transport.Background, Body: body}))
	require.NoError(t, client.Send(serverID, transport.Message{Method: customMethod, Priority: transport.Bulk, Body: body}))
	require.NoError(t, client.Send(serverID, transport.Message{Method: customMethod}))
	link.writeMutex.Unlock()
	require.Equal(t, []transport.Priority{transport.Interactive, transport.Bulk, transport.Background},
		[]transport.Priority{<-arrivals, <-arrivals, <-arrivals})
}

func TestTrafficIsCountedAndTapped(t *testing.T) {
	var mutex sync.Mutex
	var tapped []string
	tap := func(event transport.TapEvent) {
		mutex.Lock()
		defer mutex.Unlock()
		tapped = append(tapped, event.Self.Name+">"+event.Peer.Name+":"+string(event.Header)+string(event.Body))
	}
	f := newFixture(t, transport.ServerOptions{Tap: tap})
	for link, credentials := range map[transport.LinkClass]*identity.Credentials{
		transport.ClientLink:     f.clientCredentials,
		transport.SameGroupLink:  f.cluster.NewServerCredentials(topology.ServerID{Group: 1}),
		transport.CrossGroupLink: f.cluster.NewServerCredentials(topology.ServerID{Group: 2}),
	} {
		tapped = nil
		client := f.newClient(transport.ClientOptions{Credentials: credentials, Tap: tap})
		_, err := client.Call(t.Context(), serverID, transport.Message{Method: echoMethod, Header: []byte("ab"), Body: []byte("cde")})
		require.NoError(t, err)
		expected := transport.Traffic{SentBytes: 5, ReceivedBytes: 5, SentMessages: 1, ReceivedMessages: 1}
		require.Equal(t, expected, client.GetTraffic(transport.ShareMethods, link))
		require.Equal(t, expected, f.server.GetTraffic(transport.ShareMethods, link))
		require.Zero(t, f.server.GetTraffic(transport.RepairMethods, link))
		name := credentials.GetSelf().Name
		atClient, atServer := name+">g01s02:abcde", "g01s02>"+name+":abcde"
		require.Equal(t, []string{atClient, atServer, atServer, atClient}, tapped)
	}
}
