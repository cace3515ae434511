package coset

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// rewriteConcurrency is the number of parts that Rewrite transfers at a time.
const rewriteConcurrency = 4

// RewriteOptions configures Rewrite.
type RewriteOptions struct {
	// Version, unless zero, selects a current or kept version.
	Version VersionID
	// ReducedOnly leaves a version alone unless it has a segment below the full dimension.
	ReducedOnly bool
}

// Rewrite encodes a version of key again, with new keys and randomness, and reports whether it did. The new version keeps
// the contents, parts, metadata, tags, modification time and position in the history, and counts for the same lab's quota. Its ID is new.
// The old shares are erased after the cluster's retention, unless a copy uses them, so an earlier backup of the catalog no longer covers the file.
//
// It needs the read and write grants, and in a write-once or versioned bucket the admin grant, because the old version
// is not kept. It returns ErrLocked for a locked version, and ErrPrecondition or ErrNotFound if it is destroyed meanwhile. It returns ErrUnavailable while
// the cluster can only write at a lower dimension, or too few servers are up to verify a version without signatures.
func (c *Client) Rewrite(ctx context.Context, bucket, key string, options RewriteOptions) (info ObjectInfo, isRewritten bool, err error) {
	object, err := c.OpenVersion(ctx, bucket, key, LookupOptions{Version: options.Version, MetadataOnly: options.ReducedOnly})
	if err != nil {
		return ObjectInfo{}, false, err
	}
	defer object.Close()
	dimensions, err := object.version.ListDimensions(ctx)
	if err != nil {
		return ObjectInfo{}, false, err
	}
	conditions := Conditions{IfMatch: object.record.ID, rewriteDimension: slices.Max(dimensions)}
	if options.ReducedOnly {
		if conditions.rewriteDimension = c.cluster.Credentials.GetConfig().Dimension; slices.Min(dimensions) == conditions.rewriteDimension {
			return c.rewriteReducedTags(ctx, object, conditions.rewriteDimension)
		}
		// The audit log records a read only for the versions that are read.
		if object, err = c.OpenVersion(ctx, bucket, key, LookupOptions{Version: conditions.IfMatch}); err != nil {
			return ObjectInfo{}, false, err
		}
		defer object.Close()
	}
	// The catalog's clock decides. This one only saves the transfer.
	if lock := object.record.Lock; lock.IsActive(objectlock.NewTime(time.Now())) {
		return ObjectInfo{}, false, objectlock.NewLockedError("a rewrite", key, object.record.ID, lock)
	}
	if err := c.checkRewritable(ctx, bucket, key); err != nil {
		return ObjectInfo{}, false, err
	}
	tags, err := object.ReadTags(ctx)
	if conditions.sourceTags = object.info.TagsID; err == nil {
		info, err = c.encodeAgain(ctx, object, bucket, key, nil, tags, conditions)
	}
	return info, err == nil, err
}

// rewriteReducedTags is Rewrite for a version whose other segments have the full dimension. It keeps the version's ID.
func (c *Client) rewriteReducedTags(ctx context.Context, object *Object, dimension int) (info ObjectInfo, isRewritten bool, err error) {
	info, record := object.info, object.record
	if record.Tags == nil || record.Tags.Descriptor.Dimension == dimension {
		return info, false, nil
	}
	tags, err := object.ReadTags(ctx)
	if err == nil {
		request := catalog.SetTagsRequest{Bucket: info.Bucket, Key: info.Key, Version: record.ID, IfTags: &record.TagsID}
		request.MayBeKept = c.cluster.Credentials.GetSelf().CanWrite(info.Bucket)
		info.TagsID, err = c.storeTags(ctx, request, tags, dimension)
	}
	return info, err == nil, err
}

// encodeAgain stores the contents of source under key, with its own metadata if that is nil. It signs what it reads, so it uses nothing
// that an unverified read has left in the cache.
func (c *Client) encodeAgain(ctx context.Context, source *Object, bucket, key string, metadata Metadata, tags Tags, conditions Conditions) (info ObjectInfo, err error) {
	// source keeps the version pinned.
	object := &Object{PinnedVersion: &PinnedVersion{client: c, ctx: ctx, info: source.info, record: source.record}}
	if object.version, err = source.version.Reopen(); err != nil {
		return ObjectInfo{}, err
	}
	if object.parts, err = object.version.ListParts(ctx); err == nil && metadata == nil {
		metadata, err = object.ReadMetadata(ctx)
	}
	if err != nil {
		return ObjectInfo{}, err
	}
	if len(object.parts) > 0 {
		info, err = c.rewriteParts(ctx, object, bucket, key, metadata, tags, conditions)
		if catalog.IsDegradedSourcesError(err) && errors.Is(err, ErrUnavailable) {
			// Servers were lost during the transfer. New parts avoid them.
			return c.rewriteParts(ctx, object, bucket, key, metadata, tags, conditions)
		}
		return info, err
	}
	err = object.useRange(ctx, 0, object.info.Size, func(data io.Reader) (err error) {
		info, err = c.Put(ctx, bucket, key, data, PutOptions{Conditions: conditions, Metadata: metadata, Tags: tags, SizeHint: object.info.Size})
		return err
	})
	return info, err
}

// checkRewritable refuses before the transfer what the commit would refuse.
func (c *Client) checkRewritable(ctx context.Context, bucket, key string) error {
	if err := c.checkWritable(ctx, &writeRequest{Bucket: bucket, Binding: segment.Binding{Key: key}}); err != nil {
		return err
	}
	if !c.cluster.Credentials.GetSelf().CanAdminister(bucket) {
		info, err := c.StatBucket(ctx, bucket)
		if err != nil {
			return err
		}
		if info.WriteOnce || info.Versioning != Unversioned {
			c.cluster.Catalog.ReportDenial(ctx, catalog.Access{Action: catalog.AuditRewrite, Bucket: bucket, Key: key})
		}
		if info.WriteOnce {
			return errcode.New(errcode.WriteOnce, "bucket %q is write-once; a rewrite needs its admin grant", bucket)
		} else if info.Versioning != Unversioned {
			return errcode.New(errcode.Permission, "bucket %q is versioned; a rewrite needs its admin grant", bucket)
		}
	}
	return nil
}

func (o *Object) useRange(ctx context.Context, offset, length int64, use func(io.Reader) error) error {
	reader, err := o.NewRangeReader(ctx, offset, length)
	if err != nil {
		return err
	}
	defer reader.Close()
	return use(reader)
}

// rewriteParts keeps the parts as they are, because S3 checksums and requests by part number depend on them.
func (c *Client) rewriteParts(ctx context.Context, object *Object, bucket, key string, metadata Metadata, tags Tags, conditions Conditions) (ObjectInfo, error) {
	upload, err := c.CreateUpload(ctx, bucket, key, metadata)
	if err != nil {
		return ObjectInfo{}, err
	}
	if err := c.recordPartSource(ctx, upload, conditions); err != nil {
		_ = c.AbortUpload(context.WithoutCancel(ctx), upload) // If this fails, the upload expires.
		return ObjectInfo{}, err
	}
	transfers, transferContext := errgroup.WithContext(ctx)
	transfers.SetLimit(rewriteConcurrency)
	parts, nextOffset := object.ListParts(), int64(0)
	for index, part := range parts {
		offset := nextOffset
		nextOffset += part.Size
		transfers.Go(func() error {
			source, err := c.openPart(transferContext, part)
			if err != nil {
				return err
			}
			trailer, err := source.ReadTrailer(transferContext)
			if err != nil {
				return err
			}
			options := PartOptions{Metadata: trailer.Metadata, SizeHint: part.Size, minDimension: conditions.rewriteDimension}
			return object.useRange(transferContext, offset, part.Size, func(data io.Reader) (err error) {
				parts[index], err = c.PutPart(transferContext, upload, part.Number, data, options)
				return err
			})
		})
	}
	var info ObjectInfo
	if err = transfers.Wait(); err == nil {
		info, err = c.CompleteUpload(ctx, upload, parts, CompleteOptions{Conditions: conditions, tags: tags})
	} else if errors.Is(err, ErrOutcomeUnknown) {
		err = errcode.New(errcode.Unavailable, "the key is unchanged, because a part failed: %v", err)
	}
	if err != nil {
		// If this fails, the upload expires.
		_ = c.AbortUpload(context.WithoutCancel(ctx), upload)
	}
	return info, err
}

// ListReduced is ListAll for the objects that have a segment below the full dimension, because they were written while a zone,
// or several servers of a group, took no shares. They need fewer servers to rebuild, and more space,
// until Rewrite encodes them again.
func (c *Client) ListReduced(ctx context.Context, bucket, prefix string) iter.Seq2[ObjectInfo, error] {
	return func(yield func(ObjectInfo, error) bool) {
		request := catalog.ListRequest{Bucket: bucket, Prefix: prefix}
		for err := validatePage(bucket, 0, prefix); ; {
			var page *catalog.ListResponse
			if err == nil {
				page, err = callCatalog(ctx, c, c.cluster.Catalog.ListReduced, request)
			}
			if err == nil {
				err = c.omitWithdrawn(ctx, bucket, page)
			}
			if err != nil {
				yield(ObjectInfo{}, err)
				return
			}
			for _, object := range page.Objects {
				if !yield(newObjectInfo(bucket, object.Key, object.VersionSummary), nil) {
					return
				}
			}
			if request.StartAfter = page.NextStartAfter; !page.IsTruncated {
				return
			}
		}
	}
}

// finishWrite takes the result of a put, copy or completion. If servers were lost between the commit and its reply, the version is
// visible and can no longer be refused. The write then rewrites it at the dimension that remains, or else waits for its repair.
func (c *Client) finishWrite(ctx context.Context, bucket, key string, conditions Conditions, summary *catalog.VersionSummary, err error) (ObjectInfo, error) {
	if err == nil {
		return newObjectInfo(bucket, key, *summary), nil
	}
	commit := catalogclient.GetDegradedCommit(err)
	if commit == nil {
		return ObjectInfo{}, err
	}
	// A write under a prefix grant may be allowed to read. A rewrite must not lower the dimension, nor repeat without a bound.
	mayRead := c.CanRead(bucket) || !c.cluster.Credentials.GetSelf().CanWrite(bucket)
	if mayRead && conditions.rewriteDimension == 0 {
		info, err := c.rewriteDegradedCommit(ctx, bucket, key, commit)
		if err == nil || errors.Is(err, ErrOutcomeUnknown) {
			return info, err
		}
	}
	return c.waitForRepair(ctx, bucket, key, commit)
}

func (c *Client) rewriteDegradedCommit(ctx context.Context, bucket, key string, commit *catalogclient.DegradedCommitError) (ObjectInfo, error) {
	object, err := c.OpenVersion(ctx, bucket, key, LookupOptions{Version: commit.Version.ID})
	if err != nil {
		return ObjectInfo{}, err
	}
	defer object.Close()
	tags, err := object.ReadTags(ctx)
	if err != nil {
		return ObjectInfo{}, err
	}
	return c.encodeAgain(ctx, object, bucket, key, nil, tags, c.makeReplacementConditions(commit, object.info.TagsID))
}

// makeReplacementConditions takes the ID of the tags that the replacement has.
func (c *Client) makeReplacementConditions(commit *catalogclient.DegradedCommitError, tagsID TagsID) Conditions {
	minDimension := slices.Min(c.cluster.Credentials.GetConfig().ListWriteDimensions())
	return Conditions{IfMatch: commit.Version.ID, rewriteDimension: minDimension, sourceTags: tagsID, replacedCommit: commit}
}

func (c *Client) waitForRepair(ctx context.Context, bucket, key string, commit *catalogclient.DegradedCommitError) (ObjectInfo, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.engine.Timeout, transfer.ErrTimeout)
	defer cancel()
	if err := commit.WaitForRepair(ctx); err != nil {
		return ObjectInfo{}, err
	}
	return newObjectInfo(bucket, key, commit.Version), nil
}
