package catalog

import (
	"cmp"
	"context"
	"time"

	"github.com/tinmoor/coset/internal/transport"
)

// DestroyedVersionEndpoint tells whether a version that was current at some time has been destroyed.
var DestroyedVersionEndpoint = newEndpoint[DestroyedVersionQuery, bool](0x258, transport.Interactive)

// A failed probe of that endpoint takes endpointProbeTimeout, and stands for endpointProbeInterval.
const (
	endpointProbeTimeout  = 3 * time.Second
	endpointProbeInterval = time.Minute
)

// DestroyedVersionQuery selects Key and, with IsRecursive, every key under the directory Key, which may be empty.
type DestroyedVersionQuery struct {
	Bucket      string
	Key         string
	IsRecursive bool
	Time        Timestamp
	// IncludesLaterTimes also selects every time after Time.
	IncludesLaterTimes bool `cbor:",omitempty"`
	// EndTime, if set, also selects the times after Time and before EndTime.
	EndTime Timestamp `cbor:",omitempty"`
}

// Validate returns errcode.ErrInvalid unless the query is within the limits.
func (q *DestroyedVersionQuery) Validate() error {
	return cmp.Or(ValidateBucketName(q.Bucket), checkRange("key length", len(q.Key), 0, MaxKeyLength))
}

// HasDestroyedVersion reports whether what a selected key held at query.Time may have been destroyed. With voters of an
// earlier release, the answer is true only for a recursive query in a bucket whose versioning is not enabled.
func (c *Client) HasDestroyedVersion(ctx context.Context, query DestroyedVersionQuery) (bool, error) {
	if _, err := c.GetMap(ctx); err != nil { // The map brings the newest signed configuration.
		return false, err
	}
	if c.credentials.GetConfig().HasCatalogFormat4() || !query.IncludesLaterTimes && c.probeDestroyedVersionEndpoint(ctx, query) {
		isDestroyed, err := queryVoters(ctx, c, DestroyedVersionEndpoint, &query, findEqualValue)
		return err == nil && *isDestroyed, err
	}
	if !query.IsRecursive {
		return false, nil
	}
	bucket, err := c.GetBucket(ctx, query.Bucket)
	return err == nil && bucket.Versioning != VersioningEnabled, err
}

// HadFormat4At reports whether the catalog had format 4 at instant.
func (c *Client) HadFormat4At(ctx context.Context, instant time.Time) (bool, error) {
	clusterMap, err := c.GetMap(ctx)
	return err == nil && !clusterMap.Origin.LackedFormat4At(instant), err
}

// probeDestroyedVersionEndpoint is false if the voters answer other queries, but not this one. Those of an earlier release
// send a retryable error. A query that includes later times does not wait for a scan of the audit log.
func (c *Client) probeDestroyedVersionEndpoint(ctx context.Context, query DestroyedVersionQuery) (isSupported bool) {
	if failedAt := c.endpointProbeFailedAt.Load(); failedAt != nil && time.Since(*failedAt) < endpointProbeInterval {
		return false
	}
	if _, err := c.GetBucket(ctx, query.Bucket); err != nil {
		return true
	}
	probeContext, cancel := context.WithTimeout(ctx, endpointProbeTimeout)
	defer cancel()
	query.IncludesLaterTimes = true
	if _, err := queryVoters(probeContext, c, DestroyedVersionEndpoint, &query, findEqualValue); err == nil || ctx.Err() != nil {
		return true
	}
	c.endpointProbeFailedAt.Store(new(time.Now()))
	return false
}
