package coset

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// The limits of Tags, which are those of S3. Lengths are in characters.
const (
	MaxTagCount       = 10
	MaxTagNameLength  = 128
	MaxTagValueLength = 256
)

const (
	// maxCachedTagsCount is the number of versions whose tags a client keeps in memory.
	maxCachedTagsCount    = 1024
	maxConflictRetryDelay = time.Second
	// uploadTagPrefix starts the names under which an upload's metadata holds the tags of its version.
	uploadTagPrefix = "coset-upload-tag-"
)

// Tags holds name-value pairs of a version that can change without a rewrite. They are sealed like Metadata, in a segment of their own.
// They need catalog format 5; before that, a write of tags gives ErrPrecondition.
type Tags map[string]string

// TagsID identifies one state of a version's tags. It is random, and zero for a version without tags.
type TagsID [16]byte

// Validate returns ErrInvalid unless the tags are within the limits, and are UTF-8 without control characters. A value may be empty.
func (t Tags) Validate() error {
	if len(t) > MaxTagCount {
		return errcode.New(errcode.Invalid, "%d tags exceed the limit of %d", len(t), MaxTagCount)
	}
	for name, value := range t {
		// The messages quote no tag, because a gateway logs them.
		switch nameLength, valueLength := utf8.RuneCountInString(name), utf8.RuneCountInString(value); {
		case nameLength == 0 || nameLength > MaxTagNameLength:
			return errcode.New(errcode.Invalid, "a tag's name has %d characters; expected 1 to %d", nameLength, MaxTagNameLength)
		case valueLength > MaxTagValueLength:
			return errcode.New(errcode.Invalid, "a tag's value has %d characters; expected at most %d", valueLength, MaxTagValueLength)
		case !utf8.ValidString(name) || !utf8.ValidString(value) || strings.ContainsFunc(name+value, unicode.IsControl):
			return errcode.New(errcode.Invalid, "a tag is not UTF-8, or has a control character")
		}
	}
	return nil
}

// ReadTags returns the tags that the version had at its lookup, or nil. Unless it has none, that costs one round trip, once.
func (v *PinnedVersion) ReadTags(ctx context.Context) (Tags, error) {
	return v.client.readTags(ctx, v.info.Bucket, v.info.Key, v.record)
}

// tagsReference is everything that the sealed tags are bound to.
type tagsReference struct {
	bucket, key   string
	version, tags catalog.Tag
}

func (c *Client) readTags(ctx context.Context, bucket, key string, record *catalog.Version) (Tags, error) {
	if record.TagsID == (catalog.Tag{}) {
		return nil, nil
	}
	reference := tagsReference{bucket, key, record.ID, record.TagsID}
	tags, isCached := c.cachedTags.Get(reference)
	if !isCached {
		var err error
		if tags, err = c.downloader.ReadTags(ctx, bucket, key, record); err != nil {
			return nil, fmt.Errorf("read the tags: %w", err)
		}
		c.cachedTags.Add(reference, tags)
	}
	return maps.Clone(tags), nil
}

// GetTags returns the tags of a version of key, or nil. The zero ID selects the current one. It needs the read grant.
func (c *Client) GetTags(ctx context.Context, bucket, key string, id VersionID) (Tags, ObjectInfo, error) {
	record, tags, err := c.lookUpTags(ctx, bucket, key, id)
	if err != nil {
		return nil, ObjectInfo{}, err
	}
	return tags, newObjectInfo(bucket, key, record.GetSelectedSummary()), nil
}

// lookUpTags repeats the lookup once if its tags are gone, as after a move.
func (c *Client) lookUpTags(ctx context.Context, bucket, key string, id VersionID) (record *catalog.Version, tags Tags, err error) {
	request := catalog.LookupRequest{
		Bucket: bucket, Key: key, Version: toVersionSelector(id), Purpose: catalog.LookupForMetadata, Parts: catalog.PartSelection{IsPartial: true},
	}
	for isRepetition := false; ; isRepetition = true {
		if record, err = c.lookUpVersion(ctx, request); err != nil {
			return nil, nil, err
		}
		tags, err = c.readTags(ctx, bucket, key, record)
		if isRepetition || !errors.Is(err, ErrVersionExpired) && !errors.Is(err, ErrPermission) {
			return record, tags, err
		}
	}
}

// PutTags replaces all tags of a version of key; empty tags remove them. The zero ID selects the current version. It needs the write grant,
// also in a write-once bucket, and for another lab's version the read or list grant. A kept version that has tags needs the admin grant.
// The old tags are erased after the cluster's retention.
func (c *Client) PutTags(ctx context.Context, bucket, key string, id VersionID, tags Tags) (ObjectInfo, error) {
	if err := tags.Validate(); err != nil {
		return ObjectInfo{}, err
	}
	lookup := catalog.LookupRequest{Bucket: bucket, Key: key, Version: toVersionSelector(id), Purpose: catalog.LookupForSummary}
	return c.changeTags(ctx, catalog.SetTagsRequest{Bucket: bucket, Key: key}, id, func(*catalog.SetTagsRequest) (*catalog.Version, Tags, error) {
		record, err := c.lookUpVersion(ctx, lookup)
		return record, tags, err
	})
}

// UpdateTags is PutTags for what update makes of the present tags. It calls update again after a concurrent change, so none is lost.
// It also needs the read grant.
func (c *Client) UpdateTags(ctx context.Context, bucket, key string, id VersionID, update func(Tags)) (ObjectInfo, error) {
	return c.changeTags(ctx, catalog.SetTagsRequest{Bucket: bucket, Key: key}, id, func(request *catalog.SetTagsRequest) (*catalog.Version, Tags, error) {
		record, present, err := c.lookUpTags(ctx, bucket, key, id)
		if err != nil {
			return nil, nil, err
		}
		tags := Tags{}
		maps.Copy(tags, present)
		update(tags)
		request.IfTags = &record.TagsID
		return record, tags, tags.Validate()
	})
}

// changeTags stores the tags that prepare returns for its version, and repeats both after a concurrent change, until the timeout.
func (c *Client) changeTags(
	ctx context.Context, request catalog.SetTagsRequest, id VersionID, prepare func(*catalog.SetTagsRequest) (*catalog.Version, Tags, error),
) (ObjectInfo, error) {
	request.MayBeKept = id != VersionID{} && c.cluster.Credentials.GetSelf().CanWrite(request.Bucket)
	var record *catalog.Version
	err := c.retryOnConflict(ctx, "the tags", func() (hasConflict bool, err error) {
		var tags Tags
		if record, tags, err = prepare(&request); err != nil {
			return false, err
		}
		request.Version = record.ID
		record.TagsID, err = c.storeTags(ctx, request, tags, 0)
		return errors.Is(err, ErrPrecondition), err
	})
	if err != nil {
		return ObjectInfo{}, err
	}
	return newObjectInfo(request.Bucket, request.Key, record.GetSelectedSummary()), nil
}

// retryOnConflict repeats a conditional read-modify-write of subject, a plural, while it reports a conflict and until the timeout.
func (c *Client) retryOnConflict(ctx context.Context, subject string, attempt func() (hasConflict bool, err error)) error {
	var backoff wait.Backoff
	for startTime := time.Now(); ; {
		if hasConflict, err := attempt(); !hasConflict {
			return err
		} else if time.Since(startTime) > c.engine.Timeout {
			return errcode.New(errcode.Unavailable, "%s are unchanged, because other clients keep making concurrent changes: %v", subject, err)
		}
		if err := wait.Sleep(ctx, backoff.GetNextDelay(maxConflictRetryDelay)); err != nil {
			return err
		}
	}
}

// storeTags completes and sends request, and returns the new tags ID.
func (c *Client) storeTags(ctx context.Context, request catalog.SetTagsRequest, tags Tags, minDimension int) (id catalog.Tag, err error) {
	if len(tags) == 0 {
		return id, runCatalog(ctx, c, c.cluster.Catalog.SetTags, request)
	}
	err = c.writeTags(ctx, writeRequest{
		Bucket: request.Bucket, Binding: segment.NewTagsBinding(request.Key, request.Version), MinDimension: minDimension,
		Commit: func(ctx context.Context, written catalog.WrittenSegment) error {
			request.Tags, id = &written, catalog.GetTag(written.Record.Descriptor.ComputeID())
			return c.cluster.Catalog.SetTags(ctx, request)
		},
	}, tags)
	return id, err
}

func (c *Client) writeTags(ctx context.Context, request writeRequest, tags Tags) error {
	request.Input = bytes.NewReader(nil)
	return c.writeSegment(ctx, request, transfer.Trailer{Metadata: tags})
}

var errHeadRefused = errcode.New(errcode.Precondition, "the head of the tags was refused")

// commitWithTags seals tags for the version of head, which is written for key, and calls commit with that segment, or with nil for no tags.
// The write of head needs HasNestedWrite.
func (c *Client) commitWithTags(
	ctx context.Context, key string, head *catalog.WrittenSegment, tags Tags, conditions Conditions, commit func(context.Context, *catalog.WrittenSegment) error,
) error {
	if conditions.replacedCommit != nil {
		conditions.replacedCommit.SignReplacement(head)
	}
	if len(tags) == 0 {
		return commit(ctx, nil)
	}
	var refusal error
	err := c.writeTags(ctx, writeRequest{
		Bucket: head.Record.Descriptor.Bucket, Binding: segment.NewTagsBinding(key, catalog.GetTag(head.Record.Descriptor.ComputeID())),
		MinDimension: conditions.rewriteDimension,
		Commit: func(ctx context.Context, written catalog.WrittenSegment) error {
			err := commit(ctx, &written)
			if err == nil || errors.Is(err, ErrOutcomeUnknown) {
				return err
			}
			// A refused head cannot be offered again, so only its own write may retry.
			refusal = err
			return errHeadRefused
		},
	}, tags)
	return cmp.Or(refusal, err)
}

// CreateTaggedUpload is CreateUpload for a version that gets tags at its completion. They count toward MaxMetadataSize until then.
func (c *Client) CreateTaggedUpload(ctx context.Context, bucket, key string, metadata Metadata, tags Tags) (Upload, error) {
	merged, err := mergeUploadTags(metadata, tags)
	if err != nil {
		return Upload{}, err
	}
	return c.CreateUpload(ctx, bucket, key, merged)
}

// ResumeTaggedUpload is ResumeUpload for the arguments of CreateTaggedUpload.
func (c *Client) ResumeTaggedUpload(upload Upload, metadata Metadata, tags Tags) error {
	merged, err := mergeUploadTags(metadata, tags)
	if err == nil {
		c.ResumeUpload(upload, merged)
	}
	return err
}

func mergeUploadTags(metadata Metadata, tags Tags) (Metadata, error) {
	entries := Metadata{}
	for name, value := range tags {
		entries[uploadTagPrefix+name] = value
	}
	merged, err := mergeMetadata(metadata, entries)
	return merged, cmp.Or(tags.Validate(), err)
}

func hasUploadTags(merged Metadata) bool {
	_, tags := splitUploadTags(merged)
	return len(tags) > 0
}

// splitUploadTags is the inverse of mergeUploadTags. The head must not have the tags, or they would outlast their removal.
func splitUploadTags(merged Metadata) (Metadata, Tags) {
	metadata, tags := maps.Clone(merged), Tags{}
	for name, value := range merged {
		if tagName, isTag := strings.CutPrefix(name, uploadTagPrefix); isTag {
			tags[tagName] = value
			delete(metadata, name)
		}
	}
	return metadata, tags
}
