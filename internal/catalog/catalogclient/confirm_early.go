package catalogclient

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// earlyConfirmation asks a second voter for the result of a mutation while the leader executes it. A nil one confirms nothing.
type earlyConfirmation struct {
	client *Client
	voter  topology.ServerID
	// maxWait is how long the answer may follow the leader's. A query that starts then would take as long.
	maxWait time.Duration
	done    chan *transport.Call
}

// startEarlyConfirmation returns nil if a voter is nearby, because a query after the leader's reply is then as fast, and cheaper.
func (c *Client) startEarlyConfirmation(ctx context.Context, mutation *catalog.Mutation) *earlyConfirmation {
	leader := c.leader.Load()
	if leader == nil || c.credentials.GetSelf().IsServer() {
		return nil
	}
	nearest := c.findNearestVoter([]topology.ServerID{*leader})
	if len(nearest) == 0 {
		return nil
	}
	roundTrip := c.transport.GetLoad(nearest[0]).RoundTrip
	if roundTrip < nearbyRoundTrip {
		return nil
	}
	early := &earlyConfirmation{client: c, voter: nearest[0], maxWait: roundTrip, done: make(chan *transport.Call, 1)}
	message := catalog.AwaitResultEndpoint.NewMessage(mutation.GetResultReference(), c.encodeRequestBody(ctx))
	c.transport.Go(context.Background(), early.voter, &transport.Call{Request: message}, early.done)
	return early
}

// confirmsResult reports whether another voter than executor has result in its applied state. Only its first call can succeed.
func (e *earlyConfirmation) confirmsResult(ctx context.Context, executor topology.ServerID, result *catalog.MutationResult) bool {
	if e == nil || e.voter == executor {
		return false
	}
	select {
	case call := <-e.done:
		if call.Response.Body.Release(); call.Err != nil {
			return false
		}
		reply, err := catalog.AwaitResultEndpoint.DecodeResponse(call.Response.Header)
		return err == nil && reply.Value != nil && slices.Contains(e.client.getVoters(), e.voter) && slices.Contains(e.client.getVoters(), executor) &&
			findEqualValue([]*catalog.StoredResult{reply.Value, {Result: result}}) != nil
	case <-time.After(e.maxWait):
	case <-ctx.Done():
	}
	return false
}
