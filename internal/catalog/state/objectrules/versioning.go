package objectrules

import (
	"fmt"
	"strings"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
)

func (t *Rules) ConfigureBucket(request *catalog.ConfigureBucketRequest) error {
	bucket, err := t.GetBucketRecord(request.Name)
	if err != nil {
		return err
	}
	if err := t.checkLockSettings(bucket, request); err != nil {
		return err
	}
	if err := t.checkExpiryRules(bucket, request.IfExpiryRules); err != nil {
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
		if bucket.ExpiryTask = t.AllocateSequence(); bucket.VersionExpiry > 0 {
			t.ScheduleTask(t.Counters.Clock, &schema.Task{Expiry: &schema.ExpiryTask{Bucket: bucket.Name, ID: bucket.ExpiryTask}})
		}
	}
	if request.UploadExpiry != nil {
		bucket.UploadExpiry, changes = *request.UploadExpiry, append(changes, fmt.Sprint("upload_expiry=", *request.UploadExpiry))
	}
	if request.ChangesLifecycle() {
		t.configureLifecycle(bucket, request)
	}
	if request.ExpiryRules != nil {
		changes = append(changes, fmt.Sprint("expiry_rule_count=", len(*request.ExpiryRules)))
	}
	if request.CORS != nil {
		t.StoreRecord(schema.MakeNameKey(schema.TableCORS, bucket.Name), request.CORS)
		changes = append(changes, fmt.Sprint("cors_rule_count=", len(request.CORS.Rules)))
	}
	if request.HasUnpinnedRanges != nil {
		bucket.HasUnpinnedRanges, changes = *request.HasUnpinnedRanges, append(changes, fmt.Sprint("unpinned_ranges=", *request.HasUnpinnedRanges))
	}
	if request.DefaultRetention != nil {
		bucket.DefaultRetention = *request.DefaultRetention
		t.logLockSettings(bucket)
		changes = append(changes, fmt.Sprint("default_retention=", bucket.DefaultRetention))
	}
	t.storeBucket(bucket)
	t.AppendAudit(catalog.AuditConfigureBucket, bucket.Name, "", strings.Join(changes, " "))
	return nil
}

// ExpireVersions destroys the due entries of a bucket's history, oldest first, and schedules its next run. So a delete
// marker outlasts the versions that it hides. It returns what is left of budget.
func (t *Rules) ExpireVersions(due *schema.ExpiryTask, budget int) int {
	bucket, err := t.GetBucketRecord(due.Bucket)
	if err != nil || bucket.ExpiryTask != due.ID {
		return budget
	}
	// No entry that is added from now on is due earlier.
	nextDueAt := t.Counters.Clock + bucket.VersionExpiry
	end := schema.MakePrefixEnd(schema.MakeBucketPrefix(schema.TableExpiry, bucket.Name))
	for key, name := range queries.ScanRecords[string](&t.View, schema.MakeExpiryKey(bucket.Name, due.FirstSequence), end) {
		entry := t.RequireHistoryEntry(bucket.Name, *name, schema.GetLastNumber(key))
		due.FirstSequence = entry.Sequence
		if dueAt := entry.KeptAt + bucket.VersionExpiry; dueAt > t.Counters.Clock || budget <= 1 {
			nextDueAt = dueAt
			break
		}
		t.expireHistoryEntry(bucket, entry)
		budget--
	}
	t.storeBucket(bucket)
	t.ScheduleTask(nextDueAt, &schema.Task{Expiry: due})
	return budget
}

// deleteVersion destroys the version or delete marker that target selects, and returns it.
func (t *Rules) deleteVersion(bucket *schema.BucketRecord, target catalog.DeleteTarget) (catalog.DeleteOutcome, *catalog.VersionSummary) {
	if queries.CheckDestruction(bucket, t.Request.IsBucketAdministrator, "") != nil {
		return catalog.DeleteDenied, nil
	}
	current, entry := t.FindVersion(bucket.Name, target.Key, *target.Version)
	if current != nil {
		entry = &schema.HistoryRecord{Key: target.Key, Object: current}
	} else if entry == nil {
		return catalog.DeleteKeyNotFound, nil
	}
	summary := entry.GetSummary()
	switch {
	case target.IfMatch != nil && *target.IfMatch != summary.ID:
		return catalog.DeletePreconditionFailed, nil
	case target.MayEndMove && t.interruptSelfMove(bucket, target.Key, current):
		return catalog.DeleteWouldEndMove, nil
	}
	if target.BypassesGovernance && summary.Lock.Mode == objectlock.Governance && !summary.Lock.HasLegalHold {
		entry.Object.Lock.Retention = objectlock.Retention{}
	}
	if !t.destroyVersion(bucket, entry, catalog.AuditDeleteVersion) {
		return catalog.DeleteDenied, &summary
	}
	t.recognizeMove(entry.Object)
	if entry.Object != nil {
		t.destroyAliases(bucket, target.Key, entry.Object.Aliases)
	}
	t.promoteNewestVersion(bucket, target.Key, entry)
	if t.needsPurge(entry.Object) {
		// Neither record may keep the key's name until the former end of the lock.
		t.DeleteRecord((&schema.LockEnd{DueAt: summary.Lock.Until, Version: summary.ID}).MakeKey())
		t.purgeLastMarker(bucket, target.Key)
	}
	return catalog.DeleteSucceeded, &summary
}

// UndeleteVersion destroys nothing, so the write grant suffices. Delete markers stay, as the record of when the key was absent.
func (t *Rules) UndeleteVersion(request *catalog.UndeleteRequest) error {
	bucket, err := t.GetBucketRecord(request.Bucket)
	if err != nil {
		return err
	}
	if bucket.IsWriteOnce {
		if err := queries.CheckDestruction(bucket, t.Request.IsBucketAdministrator, "an undelete"); err != nil {
			return err
		}
	}
	if request.IfLatest != nil && !t.IsLatestEntry(bucket.Name, request.Key, request.IfLatest) {
		return errcode.New(errcode.Precondition, "the latest entry of key %q is no longer %x", request.Key, request.IfLatest.ID)
	}
	current, entry := t.ResolveVersion(bucket.Name, request.Key, request.Version)
	if t.SelectUsable(current, objectlock.UseInUndelete) != nil {
		if err := checkUndeleteCondition(bucket, request, current); err != nil {
			return err
		}
		t.renewCurrentVersion(bucket.Name, request.Key, current)
		t.Result.Version = new(current.GetSummary())
		return nil
	}
	if entry == nil || t.SelectUsable(entry.Object, objectlock.UseInUndelete) == nil {
		return catalog.NewVersionLookupError(errcode.NotFound, bucket.Name, request.Key, &request.Version)
	}
	previous := t.FindObject(bucket.Name, request.Key)
	if err := checkUndeleteCondition(bucket, request, t.SelectUsable(previous, objectlock.UseAsCondition)); err != nil {
		return err
	}
	t.markReinstatedVersion(bucket.Name, request.Key, previous, entry.Object)
	t.removeHistoryEntry(bucket, entry)
	if previous != nil {
		t.keepObject(bucket, request.Key, previous)
	}
	// As a null version, a write to a suspended bucket would destroy it.
	object := entry.Object
	object.IsVersioned = true
	object.HasKeptTags = t.HasFormat6() && object.HasTags() && !t.Request.IsBucketAdministrator
	t.recordUndelete(bucket, entry, object)
	t.setWriteDate(bucket, request.Key, previous, object)
	t.recordCurrentVersion(bucket.Name, request.Key, previous, object)
	t.storeCurrentObject(bucket, changelog.Write, request.Key, object)
	t.storeBucket(bucket)
	t.Result.Version = new(object.GetSummary())
	t.appendVersionAudit(catalog.AuditUndelete, bucket.Name, request.Key, t.Result.Version.ID)
	return nil
}

func checkUndeleteCondition(bucket *schema.BucketRecord, request *catalog.UndeleteRequest, current *schema.ObjectRecord) error {
	if err := checkCondition(bucket, request.Key, current, request.Condition); errcode.GetCode(err) != errcode.WriteOnce {
		return err
	}
	return nil
}
