package state

import (
	"encoding/hex"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// GetVersion returns the current version of a key.
func (v *View) GetVersion(bucket, key string) (*catalog.Version, error) {
	return v.GetVersionParts(bucket, key, catalog.PartSelection{})
}

// GetVersionParts is GetVersion with only the selected parts.
func (v *View) GetVersionParts(bucket, key string, selection catalog.PartSelection) (*catalog.Version, error) {
	object, err := v.getObject(bucket, key)
	if err != nil {
		return nil, err
	}
	version := &catalog.Version{VersionSummary: object.getSummary(), Head: v.requireSegment(object.Head).Record}
	v.selectVersionParts(version, object, selection)
	return version, nil
}

func (v *View) getObject(bucket, key string) (*objectRecord, error) {
	if object := v.findObject(bucket, key); object != nil {
		return object, nil
	}
	if _, err := v.getBucketRecord(bucket); err != nil {
		return nil, err
	}
	return nil, catalog.NewLookupError(errcode.NotFound, bucket, key)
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
	previous := t.findObject(bucket.Name, request.Key)
	object := newObjectRecord(head)
	if err := t.checkReplacement(bucket, request.Key, previous, object, request.Condition); err != nil {
		return err
	}
	var replacedCharges []charge
	if previous != nil {
		replacedCharges = previous.Charges
	}
	if err := t.checkQuota(object.Charges[0], replacedCharges); err != nil {
		return err
	}
	if err := t.registerSegment(&request.Head); err != nil {
		return err
	}
	t.replaceObject(bucket, request.Key, previous, object)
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

// replaceObject makes object the current version of key in place of previous, which may be nil.
func (t *transaction) replaceObject(bucket *bucketRecord, key string, previous, object *objectRecord) {
	if previous != nil {
		t.retireObject(bucket, previous)
	}
	// Only the object of a rewrite has a time already; see checkReplacement.
	action := catalog.AuditRewrite
	if object.ModifiedAt == 0 {
		action, object.ModifiedAt = catalog.AuditWrite, t.counters.Time
	}
	t.countObject(bucket, object, +1)
	t.storeRecord(makeObjectKey(bucket.Name, key), object)
	t.storeBucket(bucket)
	summary := object.getSummary()
	t.result.Version = &summary
	t.appendAudit(action, bucket.Name, key, hex.EncodeToString(summary.ID[:]))
}

func (t *transaction) retireObject(bucket *bucketRecord, object *objectRecord) {
	t.countObject(bucket, object, -1)
	t.retireSegments(object.Head, object.PartList)
}

func (t *transaction) deleteObjects(request *catalog.DeleteRequest) error {
	bucket, err := t.getBucketRecord(request.Bucket)
	if err != nil {
		return err
	}
	if bucket.IsWriteOnce && !t.request.IsBucketAdministrator {
		return errcode.New(errcode.WriteOnce, "bucket %q is write-once; a delete needs its admin grant", bucket.Name)
	}
	for _, target := range request.Targets {
		t.result.Deletes = append(t.result.Deletes, t.deleteObject(bucket, target))
	}
	t.storeBucket(bucket)
	return nil
}

func (t *transaction) deleteObject(bucket *bucketRecord, target catalog.DeleteTarget) catalog.DeleteOutcome {
	object := t.findObject(bucket.Name, target.Key)
	if object == nil {
		return catalog.DeleteKeyNotFound
	}
	id := catalog.GetTag(object.Head)
	if target.IfMatch != nil && *target.IfMatch != id {
		return catalog.DeletePreconditionFailed
	}
	t.retireObject(bucket, object)
	t.deleteRecord(makeObjectKey(bucket.Name, target.Key))
	t.appendAudit(catalog.AuditDelete, bucket.Name, target.Key, hex.EncodeToString(id[:]))
	return catalog.DeleteSucceeded
}
