package objectrules

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

// CommitVersion ends a stream also if it refuses it, unless the writer can repeat the commit with a new head or extent.
func (t *Rules) CommitVersion(request *catalog.CommitRequest) error {
	err := t.applyCommit(request)
	if request.Manifest != nil && request.Original == nil && err != nil && !t.Result.IsProvisional && errcode.GetCode(err) != errcode.Stale {
		stream, streamErr := t.getStream(queries.MakeUploadReference(request.Key, &request.Head.Record))
		bucket, bucketErr := t.GetBucketRecord(request.Head.Record.Descriptor.Bucket)
		if streamErr == nil && bucketErr == nil {
			t.discardStream(bucket, stream)
		}
	}
	return err
}

func (t *Rules) applyCommit(request *catalog.CommitRequest) error {
	head := &request.Head.Record
	bucket, err := t.GetBucketRecord(head.Descriptor.Bucket)
	if err != nil {
		return err
	}
	previous := t.findReplacedObject(bucket, request.Key, request.Condition)
	object := schema.NewObjectRecord(head)
	object.WriteDuration = request.WriteDuration
	var stream *schema.UploadRecord
	var copied *preparedCopy
	if request.Original != nil {
		copied, err = t.prepareCopy(bucket, request, object)
	} else if request.Manifest != nil {
		stream, err = t.prepareStreamCommit(request, object)
	}
	if err != nil {
		return err
	}
	if err := t.checkReplacement(bucket, request.Key, previous, object, request.Condition); err != nil {
		return err
	}
	var source *copySource
	if copied == nil {
		source, err = t.prepareWrittenSource(bucket, nil, previous, request.Condition)
	}
	if err != nil {
		return err
	}
	replacedCharges := copied.listReleasedCharges(bucket)
	if previous != nil && (isRewrite(request.Condition) || !isKept(bucket, previous)) {
		replacedCharges = slices.Concat(replacedCharges, previous.Charges)
	}
	if err := t.checkQuota(object.Charges[0], replacedCharges); err != nil {
		return err
	}
	if err := t.checkSourcesDurable(request.Key, previous); err != nil {
		return err
	}
	if err := t.registerHead(object, &request.Head, request.Tags); err != nil {
		return err
	}
	if stream != nil {
		t.removeStream(bucket, stream)
		t.storeSources(stream, object, request.Manifest)
	} else if copied != nil {
		t.storeCopy(bucket, copied, object)
	}
	t.storeWrittenSource(bucket, request.Key, object, nil, source)
	t.replaceObject(bucket, request.Key, previous, object, request.Condition)
	return nil
}

// checkCondition returns the reason why previous, which may be nil, cannot be replaced.
func checkCondition(bucket *schema.BucketRecord, key string, previous *schema.ObjectRecord, condition catalog.Condition) error {
	switch {
	case previous == nil && condition.IfMatch != nil:
		return catalog.NewLookupError(errcode.NotFound, bucket.Name, key)
	case previous == nil:
		return nil
	case condition.IfNoneMatch:
		return errcode.New(errcode.Precondition, "key %q already exists in bucket %q", key, bucket.Name)
	case condition.IfMatch != nil && *condition.IfMatch != catalog.GetTag(previous.Head):
		return errcode.New(errcode.Precondition, "the current version of key %q is %x; expected %x", key, catalog.GetTag(previous.Head), *condition.IfMatch)
	case bucket.IsWriteOnce:
		return errcode.New(errcode.WriteOnce, "key %q exists and bucket %q is write-once; use another key", key, bucket.Name)
	default:
		return nil
	}
}

// isKept reports whether the current version object moves to the history when it is overwritten or deleted.
func isKept(bucket *schema.BucketRecord, object *schema.ObjectRecord) bool {
	return bucket.Versioning == catalog.VersioningEnabled || object.IsVersioned
}

// replaceObject makes object the current version of key in place of previous, which may be nil. A rewrite takes the position of previous.
func (t *Rules) replaceObject(bucket *schema.BucketRecord, key string, previous, object *schema.ObjectRecord, condition catalog.Condition) {
	// A copy may be all that keeps the shares of a renamed file, which a backup has under its former key.
	if isRewrite(condition) && (previous.LockSequence != 0 || t.mayHaveBackup() && t.RequireSegment(previous.Head).Record.Descriptor.IsCopy) {
		t.markLoggedCopy(object)
	}
	t.markSuccessor(previous, object)
	action := catalog.AuditWrite
	switch {
	case isRewrite(condition):
		action = catalog.AuditRewrite
		t.storeRewrittenObject(bucket, key, previous, object)
	case previous == nil:
		t.removePurgeMarker(bucket, key)
	case isKept(bucket, previous):
		if t.keepObject(bucket, key, previous); !previous.Lock.Permits(objectlock.UseAsCondition, false) {
			t.removePurgeMarker(bucket, key)
		}
	default:
		t.recordDestroyedEntry(bucket, &schema.HistoryRecord{Key: key, Object: previous}, action)
		t.retireObject(bucket, key, previous)
	}
	if !isRewrite(condition) {
		object.ModifiedAt, object.IsVersioned = t.getChangeTime(bucket, key), bucket.Versioning == catalog.VersioningEnabled
		t.setWriteDate(bucket, key, previous, object)
		t.recordSelfMove(previous, object, condition)
		t.releaseNullVersion(bucket, key)
		t.recordWrittenVersion(bucket.Name, key, previous, object, condition)
		t.lockNewVersion(bucket, key, object, condition)
		t.storeCurrentObject(bucket, changelog.Write, key, object)
	}
	if object.IsLoggedCopy && object.LockSequence == 0 {
		t.markVersionChanged(bucket.Name, key, object, false)
	}
	t.storeBucket(bucket)
	t.Result.Version = new(object.GetSummary())
	t.appendVersionAudit(action, bucket.Name, key, t.Result.Version.ID)
}

func (t *Rules) storeCurrentObject(bucket *schema.BucketRecord, kind changelog.Kind, key string, object *schema.ObjectRecord) {
	t.appendChange(bucket, kind, key, object)
	t.countObject(bucket, object, +1)
	t.StoreRecord(schema.MakeObjectKey(bucket.Name, key), object)
}

func (t *Rules) removeCurrentObject(bucket *schema.BucketRecord, key string, object *schema.ObjectRecord) {
	t.appendChange(bucket, changelog.Delete, key, object)
	t.DeleteRecord(schema.MakeObjectKey(bucket.Name, key))
	t.storeTombstone(bucket.Name, key, object)
}

func (t *Rules) retireObject(bucket *schema.BucketRecord, key string, object *schema.ObjectRecord) {
	t.countObject(bucket, object, -1)
	t.retireVersion(bucket.Name, key, object)
}

// destroyObject removes the current version of key without keeping it. Only destroyVersion calls it.
func (t *Rules) destroyObject(bucket *schema.BucketRecord, key string, object *schema.ObjectRecord, action catalog.AuditAction) {
	t.recordDestroyedEntry(bucket, &schema.HistoryRecord{Key: key, Object: object}, action)
	bucket.MaxDeletedVersionTime = max(bucket.MaxDeletedVersionTime, object.ModifiedAt)
	t.retireObject(bucket, key, object)
	t.removeCurrentObject(bucket, key, object)
	t.appendVersionAudit(action, bucket.Name, key, catalog.GetTag(object.Head))
}

func (t *Rules) DeleteObjects(request *catalog.DeleteRequest) error {
	bucket, err := t.GetBucketRecord(request.Bucket)
	if err != nil {
		return err
	}
	if bucket.IsWriteOnce {
		if err := queries.CheckDestruction(bucket, t.Request.IsBucketAdministrator, "a delete"); err != nil {
			return err
		}
	}
	if err := t.checkTargetsUnchanged(bucket, request.Targets); err != nil {
		return err
	}
	versions := map[int]*catalog.VersionSummary{}
	for index, target := range request.Targets {
		deleteTarget := t.deleteObject
		if target.Version != nil {
			deleteTarget = t.deleteVersion
		}
		outcome, version := deleteTarget(bucket, target)
		if t.Result.Deletes = append(t.Result.Deletes, outcome); version != nil {
			versions[index], t.Result.DeletedVersions = version, versions
		}
	}
	t.storeBucket(bucket)
	return nil
}

// deleteObject also returns the delete marker that it adds in a versioned bucket.
func (t *Rules) deleteObject(bucket *schema.BucketRecord, target catalog.DeleteTarget) (catalog.DeleteOutcome, *catalog.VersionSummary) {
	object := t.FindObject(bucket.Name, target.Key)
	if target.IfMatch != nil {
		object = t.SelectUsable(object, objectlock.UseAsCondition)
	}
	if object == nil && target.IfMatch == nil {
		t.storeTombstone(bucket.Name, target.Key, nil) // An earlier write of the key may still be on its way.
	}
	switch {
	case object == nil && (!target.MarksAbsentKey || target.IfMatch != nil || bucket.Versioning == catalog.Unversioned):
		return catalog.DeleteKeyNotFound, nil
	case object == nil:
		t.AppendAudit(catalog.AuditDelete, bucket.Name, target.Key, "")
	case target.IfMatch != nil && *target.IfMatch != catalog.GetTag(object.Head),
		target.IfTags != nil && *target.IfTags != object.GetTagsID():
		return catalog.DeletePreconditionFailed, nil
	case target.MayEndMove && t.interruptSelfMove(bucket, target.Key, object):
		return catalog.DeleteWouldEndMove, nil
	case isKept(bucket, object):
		t.recognizeMove(object)
		t.keepObject(bucket, target.Key, object)
		t.removeCurrentObject(bucket, target.Key, object)
		t.appendVersionAudit(t.getDeleteAction(), bucket.Name, target.Key, catalog.GetTag(object.Head))
	default:
		t.recognizeMove(object)
		t.destroyVersion(bucket, &schema.HistoryRecord{Key: target.Key, Object: object}, t.getDeleteAction())
	}
	if bucket.Versioning == catalog.Unversioned {
		return catalog.DeleteSucceeded, nil
	}
	return catalog.DeleteSucceeded, t.addDeleteMarker(bucket, target.Key)
}
