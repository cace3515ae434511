package coset

import (
	"context"
	"errors"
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
	// ExpiryRules replaces the bucket's, with at most 100. They also apply to the versions that exist already, and need catalog format 5.
	ExpiryRules *[]ExpiryRule
	// LifecycleDocument is the S3 configuration from which a gateway derived the expiries: at most 2 KiB, or 64 KiB with an ExpiryRule.
	// A change of any expiry replaces it.
	LifecycleDocument string
	// CORS replaces the rules that gateways apply to requests from web pages: at most 100, of 64 KiB together.
	CORS *[]CORSRule
	// HasUnpinnedRanges makes gateways serve every range, also one that may continue a read of another version.
	HasUnpinnedRanges *bool
	// DefaultRetention applies to the versions that are written from now on. Even a zero one needs versioning, and sets BucketInfo.HasLocks.
	DefaultRetention *DefaultRetention
}

// ExpiryRule deletes each key that starts with Prefix once its version has been current for Age, also in a write-once bucket.
// A versioned bucket keeps the version. The delete is late by up to Age/24, or an hour if that is less, and by the catalog's outages.
type ExpiryRule struct {
	Prefix string
	Age    time.Duration
}

func (r ExpiryRule) toCatalog() catalog.ExpiryRule {
	return catalog.ExpiryRule{Prefix: r.Prefix, Age: r.Age}
}

// Lifecycle holds all expiries of a bucket, as BucketSettings has set them.
type Lifecycle struct {
	VersionExpiry, UploadExpiry time.Duration
	ExpiryRules                 []ExpiryRule
	Document                    string
}

// GetLifecycle needs any grant on the bucket.
func (c *Client) GetLifecycle(ctx context.Context, name string) (Lifecycle, error) {
	bucket, err := callCatalog(ctx, c, c.cluster.Catalog.GetBucket, name)
	if err != nil {
		return Lifecycle{}, err
	}
	stored := &catalog.ExpiryRules{Document: bucket.LifecycleDocument}
	if bucket.HasExpiryRules {
		if stored, err = callCatalog(ctx, c, c.cluster.Catalog.GetExpiryRules, name); err != nil {
			return Lifecycle{}, err
		}
	}
	rules := convertSlice(stored.Rules, func(rule catalog.ExpiryRule) ExpiryRule { return ExpiryRule{rule.Prefix, rule.Age} })
	return Lifecycle{bucket.VersionExpiry, bucket.UploadExpiry, rules, stored.Document}, nil
}

// UpdateExpiryRules replaces the bucket's rules by what update makes of them, and returns those. It calls update again after a concurrent
// change, so none is lost. It needs the bucket's admin grant.
func (c *Client) UpdateExpiryRules(ctx context.Context, name string, update func([]ExpiryRule) ([]ExpiryRule, error)) (rules []ExpiryRule, err error) {
	err = c.retryOnConflict(ctx, "the expiry rules", func() (hasConflict bool, err error) {
		stored, err := c.GetLifecycle(ctx, name)
		if err != nil {
			return false, err
		}
		request := catalog.ConfigureBucketRequest{Name: name, IfExpiryRules: &catalog.ExpiryRules{Rules: convertSlice(stored.ExpiryRules, ExpiryRule.toCatalog)}}
		if rules, err = update(stored.ExpiryRules); err != nil {
			return false, err
		}
		request.ExpiryRules = new(convertSlice(rules, ExpiryRule.toCatalog))
		err = runCatalog(ctx, c, c.cluster.Catalog.ConfigureBucket, request)
		return errors.Is(err, ErrPrecondition), err
	})
	if err != nil {
		return nil, err
	}
	return rules, nil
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
	if request.KeepsExpiryRules = settings.ExpiryRules == nil; !request.KeepsExpiryRules {
		request.ExpiryRules = new(convertSlice(*settings.ExpiryRules, ExpiryRule.toCatalog))
	}
	if settings.CORS != nil {
		rules := convertSlice(*settings.CORS, func(rule CORSRule) catalog.CORSRule { return catalog.CORSRule(rule) })
		request.CORS = &catalog.CORSConfiguration{Rules: rules}
	}
	return runCatalog(ctx, c, c.cluster.Catalog.ConfigureBucket, request)
}

// GetBucketCORS returns the CORS rules of a bucket. Any grant on it suffices, also one for a prefix.
func (c *Client) GetBucketCORS(ctx context.Context, name string) ([]CORSRule, error) {
	if err := catalog.ValidateBucketName(name); err != nil {
		return nil, err
	}
	// Only the catalog knows the lab's prefix grants. A gateway calls this for unsigned requests, which a voter of release 0.5.0
	// would record as the lab's denials.
	self := c.cluster.Credentials.GetSelf()
	if grantErr := self.RequireGrant(self.CanList(name) || self.CanWrite(name), "read or write", name); grantErr != nil {
		err := runCatalog(ctx, c, c.cluster.Catalog.RequireFormat6, "a recipient's read of CORS rules")
		if errors.Is(err, ErrPrecondition) {
			return nil, grantErr
		} else if err != nil {
			return nil, err
		}
	}
	configuration, err := callCatalog(ctx, c, c.cluster.Catalog.GetCORS, name)
	if err != nil {
		return nil, err
	}
	return convertSlice(configuration.Rules, func(rule catalog.CORSRule) CORSRule { return CORSRule(rule) }), nil
}
