package transport_test

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/transport"
)

func TestRequestsPassFromInlineToBatchToBlocking(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	serveAs := func(name string) transport.Handler {
		return func(_ context.Context, request *transport.Request) (transport.Response, error) {
			if name != "blocking" && string(request.Header) != name {
				return transport.Response{}, transport.ErrWouldBlock
			}
			return transport.Response{Header: []byte(name)}, nil
		}
	}
	f.server.Register(customMethod, transport.Handlers{
		Inline: serveAs("inline"), Blocking: serveAs("blocking"),
		Batch: func(requests []*transport.Request, results []transport.Result) {
			for index, request := range requests {
				results[index].Response, results[index].Err = serveAs("batch")(t.Context(), request)
			}
		},
	})
	client := f.newClient(transport.ClientOptions{})
	for _, test := range []struct {
		request  transport.Message
		expected string
	}{
		{transport.Message{Header: []byte("inline")}, "inline"},
		{transport.Message{Header: []byte("batch")}, "batch"},
		{transport.Message{Header: []byte("other")}, "blocking"},
		{transport.Message{Header: []byte("batch"), Priority: transport.Bulk}, "blocking"},
		{transport.Message{Header: []byte("batch"), Body: make([]byte, transport.MaxBatchedBodySize+1)}, "blocking"},
	} {
		test.request.Method = customMethod
		response, err := client.Call(t.Context(), serverID, test.request)
		require.NoError(t, err)
		require.Equal(t, test.expected, string(response.Header))
	}
	f.waitForFreeMemory(t)
}

func TestBatchCollectsRequestsOfAllConnections(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	var gate sync.Mutex
	batchSizes := make(chan int, 40)
	f.server.Register(customMethod, transport.Handlers{Blocking: echoRequest, Batch: func(requests []*transport.Request, _ []transport.Result) {
		gate.Lock()
		defer gate.Unlock()
		batchSizes <- len(requests)
	}})
	gate.Lock()
	var pending []chan *transport.Call
	for range 4 {
		client := f.newClient(transport.ClientOptions{})
		pending = append(pending, startCalls(t.Context(), client, 10, transport.Message{Method: customMethod}))
		require.NoError(t, callEcho(client), "the earlier requests have arrived")
	}
	gate.Unlock()
	for _, done := range pending {
		for range 10 {
			require.NoError(t, (<-done).Err)
		}
	}
	require.LessOrEqual(t, len(batchSizes), 2)
}

// Each round's replies are small enough for the read loop to write, until the socket is full.
func TestInlineRepliesSurviveFullSocket(t *testing.T) {
	const callCount = 400
	f := newFixture(t, transport.ServerOptions{})
	data := makeRandomBytes(3, 50_000)
	served := make(chan struct{}, callCount)
	f.server.HandleInline(customMethod, func(context.Context, *transport.Request) (transport.Response, error) {
		served <- struct{}{}
		return transport.Response{Body: buffer.Wrap(data)}, nil
	})
	client, link := f.newPausableClient(t, transport.ClientOptions{})
	link.readMutex.Lock()
	done := make(chan *transport.Call, callCount)
	for range callCount {
		client.Go(t.Context(), serverID, &transport.Call{Request: transport.Message{Method: customMethod, Priority: transport.Bulk}}, done)
		<-served
	}
	link.readMutex.Unlock()
	for range callCount {
		call := <-done
		require.NoError(t, call.Err)
		require.True(t, bytes.Equal(data, call.Response.Body.Bytes))
	}
}
