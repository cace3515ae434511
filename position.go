package coset

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// Position orders the changes in a cluster's catalog. A later change has a higher one.
type Position = catalog.Position

// GetPosition returns the catalog's position at instant, a time of this machine's clock. Every change that is proposed 250 ms
// later has a higher position. For the zero instant, the result is at least the position of every change that was acknowledged
// before the call, and every change up to it is visible to a later lookup.
func (c *Client) GetPosition(ctx context.Context, instant time.Time) (Position, error) {
	return callCatalog(ctx, c, func(ctx context.Context, instant time.Time) (Position, error) {
		timeline, err := c.cluster.Catalog.GetTimeline(ctx)
		switch {
		case err != nil:
			return 0, err
		case instant.IsZero():
			return timeline.GetAppliedPosition(), nil
		default:
			return timeline.EstimatePosition(instant), nil
		}
	}, instant)
}

// GetClusterID returns the ID of the cluster to which the client's positions belong.
func (c *Client) GetClusterID() string { return c.cluster.Credentials.GetConfig().ClusterID }

// WithChangeLimits returns a context for the execution of another program's request, which may have been delayed. Under it, a put,
// completion or delete fails with ErrLate if its key has changed since unchangedSince, or has been purged since unpurgedSince.
// So does the creation, deletion or configuration of a bucket after another. The caller must cancel ctx at the end of the request.
func (c *Client) WithChangeLimits(ctx context.Context, unchangedSince, unpurgedSince time.Time) (context.Context, error) {
	return c.cluster.Catalog.WithChangeLimits(ctx, unchangedSince, unpurgedSince), nil
}
