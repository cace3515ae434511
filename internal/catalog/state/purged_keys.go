package state

import (
	"crypto/sha256"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// A purge marker exists from the purge of a key until its next write. It holds the time, and only a hash of the key.

func makePurgeMarkerKey(bucket, key string) []byte {
	hash := sha256.Sum256([]byte(key))
	return append(makeBucketPrefix(tablePurgeMarker, bucket), hash[:]...)
}

func (v *View) findPurgeMarker(bucket *bucketRecord, key string) *catalog.VersionSummary {
	marker := &catalog.VersionSummary{ID: catalog.PurgeMarker, IsDeleteMarker: true}
	if bucket.PurgedKeyCount == 0 || !v.loadRecord(makePurgeMarkerKey(bucket.Name, key), &marker.ModifiedAt) {
		return nil
	}
	return marker
}

// addPurgeMarker and removePurgeMarker leave it to the caller to store bucket.
func (t *transaction) addPurgeMarker(bucket *bucketRecord, key string) {
	t.recordRecentPurge(bucket)
	if t.hasFullHistory() && t.findPurgeMarker(bucket, key) == nil {
		t.storeRecord(makePurgeMarkerKey(bucket.Name, key), t.counters.Time)
		bucket.PurgedKeyCount++
	}
}

func (t *transaction) removePurgeMarker(bucket *bucketRecord, key string) {
	if t.findPurgeMarker(bucket, key) != nil {
		t.deleteRecord(makePurgeMarkerKey(bucket.Name, key))
		bucket.PurgedKeyCount--
	}
}

func (v *View) checkNotPurged(bucket *bucketRecord, key string) error {
	if marker := v.findPurgeMarker(bucket, key); marker != nil {
		return errcode.New(errcode.Precondition, "key %q was purged at %s", key, marker.ModifiedAt.ToTime().Format(time.RFC3339))
	}
	return nil
}
