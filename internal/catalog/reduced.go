package catalog

import (
	"context"

	"github.com/tinmoor/coset/internal/transport"
)

// ListReducedEndpoint lists the keys whose current version has a segment below the full dimension.
var ListReducedEndpoint = newEndpoint[ListRequest, ListResponse](0x238, transport.Bulk)

// ListReduced returns those keys of a page of a listing whose version has a segment below the full dimension.
// The result may be empty and truncated. The caller needs the bucket's read grant.
func (c *Client) ListReduced(ctx context.Context, request ListRequest) (*ListResponse, error) {
	return queryVoters(ctx, c, ListReducedEndpoint, &request, newObjectFormat(request.Limit).decidePage)
}

// CountReducedSegments returns the number of segments below fullDimension.
func (t PlacementTotals) CountReducedSegments(fullDimension int) (count int64) {
	for dimension, segmentCount := range t.SegmentCounts {
		if dimension < fullDimension {
			count += segmentCount
		}
	}
	return count
}
