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
	// pendingTimeoutFactor multiplies the timeout while a server reports a cause that ends by itself. By default that gives
	// 5 minutes, which is twice the time after which a failed upload is erased.
	pendingTimeoutFactor = 10
)

// WaitUntilErased asks servers until all have confirmed request, or until timeout passes without a confirmation.
// A refusal of shareapi.NewPendingErasureError also restarts timeout, for up to pendingTimeoutFactor times that in all.
// It returns the response of each server that has confirmed, and the last error of each other one.
func WaitUntilErased(ctx context.Context, client *transport.Client, servers []topology.ServerID,
	request *shareapi.CheckErasureRequest, timeout time.Duration) (map[topology.ServerID]*shareapi.CheckErasureResponse, map[topology.ServerID]error) {
	responses := map[topology.ServerID]*shareapi.CheckErasureResponse{}
	message := shareapi.CheckErasure.NewMessage(request, nil)
	lastRestartTime := time.Now().Add((pendingTimeoutFactor - 1) * timeout)
	for deadline := time.Now().Add(timeout); ; {
		// A server refuses the first call, so a silent one must leave time for a second round.
		callContext, cancel := context.WithTimeout(ctx, min(timeout/2, erasureCallTimeout))
		done, failures := make(chan *transport.Call, len(servers)), map[topology.ServerID]error{}
		for _, server := range servers {
			client.Go(callContext, server, &transport.Call{Request: message}, done)
		}
		for range servers {
			call := <-done
			if call.Err == nil {
				call.Response.Body.Release()
				responses[call.Server], call.Err = shareapi.CheckErasure.DecodeResponse(call.Response.Header)
			}
			if call.Err != nil {
				delete(responses, call.Server)
				failures[call.Server] = call.Err
			}
			if call.Err == nil || shareapi.IsPendingErasureError(call.Err) && time.Now().Before(lastRestartTime) {
				deadline = time.Now().Add(timeout)
			}
		}
		cancel()
		if len(failures) == 0 || time.Now().After(deadline) || wait.Sleep(ctx, erasurePollInterval) != nil {
			return responses, failures
		}
		servers = slices.Collect(maps.Keys(failures))
	}
}
