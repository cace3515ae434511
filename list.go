package coset

import (
	"context"
	"iter"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
)

// Stat describes the current version of key, from the catalog and without verification.
func (c *Client) Stat(ctx context.Context, bucket, key string) (ObjectInfo, error) {
	return c.StatVersion(ctx, bucket, key, VersionID{})
}

// StatVersion is Stat for a current or kept version. The zero ID selects the current one.
func (c *Client) StatVersion(ctx context.Context, bucket, key string, id VersionID) (ObjectInfo, error) {
	request := catalog.LookupRequest{Bucket: bucket, Key: key, Version: toVersionSelector(id), Purpose: catalog.LookupForSummary}
	version, err := c.lookUpVersion(ctx, request)
	if err != nil {
		return ObjectInfo{}, err
	}
	return newObjectInfo(bucket, key, version.GetSelectedSummary()), nil
}

func (c *Client) lookUpVersion(ctx context.Context, request catalog.LookupRequest) (*catalog.Version, error) {
	if err := validateName(request.Bucket, request.Key); err != nil {
		return nil, err
	}
	return callCatalog(ctx, c, c.cluster.Catalog.LookupVersion, request)
}

func newObjectInfo(bucket, key string, summary catalog.VersionSummary) ObjectInfo {
	return ObjectInfo{
		Bucket: bucket, Key: key, Version: summary.ID, Size: summary.Size, ModifiedAt: summary.ModifiedAt.ToTime(), PartCount: summary.PartCount,
		Versioned: summary.IsVersioned, DeleteMarker: summary.IsDeleteMarker, WriteDuration: summary.WriteDuration,
		HasAmbiguousDate: summary.HasAmbiguousDate, OtherVersionUntil: summary.OtherVersionUntil, HasPredecessor: summary.HasPredecessor,
		WriterSession: summary.WriterSession, TagsID: summary.TagsID, Lock: newLock(summary.Lock), FileTime: decodeFileTime(summary.FileTime),
	}
}

func (o ListOptions) toCatalog(bucket string) (catalog.ListRequest, error) {
	request := catalog.ListRequest{Bucket: bucket, Prefix: o.Prefix, Delimiter: o.Delimiter, StartAfter: o.StartAfter, Limit: o.Limit}
	return request, validatePage(bucket, o.Limit, o.Prefix, o.Delimiter, o.StartAfter)
}

// List returns one page of the keys of bucket. It omits a withdrawn version like any purged one, so a page may be short, but is empty only at the end.
func (c *Client) List(ctx context.Context, bucket string, options ListOptions) (ListPage, error) {
	request, err := options.toCatalog(bucket)
	if err != nil {
		return ListPage{}, err
	}
	var response *catalog.ListResponse
	for ; response == nil || response.IsTruncated && len(response.Objects)+len(response.CommonPrefixes) == 0; request.StartAfter = response.NextStartAfter {
		if response, err = callCatalog(ctx, c, c.cluster.Catalog.List, request); err != nil {
			return ListPage{}, err
		}
		if err := c.omitWithdrawn(ctx, bucket, response); err != nil {
			return ListPage{}, err
		}
	}
	objects := convertSlice(response.Objects, func(object catalog.ListedObject) ObjectInfo {
		return newObjectInfo(bucket, object.Key, object.VersionSummary)
	})
	return ListPage{Objects: objects, Prefixes: response.CommonPrefixes, Truncated: response.IsTruncated, NextStartAfter: response.NextStartAfter}, nil
}

// omitWithdrawn removes from page the withdrawn versions that the catalog has left in it, and the common prefixes that have no others.
func (c *Client) omitWithdrawn(ctx context.Context, bucket string, page *catalog.ListResponse) error {
	page.Objects = slices.DeleteFunc(page.Objects, func(object catalog.ListedObject) bool { return !object.Lock.Permits(objectlock.UseInListing, false) })
	var prefixes []string
	for _, prefix := range page.CommonPrefixes {
		if slices.Contains(page.UnverifiedPrefixes, prefix) {
			contents, err := c.List(ctx, bucket, ListOptions{Prefix: prefix, Limit: 1})
			if err != nil {
				return err
			}
			if len(contents.Objects) == 0 {
				continue
			}
		}
		prefixes = append(prefixes, prefix)
	}
	page.CommonPrefixes = prefixes
	return nil
}

// ListAll iterates over the objects whose key starts with prefix, in byte order, one page in memory
// at a time. An error ends the iteration.
func (c *Client) ListAll(ctx context.Context, bucket, prefix string) iter.Seq2[ObjectInfo, error] {
	return func(yield func(ObjectInfo, error) bool) {
		for page := (ListPage{Truncated: true}); page.Truncated; {
			var err error
			if page, err = c.List(ctx, bucket, ListOptions{Prefix: prefix, StartAfter: page.NextStartAfter}); err != nil {
				yield(ObjectInfo{}, err)
				return
			}
			for _, object := range page.Objects {
				if !yield(object, nil) {
					return
				}
			}
		}
	}
}
