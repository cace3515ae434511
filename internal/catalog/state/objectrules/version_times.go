package objectrules

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// getChangeTime returns the time of the command's change of key. In a versioned bucket it is later than the key's other entries,
// although the leader reads its clock before it orders a command, and the next leader's clock may be behind.
func (t *Rules) getChangeTime(bucket *schema.BucketRecord, key string) catalog.Timestamp {
	changeTime := t.Counters.Time
	if bucket.Versioning == catalog.Unversioned {
		return changeTime
	}
	for entry := range t.ScanEntriesAbove(bucket.Name, key, 0) {
		if changeTime = max(changeTime, entry.GetStartTime()+1, entry.ReplacedAt); entry.Sequence != 0 {
			break
		}
	}
	return changeTime
}

// SetFileTime also changes a version that is locked or in a write-once bucket, because no rule depends on the file time.
func (t *Rules) SetFileTime(request *catalog.SetFileTimeRequest) error {
	bucket, err := t.GetBucketRecord(request.Bucket)
	if err != nil {
		return err
	}
	object := t.FindObject(bucket.Name, request.Key)
	if t.SelectUsable(object, objectlock.UseAsCondition) == nil {
		return catalog.NewLookupError(errcode.NotFound, bucket.Name, request.Key)
	}
	if catalog.GetTag(object.Head) != request.Version {
		return errcode.New(errcode.Precondition, "key %q no longer has the version %x", request.Key, request.Version)
	}
	object.FileTime = request.FileTime
	t.StoreRecord(schema.MakeObjectKey(bucket.Name, request.Key), object)
	t.appendVersionAudit(catalog.AuditSetFileTime, bucket.Name, request.Key, request.Version)
	return nil
}
