package coset

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/client/download"
	"github.com/tinmoor/coset/internal/errcode"
)

// openEndedLookupBytes is how much of a range of negative length the lookup locates.
const openEndedLookupBytes = 32 << 20

// Object is a PinnedVersion with the list of its parts.
type Object struct {
	*PinnedVersion
	parts []download.Part
}

// PinOptions selects the version for PinVersion. Its other fields say what the caller will probably read first, and affect only the speed.
type PinOptions struct {
	LookupOptions
	// Offset and Length are those of PinnedVersion.NewRangeReader, except that a negative Offset counts from the end.
	Offset, Length int64
	// SelectPrefetch, if set, replaces them for the fetch beside the lookup; a length of 0 fetches nothing.
	// It must not block. lastSeen may have been overwritten or deleted since.
	SelectPrefetch func(lastSeen ObjectInfo) (offset, length int64)
}

// OpenObject is PinVersion that also loads the list of all parts, unless this client has done so recently.
func (c *Client) OpenObject(ctx context.Context, bucket, key string) (*Object, error) {
	return c.OpenVersion(ctx, bucket, key, LookupOptions{})
}

// OpenVersion is OpenObject for the version that options selects.
func (c *Client) OpenVersion(ctx context.Context, bucket, key string, options LookupOptions) (*Object, error) {
	version, err := c.pinVersion(ctx, bucket, key, options, c.versions.Find(bucket, key).Version, catalog.PartSelection{}, nil)
	if err != nil {
		return nil, err
	}
	if !version.version.HasAllParts() {
		version.Close()
		return nil, errcode.New(errcode.Corrupt, "the catalog returned only some of the %d parts of the version", version.info.PartCount)
	}
	parts, err := version.version.ListParts(ctx)
	if err != nil {
		version.Close()
		return nil, err
	}
	return &Object{PinnedVersion: version, parts: parts}, nil
}

// PinVersion pins a version of key with one linearizable lookup, whose cost does not depend on the number
// of parts. ctx governs the result's ReadAt calls and how long it stays pinned. The caller must close it.
//
// During the lookup it fetches the expected range: of the version that this client has read recently, or else of the one that the
// nearest voter names. A first NewRangeReader for that range gets those bytes, but only if the lookup has returned the same version.
func (c *Client) PinVersion(ctx context.Context, bucket, key string, options PinOptions) (*PinnedVersion, error) {
	cached := c.versions.Find(bucket, key)
	var prefetch *download.Reader
	if cached.IsStable && !options.MetadataOnly && (options.Version == VersionID{} || options.Version == cached.Summary.ID) {
		prefetch = options.startPrefetch(ctx, cached.Version, newObjectInfo(bucket, key, cached.Summary))
	}
	parts := catalog.PartSelection{IsPartial: true, Range: catalog.ByteRange{Offset: options.Offset, Length: options.Length}}
	if options.Length < 0 {
		parts.Range.Length = openEndedLookupBytes
	}
	var prefetchFirstAnswer func(*download.Version, catalog.VersionSummary)
	if cached.Version == nil && !options.MetadataOnly && c.CanRead(bucket) {
		prefetchFirstAnswer = func(first *download.Version, summary catalog.VersionSummary) {
			cached.Version, prefetch = first, options.startPrefetch(ctx, first, newObjectInfo(bucket, key, summary))
		}
	}
	version, err := c.pinVersion(ctx, bucket, key, options.LookupOptions, cached.Version, parts, prefetchFirstAnswer)
	if err == nil && version.version == cached.Version {
		version.prefetch = prefetch
	} else {
		closePrefetch(prefetch)
	}
	return version, err
}

func (o PinOptions) startPrefetch(ctx context.Context, version *download.Version, lastSeen ObjectInfo) *download.Reader {
	offset, length := o.Offset, o.Length
	if o.SelectPrefetch != nil {
		offset, length = o.SelectPrefetch(lastSeen)
	} else if offset < 0 {
		offset = max(0, offset+lastSeen.Size)
	}
	if offset < 0 || offset >= lastSeen.Size || length == 0 {
		return nil
	}
	length, isEager := resolveLength(lastSeen.Size-offset, length)
	return version.Prefetch(ctx, offset, length, isEager)
}

// pinVersion makes the lookup. cached, which may be nil, is reused only if that returns its ID. observeFirst, unless nil, gets
// the first voter's version, which is reused only if the lookup returns that very answer.
func (c *Client) pinVersion(
	ctx context.Context, bucket, key string, options LookupOptions, cached *download.Version, parts catalog.PartSelection,
	observeFirst func(*download.Version, catalog.VersionSummary),
) (*PinnedVersion, error) {
	c.cluster.Catalog.PrefetchMap()
	if cached != nil && cached.HasCurrentParts(parts) {
		parts.KnownVersion = new(cached.GetID())
	}
	request := catalog.LookupRequest{Bucket: bucket, Key: key, Parts: parts, Version: toVersionSelector(options.Version)}
	if options.MetadataOnly {
		request.Purpose = catalog.LookupForMetadata
	}
	var firstRecord *catalog.Version
	var first *download.Version
	record, err := c.lookUpVersion(c.dialer.StartDials(ctx, bucket, key, func(record *catalog.Version) {
		if observeFirst == nil || first != nil {
			return
		}
		if first, _ = c.downloader.OpenVersion(bucket, key, record); first != nil {
			firstRecord = record
			observeFirst(first, record.GetSelectedSummary())
		}
	}), request)
	if err != nil {
		if !errcode.IsRetryable(err) && ctx.Err() == nil {
			c.versions.Remove(bucket, key)
		}
		return nil, err
	}
	if record == firstRecord {
		cached = first
	}
	version, err := c.versions.Open(bucket, key, record, cached)
	if err != nil {
		return nil, err
	}
	v := &PinnedVersion{client: c, ctx: ctx, info: newObjectInfo(bucket, key, record.GetSelectedSummary()), record: record, version: version}
	v.isMetadataOnly = options.MetadataOnly
	if !c.CanRead(bucket) {
		v.grant = c.watchGrant(ctx, catalog.EvidenceRequest{Bucket: bucket, Segment: record.Head.Descriptor.ComputeID()})
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.renewedAt = time.Now()
	v.renewal = time.AfterFunc(v.getCheckDelay(), v.checkRetention)
	return v, nil
}

// ListParts returns the parts from which the version was assembled, if any.
func (o *Object) ListParts() []PartInfo {
	upload := Upload{Bucket: o.info.Bucket, Key: o.info.Key, ID: o.record.Head.Upload}
	return convertSlice(o.parts, func(stored download.Part) PartInfo {
		stored.ModifiedAt = o.record.ModifiedAt
		part := newPartInfo(upload, stored.Part)
		part.source.open, part.source.isMetadataOnly = stored.Open, o.isMetadataOnly
		return part
	})
}
