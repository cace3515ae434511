package objectrules

import (
	"cmp"
	"fmt"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// A bucket with HasLocks always has VersioningEnabled, so an overwrite, a plain delete and a move keep the version. A rewrite checks
// the lock in checkReplacement, and everything else that ends a version goes through destroyVersion.

// isLocked is false for nil. Without the confirmed time, every retention counts as active.
func (t *Rules) isLocked(object *schema.ObjectRecord) bool {
	return object != nil && object.Lock.IsActive(t.ConfirmedTime)
}

// needsPurge reports whether the segments of object, which may be nil, get no retention. A reader could continue during one.
func (t *Rules) needsPurge(object *schema.ObjectRecord) bool {
	return object != nil && object.Lock.IsWithdrawn && t.HasFormat6()
}

// destroyVersion destroys a history entry, or the current version if entry has no Sequence, unless it is locked. Whatever action
// destroys a withdrawn version purges it. The caller stores bucket.
func (t *Rules) destroyVersion(bucket *schema.BucketRecord, entry *schema.HistoryRecord, action catalog.AuditAction) (isDestroyed bool) {
	if t.needsPurge(entry.Object) && !t.isPurging {
		action = catalog.AuditPurge
		t.isPurging = true
		defer func() { t.isPurging = false }()
	}
	switch {
	case t.isLocked(entry.Object):
		return false
	case entry.Sequence == 0:
		t.destroyObject(bucket, entry.Key, entry.Object, action)
	default:
		t.destroyHistoryEntry(bucket, entry, action)
	}
	return true
}

// DeferWithoutTime refuses, for now, a mutation whose outcome may depend on the confirmed time, if the command has none.
func (t *Rules) DeferWithoutTime(mutation *catalog.Mutation) error {
	if t.ConfirmedTime != 0 || !mutation.MayMeetLocks() {
		return nil
	}
	if bucket, err := t.GetBucketRecord(mutation.DescribeAccess().Bucket); err == nil && (bucket.HasLocks || mutation.SetLock != nil) {
		return t.DeferRequest(errcode.Unavailable, "bucket %q has locks, and the catalog's voters have not yet confirmed the time", bucket.Name)
	}
	return nil
}

// checkLockable returns the reason why the versions of bucket can have no lock.
func checkLockable(bucket *schema.BucketRecord) error {
	if bucket.Versioning != catalog.VersioningEnabled {
		return errcode.New(errcode.Precondition, "a lock needs versioning, which is %s in bucket %q; run coset bucket versioning %s on", bucket.Versioning, bucket.Name, bucket.Name)
	}
	return nil
}

// checkLockSettings returns the reason why the locks of bucket, present or requested, do not fit the versioning after request.
func (t *Rules) checkLockSettings(bucket *schema.BucketRecord, request *catalog.ConfigureBucketRequest) error {
	next := *bucket
	next.Versioning = *cmp.Or(request.Versioning, &bucket.Versioning)
	switch {
	case bucket.HasLocks && next.Versioning != catalog.VersioningEnabled:
		return errcode.New(errcode.Precondition, "bucket %q has locks, so its versioning cannot be suspended", bucket.Name)
	case request.DefaultRetention != nil:
		return checkLockable(&next)
	default:
		return nil
	}
}

// lockNewVersion gives object, which becomes the current version, the lock of condition or the bucket's default. The caller stores bucket.
func (t *Rules) lockNewVersion(bucket *schema.BucketRecord, key string, object *schema.ObjectRecord, condition catalog.Condition) {
	object.Lock = condition.Lock
	if object.Lock.Mode == 0 {
		object.Lock.Retention = bucket.DefaultRetention.ComputeRetention(t.ConfirmedTime)
	}
	if object.Lock != (objectlock.Lock{}) {
		t.logLock(bucket, &schema.HistoryRecord{Key: key, Object: object})
	}
}

// findVersionEntry returns the current or kept version that id selects, directly or by an alias, or nil. A current one has no Sequence.
func (t *Rules) findVersionEntry(bucket, key string, id *catalog.Tag) *schema.HistoryRecord {
	current, entry := t.FindObject(bucket, key), (*schema.HistoryRecord)(nil)
	if id != nil {
		current, entry = t.ResolveVersion(bucket, key, *id)
	}
	if current != nil {
		return &schema.HistoryRecord{Key: key, Object: current}
	} else if entry != nil && entry.Object != nil {
		return entry
	}
	return nil
}

// storeLock replaces the lock of the version in entry. The caller stores bucket.
func (t *Rules) storeLock(bucket *schema.BucketRecord, entry *schema.HistoryRecord, lock objectlock.Lock) {
	previous := entry.Object.Lock
	entry.Object.Lock = lock
	if t.logLock(bucket, entry); entry.Sequence == 0 {
		if t.StoreRecord(schema.MakeObjectKey(bucket.Name, entry.Key), entry.Object); lock.IsWithdrawn && !previous.IsWithdrawn {
			t.storeChange(bucket, changelog.Delete, entry.Key, entry.Object)
		}
	} else {
		t.StoreRecord(schema.MakeHistoryKey(bucket.Name, entry.Key, entry.Sequence), entry)
	}
	if lock.IsWithdrawn || lock.Until < previous.Until || previous.HasLegalHold {
		t.scheduleLockEnd(bucket, entry)
	}
}

func (t *Rules) SetLock(request *catalog.SetLockRequest) error {
	bucket, err := t.GetBucketRecord(request.Bucket)
	if err != nil {
		return err
	}
	if err := checkLockable(bucket); err != nil {
		return err
	}
	entry := t.findVersionEntry(bucket.Name, request.Key, request.Version)
	if entry == nil {
		return catalog.NewVersionLookupError(errcode.NotFound, bucket.Name, request.Key, request.Version)
	}
	id := catalog.GetTag(entry.Object.Head)
	lock, isPermitted := entry.Object.Lock.ApplyChange(request.Change, t.ConfirmedTime)
	if !isPermitted {
		return objectlock.NewLockedError("an earlier date and another mode", request.Key, id, lock)
	}
	if lock.Retention != entry.Object.Lock.Retention && lock.Mode != 0 && lock.Until <= t.ConfirmedTime {
		return errcode.New(errcode.Invalid, "the retention ends at %s; expected a time after the catalog's, %s", lock.Until, t.ConfirmedTime)
	}
	if request.Version == nil {
		if err := t.checkKeyUnchanged(bucket, request.Key, entry.Object); err != nil {
			return err
		}
	}
	if err := t.recordBucketChange(bucket.Name, bucket.PredecessorDeletedAt, lockTombstoneName+string(id[:])); err != nil {
		return err
	}
	t.storeLock(bucket, entry, lock)
	t.storeBucket(bucket)
	t.Result.Version = new(entry.Object.GetSummary())
	t.AppendAudit(catalog.AuditSetLock, bucket.Name, request.Key, fmt.Sprintf("%x %s", id, lock))
	return nil
}
