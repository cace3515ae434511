package coset

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/upload"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/wait"
)

// Put reads data to its end and makes it the current version of key. When it returns nil, the version
// survives the loss of any group plus two servers. After any error but ErrOutcomeUnknown, including an
// error of data, the key is unchanged.
//
// The length need not be known, and memory does not grow with it. Data is kept in memory until the cluster has it, so a
// stream survives what a file does. If servers that have stored its start are lost before its end, Put writes it again: from data
// if that can seek, or else from the cluster, which needs the read grant. Otherwise it waits for their repair until the timeout.
// If they are lost just after the commit, it rewrites the version likewise, in any bucket, and returns the second ID.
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
	if c.CanRead(bucket) {
		request.ReadStream = c.downloader.ReadStream
	}
	// Without the read grant, only data can give the bytes of a degraded version again.
	var replaced *catalogclient.DegradedCommitError
	prepareReplacement := func(err error) bool {
		commit := catalogclient.GetDegradedCommit(err)
		if commit == nil || options.rewriteDimension > 0 || c.CanRead(bucket) {
			return false
		}
		replaced = commit
		options.Conditions = c.makeReplacementConditions(commit, commit.Version.TagsID)
		options.prepareCommit = nil
		return true
	}
	err := c.runWrite(ctx, writeRequest{
		Bucket: bucket, Binding: segment.Binding{Key: key, Role: segment.RoleObject}, Input: data, SizeHint: options.SizeHint,
		PrepareReplacement: prepareReplacement,
		MinDimension:       options.rewriteDimension, HasNestedWrite: len(options.Tags) > 0 || options.isAppend,
	}, transfer.Trailer{Metadata: options.Metadata}, options.GetTrailingMetadata, func(ctx context.Context, head writeRequest) error {
		request.WriteRequest = head
		return c.uploader.WriteObject(ctx, request)
	})
	if replaced != nil && err != nil && !errors.Is(err, ErrOutcomeUnknown) {
		return c.waitForRepair(ctx, bucket, key, replaced)
	}
	return c.finishWrite(ctx, bucket, key, options.Conditions, summary, err)
}

// KeyVersion names a version of a key.
type KeyVersion struct {
	Key     string
	Version VersionID
}

// ConfirmVersions is for a program that skips a write because a stored version has its contents. It needs the write grant, changes
// nothing, and returns a result for each of versions. nil gives the promise of a successful Put from now on. The others are ErrLocked
// for a withdrawn version, ErrNotFound, and ErrUnavailable if its shares were not repaired within the timeout.
//
// Until the cluster's upgrade from release 0.5.0 has ended, every result is nil.
func (c *Client) ConfirmVersions(ctx context.Context, bucket string, versions []KeyVersion) ([]error, error) {
	results := make([]error, len(versions))
	err := runCatalog(ctx, c, c.cluster.Catalog.RequireFormat6, "the confirmation of a version")
	if errors.Is(err, ErrPrecondition) {
		return results, nil
	} else if err != nil {
		return nil, err
	}
	pendingIndexes := make([]int, len(versions))
	for index := range pendingIndexes {
		pendingIndexes[index] = index
	}
	var backoff wait.Backoff
	for progressTime := time.Now(); ; {
		for batch := range slices.Chunk(pendingIndexes, catalog.MaxConfirmedVersionCount) {
			if err := c.confirmBatch(ctx, bucket, versions, batch, results); err != nil {
				return nil, err
			}
		}
		previousCount := len(pendingIndexes)
		pendingIndexes = slices.DeleteFunc(pendingIndexes, func(index int) bool { return !errors.Is(results[index], ErrUnavailable) })
		if len(pendingIndexes) < previousCount {
			progressTime = time.Now()
		}
		if len(pendingIndexes) == 0 || time.Since(progressTime) > c.engine.Timeout {
			return results, nil
		}
		if err := wait.Sleep(ctx, backoff.GetNextDelay(maxConfirmationDelay)); err != nil {
			return nil, err
		}
	}
}

// maxConfirmationDelay bounds the backoff of ConfirmVersions.
const maxConfirmationDelay = 2 * time.Second

// confirmBatch sets the elements of results at indexes, for those of versions.
func (c *Client) confirmBatch(ctx context.Context, bucket string, versions []KeyVersion, indexes []int, results []error) error {
	request := catalog.ConfirmVersionsRequest{Bucket: bucket}
	for _, index := range indexes {
		request.Versions = append(request.Versions, catalog.KeyVersion{Key: versions[index].Key, Version: versions[index].Version})
	}
	states, err := callCatalog(ctx, c, c.cluster.Catalog.ConfirmVersions, request)
	for position, state := range states {
		results[indexes[position]] = state.GetError(request.Versions[position].Key)
	}
	return err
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
