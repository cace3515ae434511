package coset

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// Put reads data to its end and makes it the current version of key. When it returns nil, the version
// survives the loss of any group plus two servers. After any error but ErrOutcomeUnknown, including an
// error of data, the key is unchanged.
//
// The length need not be known, and memory does not grow with it. Data is kept in memory until the cluster has it, so a
// stream survives what a file does.
func (c *Client) Put(ctx context.Context, bucket, key string, data io.Reader, options PutOptions) (ObjectInfo, error) {
	if err := options.Tags.Validate(); err != nil {
		return ObjectInfo{}, err
	}
	var summary *catalog.VersionSummary
	request := upload.ObjectRequest{Hash: options.Hash, CommitVersion: func(ctx context.Context, request catalog.CommitRequest) (err error) {
		if options.prepareCommit != nil {
			if options.Conditions, options.Tags, err = options.prepareCommit(ctx); err != nil {
				return err
			}
		}
		if options.isAppend && len(options.Tags) == 0 {
			// The write has left the timeout to a nested write of tags.
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeoutCause(ctx, c.engine.Timeout, transfer.ErrTimeout)
			defer cancel()
		}
		summary, err = c.commitVersion(ctx, request, options.Conditions, options.Tags, options.StartedAt)
		return err
	}}
	err := c.runWrite(ctx, writeRequest{
		Bucket: bucket, Binding: segment.Binding{Key: key, Role: segment.RoleObject}, Input: data, SizeHint: options.SizeHint,
		MinDimension: options.rewriteDimension, HasNestedWrite: len(options.Tags) > 0 || options.isAppend,
	}, transfer.Trailer{Metadata: options.Metadata}, options.GetTrailingMetadata, func(ctx context.Context, head writeRequest) error {
		request.WriteRequest = head
		return c.uploader.WriteObject(ctx, request)
	})
	if err != nil {
		return ObjectInfo{}, err
	}
	return newObjectInfo(bucket, key, *summary), nil
}

// commitVersion completes and sends request, which has the key and the segments. startedAt is that of PutOptions.
func (c *Client) commitVersion(ctx context.Context, request catalog.CommitRequest, conditions Conditions, tags Tags, startedAt time.Time) (summary *catalog.VersionSummary, err error) {
	condition, source, err := c.resolveConditions(ctx, conditions)
	if err != nil {
		return nil, err
	}
	if request.Original == nil {
		request.Source = source
	}
	err = c.commitWithTags(ctx, request.Key, &request.Head, tags, conditions, func(ctx context.Context, written *catalog.WrittenSegment) (err error) {
		if request.Condition, request.Tags = condition, written; !startedAt.IsZero() {
			request.WriteDuration = time.Since(startedAt)
		}
		summary, err = c.cluster.Catalog.Commit(ctx, request)
		return err
	})
	return summary, err
}

// resolveConditions returns the condition and the source of a commit, as far as the catalog's format has them.
func (c *Client) resolveConditions(ctx context.Context, conditions Conditions) (catalog.Condition, *catalog.CopySource, error) {
	condition := conditions.toCatalog()
	source, err := c.makeCopySource(ctx, conditions)
	if source != nil && conditions.KeepsTags {
		condition.IsAppend = true
		condition.SourceTags = conditions.CopiedFrom.TagsID
	}
	return condition, source, err
}

func (c Conditions) toCatalog() catalog.Condition {
	return catalog.Condition{
		IfMatch: toOptionalTag(c.IfMatch), IfNoneMatch: c.IfNoneMatch, IfNotPurged: c.IfNotPurged, IsRewrite: c.rewriteDimension > 0,
		IgnoresPurgesUntil: max(0, clampTimestamp(c.IgnoresPurgesUntil)),
		MayStartMove:       c.MayStartMove, KeepsContents: c.KeepsContents, WriterSession: c.WriterSession, SourceTags: c.sourceTags, Lock: c.Lock.toCatalog(),
		IsAppend: c.isAppend, FileTime: c.fileTime,
	}
}

func toOptionalTag[ID VersionID | UploadID](id ID) *catalog.Tag {
	if id == (ID{}) {
		return nil
	}
	tag := catalog.Tag(id)
	return &tag
}

// writeRequest is for the methods whose parameter upload hides the package.
type writeRequest = upload.WriteRequest

func (c *Client) writeSegment(ctx context.Context, request writeRequest, trailer transfer.Trailer) error {
	return c.runWrite(ctx, request, trailer, nil, c.uploader.WriteSegment)
}

// runWrite checks a write before it sends any share, and calls write with a request that seals trailer and the trailing metadata.
func (c *Client) runWrite(
	ctx context.Context, request writeRequest, trailer transfer.Trailer, getTrailingMetadata func() Metadata, write func(context.Context, writeRequest) error,
) error {
	if _, err := mergeMetadata(trailer.Metadata, nil); err != nil {
		return err
	}
	if err := c.checkWritable(ctx, &request); err != nil {
		return err
	}
	request.GetTrailer = sync.OnceValues(func() (_ transfer.Trailer, err error) {
		if getTrailingMetadata != nil {
			trailer.Metadata, err = mergeMetadata(trailer.Metadata, getTrailingMetadata())
		}
		return trailer, err
	})
	err := c.runUnderGrant(ctx, request, write)
	if request.Binding.Role == segment.RoleObject {
		// The next read would prefetch the old version in vain.
		c.versions.Remove(request.Bucket, request.Binding.Key)
	}
	if errors.Is(err, ErrBucketNotFound) {
		c.knownBuckets.Delete(request.Bucket)
	}
	return err
}

// checkWritable refuses early what the servers and the commit would refuse after the upload. It sets the request's Scope.
func (c *Client) checkWritable(ctx context.Context, request *writeRequest) (err error) {
	bucket, key := request.Bucket, request.Binding.Key
	if err := validateName(bucket, key); err != nil {
		return err
	}
	if request.Scope, err = c.findWriteScope(ctx, bucket, key); err != nil {
		return err
	}
	c.cluster.Catalog.PrepareMutation()
	c.cluster.DialPlacement(c.cluster.GuessPlacement(bucket, key), c.cluster.Credentials.GetConfig().Shape.GetAllShares())
	if _, isKnown := c.knownBuckets.Load(bucket); isKnown {
		return nil
	}
	if err := runCatalog(ctx, c, c.cluster.Catalog.CheckBucketExists, bucket); err != nil {
		return err
	}
	c.knownBuckets.Store(bucket, nil)
	return nil
}
