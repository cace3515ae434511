package catalogclient

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// GetDecisions returns a statement on each of up to MaxSegmentBatchSize segments, on which two voters agree. The caller is a server.
func (c *Client) GetDecisions(ctx context.Context, ids []segment.ID) ([]keyrenewal.Statement, error) {
	if err := c.GetCachedMap().CheckOrigin(c.GetRequiredOrigin()); err != nil {
		return nil, err
	}
	statements, err := queryBatch(ctx, c, catalog.DecisionsEndpoint, &ids, len(ids))
	for index := range statements {
		if statements[index].ID != ids[index] {
			return nil, errcode.New(errcode.Corrupt, "the catalog's decision on segment %s names segment %s", ids[index], statements[index].ID)
		}
	}
	return statements, err
}

// GetRenewalBatch returns the batch of a placement, on which two voters agree. The caller is a server.
func (c *Client) GetRenewalBatch(ctx context.Context, placement topology.PlacementID) (*keyrenewal.Batch, error) {
	return queryVoters(ctx, c, catalog.RenewalBatchEndpoint, &placement, findEqualValue)
}

// StartRenewalBatch needs a server of the group that keyrenewal.SelectGroup names.
func (c *Client) StartRenewalBatch(ctx context.Context, request keyrenewal.StartRequest) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{StartRenewalBatch: &request})
	return err
}

// DecideGenerations needs such a server too. The leader chooses the generations.
func (c *Client) DecideGenerations(ctx context.Context, placement topology.PlacementID, ids []segment.ID) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{DecideGenerations: &keyrenewal.DecideRequest{Placement: placement, Segments: ids}})
	return err
}

// RequestRenewal starts a round. The caller is an operator.
func (c *Client) RequestRenewal(ctx context.Context, request keyrenewal.RoundRequest) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{RequestRenewal: &request})
	return err
}
