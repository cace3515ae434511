package state

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// A purge marker exists from the purge of a key until its next write. It holds the time, and only a hash of the key.
// It outlasts its bucket.

var purgeMarkerKinds = []catalog.Tag{catalog.PurgeMarker, catalog.UnmatchedPurgeMarker}

func makePurgeMarkerKey(bucket, key string, kind catalog.Tag) []byte {
	hash := sha256.Sum256([]byte(key))
	markerKey := append(makeBucketPrefix(tablePurgeMarker, bucket), hash[:]...)
	if kind == catalog.UnmatchedPurgeMarker {
		return append(markerKey, 0)
	}
	return markerKey
}

func (v *View) findPurgeMarker(bucket *bucketRecord, key string, kind catalog.Tag) *catalog.VersionSummary {
	marker := &catalog.VersionSummary{ID: kind, IsDeleteMarker: true}
	if bucket.PurgedKeyCount == 0 && !bucket.isDeleted || !v.loadRecord(makePurgeMarkerKey(bucket.Name, key, kind), &marker.ModifiedAt) {
		return nil
	}
	return marker
}

// addPurgeMarker, markUnmatchedPurge and removePurgeMarker leave it to the caller to store bucket.
func (t *transaction) addPurgeMarker(bucket *bucketRecord, key string) {
	t.recordRecentPurge(bucket)
	if t.findPurgeMarker(bucket, key, catalog.PurgeMarker) == nil {
		t.storePurgeMarker(bucket, key, catalog.PurgeMarker)
	}
}

// markUnmatchedPurge gives key a marker if it has none.
func (t *transaction) markUnmatchedPurge(bucket *bucketRecord, key string) {
	if !slices.ContainsFunc(purgeMarkerKinds, func(kind catalog.Tag) bool { return t.findPurgeMarker(bucket, key, kind) != nil }) {
		t.storePurgeMarker(bucket, key, catalog.UnmatchedPurgeMarker)
	}
}

func (t *transaction) storePurgeMarker(bucket *bucketRecord, key string, kind catalog.Tag) {
	t.removePurgeMarker(bucket, key)
	t.storeRecord(makePurgeMarkerKey(bucket.Name, key, kind), t.counters.Time)
	bucket.PurgedKeyCount++
}

func (v *View) countPurgeMarkers(bucket string) (count int64) {
	prefix := makeBucketPrefix(tablePurgeMarker, bucket)
	for range scanRecords[catalog.Timestamp](v, prefix, makePrefixEnd(prefix)) {
		count++
	}
	return count
}

func (t *transaction) removePurgeMarker(bucket *bucketRecord, key string) {
	for _, kind := range purgeMarkerKinds {
		if t.findPurgeMarker(bucket, key, kind) != nil {
			t.deleteRecord(makePurgeMarkerKey(bucket.Name, key, kind))
			bucket.PurgedKeyCount--
		}
	}
}

// findPurgeRequest is findPurgeMarker that also gives an unmatched marker to a key that has had no version since the purge of one of
// its prefixes. The catalog cannot tell a key that it has forgotten, or that was never stored, from a new one.
func (v *View) findPurgeRequest(bucket *bucketRecord, key string, kind catalog.Tag) *catalog.VersionSummary {
	marker := v.findPurgeMarker(bucket, key, kind)
	if kind != catalog.UnmatchedPurgeMarker {
		return marker
	}
	// Before format 5, no purge has a tombstone. A marker has the time of the key's first purge, and its tombstone that of the last.
	findPurge := v.findLastPrefixPurge
	if marker != nil || v.findPurgeMarker(bucket, key, catalog.PurgeMarker) != nil {
		findPurge = v.findLastPurge
	}
	purge := findPurge(bucket.Name, key)
	if purge.Position == 0 || v.findObject(bucket.Name, key) != nil || v.findTombstone(hashName(bucket.Name, key)).LastVersionUntil > purge.Position {
		return marker
	}
	return &catalog.VersionSummary{ID: kind, IsDeleteMarker: true, ModifiedAt: purge.Time}
}

// checkNotPurged applies condition.IfNotPurged.
func (t *transaction) checkNotPurged(bucket *bucketRecord, key string, condition catalog.Condition) error {
	for _, kind := range purgeMarkerKinds {
		if marker := t.findPurgeRequest(bucket, key, kind); marker != nil && (!t.hasFormat5() || marker.ModifiedAt > condition.IgnoresPurgesUntil) {
			return errcode.New(errcode.Precondition, "key %q was purged at %s", key, marker.ModifiedAt.ToTime().Format(time.RFC3339))
		}
	}
	return nil
}
