package transport

import (
	"context"
	"errors"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// surplusCallTimeout is how long CallServers lets the calls run whose results it no longer needs. A cancellation takes three
// frames, and so costs more than the answer.
const surplusCallTimeout = time.Second

// CallServers sends request to servers concurrently, and passes each result to visit until it returns false.
func (e Endpoint[In, Out]) CallServers(ctx context.Context, client *Client, servers []topology.ServerID, request *In,
	visit func(topology.ServerID, *Out, error) bool) {
	callContext, cancel := context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, cancel)()
	if ctx.Err() != nil {
		cancel()
	}
	message, calls, done := e.NewMessage(request, nil), make([]Call, len(servers)), make(chan *Call, len(servers))
	for index, server := range servers {
		calls[index].Request = message
		client.Go(callContext, server, &calls[index], done)
	}
	for range servers {
		call := <-done
		var response *Out
		err := call.Err
		if call.Response.Body.Release(); err == nil {
			response, err = e.DecodeResponse(call.Response.Header)
		} else if callContext.Err() != nil && errors.Is(err, context.Canceled) {
			err = ctx.Err()
		}
		if !visit(call.Server, response, err) {
			time.AfterFunc(surplusCallTimeout, cancel)
			return
		}
	}
	cancel()
}
