package objectrules

import (
	"cmp"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// checkReplacement returns the reason why object cannot replace previous, which may be nil. The object of a rewrite takes over
// the charges and the modification time, so that neither a quota nor a synchronization sees a change.
//
// The catalog cannot compare contents, so in a write-once or versioned bucket only an administrator's claim of a rewrite counts,
// or that of a write that replaces its own unacknowledged version.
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
	if err != nil && errcode.GetCode(err) != errcode.WriteOnce {
		return err
	}
	isUnacknowledged := t.isUnacknowledgedVersion(previous)
	switch denial := queries.CheckDestruction(bucket, t.Request.IsBucketAdministrator, "a rewrite"); {
	case denial != nil && !isUnacknowledged:
		return denial
	case t.isLocked(previous) && !isUnacknowledged || !previous.Lock.Permits(objectlock.UseAsSource, false):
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
	object.HasKeptTags = previous.HasKeptTags
	object.TimeBeforeRenewal = previous.TimeBeforeRenewal
	object.PendingMoveCount, object.TagsChangedAt = previous.PendingMoveCount, previous.TagsChangedAt
	object.IsVersioned, object.RestoredAt, object.Aliases = previous.IsVersioned, previous.RestoredAt, previous.Aliases
	if t.isLocked(previous) {
		object.Lock = previous.Lock
	}
	return nil
}

// A write can replace its own version for baseReplacementPeriod, plus the time that the transfer takes at minReplacementBytesPerSecond.
const (
	baseReplacementPeriod        = 5 * time.Minute
	minReplacementBytesPerSecond = 4 << 20
)

// isUnacknowledgedVersion reports whether the mutation, a rewrite of previous, belongs to the write that has committed previous, and
// whether the leader must withhold the acknowledgement of that commit. No credential can give the proof, and no client can cause the outage.
func (t *Rules) isUnacknowledgedVersion(previous *schema.ObjectRecord) bool {
	written := t.Request.Mutation.GetWrittenSegment()
	if !t.HasFormat6() || len(written.ReplacementProof) == 0 {
		return false
	}
	period := baseReplacementPeriod + time.Duration(previous.Size/minReplacementBytesPerSecond)*time.Second
	// A rewrite inherits ModifiedAt, so a chain of replacements does not extend the period.
	if t.Counters.Time.ToTime().Sub(previous.ModifiedAt.ToTime()) > period {
		return false
	}
	head := t.RequireSegment(previous.Head).Record.Descriptor
	return head.VerifyReplacement(written.Record.Descriptor.ComputeID(), written.ReplacementProof) && t.hasDegradedSegment(previous)
}

// hasDegradedSegment reports whether a segment of object violates the write rule without the servers that the map lists as down.
func (t *Rules) hasDegradedSegment(object *schema.ObjectRecord) bool {
	ids := slices.AppendSeq([]segment.ID{object.Head}, t.ScanListedSegments(object.PartList))
	if object.HasTags() {
		ids = append(ids, object.Tags)
	}
	return slices.ContainsFunc(ids, func(id segment.ID) bool {
		record := t.RequireSegment(id).Record
		placement := t.Cluster.Map.FindPlacement(record.Placement)
		return placement != nil && !t.Config.SatisfiesWriteRule(t.Cluster.Map.GetLiveShares(t.Config, placement), record.Descriptor.Dimension)
	})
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
	t.replaceCompletedVersion(key, previous, object)
	t.isRewritingLocked = t.isLocked(previous)
	if current, entry := t.FindVersion(bucket.Name, key, catalog.GetTag(previous.Head)); current != nil {
		t.retireObject(bucket, key, previous)
		t.logInheritedLock(bucket, &schema.HistoryRecord{Key: key, Object: object})
		t.storeCurrentObject(bucket, changelog.Rewrite, key, object)
	} else if entry != nil {
		t.removeHistoryEntry(bucket, entry)
		t.retireVersion(bucket.Name, key, previous)
		entry.Object = object
		t.logInheritedLock(bucket, entry)
		t.storeHistoryEntry(bucket, entry)
	}
	t.isRewritingLocked = false
	for _, entry := range t.removeAliases(bucket, key, object.Aliases) {
		t.storeAlias(bucket, entry, object, entry.Alias.Summary.ModifiedAt, entry.Alias.EarlierTimes)
	}
}

// logInheritedLock precedes the storing of entry, which has the new version of a rewrite.
func (t *Rules) logInheritedLock(bucket *schema.BucketRecord, entry *schema.HistoryRecord) {
	if entry.Object.Lock != (objectlock.Lock{}) {
		t.logLock(bucket, entry)
	}
}

// replaceCompletedVersion makes a repeated completion return object, if a completion has committed previous and now replaces it.
func (t *Rules) replaceCompletedVersion(key string, previous, object *schema.ObjectRecord) {
	if !t.HasFormat6() || !t.Request.Mutation.HasReplacementProof() {
		return
	}
	completedKey := schema.MakeUploadKey(schema.TableCompletedUpload, queries.MakeUploadReference(key, &t.RequireSegment(previous.Head).Record))
	var completed schema.UploadRecord
	if t.LoadRecord(completedKey, &completed) && completed.Upload.Completion.Version.ID == catalog.GetTag(previous.Head) {
		completed.Upload.Completion.Version = object.GetSummary()
		t.StoreRecord(completedKey, &completed)
	}
}

func isRewrite(condition catalog.Condition) bool {
	return condition.IsRewrite && condition.IfMatch != nil
}
