package coset

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// BucketSettings holds the changes of ConfigureBucket. A nil field changes nothing.
type BucketSettings struct {
	// Versioning is VersioningEnabled or VersioningSuspended.
	Versioning *Versioning
	// VersionExpiry is the time for which a version is kept after it was overwritten or deleted, or 0 for no limit.
	// It also applies to the versions that are kept already.
	VersionExpiry *time.Duration
	// UploadExpiry aborts the multipart uploads that start from now on at that age, if it is below the cluster's. 0 removes it.
	UploadExpiry *time.Duration
	// LifecycleDocument is the S3 configuration from which a gateway derived the expiries, at most 2 KiB. A change of either replaces it.
	LifecycleDocument string
	// CORS replaces the rules that gateways apply to requests from web pages: at most 100, of 64 KiB together.
	CORS *[]CORSRule
	// HasUnpinnedRanges makes gateways serve every range, also one that may continue a read of another version.
	HasUnpinnedRanges *bool
	// DefaultRetention applies to the versions that are written from now on. Even a zero one needs versioning, and sets BucketInfo.HasLocks.
	DefaultRetention *DefaultRetention
}

// CORSRule is one rule of S3's PutBucketCors. An origin or an allowed header may contain one *.
type CORSRule struct {
	ID             string
	AllowedOrigins []string
	AllowedMethods []string
	AllowedHeaders []string
	ExposeHeaders  []string
	MaxAgeSeconds  *int
}

// ConfigureBucket changes settings atomically. It needs the bucket's admin grant.
func (c *Client) ConfigureBucket(ctx context.Context, name string, settings BucketSettings) error {
	request := catalog.ConfigureBucketRequest{
		Name: name, Versioning: (*catalog.Versioning)(settings.Versioning), VersionExpiry: settings.VersionExpiry,
		UploadExpiry: settings.UploadExpiry, LifecycleDocument: settings.LifecycleDocument, HasUnpinnedRanges: settings.HasUnpinnedRanges,
	}
	if settings.DefaultRetention != nil {
		request.DefaultRetention = new(settings.DefaultRetention.toCatalog())
	}
	if settings.CORS != nil {
		rules := convertSlice(*settings.CORS, func(rule CORSRule) catalog.CORSRule { return catalog.CORSRule(rule) })
		request.CORS = &catalog.CORSConfiguration{Rules: rules}
	}
	return runCatalog(ctx, c, c.cluster.Catalog.ConfigureBucket, request)
}

// GetBucketCORS returns the CORS rules of a bucket.
func (c *Client) GetBucketCORS(ctx context.Context, name string) ([]CORSRule, error) {
	if err := catalog.ValidateBucketName(name); err != nil {
		return nil, err
	}
	// A gateway calls this for unsigned requests, which must not appear in the audit log as the lab's denials.
	self := c.cluster.Credentials.GetSelf()
	if err := self.RequireGrant(self.CanList(name) || self.CanWrite(name), "read or write", name); err != nil {
		return nil, err
	}
	configuration, err := callCatalog(ctx, c, c.cluster.Catalog.GetCORS, name)
	if err != nil {
		return nil, err
	}
	return convertSlice(configuration.Rules, func(rule catalog.CORSRule) CORSRule { return CORSRule(rule) }), nil
}
