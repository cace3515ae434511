package coset

import (
	"context"

	"github.com/tinmoor/coset/internal/catalog"
)

// CreateBucket creates a bucket, or returns ErrExists. A name has 3 to 63 lower-case letters, digits,
// dots and hyphens.
func (c *Client) CreateBucket(ctx context.Context, name string, options BucketOptions) error {
	if err := catalog.ValidateBucketName(name); err != nil {
		return err
	}
	request := catalog.CreateBucketRequest{Name: name, IsWriteOnce: options.WriteOnce, HasLocks: options.HasLocks}
	return runCatalog(ctx, c, c.cluster.Catalog.CreateBucketWithSettings, request)
}

// DeleteBucket deletes a bucket and aborts its unfinished uploads. It returns ErrNotEmpty if the bucket has
// an object, a kept version or a delete marker.
func (c *Client) DeleteBucket(ctx context.Context, name string) error {
	if err := catalog.ValidateBucketName(name); err != nil {
		return err
	}
	c.knownBuckets.Delete(name)
	return runCatalog(ctx, c, c.cluster.Catalog.DeleteBucket, name)
}

// StatBucket describes a bucket, or returns ErrBucketNotFound.
func (c *Client) StatBucket(ctx context.Context, name string) (BucketInfo, error) {
	if err := catalog.ValidateBucketName(name); err != nil {
		return BucketInfo{}, err
	}
	bucket, err := callCatalog(ctx, c, c.cluster.Catalog.GetBucket, name)
	if err != nil {
		return BucketInfo{}, err
	}
	return newBucketInfo(*bucket), nil
}

// ListBuckets returns the buckets for which the client has a grant, in order of name.
func (c *Client) ListBuckets(ctx context.Context) ([]BucketInfo, error) {
	buckets, err := callCatalog(ctx, c, func(ctx context.Context, _ struct{}) ([]catalog.Bucket, error) {
		return c.cluster.Catalog.ListBuckets(ctx)
	}, struct{}{})
	return convertSlice(buckets, newBucketInfo), err
}

func newBucketInfo(bucket catalog.Bucket) BucketInfo {
	return BucketInfo{
		Name: bucket.Name, CreatedAt: bucket.CreatedAt.ToTime(), WriteOnce: bucket.IsWriteOnce,
		ObjectCount: bucket.ObjectCount, Size: bucket.LogicalBytes,
		Versioning: Versioning(bucket.Versioning), VersionExpiry: bucket.VersionExpiry, KeptCount: bucket.KeptCount, KeptSize: bucket.KeptBytes,
		UploadExpiry: bucket.UploadExpiry, LifecycleDocument: bucket.LifecycleDocument,
		PurgedKeyCount: bucket.PurgedKeyCount, HasUnpinnedRanges: bucket.HasUnpinnedRanges,
		HasLocks: bucket.HasLocks, DefaultRetention: newDefaultRetention(bucket.DefaultRetention),
	}
}

func convertSlice[From, To any](values []From, convert func(From) To) []To {
	converted := make([]To, len(values))
	for index, value := range values {
		converted[index] = convert(value)
	}
	return converted
}
