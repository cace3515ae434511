package catalog

import (
	"context"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// SegmentGroupsEndpoint returns the groups of each segment's placement from one voter's state, which no other server's map can change.
var SegmentGroupsEndpoint = newEndpoint[[]segment.ID, [][]topology.GroupID](0x268, transport.Interactive)

// ConfirmSegmentGroups returns the groups of the current placement of each of up to MaxSegmentBatchSize segments, as
// voterCount voters state them. They are nil for a segment that is not registered.
func (c *Client) ConfirmSegmentGroups(ctx context.Context, ids []segment.ID, voterCount int) ([][]topology.GroupID, error) {
	return queryBatch(ctx, c, SegmentGroupsEndpoint, &ids, len(ids), voterCount)
}
