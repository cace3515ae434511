package queries

import (
	"iter"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// HasRecentReplacement reports whether a version of key other than the current one was current, or pinned by a reader, within
// retention. It may also report true after an upload of key was aborted, a kept version destroyed, or another key purged.
func (v *View) HasRecentReplacement(key *catalog.KeyReference, retention time.Duration) bool {
	return v.HasRetiredVersion(key) || v.hasRecentlyUsedKeptVersion(key, retention) || v.IsWrittenAfterRecentPurge(key)
}

// IsWrittenAfterRecentPurge counts the purges of every key in the bucket, because a write removes the last record of its own key's purge.
func (v *View) IsWrittenAfterRecentPurge(key *catalog.KeyReference) bool {
	bucket, err := v.GetBucketRecord(key.Bucket)
	if err != nil || bucket.LastPurgeRetainedUntil <= v.GetCounters().Clock {
		return false
	}
	object := v.FindObject(key.Bucket, key.Key)
	return object == nil || object.ModifiedAt >= bucket.RecentPurgesStartedAt
}

// HasRetiredVersion assumes one, in format 6, after catalog.MaxListLimit retired segments of uploads.
func (v *View) HasRetiredVersion(key *catalog.KeyReference) bool {
	retiredCount := 0
	prefix := schema.MakeNamePrefix(schema.TableRetired, key.Bucket, key.Key)
	for recordKey, retired := range ScanRecords[schema.RetiredRecord](v, prefix, schema.MakePrefixEnd(prefix)) {
		retiredCount++
		if retiredCount > catalog.MaxListLimit && v.hasFormat6() {
			return true
		}
		// A replaced part and the metadata of a completed upload belong to an upload, and have no part list.
		if segment := v.FindSegment(schema.GetLastSegmentID(recordKey)); retired.PartList != 0 || segment == nil || segment.Record.Upload == (catalog.UploadID{}) {
			return true
		}
	}
	return false
}

// hasRecentlyUsedKeptVersion may also report true for a key with very many recent versions.
func (v *View) hasRecentlyUsedKeptVersion(key *catalog.KeyReference, retention time.Duration) bool {
	for range v.scanRecentlyUsedKeptVersions(key, retention) {
		return true
	}
	return false
}

// scanRecentlyUsedKeptVersions yields the kept versions of key that were current, or pinned by a reader, within retention.
// After catalog.MaxListLimit entries it yields nil and ends, which bounds its time.
func (v *View) scanRecentlyUsedKeptVersions(key *catalog.KeyReference, retention time.Duration) iter.Seq[*schema.ObjectRecord] {
	return func(yield func(*schema.ObjectRecord) bool) {
		prefix, clock, entryCount := schema.MakeNamePrefix(schema.TableHistory, key.Bucket, key.Key), v.GetCounters().Clock, 0
		for _, entry := range ScanRecords[schema.HistoryRecord](v, prefix, schema.MakePrefixEnd(prefix)) {
			if entry.KeptAt+catalog.MaxRetention < clock {
				return
			}
			if entryCount++; entryCount == catalog.MaxListLimit {
				yield(nil)
				return
			}
			if entry.Object != nil && max(entry.KeptAt+retention, v.RequireSegment(entry.Object.Head).ExtendedUntil) > clock && !yield(entry.Object) {
				return
			}
		}
	}
}
