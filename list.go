package coset

import (
	"context"
	"iter"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// Stat describes the current version of key, on the word of the catalog alone.
func (c *Client) Stat(ctx context.Context, bucket, key string) (ObjectInfo, error) {
	version, err := c.lookUpVersion(ctx, bucket, key, catalog.PartSelection{IsPartial: true})
	if err != nil {
		return ObjectInfo{}, err
	}
	return newObjectInfo(bucket, key, version.VersionSummary), nil
}

func (c *Client) lookUpVersion(ctx context.Context, bucket, key string, parts catalog.PartSelection) (*catalog.Version, error) {
	if err := validateName(bucket, key); err != nil {
		return nil, err
	}
	return callCatalog(ctx, c, func(ctx context.Context, key string) (*catalog.Version, error) {
		return c.engine.Catalog.LookupParts(ctx, bucket, key, parts)
	}, key)
}

func newObjectInfo(bucket, key string, summary catalog.VersionSummary) ObjectInfo {
	return ObjectInfo{Bucket: bucket, Key: key, Version: summary.ID, Size: summary.Size, ModifiedAt: summary.ModifiedAt.ToTime(), PartCount: summary.PartCount}
}

// List returns one page of the keys of bucket.
func (c *Client) List(ctx context.Context, bucket string, options ListOptions) (ListPage, error) {
	if err := validatePage(bucket, options.Limit, options.Prefix, options.Delimiter, options.StartAfter); err != nil {
		return ListPage{}, err
	}
	response, err := callCatalog(ctx, c, c.engine.Catalog.List, catalog.ListRequest{
		Bucket: bucket, Prefix: options.Prefix, Delimiter: options.Delimiter, StartAfter: options.StartAfter, Limit: options.Limit,
	})
	if err != nil {
		return ListPage{}, err
	}
	objects := convertSlice(response.Objects, func(object catalog.ListedObject) ObjectInfo {
		return newObjectInfo(bucket, object.Key, object.VersionSummary)
	})
	return ListPage{Objects: objects, Prefixes: response.CommonPrefixes, Truncated: response.IsTruncated, NextStartAfter: response.NextStartAfter}, nil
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

// Delete deletes key, or returns ErrNotFound. Open Objects keep their version; see Object.
func (c *Client) Delete(ctx context.Context, bucket, key string) error {
	results, err := c.DeleteObjects(ctx, bucket, []Deletion{{Key: key}})
	if err != nil {
		return err
	}
	return results[0]
}

// DeleteObjects deletes up to MaxPageSize keys in one atomic step. It returns one result per deletion:
// nil, ErrNotFound, ErrPrecondition or, for a malformed key, ErrInvalid.
func (c *Client) DeleteObjects(ctx context.Context, bucket string, deletions []Deletion) ([]error, error) {
	if err := validatePage(bucket, len(deletions)); err != nil {
		return nil, err
	}
	request := catalog.DeleteRequest{Bucket: bucket}
	results := convertSlice(deletions, func(deletion Deletion) error {
		err := catalog.ValidateKey(deletion.Key)
		if err == nil {
			c.versions.Remove(bucket, deletion.Key)
			request.Targets = append(request.Targets, catalog.DeleteTarget{Key: deletion.Key, IfMatch: toOptionalTag(deletion.IfMatch)})
		}
		return err
	})
	if !slices.Contains(results, nil) {
		return results, nil
	}
	outcomes, err := callCatalog(ctx, c, c.engine.Catalog.Delete, request)
	if err != nil {
		return nil, err
	}
	for index, deletion := range deletions {
		if results[index] != nil {
			continue
		}
		switch outcomes[0] {
		case catalog.DeleteKeyNotFound:
			results[index] = catalog.NewLookupError(errcode.NotFound, bucket, deletion.Key)
		case catalog.DeletePreconditionFailed:
			results[index] = errcode.New(errcode.Precondition, "the current version of key %q is not %s", deletion.Key, deletion.IfMatch)
		}
		outcomes = outcomes[1:]
	}
	return results, nil
}
