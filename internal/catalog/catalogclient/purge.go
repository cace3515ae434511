package catalogclient

import (
	"cmp"
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// Purge runs one step of the removal of every version, delete marker and unfinished upload of the selected keys.
// Their segments die at the next tick, whatever the retention. A purge of one step is atomic.
func (c *Client) Purge(ctx context.Context, request catalog.PurgeRequest) (*catalog.PurgeResponse, error) {
	result, err := c.executeMutation(ctx, &catalog.Mutation{Purge: &request})
	if err != nil {
		return nil, err
	}
	return cmp.Or(result.Purge, &catalog.PurgeResponse{}), nil
}

// ListPurged returns one page of the purged segments of the selected keys that no ConfirmErasure has named.
// A page ends before a segment that is not dead yet, so it may be empty and not the last. The parts of that
// segment may be added to earlier pages. The last page waits for the bucket's segments that format 1 retired without their key.
func (c *Client) ListPurged(ctx context.Context, request catalog.ListPurgedRequest) (*catalog.PurgedPage, error) {
	return queryVoters(ctx, c, catalog.PurgedEndpoint, &request, findEqualValue)
}

// ConfirmErasure removes segments from the answers of ListPurged.
func (c *Client) ConfirmErasure(ctx context.Context, request catalog.ConfirmErasureRequest) error {
	_, err := c.executeMutation(ctx, &catalog.Mutation{ConfirmErasure: &request})
	return err
}

// A failed probe of that endpoint takes endpointProbeTimeout, and stands for endpointProbeInterval.
const (
	endpointProbeTimeout  = 3 * time.Second
	endpointProbeInterval = time.Minute
)

// HasDestroyedVersion reports whether what a selected key held at query.Time may have been destroyed. With voters of an
// earlier release, the answer is true only for a recursive query in a bucket whose versioning is not enabled.
func (c *Client) HasDestroyedVersion(ctx context.Context, query catalog.DestroyedVersionQuery) (bool, error) {
	if _, err := c.GetMap(ctx); err != nil { // The map brings the newest signed configuration.
		return false, err
	}
	if c.credentials.GetConfig().HasCatalogFormat4() || !query.IncludesLaterTimes && c.probeDestroyedVersionEndpoint(ctx, query) {
		isDestroyed, err := queryVoters(ctx, c, catalog.DestroyedVersionEndpoint, &query, findEqualValue)
		return err == nil && *isDestroyed, err
	}
	if !query.IsRecursive {
		return false, nil
	}
	bucket, err := c.GetBucket(ctx, query.Bucket)
	return err == nil && bucket.Versioning != catalog.VersioningEnabled, err
}

// HadFormat4At reports whether the catalog had format 4 at instant.
func (c *Client) HadFormat4At(ctx context.Context, instant time.Time) (bool, error) {
	clusterMap, err := c.GetMap(ctx)
	return err == nil && !clusterMap.Origin.LackedFormat4At(instant), err
}

// probeDestroyedVersionEndpoint is false if the voters answer other queries, but not this one. Those of an earlier release
// send a retryable error. A query that includes later times does not wait for a scan of the audit log.
func (c *Client) probeDestroyedVersionEndpoint(ctx context.Context, query catalog.DestroyedVersionQuery) (isSupported bool) {
	if failedAt := c.endpointProbeFailedAt.Load(); failedAt != nil && time.Since(*failedAt) < endpointProbeInterval {
		return false
	}
	if _, err := c.GetBucket(ctx, query.Bucket); err != nil {
		return true
	}
	probeContext, cancel := context.WithTimeout(ctx, endpointProbeTimeout)
	defer cancel()
	query.IncludesLaterTimes = true
	if _, err := queryVoters(probeContext, c, catalog.DestroyedVersionEndpoint, &query, findEqualValue); err == nil || ctx.Err() != nil {
		return true
	}
	c.endpointProbeFailedAt.Store(new(time.Now()))
	return false
}
