package catalog

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transport"
)

func fetchValue[Request, Value any](ctx context.Context, call *call[Request, Value]) (*Value, error) {
	reply, err := call.run(ctx)
	if err != nil {
		return nil, err
	}
	return reply.Value, nil
}

// queryVoter sends a linearizable read to any voter.
func queryVoter[Request, Value any](ctx context.Context, client *Client, endpoint transport.Endpoint[Request, Reply[Value]], request *Request) (*Value, error) {
	return fetchValue(ctx, newCall(client, endpoint, request, toAnyVoter))
}

// queryBatch is queryVoter for a response with one element for each of the request's.
func queryBatch[Request, Element any](ctx context.Context, client *Client, endpoint transport.Endpoint[Request, Reply[[]Element]], request *Request, length int) ([]Element, error) {
	if length == 0 {
		return nil, nil
	}
	return fetchBatch(ctx, newCall(client, endpoint, request, toAnyVoter), length)
}

func fetchBatch[Request, Element any](ctx context.Context, call *call[Request, []Element], length int) ([]Element, error) {
	elements, err := fetchValue(ctx, call)
	if err != nil {
		return nil, err
	}
	if len(*elements) != length {
		return nil, newLengthError(len(*elements), length)
	}
	return *elements, nil
}

func callLeader[Request, Value any](ctx context.Context, client *Client, endpoint transport.Endpoint[Request, Reply[Value]], request *Request) (*Value, error) {
	return fetchValue(ctx, newCall(client, endpoint, request, toLeader))
}

// executeMutation executes mutation at most once and returns its result if that is a success.
func (c *Client) executeMutation(ctx context.Context, mutation *Mutation) (*MutationResult, error) {
	if err := mutation.Validate(c.credentials.GetConfig()); err != nil {
		return nil, err
	}
	if err := mutation.Authorize(c.credentials.GetSelf()); err != nil {
		c.ReportDenial(ctx, mutation.DescribeAccess())
		return nil, err
	}
	needsRequestID := mutation.GetWrittenSegment() == nil
	for {
		if needsRequestID {
			clusterMap, err := c.GetMap(ctx)
			if err != nil {
				return nil, err
			}
			mutation.RequestID = NewRequestID(clusterMap)
		}
		reply, err := c.sendMutation(ctx, mutation)
		if err != nil {
			return nil, addRequestID(err, mutation)
		}
		result := reply.Value
		if result.Code == errcode.OK {
			return result, nil
		}
		if result.Code != errcode.Stale {
			return nil, addRequestID(result.GetError(), mutation)
		}
		clusterMap, err := c.FetchMapVersion(ctx, reply.MapVersion)
		if err != nil || !needsRequestID || !result.IsProvisional || clusterMap.UploadEpoch == mutation.RequestID.UploadEpoch {
			return nil, addRequestID(result.GetError(), mutation)
		}
	}
}

func addRequestID(err error, mutation *Mutation) error {
	return fmt.Errorf("%w (request ID %s)", err, mutation.FormatRequestID())
}

// sendMutation returns a reply that is the mutation's one outcome, or an error.
func (c *Client) sendMutation(ctx context.Context, mutation *Mutation) (*Reply[MutationResult], error) {
	call := newCall(c, MutateEndpoint, mutation, toLeader)
	var deferral error
	call.checkReply = func(reply *Reply[MutationResult]) error {
		deferral = nil
		if reply.Value.IsProvisional && reply.Value.Code == errcode.Unavailable {
			deferral = reply.Value.GetError()
		}
		return deferral
	}
	reply, err := call.run(ctx)
	switch {
	case err == nil && !reply.Value.IsProvisional:
		return reply, nil
	case call.isAmbiguous:
		if err == nil {
			err = reply.Value.GetError()
		}
		return nil, errcode.New(errcode.OutcomeUnknown, "the outcome is unknown, so read the current state before relying on it: %w", err)
	case err != nil:
		return nil, cmp.Or(deferral, err)
	default:
		return reply, nil
	}
}
