package catalog

import (
	"cmp"
	"context"

	"github.com/tinmoor/coset/internal/transport"
)

// DestroyedVersionEndpoint tells whether a version that was current at some time has been destroyed.
var DestroyedVersionEndpoint = newEndpoint[DestroyedVersionQuery, bool](0x258, transport.Interactive)

// DestroyedVersionQuery selects Key and, with IsRecursive, every key under the directory Key, which may be empty.
type DestroyedVersionQuery struct {
	Bucket      string
	Key         string
	IsRecursive bool
	Time        Timestamp
	// IncludesLaterTimes also selects every time after Time.
	IncludesLaterTimes bool `cbor:",omitempty"`
}

// Validate returns errcode.ErrInvalid unless the query is within the limits.
func (q *DestroyedVersionQuery) Validate() error {
	return cmp.Or(ValidateBucketName(q.Bucket), checkRange("key length", len(q.Key), 0, MaxKeyLength))
}

// HasDestroyedVersion reports whether what a selected key held at query.Time may have been destroyed. The catalog records that
// from format 4 on. Before it, the answer is true only for a recursive query in a bucket whose versioning is not enabled.
func (c *Client) HasDestroyedVersion(ctx context.Context, query DestroyedVersionQuery) (bool, error) {
	if _, err := c.GetMap(ctx); err != nil { // The map brings the newest signed configuration.
		return false, err
	}
	if c.credentials.GetConfig().HasCatalogFormat4() {
		isDestroyed, err := queryVoters(ctx, c, DestroyedVersionEndpoint, &query, findEqualValue)
		return err == nil && *isDestroyed, err
	}
	if !query.IsRecursive {
		return false, nil
	}
	bucket, err := c.GetBucket(ctx, query.Bucket)
	return err == nil && bucket.Versioning != VersioningEnabled, err
}
