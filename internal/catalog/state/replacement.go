package state

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// HasRecentReplacement reports whether a version of key other than the current one was current, or pinned by a reader, within
// retention. It may also report true after an upload of key was aborted, a kept version destroyed, or another key purged.
func (v *View) HasRecentReplacement(key *catalog.KeyReference, retention time.Duration) bool {
	return v.hasRetiredVersion(key) || v.hasRecentlyUsedKeptVersion(key, retention) || v.isWrittenAfterRecentPurge(key)
}

// recordRecentPurge leaves it to the caller to store bucket.
func (t *transaction) recordRecentPurge(bucket *bucketRecord) {
	if bucket.LastPurgeRetainedUntil <= t.counters.Clock {
		bucket.RecentPurgesStartedAt = t.counters.Time
	}
	bucket.LastPurgeRetainedUntil = t.counters.Clock + t.config.Timing.Retention
}

// isWrittenAfterRecentPurge counts the purges of every key in the bucket, because a write removes the last record of its own key's purge.
func (v *View) isWrittenAfterRecentPurge(key *catalog.KeyReference) bool {
	bucket, err := v.getBucketRecord(key.Bucket)
	if err != nil || bucket.LastPurgeRetainedUntil <= v.getCounters().Clock {
		return false
	}
	object := v.findObject(key.Bucket, key.Key)
	return object == nil || object.ModifiedAt >= bucket.RecentPurgesStartedAt
}

func (v *View) hasRetiredVersion(key *catalog.KeyReference) bool {
	prefix := makeNamePrefix(tableRetired, key.Bucket, key.Key)
	for recordKey, retired := range scanRecords[retiredRecord](v, prefix, makePrefixEnd(prefix)) {
		// A replaced part and the metadata of a completed upload belong to an upload, and have no part list.
		if segment := v.findSegment(getLastSegmentID(recordKey)); retired.PartList != 0 || segment == nil || segment.Record.Upload == (catalog.UploadID{}) {
			return true
		}
	}
	return false
}

// hasRecentlyUsedKeptVersion reports true once it has read catalog.MaxListLimit entries, which bounds its time.
func (v *View) hasRecentlyUsedKeptVersion(key *catalog.KeyReference, retention time.Duration) bool {
	prefix, clock, entryCount := makeNamePrefix(tableHistory, key.Bucket, key.Key), v.getCounters().Clock, 0
	for _, entry := range scanRecords[historyRecord](v, prefix, makePrefixEnd(prefix)) {
		if entry.KeptAt+catalog.MaxRetention < clock {
			break
		}
		if entryCount++; entryCount == catalog.MaxListLimit ||
			entry.Object != nil && max(entry.KeptAt+retention, v.requireSegment(entry.Object.Head).ExtendedUntil) > clock {
			return true
		}
	}
	return false
}
