package objectrules

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// addPurgeMarker, markUnmatchedPurge and removePurgeMarker leave it to the caller to store bucket.
func (t *Rules) addPurgeMarker(bucket *schema.BucketRecord, key string) {
	t.recordRecentPurge(bucket)
	if t.FindPurgeMarker(bucket, key, catalog.PurgeMarker) == nil {
		t.storePurgeMarker(bucket, key, catalog.PurgeMarker)
	}
}

// markUnmatchedPurge gives key a marker if it has none.
func (t *Rules) markUnmatchedPurge(bucket *schema.BucketRecord, key string) {
	if !slices.ContainsFunc(queries.PurgeMarkerKinds, func(kind catalog.Tag) bool { return t.FindPurgeMarker(bucket, key, kind) != nil }) {
		t.storePurgeMarker(bucket, key, catalog.UnmatchedPurgeMarker)
	}
}

func (t *Rules) storePurgeMarker(bucket *schema.BucketRecord, key string, kind catalog.Tag) {
	t.removePurgeMarker(bucket, key)
	t.StoreRecord(schema.MakePurgeMarkerKey(bucket.Name, key, kind), t.Counters.Time)
	bucket.PurgedKeyCount++
}

func (t *Rules) removePurgeMarker(bucket *schema.BucketRecord, key string) {
	for _, kind := range queries.PurgeMarkerKinds {
		if t.FindPurgeMarker(bucket, key, kind) != nil {
			t.DeleteRecord(schema.MakePurgeMarkerKey(bucket.Name, key, kind))
			bucket.PurgedKeyCount--
		}
	}
}

// checkNotPurged applies condition.IfNotPurged.
func (t *Rules) checkNotPurged(bucket *schema.BucketRecord, key string, condition catalog.Condition) error {
	if condition.IgnoresPurgesUntil > t.Counters.Time {
		return errcode.New(errcode.Invalid, "the limit %s of the ignored purges is after the catalog's time %s; pass a past time",
			condition.IgnoresPurgesUntil.ToTime().Format(time.RFC3339), t.Counters.Time.ToTime().Format(time.RFC3339))
	}
	for _, kind := range queries.PurgeMarkerKinds {
		if marker := t.FindPurgeRequest(bucket, key, kind); marker != nil && marker.ModifiedAt > condition.IgnoresPurgesUntil {
			return errcode.New(errcode.Precondition, "key %q was purged at %s", key, marker.ModifiedAt.ToTime().Format(time.RFC3339))
		}
	}
	return nil
}

// recordRecentPurge leaves it to the caller to store bucket.
func (t *Rules) recordRecentPurge(bucket *schema.BucketRecord) {
	if bucket.LastPurgeRetainedUntil <= t.Counters.Clock {
		bucket.RecentPurgesStartedAt = t.Counters.Time
	}
	bucket.LastPurgeRetainedUntil = t.Counters.Clock + t.Config.Timing.Retention
}

func (t *Rules) storePurgeTombstone(request *catalog.PurgeRequest) {
	prefix := request.Key
	if !request.IsPrefix {
		prefix += queries.KeyTerminator
	}
	t.StoreRecord(schema.MakePurgeTombstoneKey(request.Bucket, prefix), &schema.PurgeTombstone{Position: t.Counters.Position, Time: t.Counters.Time})
	t.Counters.LastPurgePosition = t.Counters.Position
}
