package queries

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// GetVersion returns the current version of a key.
func (v *View) GetVersion(bucket, key string) (*catalog.Version, error) {
	version, err := v.LookupVersion(&catalog.LookupRequest{Bucket: bucket, Key: key})
	if err == nil && version.IsDeleteMarker {
		return nil, catalog.NewLookupError(errcode.NotFound, bucket, key)
	}
	return version, err
}

// LookupVersion is LookupVersionAs for the bucket's administrator.
func (v *View) LookupVersion(request *catalog.LookupRequest) (*catalog.Version, error) {
	return v.LookupVersionAs(request, true)
}

// LookupVersionAs returns the version that request selects, which may be a delete marker. Only an administrator gets the segments of a withdrawn one.
func (v *View) LookupVersionAs(request *catalog.LookupRequest, isAdministrator bool) (*catalog.Version, error) {
	object, entry := (*schema.ObjectRecord)(nil), (*schema.HistoryRecord)(nil)
	if request.Version != nil {
		object, entry = v.ResolveVersion(request.Bucket, request.Key, *request.Version)
	} else {
		object = v.FindObject(request.Bucket, request.Key)
	}
	if entry != nil {
		object = entry.Object
	}
	if object == nil {
		return v.lookUpDeleteMarker(request, entry)
	}
	if !object.Lock.Permits(objectlock.UseForRead, isAdministrator) && request.Purpose.GetKind() != catalog.LookupForSummary {
		return nil, catalog.NewWithdrawnError(request.Bucket, request.Key)
	}
	version := &catalog.Version{VersionSummary: object.GetSummary()}
	if request.Version != nil && *request.Version != version.ID {
		if selected := v.FindHistoryEntry(request.Bucket, request.Key, *request.Version); selected != nil && selected.Alias != nil {
			version.Alias = &selected.Alias.Summary
		}
	}
	if request.Purpose&catalog.WithWriteDuration == 0 {
		version.WriteDuration, version.HasAmbiguousDate = 0, false
		if version.Alias != nil {
			version.Alias.WriteDuration, version.Alias.HasAmbiguousDate = 0, false
		}
	}
	if request.Purpose&catalog.WithKeyHistory != 0 {
		version.KeyHistory = v.GetKeyHistory(object)
		// NullVersion selects a kept version even while the key is deleted, until the next write replaces it.
		if request.Version != nil && *request.Version == catalog.NullVersion && version.HasPredecessor {
			version.OtherVersionUntil = max(version.OtherVersionUntil, object.ChangedAt)
		}
	} else if version.KeyHistory, version.Lock = (catalog.KeyHistory{}), (objectlock.Lock{}); version.Alias != nil {
		version.Alias.KeyHistory = catalog.KeyHistory{}
	}
	if request.Purpose&catalog.WithFileTime == 0 {
		version.FileTime = 0
		if version.Alias != nil {
			version.Alias.FileTime = 0
		}
	}
	if request.Purpose&catalog.WithSources == 0 {
		version.TagsID = catalog.Tag{}
	}
	if request.Purpose.GetKind() != catalog.LookupForSummary {
		version.Head = v.RequireSegment(object.Head).Record
		v.selectVersionParts(version, object, request.Parts)
		if version.TagsID != (catalog.Tag{}) {
			version.Tags = &v.RequireSegment(object.Tags).Record
		}
	}
	return version, nil
}

// lookUpDeleteMarker answers a lookup that has found no version. entry is what its version ID selects, or nil.
func (v *View) lookUpDeleteMarker(request *catalog.LookupRequest, entry *schema.HistoryRecord) (*catalog.Version, error) {
	bucket, err := v.GetBucketRecord(request.Bucket)
	if err != nil {
		return nil, err
	}
	if request.Version == nil && bucket.KeptCount > 0 {
		entry = v.FindNewestHistoryEntry(request.Bucket, request.Key)
	} else if request.Version != nil && slices.Contains(PurgeMarkerKinds, *request.Version) {
		entry = &schema.HistoryRecord{Marker: v.FindPurgeRequest(bucket, request.Key, *request.Version)}
	}
	if entry == nil || entry.Marker == nil {
		return nil, catalog.NewVersionLookupError(errcode.NotFound, request.Bucket, request.Key, request.Version)
	}
	return &catalog.Version{VersionSummary: *entry.Marker}, nil
}

func (v *View) FindObject(bucket, key string) *schema.ObjectRecord {
	object := new(schema.ObjectRecord)
	if !v.LoadRecord(schema.MakeObjectKey(bucket, key), object) {
		return nil
	}
	return object
}
