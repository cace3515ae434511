package transport

import (
	"context"

	"github.com/tinmoor/coset/internal/topology"
)

// CallServers sends request to servers concurrently, and passes each result to visit until it returns false.
func (e Endpoint[In, Out]) CallServers(ctx context.Context, client *Client, servers []topology.ServerID, request *In,
	visit func(topology.ServerID, *Out, error) bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		server   topology.ServerID
		response *Out
		err      error
	}
	results := make(chan result, len(servers))
	for _, server := range servers {
		go func() {
			response, err := e.Call(ctx, client, server, request)
			results <- result{server, response, err}
		}()
	}
	for range servers {
		if result := <-results; !visit(result.server, result.response, result.err) {
			return
		}
	}
}
