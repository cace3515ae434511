package objectrules

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// appendChange adds to the change log of bucket, which the caller stores. It reads no record.
func (t *Rules) appendChange(bucket *schema.BucketRecord, kind changelog.Kind, key string, object *schema.ObjectRecord) {
	switch {
	case object.Lock.Permits(objectlock.UseInListing, false):
		t.storeChange(bucket, kind, key, object)
	case !t.HasFormat6():
		t.storeChange(bucket, changelog.Delete, key, object)
	}
}

// storeChange is appendChange for any version. The withdrawal of one is its last change, so a later watcher does not learn its key.
func (t *Rules) storeChange(bucket *schema.BucketRecord, kind changelog.Kind, key string, object *schema.ObjectRecord) {
	bounds := &bucket.Changes
	if bounds.End++; bounds.End == bounds.Start+1 {
		t.scheduleChangeTrim(bucket)
	}
	t.StoreRecord(schema.MakeChangeKey(bucket.Name, bounds.End), &changelog.Change{
		Sequence: bounds.End, Kind: kind, Key: key, Version: catalog.GetTag(object.Head), TagsID: object.GetTagsID(), Size: object.Size,
		Time: t.Counters.Time, ModifiedAt: object.ModifiedAt,
	})
	t.ChangedKeys = append(t.ChangedKeys, catalog.KeyReference{Bucket: bucket.Name, Key: key})
}

func (t *Rules) scheduleChangeTrim(bucket *schema.BucketRecord) {
	trim := &schema.ChangeTrimTask{Bucket: bucket.Name, End: bucket.Changes.End}
	bucket.Changes.TrimDueAt = t.Counters.Clock + changelog.MinLifetime
	t.StoreRecord(bucket.MakeTrimTaskKey(), &schema.Task{Trim: trim})
}

// TrimChanges drops the changes that the log had when due was scheduled, and schedules that for the later ones.
func (t *Rules) TrimChanges(due *schema.ChangeTrimTask) {
	bucket, err := t.GetBucketRecord(due.Bucket)
	if err != nil {
		return
	}
	t.dropChanges(bucket, due.End)
	if bucket.Changes.End > due.End {
		t.scheduleChangeTrim(bucket)
	}
	t.storeBucket(bucket)
}

// dropChanges deletes the changes up to and including the sequence end, and the task of the log.
func (t *Rules) dropChanges(bucket *schema.BucketRecord, end uint64) {
	if end > bucket.Changes.Start {
		t.DeleteRange(schema.MakeChangeKey(bucket.Name, bucket.Changes.Start+1), schema.MakeChangeKey(bucket.Name, end+1))
		t.DeleteRecord(bucket.MakeTrimTaskKey())
		bucket.Changes.Start, bucket.Changes.TrimDueAt = end, 0
	}
}
