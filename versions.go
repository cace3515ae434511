package coset

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// Versioning says whether a bucket keeps the versions that are overwritten or deleted.
type Versioning uint8

// The versioning states of a bucket, as in S3. It never returns to Unversioned.
const (
	Unversioned       = Versioning(catalog.Unversioned)
	VersioningEnabled = Versioning(catalog.VersioningEnabled)
	// VersioningSuspended does not keep the versions that are written from now on. The others stay.
	VersioningSuspended = Versioning(catalog.VersioningSuspended)
)

// String returns "off", "on" or "suspended".
func (v Versioning) String() string { return catalog.Versioning(v).String() }

// NullVersion selects the version or delete marker of a key that is not Versioned. A key has at most one.
var NullVersion = VersionID{15: 1}

// LookupOptions selects a version, and says what the caller will read.
type LookupOptions struct {
	// Version, unless zero, selects a current or kept version. Otherwise the lookup is for the current one.
	Version VersionID
	// MetadataOnly makes reads of the contents fail. The audit log then records a stat, not a read.
	MetadataOnly bool
}

// VersionInfo is a version or a delete marker in a listing.
type VersionInfo struct {
	ObjectInfo
	// Latest is set for the current version, or for the delete marker of a key that has none.
	Latest bool
	// ReplacedAt is when the version ceased to be current. It is zero for the current one, and if an earlier release replaced it.
	ReplacedAt time.Time
	// Alias marks the entry that an undelete has left in the version's former position. Its ID reads that version, and its
	// deletion removes only this entry.
	Alias bool
	// RestoredAt holds the other times at which the version became current, if an earlier release undeleted it and left no alias.
	RestoredAt []time.Time
}

// IsAliasOf reports whether the entry is an alias of the version id.
func (v VersionInfo) IsAliasOf(id VersionID) bool {
	return v.Alias && catalog.IsSameVersion(v.Version, id)
}

// ListVersionsOptions selects one page of versions.
type ListVersionsOptions struct {
	ListOptions
	// StartAfterVersion, unless zero, includes the older versions of the key StartAfter.
	StartAfterVersion VersionID
	// Position is the previous page's NextPosition. Without it, a listing fails with ErrInvalid once StartAfterVersion is deleted.
	Position string
}

// VersionPage is one page of versions, by key and then from the latest to the oldest.
type VersionPage struct {
	Versions  []VersionInfo
	Prefixes  []string
	Truncated bool
	// NextStartAfter, NextStartAfterVersion and NextPosition select the next page if Truncated is set.
	NextStartAfter        string
	NextStartAfterVersion VersionID
	NextPosition          string
}

// GetDeleteMarker returns the delete marker that made a lookup fail with err, which is then ErrNotFound.
func GetDeleteMarker(err error) (marker ObjectInfo, isFound bool) {
	if cause, isMarker := errors.AsType[*catalog.DeleteMarkerError](err); isMarker {
		return newObjectInfo(cause.Bucket, cause.Key, cause.Marker), true
	}
	return ObjectInfo{}, false
}

// GetPurgeTime returns when key was purged, or the zero time if it never was or has been written since.
func (c *Client) GetPurgeTime(ctx context.Context, bucket, key string) (time.Time, error) {
	return c.getMarkerTime(ctx, bucket, key, catalog.PurgeMarker)
}

// GetPurgeRequestTime is GetPurgeTime for the last purge of key or of one of its prefixes, even if that found nothing to remove.
// Conditions.IfNotPurged fails unless it is zero.
func (c *Client) GetPurgeRequestTime(ctx context.Context, bucket, key string) (time.Time, error) {
	if purgedAt, err := c.getMarkerTime(ctx, bucket, key, catalog.UnmatchedPurgeMarker); err != nil || !purgedAt.IsZero() {
		return purgedAt, err
	}
	return c.GetPurgeTime(ctx, bucket, key)
}

func (c *Client) getMarkerTime(ctx context.Context, bucket, key string, kind catalog.Tag) (time.Time, error) {
	_, err := c.StatVersion(ctx, bucket, key, kind)
	if marker, _ := GetDeleteMarker(err); errors.Is(err, ErrNotFound) {
		return marker.ModifiedAt, nil
	}
	return time.Time{}, err
}

func toVersionSelector(id VersionID) *catalog.Tag {
	if id == NullVersion {
		return new(catalog.NullVersion)
	}
	return toOptionalTag(id)
}

// ListVersions returns one page of the current versions, kept versions and delete markers of bucket.
func (c *Client) ListVersions(ctx context.Context, bucket string, options ListVersionsOptions) (VersionPage, error) {
	request, err := options.toCatalog(bucket)
	if err != nil {
		return VersionPage{}, err
	}
	selection := catalog.ListVersionsRequest{ListRequest: request, AfterVersion: toVersionSelector(options.StartAfterVersion)}
	if selection.Position, err = catalog.ParseVersionPosition(options.Position); err != nil {
		return VersionPage{}, err
	}
	response, err := callCatalog(ctx, c, c.cluster.Catalog.ListVersions, selection)
	if err != nil {
		return VersionPage{}, err
	}
	page := VersionPage{Prefixes: response.CommonPrefixes, Truncated: response.IsTruncated, NextStartAfter: response.NextStartAfter}
	if response.NextAfterVersion != nil {
		page.NextStartAfterVersion, page.NextPosition = *response.NextAfterVersion, response.NextPosition.Format()
	}
	page.Versions = convertSlice(response.Versions, func(version catalog.ListedVersion) VersionInfo {
		info := VersionInfo{
			ObjectInfo: newObjectInfo(bucket, version.Key, version.VersionSummary), Latest: version.IsLatest, Alias: version.IsAlias,
			RestoredAt: convertSlice(version.RestoredAt, catalog.Timestamp.ToTime),
		}
		if version.ReplacedAt != 0 {
			info.ReplacedAt = version.ReplacedAt.ToTime()
		}
		return info
	})
	return page, nil
}

// ListAllVersions is ListAll for versions and delete markers.
func (c *Client) ListAllVersions(ctx context.Context, bucket, prefix string) iter.Seq2[VersionInfo, error] {
	return c.listAcrossRenames(ctx, bucket, prefix, func(ctx context.Context, options ListVersionsOptions) (listedPage, error) {
		page, err := c.ListVersions(ctx, bucket, options)
		options.StartAfter = page.NextStartAfter
		options.StartAfterVersion = page.NextStartAfterVersion
		options.Position = page.NextPosition
		return listedPage{entries: page.Versions, next: options, isTruncated: page.Truncated, hasKeptVersions: true}, err
	})
}

// Undelete makes a kept version of key current again, with its ID and a new modification time, and copies no data. The version
// that it replaces is kept, so the write grant suffices, except in a write-once bucket.
func (c *Client) Undelete(ctx context.Context, bucket, key string, version VersionID, conditions Conditions) (ObjectInfo, error) {
	return c.undeleteVersion(ctx, catalog.UndeleteRequest{Bucket: bucket, Key: key, Condition: conditions.toCatalog()}, version)
}

// UndeleteIfLatest is Undelete for the key of latest, a version or delete marker from a listing. It returns ErrPrecondition
// unless that is still the key's latest entry.
func (c *Client) UndeleteIfLatest(ctx context.Context, latest ObjectInfo, version VersionID) (ObjectInfo, error) {
	request := catalog.UndeleteRequest{
		Bucket: latest.Bucket, Key: latest.Key, Condition: catalog.Condition{IfNoneMatch: latest.DeleteMarker},
		IfLatest: &catalog.EntryReference{ID: latest.Version, ModifiedAt: catalog.Timestamp(latest.ModifiedAt.UnixNano())},
	}
	if !latest.DeleteMarker {
		request.Condition.IfMatch = toOptionalTag(latest.Version)
	}
	return c.undeleteVersion(ctx, request, version)
}

func (c *Client) undeleteVersion(ctx context.Context, request catalog.UndeleteRequest, version VersionID) (ObjectInfo, error) {
	bucket, key := request.Bucket, request.Key
	selector := toVersionSelector(version)
	if selector == nil {
		return ObjectInfo{}, errcode.New(errcode.Invalid, "an undelete of key %q needs a version ID", key)
	}
	request.Version = *selector
	c.versions.Remove(bucket, key)
	summary, err := callCatalog(ctx, c, c.cluster.Catalog.Undelete, request)
	if err != nil {
		return ObjectInfo{}, err
	}
	return newObjectInfo(bucket, key, *summary), nil
}

// HasDestroyedVersion reports whether what key held at asOf may have been destroyed, which a listing does not always show.
// With isRecursive it also covers every key under key + "/", or the whole bucket if key is empty.
func (c *Client) HasDestroyedVersion(ctx context.Context, bucket, key string, asOf time.Time, isRecursive bool) (bool, error) {
	query := catalog.DestroyedVersionQuery{Bucket: bucket, Key: key, IsRecursive: isRecursive, Time: clampTimestamp(asOf)}
	return callCatalog(ctx, c, c.cluster.Catalog.HasDestroyedVersion, query)
}

// HasDestroyedVersionBetween is HasDestroyedVersion for one key, at any time from start up to, but not including, end.
func (c *Client) HasDestroyedVersionBetween(ctx context.Context, bucket, key string, start, end time.Time) (bool, error) {
	if !start.Before(end) {
		return false, nil
	}
	query := catalog.DestroyedVersionQuery{Bucket: bucket, Key: key, Time: clampTimestamp(start), EndTime: clampTimestamp(end)}
	return callCatalog(ctx, c, c.cluster.Catalog.HasDestroyedVersion, query)
}

// clampTimestamp returns the timestamp that is nearest to t. Sub saturates where UnixNano overflows.
func clampTimestamp(t time.Time) catalog.Timestamp { return catalog.Timestamp(t.Sub(time.Unix(0, 0))) }

// TracksDestroyedVersionsSince reports whether HasDestroyedVersion knows every destruction from start on. Before the end of
// an upgrade, it misses those by a write or delete in a suspended bucket.
func (c *Client) TracksDestroyedVersionsSince(ctx context.Context, start time.Time) (bool, error) {
	return callCatalog(ctx, c, c.cluster.Catalog.HadFormat4At, start)
}
