package coset

import (
	"context"
	"math"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// GetRetention returns how long the cluster keeps a superseded version for the reads in progress.
func (c *Client) GetRetention() time.Duration {
	return c.cluster.Credentials.GetConfig().Timing.Retention
}

// HasPromotionSince reports whether current became the current version of its key again after since, because a newer version
// or delete marker was destroyed. That leaves its ModifiedAt unchanged.
func (c *Client) HasPromotionSince(ctx context.Context, current ObjectInfo, since time.Time) (bool, error) {
	// A Timestamp ends in the year 2262.
	if since.After(catalog.Timestamp(math.MaxInt64).ToTime()) {
		return false, nil
	}
	return callCatalog(ctx, c, c.cluster.Catalog.HasDestroyedVersion, catalog.DestroyedVersionQuery{
		Bucket: current.Bucket, Key: current.Key, Time: max(catalog.NewTimestamp(since), catalog.NewTimestamp(current.ModifiedAt)), IncludesLaterTimes: true,
	})
}
