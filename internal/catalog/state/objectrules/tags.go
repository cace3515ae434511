package objectrules

import (
	"cmp"
	"fmt"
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

// SetTags also changes a version in a write-once bucket, as S3 does under a lock.
func (t *Rules) SetTags(request *catalog.SetTagsRequest) error {
	bucket, err := t.GetBucketRecord(request.Bucket)
	if err != nil {
		return err
	}
	object, entry := t.FindVersion(bucket.Name, request.Key, request.Version)
	if entry != nil && request.MayBeKept {
		object = entry.Object
	}
	switch {
	case object == nil || catalog.GetTag(object.Head) != request.Version:
		return errcode.New(errcode.Precondition, "key %q no longer has the version %x", request.Key, request.Version)
	case !object.Lock.Permits(objectlock.UseForTagging, t.Request.IsBucketAdministrator):
		return catalog.NewWithdrawnError(bucket.Name, request.Key)
	case request.IfTags != nil && *request.IfTags != object.GetTagsID():
		return newTagsChangedError(request.Key)
	}
	if err := t.checkTagsReplaceable(bucket, request.Key, object, entry != nil); err != nil {
		return err
	}
	if t.hasChangeLimits() {
		subject, changedAt := fmt.Sprintf("key %q", request.Key), max(object.ChangedAt, object.TagsChangedAt)
		if err := cmp.Or(t.checkUnpurged(bucket, request.Key), t.checkUnchangedSince(subject, changedAt)); err != nil {
			return err
		}
	}
	var tags segment.ID
	if request.Tags != nil {
		if err := t.RegisterSegment(request.Tags); err != nil {
			return err
		}
		tags = request.Tags.Record.Descriptor.ComputeID()
	}
	if object.HasTags() {
		t.trackBackupChange(bucket.Name, object.ModifiedAt, -1)
		t.isPurging = t.needsPurge(object)
		t.retireTagsAt(t.GetRetentionEnd(), bucket.Name, request.Key, object)
	}
	object.TagsChangedAt = t.Counters.Position
	object.HasKeptTags = false
	t.assignTags(object, tags)
	t.markVersionChanged(bucket.Name, request.Key, object, false)
	if entry != nil {
		t.StoreRecord(schema.MakeHistoryKey(bucket.Name, request.Key, entry.Sequence), entry)
	} else {
		t.StoreRecord(schema.MakeObjectKey(bucket.Name, request.Key), object)
		t.appendChange(bucket, changelog.SetTags, request.Key, object)
		t.storeBucket(bucket)
	}
	t.appendVersionAudit(catalog.AuditSetTags, bucket.Name, request.Key, request.Version)
	return nil
}

// checkTagsReplaceable refuses a caller without the admin grant the erasure of tags that the history of key has: those of a kept
// version, and those with which such a caller has undeleted it, until the alias of that undelete has expired.
func (t *Rules) checkTagsReplaceable(bucket *schema.BucketRecord, key string, object *schema.ObjectRecord, isKept bool) error {
	isAliasKept := func(sequence uint64) bool {
		return t.HasKeyWithPrefix(schema.MakeHistoryKey(bucket.Name, key, sequence))
	}
	switch {
	case !object.HasTags() || !t.HasFormat6():
		return nil
	case isKept:
		return queries.CheckDestruction(bucket, t.Request.IsBucketAdministrator, "a change of a kept version's tags")
	case object.HasKeptTags && slices.ContainsFunc(object.Aliases, isAliasKept):
		return queries.CheckDestruction(bucket, t.Request.IsBucketAdministrator, "a change of an undeleted version's tags, unlike those of a copy of it,")
	default:
		return nil
	}
}

// checkCopiedTags refuses the completion of a copy in parts of previous, which may be nil, onto its own key if the tags of previous have
// changed since the creation of upload. An S3 client reads them before that, and the copy would revert the change.
func (t *Rules) checkCopiedTags(upload *schema.UploadRecord, previous *schema.ObjectRecord, condition catalog.Condition) error {
	// A rewrite and an append name the tags that they have read.
	if previous == nil || condition.IfMatch == nil || condition.IsRewrite || condition.IsAppend {
		return nil
	}
	if upload.CreationPosition == 0 || previous.TagsChangedAt < upload.CreationPosition {
		return nil
	}
	copied := t.getCopyMember(t.FindLastSource(previous.Head, previous.PartList))
	if !t.IsInCopySet(getUploadMember(upload), copied.OwnSet) {
		return nil
	}
	return errcode.New(errcode.Precondition, "the tags of key %q have changed during its copy onto itself; start the copy again", upload.Upload.Key)
}

func newTagsChangedError(key string) error {
	return errcode.New(errcode.Precondition, "the tags of key %q have changed meanwhile, or this client is of release 0.4.0 and would drop them", key)
}

// checkSourceTags applies catalog.Condition.SourceTags to the version of key that a rewrite or a move replaces.
func (t *Rules) checkSourceTags(key string, source *schema.ObjectRecord, condition catalog.Condition) error {
	if source.GetTagsID() != condition.SourceTags {
		return newTagsChangedError(key)
	}
	return nil
}

// registerHead registers the head of object and, unless they are nil, its tags. After an error it has registered neither.
func (t *Rules) registerHead(object *schema.ObjectRecord, head, tags *catalog.WrittenSegment) error {
	if tags == nil {
		return t.RegisterSegment(head)
	}
	descriptor := tags.Record.Descriptor
	code, err := t.Config.GetCode(descriptor.Dimension)
	if err != nil {
		return err
	}
	if !t.isRegistrable(&descriptor) {
		return errcode.New(errcode.Stale, "the segment of the tags is dead, or its upload epoch %d is not open; write again", descriptor.UploadEpoch)
	}
	if _, _, err := t.CheckWrittenSegment(tags, nil); err != nil {
		return err
	}
	if err := t.RegisterSegment(head); err != nil {
		return err
	}
	t.assignTags(object, descriptor.ComputeID())
	t.StoreRecord(schema.MakeTombstoneKey(object.Tags, descriptor.UploadEpoch), new(catalog.MutationResult))
	return t.StoreWrittenSegment(tags, segment.NewLayout(code, descriptor, tags.Record.TrailerLength).GetShareLength())
}

// isRegistrable reports whether the segment's upload epoch is open, and it has never been registered or declared dead.
func (t *Rules) isRegistrable(descriptor *segment.Descriptor) bool {
	epoch := descriptor.UploadEpoch
	return epoch >= t.Cluster.Map.FirstOpenEpoch && epoch <= t.Cluster.Map.UploadEpoch &&
		!t.LoadRecord(schema.MakeTombstoneKey(descriptor.ComputeID(), epoch), new(catalog.MutationResult))
}

// retireVersion is retireSegments for all segments of a version of key.
func (t *Rules) retireVersion(bucket, key string, object *schema.ObjectRecord) {
	t.retireSegments(bucket, key, object.Head, object.PartList)
	t.endLockRecord(object.LockSequence)
	t.markVersionChanged(bucket, key, object, false)
	if !object.HasTags() {
		return
	}
	dueAt := t.GetRetentionEnd()
	if t.Request != nil {
		// A move ends the access of a prefix grant, which covers retired segments.
		if movedKey, isMove := t.Request.Mutation.GetMovedKey(); isMove && movedKey == key {
			dueAt = t.Counters.Clock
		}
	}
	t.retireTagsAt(dueAt, bucket, key, object)
}

// assignTags makes tags, which may be zero, those of object. The times of one version ascend, even if the leader's clock does not.
func (t *Rules) assignTags(object *schema.ObjectRecord, tags segment.ID) {
	object.Tags = tags
	if t.HasFormat6() {
		object.TagsSetAt = max(t.GetLatestTime(), object.TagsSetAt+1)
		t.Counters.MaxCreationTime = max(t.Counters.MaxCreationTime, object.TagsSetAt)
	}
}

// retireTagsAt is retireSegmentsAt for the tags of object.
func (t *Rules) retireTagsAt(dueAt time.Duration, bucket, key string, object *schema.ObjectRecord) {
	retirement := &schema.Task{Segment: object.Tags}
	if t.HasFormat6() && t.mayBeBackedUp(object.TagsSetAt) {
		retirement.TagsOf = object.Head
	}
	t.scheduleRetirement(dueAt, bucket, key, retirement)
}

// maxKeptTagsCount is the number of former tags that a version keeps for backups. Each backup adds at most one, unless they change while it runs.
const maxKeptTagsCount = 32

// keepTags ends the retention of tags that a backup may have, and reports whether they stay registered. They do so as long as the
// head of their version, with which a restore reads them. Tags that a restore has not found may be lost, and end as any others.
func (t *Rules) keepTags(due *schema.Task, record *schema.SegmentRecord) bool {
	if due.TagsOf == (segment.ID{}) || record == nil || t.IsUnconfirmed(record) || t.FindSegment(due.TagsOf) == nil {
		return false
	}
	var kept []segment.ID
	key := schema.MakeKeptTagsKey(due.TagsOf)
	t.LoadRecord(key, &kept)
	if len(kept) == maxKeptTagsCount {
		t.UnregisterSegment(kept[0], t.RequireSegment(kept[0]), false, false)
		kept = kept[1:]
	}
	t.StoreRecord(key, append(kept, due.Segment))
	t.DeleteRecord(schema.MakeRetirementKey(schema.TableRetired, due.Bucket, due.Key, due.Segment))
	return true
}

// takeKeptTags returns the former tags of the version of head, which the caller unregisters.
func (t *Rules) takeKeptTags(head segment.ID) (kept []segment.ID) {
	if key := schema.MakeKeptTagsKey(head); t.LoadRecord(key, &kept) {
		t.DeleteRecord(key)
	}
	return kept
}
