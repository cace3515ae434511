package coset

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/client/manifest"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// ErrNotShareable is the result of a Copy with ShareOnly that would have to encode the bytes again. Nothing has changed.
var ErrNotShareable = errors.New("the copy cannot share the segments of its source")

// CopyOptions configures Copy.
type CopyOptions struct {
	// Conditions apply to the destination.
	Conditions
	// Metadata, unless nil, replaces that of the source.
	Metadata Metadata
	// Tags, unless nil, replace those of the source.
	Tags Tags
	// Move also deletes the source, which must be the current version of its key.
	Move bool
	// ShareOnly returns ErrNotShareable instead of encoding the bytes again.
	ShareOnly bool
	// StartedAt is that of PutOptions.
	StartedAt time.Time
}

// Copy makes the contents, parts and tags of source the current version of key.
//
// Within a bucket, a client with its read and write grants sends only a new head, which shares the segments of source, and a move is
// atomic. The segments are erased after their last user, and each user counts for a quota. Any other copy is read and encoded again, and
// so is one whose segments have lost too many shares for the promise of Put, unless it is a move to a free key.
// A move then deletes the source afterwards. So the file is always under at least one of its names.
func (c *Client) Copy(ctx context.Context, source *Object, bucket, key string, options CopyOptions) (ObjectInfo, error) {
	from := source.info
	if source.isMetadataOnly || options.Move && from.Bucket == bucket && from.Key == key {
		return ObjectInfo{}, errcode.New(errcode.Invalid, "the source of a copy must not be opened with MetadataOnly, and that of a move must have another name")
	}
	err := options.Tags.Validate()
	if options.Tags == nil {
		options.Tags, err = source.ReadTags(ctx)
	}
	if err != nil {
		return ObjectInfo{}, err
	}
	if !from.Lock.IsUsable() {
		return ObjectInfo{}, objectlock.NewWithdrawnCopyError(from.Key)
	}
	info, err := c.shareSegments(ctx, source, bucket, key, options)
	if !errors.Is(err, ErrNotShareable) || options.ShareOnly {
		return info, err
	}
	if options.Move {
		if err := c.checkDeletable(ctx, from); err != nil {
			return ObjectInfo{}, err
		}
	}
	options.CopiedFrom = &from
	options.movesSource = options.Move
	recorded, err := c.makeCopySource(ctx, options.Conditions)
	if err != nil {
		return ObjectInfo{}, err
	}
	if options.Move && recorded != nil && catalog.KeepsFileTime(key) {
		options.fileTime = encodeFileTime(from.GetFileTime())
	}
	isAtomicMove := options.Move && recorded != nil && bucket == from.Bucket
	if isAtomicMove {
		options.sourceTags = from.TagsID
		defer c.versions.Remove(from.Bucket, from.Key)
	}
	info, err = c.encodeAgain(ctx, source, bucket, key, options.Metadata, options.Tags, options.Conditions)
	if err != nil || !options.Move || isAtomicMove {
		return info, err
	}
	results, err := c.DeleteObjects(ctx, from.Bucket, []Deletion{{Key: from.Key, IfMatch: source.record.ID, IfTags: &from.TagsID}})
	if err == nil && !errors.Is(results[0], ErrNotFound) {
		err = results[0]
	}
	if err != nil {
		return info, fmt.Errorf("the copy is stored, but its source may not be deleted: %w", err)
	}
	return info, nil
}

// makeCopySource returns the catalog's form of conditions.CopiedFrom. It returns nil before catalog format 6, which records no source.
func (c *Client) makeCopySource(ctx context.Context, conditions Conditions) (*catalog.CopySource, error) {
	from := conditions.CopiedFrom
	if from == nil {
		return nil, nil
	}
	err := runCatalog(ctx, c, c.cluster.Catalog.RequireFormat6, "the source of a copy")
	if errors.Is(err, ErrPrecondition) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &catalog.CopySource{Bucket: from.Bucket, Key: from.Key, Version: from.Version, Size: from.Size, IsMoved: conditions.movesSource}, nil
}

// RecordPartSource precedes the PutPart of bytes of source. It has the effect of Conditions.CopiedFrom on the upload and on its version.
func (c *Client) RecordPartSource(ctx context.Context, upload Upload, source ObjectInfo) error {
	return c.recordPartSource(ctx, upload, Conditions{CopiedFrom: &source})
}

func (c *Client) recordPartSource(ctx context.Context, upload Upload, conditions Conditions) error {
	source, err := c.makeCopySource(ctx, conditions)
	if source == nil {
		return err
	}
	return runCatalog(ctx, c, c.cluster.Catalog.RecordPartSource, catalog.PartSourceRequest{Upload: upload.toCatalog(), Source: *source})
}

// checkDeletable refuses before the transfer of a move what its delete would refuse.
func (c *Client) checkDeletable(ctx context.Context, source ObjectInfo) error {
	if err := c.checkWritable(ctx, &writeRequest{Bucket: source.Bucket, Binding: segment.Binding{Key: source.Key}}); err != nil || c.cluster.Credentials.GetSelf().CanAdminister(source.Bucket) {
		return err
	}
	info, err := c.StatBucket(ctx, source.Bucket)
	if err == nil && info.WriteOnce {
		return errcode.New(errcode.WriteOnce, "bucket %q is write-once; a move needs its admin grant", source.Bucket)
	}
	return err
}

func (c *Client) shareSegments(ctx context.Context, source *Object, bucket, key string, options CopyOptions) (ObjectInfo, error) {
	// Only a signed head says which segments belong to the source.
	if bucket != source.info.Bucket || !source.record.Head.Descriptor.IsSigned || catalog.RequireCopier(c.cluster.Credentials.GetSelf(), bucket) != nil {
		return ObjectInfo{}, ErrNotShareable
	}
	pieces, err := source.version.ListPiecesForCopy(ctx)
	if err != nil {
		return ObjectInfo{}, err
	}
	metadata, err := source.ReadMetadata(ctx)
	if err != nil {
		return ObjectInfo{}, err
	}
	if options.Metadata != nil {
		// A plain version seals its metadata under the key of its bytes, so a reader of the copy could open what the copy has dropped.
		if pieces[0].IsPlainVersion() && !containsMetadata(options.Metadata, metadata) {
			return ObjectInfo{}, ErrNotShareable
		}
		metadata = options.Metadata
	}
	encoded := manifest.EncodePieces(pieces)
	info, err := c.commitCopy(ctx, source, key, encoded, metadata, options)
	// Only a bucket with prefix grants needs name statements, which cost a read of each source.
	if errors.Is(err, ErrInvalidPart) && !catalog.IsDegradedSourcesError(err) {
		if err = c.getOwner().NameSources(ctx, source.version, bucket, key); err == nil {
			info, err = c.commitCopy(ctx, source, key, encoded, metadata, options)
		}
	}
	if errors.Is(err, ErrInvalidPart) {
		return ObjectInfo{}, ErrNotShareable
	}
	return info, err
}

func containsMetadata(metadata, entries Metadata) bool {
	for name, value := range entries {
		if other, exists := metadata[name]; !exists || other != value {
			return false
		}
	}
	return true
}

func (c *Client) commitCopy(ctx context.Context, source *Object, key string, encoded *manifest.Encoded, metadata Metadata, options CopyOptions) (ObjectInfo, error) {
	bucket := source.info.Bucket
	request := catalog.CommitRequest{
		Key: key, Manifest: encoded.Summary,
		Original: &catalog.Original{Key: source.info.Key, Version: source.record.ID, IsMoved: options.Move},
	}
	if options.Move {
		options.sourceTags = source.info.TagsID
	}
	var summary *catalog.VersionSummary
	err := c.writeSegment(ctx, writeRequest{
		Bucket: bucket, Binding: segment.Binding{Key: key, Role: segment.RoleObject}, Input: bytes.NewReader(encoded.Payload), IsCopy: true,
		HasNestedWrite: len(options.Tags) > 0,
		Commit: func(ctx context.Context, written catalog.WrittenSegment) (err error) {
			request.Head = written
			summary, err = c.commitVersion(ctx, request, options.Conditions, options.Tags, options.StartedAt)
			return err
		},
	}, transfer.Trailer{Metadata: metadata, Manifest: encoded.Root})
	if options.Move {
		c.versions.Remove(bucket, source.info.Key)
	}
	return c.finishWrite(ctx, bucket, key, options.Conditions, summary, err)
}
