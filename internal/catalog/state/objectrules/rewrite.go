package objectrules

import (
	"cmp"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// checkReplacement returns the reason why object cannot replace previous, which may be nil. The object of a rewrite takes over
// the charges and the modification time, so that neither a quota nor a synchronization sees a change.
//
// The catalog cannot compare contents, so in a write-once or versioned bucket only an administrator's claim of a rewrite counts.
func (t *Rules) checkReplacement(bucket *schema.BucketRecord, key string, previous, object *schema.ObjectRecord, condition catalog.Condition) error {
	compared := previous
	if !isRewrite(condition) {
		compared = t.SelectUsable(previous, objectlock.UseAsCondition)
	}
	err := checkCondition(bucket, key, compared, condition)
	if err == nil && condition.IfNotPurged {
		err = t.checkNotPurged(bucket, key, condition)
	}
	if err == nil && condition.Lock != (objectlock.Lock{}) {
		err = checkLockable(bucket)
	}
	if err == nil && condition.IsAppend {
		err = t.checkAppend(bucket, key, previous, condition)
	}
	if !isRewrite(condition) {
		object.FileTime = cmp.Or(object.FileTime, condition.FileTime)
		if err == nil {
			err = t.checkKeyUnchanged(bucket, key, previous)
		} else if errcode.GetCode(err) == errcode.WriteOnce && condition.IfMatch != nil {
			if commit := t.Request.Mutation.Commit; commit != nil && commit.MayRepeatWrite() {
				if err := t.checkRepeatedWrite(key, previous); err != nil {
					return err
				}
			}
			// This refusal is the only one that writes: a gateway acknowledges the repetition of a write with it.
			t.renewCurrentVersion(bucket.Name, key, previous)
		}
		return err
	}
	switch code, denial := errcode.GetCode(err), queries.CheckDestruction(bucket, t.Request.IsBucketAdministrator, "a rewrite"); {
	case code != errcode.OK && code != errcode.WriteOnce:
		return err
	case denial != nil:
		return denial
	case t.isLocked(previous) || !previous.Lock.Permits(objectlock.UseAsSource, false):
		return objectlock.NewLockedError("a rewrite", key, catalog.GetTag(previous.Head), previous.Lock)
	case object.Size != previous.Size:
		return errcode.New(errcode.Invalid, "the rewrite of key %q has %d bytes; expected %d", key, object.Size, previous.Size)
	}
	if err := t.checkSourceTags(key, previous, condition); err != nil {
		return err
	}
	object.Charges, object.ModifiedAt, object.WriteDuration = previous.Charges, previous.ModifiedAt, previous.WriteDuration
	object.HasAmbiguousDate, object.ChangedAt, object.History = previous.HasAmbiguousDate, previous.ChangedAt, previous.History
	object.FileTime = previous.FileTime
	object.TimeBeforeRenewal = previous.TimeBeforeRenewal
	object.PendingMoveCount, object.TagsChangedAt = previous.PendingMoveCount, previous.TagsChangedAt
	object.IsVersioned, object.RestoredAt, object.Aliases = previous.IsVersioned, previous.RestoredAt, previous.Aliases
	return nil
}

// checkAppend applies catalog.Condition.IsAppend to previous, which may be nil.
func (t *Rules) checkAppend(bucket *schema.BucketRecord, key string, previous *schema.ObjectRecord, condition catalog.Condition) error {
	if t.SelectUsable(previous, objectlock.UseAsSource) == nil {
		return catalog.NewLookupError(errcode.NotFound, bucket.Name, key)
	}
	return t.checkSourceTags(key, previous, condition)
}

// findReplacedObject returns the kept version that a rewrite names, or else the current version, or nil.
func (t *Rules) findReplacedObject(bucket *schema.BucketRecord, key string, condition catalog.Condition) *schema.ObjectRecord {
	if isRewrite(condition) {
		if entry := t.FindHistoryEntry(bucket.Name, key, *condition.IfMatch); entry != nil && entry.Object != nil {
			return entry.Object
		}
	}
	return t.FindObject(bucket.Name, key)
}

// storeRewrittenObject puts object in the position of previous, which is not kept. The caller stores bucket.
func (t *Rules) storeRewrittenObject(bucket *schema.BucketRecord, key string, previous, object *schema.ObjectRecord) {
	if current, entry := t.FindVersion(bucket.Name, key, catalog.GetTag(previous.Head)); current != nil {
		t.retireObject(bucket, key, previous)
		t.storeCurrentObject(bucket, changelog.Rewrite, key, object)
	} else if entry != nil {
		t.removeHistoryEntry(bucket, entry)
		t.retireVersion(bucket.Name, key, previous)
		entry.Object = object
		t.storeHistoryEntry(bucket, entry)
	}
	for _, entry := range t.removeAliases(bucket, key, object.Aliases) {
		t.storeAlias(bucket, entry, object, entry.Alias.Summary.ModifiedAt, entry.Alias.EarlierTimes)
	}
}

func isRewrite(condition catalog.Condition) bool {
	return condition.IsRewrite && condition.IfMatch != nil
}
