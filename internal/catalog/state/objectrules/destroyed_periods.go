package objectrules

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// recordDestroyedEntry precedes the removal of a current version, and ignores a delete marker. The caller stores bucket.
func (t *Rules) recordDestroyedEntry(bucket *schema.BucketRecord, entry *schema.HistoryRecord, action catalog.AuditAction) {
	switch {
	case entry.Marker != nil:
	case bucket.Versioning == catalog.Unversioned:
		bucket.DestroyedUntil = max(bucket.DestroyedUntil, t.Counters.Time)
	case action == catalog.AuditExpireVersion:
		bucket.DestroyedUntil = max(bucket.DestroyedUntil, cmp.Or(entry.ReplacedAt, t.Counters.Time-catalog.Timestamp(bucket.VersionExpiry)))
	default:
		t.recordDestroyedPeriod(bucket, entry.Key, schema.Period{Start: entry.GetStartTime(), End: t.findEndTime(bucket, entry)})
	}
	if action == catalog.AuditPurge && bucket.Versioning != catalog.Unversioned {
		t.DeleteRecord(schema.MakePeriodsKey(bucket.Name, entry.Key, sha256.Size))
	}
}

// findEndTime returns when entry ceased to be the latest of its key. The entry of a current version has no Sequence.
func (t *Rules) findEndTime(bucket *schema.BucketRecord, entry *schema.HistoryRecord) catalog.Timestamp {
	if entry.ReplacedAt != 0 {
		return entry.ReplacedAt
	}
	if entry.Sequence != 0 {
		for _, newer := range t.ScanHistoryFromOldest(bucket.Name, entry.Key, entry.Sequence) {
			return newer.GetStartTime()
		}
		if current := t.FindObject(bucket.Name, entry.Key); current != nil {
			return (&schema.HistoryRecord{Object: current}).GetStartTime()
		}
	}
	return t.getChangeTime(bucket, entry.Key)
}

func (t *Rules) recordDestroyedPeriod(bucket *schema.BucketRecord, key string, destroyed schema.Period) {
	if destroyed.Start >= destroyed.End {
		return
	}
	t.addPeriod(schema.MakePeriodsKey(bucket.Name, key, sha256.Size), destroyed)
	for _, directory := range queries.ListDirectories(key) {
		t.addPeriod(schema.MakePeriodsKey(bucket.Name, directory, queries.DirectoryHashLength), destroyed)
	}
}

// addPeriod keeps the periods under recordKey sorted and disjoint.
func (t *Rules) addPeriod(recordKey []byte, added schema.Period) {
	var periods []schema.Period
	t.LoadRecord(recordKey, &periods)
	periods = append(periods, added)
	slices.SortStableFunc(periods, func(a, b schema.Period) int { return cmp.Compare(a.Start, b.Start) })
	getGap := func(index int) catalog.Timestamp { return periods[index].Start - periods[index-1].End }
	for len(periods) > 1 {
		nearest := 1
		for index := 2; index < len(periods); index++ {
			if getGap(index) < getGap(nearest) {
				nearest = index
			}
		}
		if getGap(nearest) > 0 && len(periods) <= queries.MaxPeriodCount {
			break
		}
		periods[nearest-1].End = max(periods[nearest-1].End, periods[nearest].End)
		periods = slices.Delete(periods, nearest, nearest+1)
	}
	t.StoreRecord(recordKey, periods)
}
