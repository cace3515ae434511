package catalog

import (
	"context"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// SupersededEndpoint tells an operator which indexed segments only wait for the end of their retention.
var SupersededEndpoint = newEndpoint[Empty, SupersededSegments](0x231, transport.Bulk)

// SupersededSegments describes one state of the catalog.
type SupersededSegments struct {
	// Tags holds the GetTag of each segment that belongs to no current version, kept version or upload.
	Tags []Tag
	// RemainingCounts holds the PlacementTotals.SegmentCounts of each placement, without Tags.
	RemainingCounts map[topology.PlacementID]map[int]int64
	// IsTruncated means that Tags may lack some segments.
	IsTruncated bool
}

// ListSupersededSegments asks the leader. The caller needs the operate grant.
func (c *Client) ListSupersededSegments(ctx context.Context) (*SupersededSegments, error) {
	return callLeader(ctx, c, SupersededEndpoint, &Empty{})
}
