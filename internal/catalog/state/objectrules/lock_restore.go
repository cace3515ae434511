package objectrules

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// MergeLocks repeats the changes of locks that a restore has lost, in their order, and logs them again.
func (t *Rules) MergeLocks(survey *commands.LockSurvey) {
	logState := t.GetLockLogState()
	if !logState.NeedsSurvey || survey.RestoreEpoch != t.Cluster.Map.RestoreEpoch || survey.After != logState.MergedSequence {
		return
	}
	logState.NeedsSurvey, logState.MergedSequence = !survey.IsComplete, survey.Through
	logState.SkippedSequence = max(logState.SkippedSequence, survey.SkippedSequence)
	t.StoreRecord(schema.LockLogStateKey, &logState)
	for _, record := range survey.Records {
		bucket, err := t.GetBucketRecord(record.Bucket)
		if err != nil {
			bucket = t.addBucket(&catalog.CreateBucketRequest{Name: record.Bucket, IsWriteOnce: record.IsWriteOnce})
		}
		if bucket.Versioning, bucket.HasLocks = catalog.VersioningEnabled, true; record.DefaultRetention != nil {
			bucket.DefaultRetention = *record.DefaultRetention
			t.logLockSettings(bucket)
		} else {
			t.mergeVersion(bucket, &record)
		}
		t.storeBucket(bucket)
		// The servers no longer count the shares of an inserted version as lost, but unlocked commits may have followed it.
		t.StoreRecord(schema.MakeNameKey(schema.TableBlockedBucket, bucket.Name), true)
	}
}

// mergeVersion leaves a missing version lost if its lock has ended, or if the backup has begun to erase it. The backup can have retired
// a locked version if it is from a history that an earlier restore has abandoned.
func (t *Rules) mergeVersion(bucket *schema.BucketRecord, record *schema.LockRecord) {
	id, lock := catalog.GetTag(record.Object.Head), record.Object.Lock
	retired, retiredKey := new(schema.RetiredRecord), schema.MakeRetirementKey(schema.TableRetired, bucket.Name, record.Key, record.Object.Head)
	isErased := t.LoadRecord(retiredKey, retired) && t.FindSegment(record.Object.Head) == nil ||
		t.HasKeyWithPrefix(schema.MakeRetirementKey(schema.TablePurged, bucket.Name, record.Key, record.Object.Head))
	if t.findVersionEntry(bucket.Name, record.Key, &id) == nil && lock.IsActive(t.ConfirmedTime) && !isErased {
		t.DeleteRecord(retiredKey)
		t.insertVersion(bucket, record, retired.PartList)
	}
	entry := t.findVersionEntry(bucket.Name, record.Key, &id)
	if entry == nil {
		return
	}
	// The entry may be from another lost history than the backup's.
	restored := entry.Object.Lock
	if _, isPermitted := restored.ApplyChange(objectlock.Change{Retention: &lock.Retention, BypassesGovernance: true}, t.ConfirmedTime); !isPermitted {
		lock.Retention = restored.Retention
	}
	if lock.IsWithdrawn = lock.IsWithdrawn || restored.IsWithdrawn; lock.IsWithdrawn {
		t.addPurgeMarker(bucket, record.Key)
	}
	t.storeLock(bucket, entry, lock)
	t.AppendAudit(catalog.AuditSetLock, bucket.Name, record.Key, fmt.Sprintf("%x %s, restored", id, lock))
}

// isReinserted reports whether due would erase a version that mergeVersion has inserted since its retirement.
func (t *Rules) isReinserted(due *schema.Task) bool {
	if !t.Cluster.WasRestored || !t.HasFormat5() || due.Key == "" {
		return false
	}
	entry := t.findVersionEntry(due.Bucket, due.Key, new(catalog.GetTag(due.Segment)))
	return entry != nil && entry.Object.Head == due.Segment
}

// insertVersion adds a version that the backup lacks, without its tags and its lock. It is current unless the current one is newer.
// partList is 0 unless the backup has retired the version with that list.
func (t *Rules) insertVersion(bucket *schema.BucketRecord, record *schema.LockRecord, partList uint64) {
	logged, key := record.Object, record.Key
	object := schema.NewObjectRecord(&record.Segments[0].Record)
	object.Size, object.ModifiedAt, object.PartCount, object.Charges = logged.Size, logged.ModifiedAt, logged.PartCount, logged.Charges
	object.IsVersioned, object.WriteDuration, object.HasManifest, object.Hint = true, logged.WriteDuration, logged.HasManifest, logged.Hint
	for _, loggedSegment := range record.Segments {
		t.RestoreSegment(&loggedSegment.Record, loggedSegment.ShareLength)
	}
	t.insertSources(bucket, record, object, partList)
	keepVersion := func(kept *schema.ObjectRecord, replacedAt catalog.Timestamp) {
		t.storeHistoryEntry(bucket, &schema.HistoryRecord{Key: key, Object: kept, Sequence: t.AllocateSequence(), KeptAt: t.Counters.Clock, ReplacedAt: replacedAt})
	}
	previous := t.FindObject(bucket.Name, key)
	if previous != nil && previous.ModifiedAt > object.ModifiedAt {
		keepVersion(object, previous.ModifiedAt)
		return
	} else if previous != nil {
		t.countObject(bucket, previous, -1)
		keepVersion(previous, object.ModifiedAt)
	}
	t.removePurgeMarker(bucket, key)
	t.recordCurrentVersion(bucket.Name, key, previous, object)
	t.storeCurrentObject(bucket, changelog.Write, key, object)
}

// insertSources gives object its part list. The restored state may have the sources already: in the upload that produced them, or in
// another version that shares them.
func (t *Rules) insertSources(bucket *schema.BucketRecord, record *schema.LockRecord, object *schema.ObjectRecord, partList uint64) {
	head, sources := &record.Segments[0].Record, record.Segments[1:]
	lastSource := record.Segments[len(sources)].Record.Descriptor.ComputeID()
	if !head.Descriptor.IsCopy && len(sources) > 0 && len(t.ListReferences(lastSource)) == 0 {
		t.referenceOtherCompletion(bucket, record.Key, sources, lastSource)
	}
	references := t.ListReferences(lastSource)
	var original *schema.HistoryRecord
	if len(references) > 0 {
		partList = references[0].PartList
	} else if head.Descriptor.IsCopy {
		if original = t.findVersionEntry(bucket.Name, record.OriginalKey, new(catalog.GetTag(record.OriginalHead))); original != nil {
			partList = original.Object.PartList
		}
	}
	if partList == 0 && len(sources) > 0 {
		partList = t.insertPartList(bucket, cmp.Or(record.OriginalKey, record.Key), sources)
	}
	if len(sources) > 0 {
		object.PartList = partList
	}
	if !object.HasManifest && len(sources) > 0 && catalog.HasPages(head.Descriptor, len(sources)) {
		var parts []catalog.PartSummary
		for _, part := range sources {
			parts = append(parts, catalog.PartSummary{ID: part.Record.Descriptor.ComputeID(), Number: part.Record.PartNumber, DataLength: part.Record.DataLength})
		}
		t.storePages(object, parts)
	}
	if len(references) == 0 && head.Descriptor.IsCopy {
		reference := &schema.ReferenceRecord{Key: record.OriginalKey, PartList: partList, IsOriginal: true, IsEnded: original == nil}
		if t.StoreRecord(schema.MakeReferenceKey(lastSource, record.OriginalHead), reference); original == nil {
			t.StoreRecord(schema.MakeRetirementKey(schema.TableFormerKey, bucket.Name, reference.Key, lastSource), &schema.RetiredRecord{Key: reference.Key})
		}
	}
	if len(references) > 0 || head.Descriptor.IsCopy {
		t.StoreRecord(schema.MakeReferenceKey(lastSource, object.Head), &schema.ReferenceRecord{Key: record.Key, PartList: partList, IsOriginal: !head.Descriptor.IsCopy})
	}
	if len(references) > 0 && !head.Descriptor.IsCopy {
		t.DeleteRecord(schema.MakeRetirementKey(schema.TableFormerKey, bucket.Name, record.Key, lastSource))
	}
}

// referenceOtherCompletion adds a reference for the version of key, if any, with which an abandoned history has completed the same upload.
func (t *Rules) referenceOtherCompletion(bucket *schema.BucketRecord, key string, sources []schema.LoggedSegment, lastSource segment.ID) {
	isSame := func(id segment.ID, source schema.LoggedSegment) bool {
		return id == source.Record.Descriptor.ComputeID()
	}
	for entry := range t.ScanEntriesAbove(bucket.Name, key, 0) {
		if other := entry.Object; other != nil && other.PartList != 0 && t.FindLastSource(other.Head, other.PartList) == lastSource &&
			slices.EqualFunc(slices.Collect(t.ScanListedSegments(other.PartList)), sources, isSame) {
			t.StoreRecord(schema.MakeReferenceKey(lastSource, other.Head), &schema.ReferenceRecord{Key: key, PartList: other.PartList, IsOriginal: true})
			return
		}
	}
}

// insertPartList returns a new list of sources. It takes them from their upload to key, which the backup may have unfinished or retired.
func (t *Rules) insertPartList(bucket *schema.BucketRecord, key string, sources []schema.LoggedSegment) uint64 {
	partList, isSource := t.AllocateSequence(), map[segment.ID]bool{}
	for _, source := range sources {
		id := source.Record.Descriptor.ComputeID()
		isSource[id] = true
		t.StoreRecord(schema.MakeKey(schema.TablePart, partList, source.ListNumber), &schema.PartRecord{ID: id})
	}
	prefix := schema.MakeNamePrefix(schema.TableRetired, bucket.Name, key)
	for _, retired := range queries.ScanRecords[schema.RetiredRecord](&t.View, prefix, schema.MakePrefixEnd(prefix)) {
		for partKey, part := range queries.ScanAfter[schema.PartRecord](&t.View, schema.TablePart, retired.PartList, 0) {
			if isSource[part.ID] {
				t.DeleteRecord(partKey)
			}
		}
	}
	if _, upload, err := t.GetUploadOrStream(&catalog.UploadReference{Bucket: bucket.Name, Key: key, ID: sources[0].Record.Upload}); err == nil {
		if t.emptyPartList(upload, isSource); upload.Stream != nil {
			t.DeleteRecord(upload.MakeKey())
		} else {
			t.removeUpload(bucket, upload, 0)
		}
	}
	return partList
}
