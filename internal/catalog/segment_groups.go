package catalog

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// SegmentGroupsEndpoint returns the groups of each segment's placement from one voter's state, which no other server's map can change.
var SegmentGroupsEndpoint = newEndpoint[[]segment.ID, [][]topology.GroupID](0x268, transport.Interactive)

// ConfirmSegmentGroups returns the groups of the current placement of each of up to MaxSegmentBatchSize segments. They are nil
// for a segment that is not registered, or on which voterCount distinct voters do not agree.
func (c *Client) ConfirmSegmentGroups(ctx context.Context, ids []segment.ID, voterCount int) ([][]topology.GroupID, error) {
	query := newCall(c, SegmentGroupsEndpoint, &ids, toAnyVoter)
	groups, err := fetchBatch(ctx, query, len(ids))
	for count := 1; count < voterCount && err == nil; count++ {
		var confirmations [][]topology.GroupID
		confirmations, err = fetchBatch(ctx, query, len(ids))
		for position, confirmation := range confirmations {
			if !slices.Equal(groups[position], confirmation) {
				groups[position] = nil
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return groups, nil
}
