package survey

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	erasurePollInterval = 250 * time.Millisecond
	erasureCallTimeout  = 5 * time.Second
)

// WaitUntilErased asks servers until all have confirmed request, or until timeout passes without a confirmation.
// It returns the last error of each server that has not confirmed.
func WaitUntilErased(ctx context.Context, client *transport.Client, servers []topology.ServerID,
	request *shareapi.CheckErasureRequest, timeout time.Duration) map[topology.ServerID]error {
	message := shareapi.CheckErasure.NewMessage(request, nil)
	for deadline := time.Now().Add(timeout); ; {
		callContext, cancel := context.WithTimeout(ctx, min(timeout, erasureCallTimeout))
		done, failures := make(chan *transport.Call, len(servers)), map[topology.ServerID]error{}
		for _, server := range servers {
			client.Go(callContext, server, &transport.Call{Request: message}, done)
		}
		for range servers {
			if call := <-done; call.Err != nil {
				failures[call.Server] = call.Err
			} else {
				call.Response.Body.Release()
				deadline = time.Now().Add(timeout)
			}
		}
		cancel()
		if len(failures) == 0 || time.Now().After(deadline) || wait.Sleep(ctx, erasurePollInterval) != nil {
			return failures
		}
		servers = slices.Collect(maps.Keys(failures))
	}
}
