package objectrules

import "github.com/tinmoor/coset/internal/catalog/state/schema"

// recordRecentPurge leaves it to the caller to store bucket.
func (t *Rules) recordRecentPurge(bucket *schema.BucketRecord) {
	if bucket.LastPurgeRetainedUntil <= t.Counters.Clock {
		bucket.RecentPurgesStartedAt = t.Counters.Time
	}
	bucket.LastPurgeRetainedUntil = t.Counters.Clock + t.Config.Timing.Retention
}
