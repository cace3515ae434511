package objectrules

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// dateResolution is that of an S3 date.
const dateResolution = catalog.Timestamp(time.Second)

// setWriteDate takes a new current version of key, and previous, which may be nil. It keeps the start of the write in a later second than the
// key's last change, drops a duration that would not change an S3 date, and sets HasAmbiguousDate.
func (t *Rules) setWriteDate(bucket *schema.BucketRecord, key string, previous, object *schema.ObjectRecord) {
	startedAt := object.ModifiedAt - catalog.Timestamp(max(0, object.WriteDuration))
	object.WriteDuration, object.HasAmbiguousDate = 0, false
	if changedAt, isFound := t.findLastChangeTime(bucket, key, previous); isFound {
		startedAt = max(startedAt, (changedAt/dateResolution+1)*dateResolution)
	}
	if startedAt/dateResolution < object.ModifiedAt/dateResolution {
		object.WriteDuration = time.Duration(object.ModifiedAt - startedAt)
	}
	// A deleted version leaves no time under its key, so that of any in the bucket counts.
	reference := &catalog.KeyReference{Bucket: bucket.Name, Key: key}
	object.HasAmbiguousDate = startedAt > object.ModifiedAt ||
		bucket.MaxDeletedVersionTime != 0 && bucket.MaxDeletedVersionTime/dateResolution >= startedAt/dateResolution &&
			(previous == nil || isKept(bucket, previous)) && (t.HasRetiredVersion(reference) || t.IsWrittenAfterRecentPurge(reference))
}

// findLastChangeTime returns the time of previous, or if that is nil, of the delete marker of key.
func (t *Rules) findLastChangeTime(bucket *schema.BucketRecord, key string, previous *schema.ObjectRecord) (changedAt catalog.Timestamp, isFound bool) {
	if previous != nil {
		return previous.ModifiedAt, true
	}
	if bucket.Versioning != catalog.Unversioned {
		if entry := t.FindNewestHistoryEntry(bucket.Name, key); entry != nil {
			return entry.GetStartTime(), true
		}
	}
	return 0, false
}
