package state

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// GetVersion returns the current version of a key.
func (v *View) GetVersion(bucket, key string) (*catalog.Version, error) {
	version, err := v.LookupVersion(&catalog.LookupRequest{Bucket: bucket, Key: key})
	if err == nil && version.IsDeleteMarker {
		return nil, catalog.NewLookupError(errcode.NotFound, bucket, key)
	}
	return version, err
}

// LookupVersion returns the version that request selects, which may be a delete marker.
func (v *View) LookupVersion(request *catalog.LookupRequest) (*catalog.Version, error) {
	object, entry := (*objectRecord)(nil), (*historyRecord)(nil)
	if request.Version != nil {
		object, entry = v.resolveVersion(request.Bucket, request.Key, *request.Version)
	} else {
		object = v.findObject(request.Bucket, request.Key)
	}
	if entry != nil {
		object = entry.Object
	}
	if object == nil {
		return v.lookUpDeleteMarker(request, entry)
	}
	version := &catalog.Version{VersionSummary: object.getSummary()}
	if request.Version != nil && *request.Version != version.ID {
		if selected := v.findHistoryEntry(request.Bucket, request.Key, *request.Version); selected != nil && selected.Alias != nil {
			version.Alias = &selected.Alias.Summary
		}
	}
	if request.Purpose&catalog.WithWriteDuration == 0 {
		version.WriteDuration, version.HasAmbiguousDate = 0, false
		if version.Alias != nil {
			version.Alias.WriteDuration, version.Alias.HasAmbiguousDate = 0, false
		}
	}
	if request.Purpose&catalog.WithKeyHistory != 0 {
		version.KeyHistory = v.getKeyHistory(object)
		// NullVersion selects a kept version even while the key is deleted, until the next write replaces it.
		if request.Version != nil && *request.Version == catalog.NullVersion && version.HasPredecessor {
			version.OtherVersionUntil = max(version.OtherVersionUntil, object.ChangedAt)
		}
	} else if version.KeyHistory = (catalog.KeyHistory{}); version.Alias != nil {
		version.Alias.KeyHistory = catalog.KeyHistory{}
	}
	if request.Purpose.GetKind() != catalog.LookupForSummary {
		version.Head = v.requireSegment(object.Head).Record
		v.selectVersionParts(version, object, request.Parts)
	}
	return version, nil
}

// lookUpDeleteMarker answers a lookup that has found no version. entry is what its version ID selects, or nil.
func (v *View) lookUpDeleteMarker(request *catalog.LookupRequest, entry *historyRecord) (*catalog.Version, error) {
	bucket, err := v.getBucketRecord(request.Bucket)
	if err != nil {
		return nil, err
	}
	if request.Version == nil && bucket.KeptCount > 0 {
		entry = v.findNewestHistoryEntry(request.Bucket, request.Key)
	} else if request.Version != nil && slices.Contains(purgeMarkerKinds, *request.Version) {
		entry = &historyRecord{Marker: v.findPurgeRequest(bucket, request.Key, *request.Version)}
	}
	if entry == nil || entry.Marker == nil {
		return nil, catalog.NewVersionLookupError(errcode.NotFound, request.Bucket, request.Key, request.Version)
	}
	return &catalog.Version{VersionSummary: *entry.Marker}, nil
}

func (v *View) findObject(bucket, key string) *objectRecord {
	object := new(objectRecord)
	if !v.loadRecord(makeObjectKey(bucket, key), object) {
		return nil
	}
	return object
}

func (t *transaction) commitVersion(request *catalog.CommitRequest) error {
	head := &request.Head.Record
	bucket, err := t.getBucketRecord(head.Descriptor.Bucket)
	if err != nil {
		return err
	}
	previous := t.findReplacedObject(bucket, request.Key, request.Condition)
	object := newObjectRecord(head)
	object.WriteDuration = request.WriteDuration
	if err := t.checkReplacement(bucket, request.Key, previous, object, request.Condition); err != nil {
		return err
	}
	var replacedCharges []charge
	if previous != nil && (isRewrite(request.Condition) || !isKept(bucket, previous)) {
		replacedCharges = previous.Charges
	}
	if err := t.checkQuota(object.Charges[0], replacedCharges); err != nil {
		return err
	}
	if err := t.registerSegment(&request.Head); err != nil {
		return err
	}
	t.replaceObject(bucket, request.Key, previous, object, request.Condition)
	return nil
}

// checkCondition returns the reason why previous, which may be nil, cannot be replaced.
func checkCondition(bucket *bucketRecord, key string, previous *objectRecord, condition catalog.Condition) error {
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
func isKept(bucket *bucketRecord, object *objectRecord) bool {
	return bucket.Versioning == catalog.VersioningEnabled || object.IsVersioned
}

// replaceObject makes object the current version of key in place of previous, which may be nil. A rewrite takes the position of previous.
func (t *transaction) replaceObject(bucket *bucketRecord, key string, previous, object *objectRecord, condition catalog.Condition) {
	action := catalog.AuditWrite
	switch {
	case isRewrite(condition):
		action = catalog.AuditRewrite
		t.storeRewrittenObject(bucket, key, previous, object)
	case previous == nil:
		t.removePurgeMarker(bucket, key)
	case isKept(bucket, previous):
		t.keepObject(bucket, key, previous)
	default:
		t.recordDestroyedEntry(bucket, &historyRecord{Key: key, Object: previous}, action)
		t.retireObject(bucket, key, previous)
	}
	if !isRewrite(condition) {
		object.ModifiedAt, object.IsVersioned = t.getChangeTime(bucket, key), bucket.Versioning == catalog.VersioningEnabled
		t.setWriteDate(bucket, key, previous, object)
		t.recordSelfMove(previous, object, condition)
		t.releaseNullVersion(bucket, key)
		t.recordWrittenVersion(bucket.Name, key, previous, object, condition)
		t.storeCurrentObject(bucket, key, object)
	}
	t.storeBucket(bucket)
	t.result.Version = new(object.getSummary())
	t.appendVersionAudit(action, bucket.Name, key, t.result.Version.ID)
}

func (t *transaction) storeCurrentObject(bucket *bucketRecord, key string, object *objectRecord) {
	t.countObject(bucket, object, +1)
	t.storeRecord(makeObjectKey(bucket.Name, key), object)
}

func (t *transaction) removeCurrentObject(bucket *bucketRecord, key string, object *objectRecord) {
	t.deleteRecord(makeObjectKey(bucket.Name, key))
	t.storeTombstone(bucket.Name, key, object)
}

func (t *transaction) retireObject(bucket *bucketRecord, key string, object *objectRecord) {
	t.countObject(bucket, object, -1)
	t.retireSegments(bucket.Name, key, object.Head, object.PartList)
}

// destroyObject removes the current version of key without keeping it. The caller stores bucket.
func (t *transaction) destroyObject(bucket *bucketRecord, key string, object *objectRecord, action catalog.AuditAction) {
	t.recordDestroyedEntry(bucket, &historyRecord{Key: key, Object: object}, action)
	bucket.MaxDeletedVersionTime = max(bucket.MaxDeletedVersionTime, object.ModifiedAt)
	t.retireObject(bucket, key, object)
	t.removeCurrentObject(bucket, key, object)
	t.appendVersionAudit(action, bucket.Name, key, catalog.GetTag(object.Head))
}

func (t *transaction) deleteObjects(request *catalog.DeleteRequest) error {
	bucket, err := t.getBucketRecord(request.Bucket)
	if err != nil {
		return err
	}
	if bucket.IsWriteOnce {
		if err := checkDestruction(bucket, t.request.IsBucketAdministrator, "a delete"); err != nil {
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
		if t.result.Deletes = append(t.result.Deletes, outcome); version != nil {
			versions[index], t.result.DeletedVersions = version, versions
		}
	}
	t.storeBucket(bucket)
	return nil
}

// deleteObject also returns the delete marker that it adds in a versioned bucket.
func (t *transaction) deleteObject(bucket *bucketRecord, target catalog.DeleteTarget) (catalog.DeleteOutcome, *catalog.VersionSummary) {
	object := t.findObject(bucket.Name, target.Key)
	if object == nil && target.IfMatch == nil {
		t.storeTombstone(bucket.Name, target.Key, nil) // An earlier write of the key may still be on its way.
	}
	switch {
	case object == nil && (!target.MarksAbsentKey || target.IfMatch != nil || bucket.Versioning == catalog.Unversioned):
		return catalog.DeleteKeyNotFound, nil
	case object == nil:
		t.appendAudit(catalog.AuditDelete, bucket.Name, target.Key, "")
	case target.IfMatch != nil && *target.IfMatch != catalog.GetTag(object.Head):
		return catalog.DeletePreconditionFailed, nil
	case target.MayEndMove && t.interruptSelfMove(bucket, target.Key, object):
		return catalog.DeleteWouldEndMove, nil
	case isKept(bucket, object):
		t.keepObject(bucket, target.Key, object)
		t.removeCurrentObject(bucket, target.Key, object)
		t.appendVersionAudit(catalog.AuditDelete, bucket.Name, target.Key, catalog.GetTag(object.Head))
	default:
		t.destroyObject(bucket, target.Key, object, catalog.AuditDelete)
	}
	if bucket.Versioning == catalog.Unversioned {
		return catalog.DeleteSucceeded, nil
	}
	return catalog.DeleteSucceeded, t.addDeleteMarker(bucket, target.Key)
}
