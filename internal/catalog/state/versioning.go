package state

import (
	"fmt"
	"strings"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
)

// GetCORS returns the CORS rules of a bucket.
func (v *View) GetCORS(bucket string) (*catalog.CORSConfiguration, error) {
	if _, err := v.getBucketRecord(bucket); err != nil {
		return nil, err
	}
	configuration := new(catalog.CORSConfiguration)
	v.loadRecord(makeNameKey(tableCORS, bucket), configuration)
	return configuration, nil
}

func (t *transaction) configureBucket(request *catalog.ConfigureBucketRequest) error {
	bucket, err := t.getBucketRecord(request.Name)
	if err != nil {
		return err
	}
	if err := t.recordBucketChange(bucket.Name, bucket.PredecessorDeletedAt, listSettingNames(request)...); err != nil {
		return err
	}
	var changes []string
	if request.Versioning != nil {
		bucket.Versioning, changes = *request.Versioning, append(changes, fmt.Sprint("versioning=", *request.Versioning))
	}
	if request.VersionExpiry != nil {
		bucket.VersionExpiry, changes = *request.VersionExpiry, append(changes, fmt.Sprint("version_expiry=", *request.VersionExpiry))
		if bucket.ExpiryTask = t.allocateSequence(); bucket.VersionExpiry > 0 {
			t.scheduleTask(t.counters.Clock, &task{Expiry: &expiryTask{Bucket: bucket.Name, ID: bucket.ExpiryTask}})
		}
	}
	if request.UploadExpiry != nil {
		bucket.UploadExpiry, changes = *request.UploadExpiry, append(changes, fmt.Sprint("upload_expiry=", *request.UploadExpiry))
	}
	if request.VersionExpiry != nil || request.UploadExpiry != nil {
		bucket.LifecycleDocument = request.LifecycleDocument
	}
	if request.CORS != nil {
		t.storeRecord(makeNameKey(tableCORS, bucket.Name), request.CORS)
		changes = append(changes, fmt.Sprint("cors_rule_count=", len(request.CORS.Rules)))
	}
	if request.HasUnpinnedRanges != nil && t.hasFormat5() {
		bucket.HasUnpinnedRanges, changes = *request.HasUnpinnedRanges, append(changes, fmt.Sprint("unpinned_ranges=", *request.HasUnpinnedRanges))
	}
	t.storeBucket(bucket)
	t.appendAudit(catalog.AuditConfigureBucket, bucket.Name, "", strings.Join(changes, " "))
	return nil
}

// expireVersions destroys the due entries of a bucket's history, oldest first, and schedules its next run. So a delete
// marker outlasts the versions that it hides. It returns what is left of budget.
func (t *transaction) expireVersions(due *expiryTask, budget int) int {
	bucket, err := t.getBucketRecord(due.Bucket)
	if err != nil || bucket.ExpiryTask != due.ID {
		return budget
	}
	// No entry that is added from now on is due earlier.
	nextDueAt := t.counters.Clock + bucket.VersionExpiry
	end := makePrefixEnd(makeBucketPrefix(tableExpiry, bucket.Name))
	for key, name := range scanRecords[string](&t.View, makeExpiryKey(bucket.Name, due.FirstSequence), end) {
		entry := t.requireHistoryEntry(bucket.Name, *name, getLastNumber(key))
		due.FirstSequence = entry.Sequence
		if dueAt := entry.KeptAt + bucket.VersionExpiry; dueAt > t.counters.Clock || budget <= 1 {
			nextDueAt = dueAt
			break
		}
		t.destroyHistoryEntry(bucket, entry, catalog.AuditExpireVersion)
		budget--
	}
	t.storeBucket(bucket)
	t.scheduleTask(nextDueAt, &task{Expiry: due})
	return budget
}

// checkDestruction refuses a caller without the admin grant if the bucket protects its versions.
func checkDestruction(bucket *bucketRecord, isAdministrator bool, operation string) error {
	switch {
	case isAdministrator:
		return nil
	case bucket.IsWriteOnce:
		return errcode.New(errcode.WriteOnce, "bucket %q is write-once; %s needs its admin grant", bucket.Name, operation)
	case bucket.Versioning != catalog.Unversioned:
		return errcode.New(errcode.Permission, "bucket %q is versioned; %s needs its admin grant", bucket.Name, operation)
	default:
		return nil
	}
}

// deleteVersion destroys the version or delete marker that target selects, and returns it.
func (t *transaction) deleteVersion(bucket *bucketRecord, target catalog.DeleteTarget) (catalog.DeleteOutcome, *catalog.VersionSummary) {
	if checkDestruction(bucket, t.request.IsBucketAdministrator, "") != nil {
		return catalog.DeleteDenied, nil
	}
	current, entry := t.findVersion(bucket.Name, target.Key, *target.Version)
	if current != nil {
		entry = &historyRecord{Object: current}
	} else if entry == nil {
		return catalog.DeleteKeyNotFound, nil
	}
	summary := entry.getSummary()
	switch {
	case target.IfMatch != nil && *target.IfMatch != summary.ID:
		return catalog.DeletePreconditionFailed, nil
	case target.MayEndMove && t.interruptSelfMove(bucket, target.Key, current):
		return catalog.DeleteWouldEndMove, nil
	case current != nil:
		t.destroyObject(bucket, target.Key, current, catalog.AuditDeleteVersion)
	default:
		t.destroyHistoryEntry(bucket, entry, catalog.AuditDeleteVersion)
	}
	if entry.Object != nil {
		t.destroyAliases(bucket, target.Key, entry.Object.Aliases)
	}
	t.promoteNewestVersion(bucket, target.Key, entry)
	return catalog.DeleteSucceeded, &summary
}

// findVersion returns the current version of key if id selects it, and otherwise the entry of its history, or nil.
func (v *View) findVersion(bucket, key string, id catalog.Tag) (*objectRecord, *historyRecord) {
	object := v.findObject(bucket, key)
	if object != nil && (catalog.GetTag(object.Head) == id || id == catalog.NullVersion && !object.IsVersioned) {
		return object, nil
	}
	return nil, v.findHistoryEntry(bucket, key, id)
}

// undeleteVersion destroys nothing, so the write grant suffices. Delete markers stay, as the record of when the key was absent.
func (t *transaction) undeleteVersion(request *catalog.UndeleteRequest) error {
	bucket, err := t.getBucketRecord(request.Bucket)
	if err != nil {
		return err
	}
	if bucket.IsWriteOnce {
		if err := checkDestruction(bucket, t.request.IsBucketAdministrator, "an undelete"); err != nil {
			return err
		}
	}
	if request.IfLatest != nil && !t.isLatestEntry(bucket.Name, request.Key, request.IfLatest) {
		return errcode.New(errcode.Precondition, "the latest entry of key %q is no longer %x", request.Key, request.IfLatest.ID)
	}
	current, entry := t.resolveVersion(bucket.Name, request.Key, request.Version)
	if current != nil {
		if err := checkUndeleteCondition(bucket, request, current); err != nil {
			return err
		}
		t.renewCurrentVersion(bucket.Name, request.Key, current)
		t.result.Version = new(current.getSummary())
		return nil
	}
	if entry == nil || entry.Object == nil {
		return catalog.NewVersionLookupError(errcode.NotFound, bucket.Name, request.Key, &request.Version)
	}
	previous := t.findObject(bucket.Name, request.Key)
	if err := checkUndeleteCondition(bucket, request, previous); err != nil {
		return err
	}
	t.removeHistoryEntry(bucket, entry)
	if previous != nil {
		t.keepObject(bucket, request.Key, previous)
	}
	// As a null version, a write to a suspended bucket would destroy it.
	object := entry.Object
	object.IsVersioned = true
	t.recordUndelete(bucket, entry, object)
	t.setWriteDate(bucket, request.Key, previous, object)
	t.recordCurrentVersion(bucket.Name, request.Key, previous, object)
	t.storeCurrentObject(bucket, request.Key, object)
	t.storeBucket(bucket)
	t.result.Version = new(object.getSummary())
	t.appendVersionAudit(catalog.AuditUndelete, bucket.Name, request.Key, t.result.Version.ID)
	return nil
}

func checkUndeleteCondition(bucket *bucketRecord, request *catalog.UndeleteRequest, current *objectRecord) error {
	if err := checkCondition(bucket, request.Key, current, request.Condition); errcode.GetCode(err) != errcode.WriteOnce {
		return err
	}
	return nil
}

// isLatestEntry also compares the time, because an undelete makes an earlier ID the latest again.
func (v *View) isLatestEntry(bucket, key string, expected *catalog.EntryReference) bool {
	latest := v.findLatestEntry(bucket, key)
	return latest != nil && latest.getSummary().ID == expected.ID && latest.getSummary().ModifiedAt == expected.ModifiedAt
}
