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
	"github.com/tinmoor/coset/internal/errcode"
)

// MergeLocks repeats the changes of locks that a restore has lost, in their order, and logs them again. It stops at a locked version that
// conflicts with the backup. The earlier records are then merged, but the survey never ends, so this history destroys and acknowledges nothing.
func (t *Rules) MergeLocks(survey *commands.LockSurvey) {
	logState := t.GetLockLogState()
	if !logState.NeedsSurvey || survey.RestoreEpoch != t.Cluster.Map.RestoreEpoch || survey.After != logState.MergedSequence {
		return
	}
	logState.SkippedSequence = max(logState.SkippedSequence, survey.SkippedSequence)
	t.StoreRecord(schema.LockLogStateKey, &logState)
	t.isMerging = true
	defer t.sortHistories(survey.Records)
	for index, record := range survey.Records {
		if record.RetiredDisk != nil {
			t.MergeRetiredDisk(record.RetiredDisk)
			continue
		}
		bucket, err := t.GetBucketRecord(record.Bucket)
		if err != nil {
			bucket = t.addBucket(&catalog.CreateBucketRequest{Name: record.Bucket, IsWriteOnce: record.IsWriteOnce})
		}
		if record.Versioning == nil {
			bucket.Versioning, bucket.HasLocks = catalog.VersioningEnabled, true
		} else if bucket.Versioning == catalog.Unversioned {
			bucket.Versioning = *record.Versioning
		}
		if record.DefaultRetention != nil {
			bucket.DefaultRetention = *record.DefaultRetention
			t.logLockSettings(bucket)
		} else if !t.mergeVersion(bucket, &record, survey.Records[index:]) && !t.isUnlockedLater(survey.Records[index:]) {
			t.SetRefusal(errcode.New(errcode.Precondition, "the backup is from before another restore, and has purged or replaced data of the "+
				"version %x of %q in bucket %q, which was locked after that restore; this catalog erases nothing, so restore the backup "+
				"of that restore, or one made after it", catalog.GetTag(record.Object.Head), record.Key, record.Bucket))
			return
		}
		t.storeBucket(bucket)
		// The servers no longer count the shares of an inserted version as lost, but unlocked commits may have followed it.
		t.StoreRecord(schema.MakeNameKey(schema.TableBlockedBucket, bucket.Name), true)
	}
	logState = t.GetLockLogState()
	logState.NeedsSurvey, logState.MergedSequence = !survey.IsComplete, survey.Through
	t.StoreRecord(schema.LockLogStateKey, &logState)
}

// isUnlockedLater reports whether the last of records that concerns the version of records[0] has no active lock.
func (t *Rules) isUnlockedLater(records []schema.LockRecord) bool {
	for _, record := range slices.Backward(records) {
		if record.Object != nil && record.Object.Head == records[0].Object.Head {
			return !record.Object.Lock.IsActive(t.ConfirmedTime)
		}
	}
	return false
}

// mergeVersion leaves a missing version lost if its lock has ended, unless it is a logged copy. It returns false, and writes nothing, if a
// locked version conflicts with the backup. The backup can have retired that if it is from a history that an earlier restore has abandoned.
// remaining holds record and the later ones.
func (t *Rules) mergeVersion(bucket *schema.BucketRecord, record *schema.LockRecord, remaining []schema.LockRecord) bool {
	findEntry := func() *schema.HistoryRecord {
		return t.findVersionEntry(bucket.Name, record.Key, new(catalog.GetTag(record.Object.Head)))
	}
	if findEntry() == nil {
		isLocked := record.Object.Lock.IsActive(t.ConfirmedTime)
		if len(record.Segments) == 0 || !isLocked && !t.isCopyInsertable(bucket, record) {
			return true
		}
		// Its rewrite has the same time, and may be present already.
		isRewrittenLater := func(later schema.LockRecord) bool {
			return later.IsRewritten && later.Object.Head == record.Object.Head
		}
		if slices.ContainsFunc(remaining, isRewrittenLater) {
			return true
		}
		// Only a lock that is still active cancels a purge.
		if t.IsPurged(bucket.Name, record.Key, record.Object.Head) && (!isLocked || t.isUnlockedLater(remaining)) {
			return true
		}
		if t.conflictsWithBackup(record) {
			return !isLocked
		}
		t.addExtraOwners(record)
		cancelsPurge := isLocked && !t.isUnlockedLater(remaining)
		t.insertVersion(bucket, record, cancelsPurge)
	}
	if record.State == schema.VersionDestroyed {
		t.sortHistory(bucket, record.Key)
		t.mergeDestruction(bucket, findEntry(), record)
		return true
	}
	t.mergePosition(bucket, findEntry(), record)
	entry := findEntry()
	t.mergeTags(bucket, entry, record)
	t.dropErasedTags(bucket, entry, record)
	if record.Versioning != nil {
		t.storeVersionEntry(bucket.Name, entry)
		t.markVersionChanged(bucket.Name, entry.Key, entry.Object, false)
		return true
	}
	lock := t.mergeLock(entry.Object.Lock, record.Object.Lock)
	if lock.IsWithdrawn {
		t.addPurgeMarker(bucket, record.Key)
	}
	t.storeLock(bucket, entry, lock)
	t.AppendAudit(catalog.AuditSetLock, bucket.Name, record.Key, fmt.Sprintf("%x %s, restored", catalog.GetTag(record.Object.Head), lock))
	return true
}

// isCopyInsertable reports whether the missing version of record is a logged copy for which its key has room.
func (t *Rules) isCopyInsertable(bucket *schema.BucketRecord, record *schema.LockRecord) bool {
	current := t.FindObject(bucket.Name, record.Key)
	return record.Object.IsLoggedCopy && (current == nil || bucket.Versioning != catalog.Unversioned || current.ModifiedAt <= record.Object.ModifiedAt)
}

// mergeLock returns logged, except for what no change could have taken from restored. The two may be from different lost histories.
func (t *Rules) mergeLock(restored, logged objectlock.Lock) objectlock.Lock {
	if _, isPermitted := restored.ApplyChange(objectlock.Change{Retention: &logged.Retention, BypassesGovernance: true}, t.ConfirmedTime); !isPermitted {
		logged.Retention = restored.Retention
	}
	logged.IsWithdrawn = logged.IsWithdrawn || restored.IsWithdrawn
	return logged
}

// mergeDestruction destroys the version in entry again, unless its lock forbids that.
func (t *Rules) mergeDestruction(bucket *schema.BucketRecord, entry *schema.HistoryRecord, record *schema.LockRecord) {
	entry.Object.Lock = t.mergeLock(entry.Object.Lock, record.Object.Lock)
	if record.IsRewritten && entry.Object.Head == record.Object.Head {
		entry.Object.Lock = objectlock.Lock{}
		t.isRewritingLocked = true
		defer func() { t.isRewritingLocked = false }()
	}
	if entry.Object.Head != record.Object.Head || !t.destroyVersion(bucket, entry, catalog.AuditDeleteVersion) {
		return
	}
	t.destroyAliases(bucket, entry.Key, entry.Object.Aliases)
	// The promotion of a logged version would have preceded record. So one that the log lacks has replaced it.
	if latest := t.FindLatestEntry(bucket.Name, entry.Key); latest != nil && latest.Sequence != 0 && isLogged(latest.Object) {
		t.addDeleteMarker(bucket, entry.Key)
	}
	t.promoteNewestVersion(bucket, entry.Key, entry)
}

// mergePosition repeats the replacement or the undelete of the version in entry, unless the backup has a later undelete. The log may
// lack the version that replaced it, so a delete marker stands for that.
func (t *Rules) mergePosition(bucket *schema.BucketRecord, entry *schema.HistoryRecord, record *schema.LockRecord) {
	object := entry.Object
	isReinstatedByBackup := record.ReplacedAt <= t.Cluster.RestoredTo && record.Object.ChangedAt < object.ChangedAt
	switch {
	case record.State == schema.VersionReplaced && entry.Sequence == 0 && !isReinstatedByBackup:
		// Both entries get the time of the replacement, so that a later version of the lost history follows them.
		now := t.Counters.Time
		t.Counters.Time = record.ReplacedAt
		t.keepObject(bucket, entry.Key, object)
		t.removeCurrentObject(bucket, entry.Key, object)
		t.addDeleteMarker(bucket, entry.Key)
		t.Counters.Time = now
	case record.State == schema.VersionReinstated && entry.Sequence != 0 && record.Object.ModifiedAt >= object.ModifiedAt:
		previous := t.FindObject(bucket.Name, entry.Key)
		t.removeHistoryEntry(bucket, entry)
		if previous != nil {
			t.keepObject(bucket, entry.Key, previous)
		}
		object.IsVersioned = true
		object.ModifiedAt = record.Object.ModifiedAt
		t.recordCurrentVersion(bucket.Name, entry.Key, previous, object)
		t.storeCurrentObject(bucket, changelog.Write, entry.Key, object)
	}
}

// mergeTags gives the version in entry the logged tags if they are newer. Registered ones have an owner already. The caller stores entry.
func (t *Rules) mergeTags(bucket *schema.BucketRecord, entry *schema.HistoryRecord, record *schema.LockRecord) {
	object, logged := entry.Object, record.Object
	isNewer := logged.TagsSetAt > object.TagsSetAt || object.TagsSetAt == 0 && !object.HasTags()
	if !isNewer || logged.HasTags() && (record.Tags == nil || t.FindSegment(logged.Tags) != nil) {
		return
	}
	if object.HasTags() {
		t.retireTagsAt(t.GetRetentionEnd(), bucket.Name, entry.Key, object)
	}
	if logged.HasTags() {
		t.RestoreSegment(&record.Tags.Record, record.Tags.ShareLength)
	}
	object.Tags = logged.Tags
	object.TagsSetAt = logged.TagsSetAt
}

// dropErasedTags removes the tags of a version that the lost history has destroyed, and that the merge keeps for an unlogged copy.
// The servers keep only those tags that a backup may have. The caller stores entry.
func (t *Rules) dropErasedTags(bucket *schema.BucketRecord, entry *schema.HistoryRecord, record *schema.LockRecord) {
	object := entry.Object
	wasDestroyed := record.State == schema.VersionReplaced && len(record.Segments) == 0 && object.Head == record.Object.Head
	if wasDestroyed && object.HasTags() && object.TagsSetAt > t.Cluster.RestoredTo {
		t.retireTagsAt(t.GetRetentionEnd(), bucket.Name, entry.Key, object)
		object.Tags = segment.ID{}
	}
}

// isReinserted reports whether due would erase a version that mergeVersion has inserted since its retirement.
func (t *Rules) isReinserted(due *schema.Task) bool {
	if !t.Cluster.WasRestored || due.Key == "" {
		return false
	}
	entry := t.findVersionEntry(due.Bucket, due.Key, new(catalog.GetTag(due.Segment)))
	return entry != nil && entry.Object.Head == due.Segment
}

// insertVersion adds a version that the backup lacks, without its tags and its lock. It is current unless the current one is newer.
// In an unversioned bucket it must not be older. Unless cancelsPurge is set, the marker of a later purge stays.
func (t *Rules) insertVersion(bucket *schema.BucketRecord, record *schema.LockRecord, cancelsPurge bool) {
	logged, key := record.Object, record.Key
	object := schema.NewObjectRecord(&record.Segments[0].Record)
	object.Size, object.ModifiedAt, object.PartCount, object.Charges = logged.Size, logged.ModifiedAt, logged.PartCount, logged.Charges
	object.WriteDuration, object.HasManifest, object.Hint = logged.WriteDuration, logged.HasManifest, logged.Hint
	object.IsVersioned = bucket.Versioning != catalog.Unversioned
	object.IsLoggedCopy = logged.IsLoggedCopy
	object.FileTime = logged.FileTime
	other := t.findOtherCompletion(record)
	for _, loggedSegment := range record.Segments {
		t.RestoreSegment(&loggedSegment.Record, loggedSegment.ShareLength)
	}
	t.insertSources(bucket, record, object, other)
	// A purge of the source's key must find the copy.
	if record.Source != nil && t.FindCopyMember(getLastSource(record)) == nil {
		source, err := t.prepareCopySource(*record.Source, nil)
		if err == nil {
			t.storeWrittenSource(bucket, key, object, nil, source)
		}
	}
	t.DeleteRecord(schema.MakeRetirementKey(schema.TableRetired, bucket.Name, key, object.Head))
	t.DeleteRecord(schema.MakeRetirementKey(schema.TablePurged, bucket.Name, key, object.Head))
	keepVersion := func(kept *schema.ObjectRecord, replacedAt catalog.Timestamp) {
		t.storeHistoryEntry(bucket, &schema.HistoryRecord{Key: key, Object: kept, Sequence: t.AllocateSequence(), KeptAt: t.Counters.Clock, ReplacedAt: replacedAt})
	}
	previous := t.FindObject(bucket.Name, key)
	if latest := t.FindLatestEntry(bucket.Name, key); record.State == schema.VersionReplaced && latest != nil && latest.Marker != nil && latest.GetStartTime() > object.ModifiedAt {
		keepVersion(object, record.ReplacedAt)
		t.markUnsorted(bucket.Name, key, object.ModifiedAt)
		// The delete marker stays the latest entry.
		t.removeHistoryEntry(bucket, latest)
		latest.Sequence = t.AllocateSequence()
		latest.KeptAt = t.Counters.Clock
		t.storeHistoryEntry(bucket, latest)
		return
	}
	if previous != nil && previous.ModifiedAt > object.ModifiedAt {
		keepVersion(object, cmp.Or(record.ReplacedAt, previous.ModifiedAt))
		t.markUnsorted(bucket.Name, key, object.ModifiedAt)
		return
	} else if previous != nil && !object.IsVersioned {
		t.retireObject(bucket, key, previous)
	} else if previous != nil {
		t.countObject(bucket, previous, -1)
		keepVersion(previous, object.ModifiedAt)
		t.markVersionChanged(bucket.Name, key, previous, false)
	}
	marker := t.FindPurgeMarker(bucket, key, catalog.PurgeMarker)
	isPurgedLater := marker != nil && marker.ModifiedAt > object.ModifiedAt
	if !t.HasFormat6() || cancelsPurge || !isPurgedLater {
		t.removePurgeMarker(bucket, key)
	}
	t.recordCurrentVersion(bucket.Name, key, previous, object)
	t.storeCurrentObject(bucket, changelog.Write, key, object)
}

// maxSortedEntryCount bounds the history entries of one key that one step of a merge reorders. An older version stays above further ones.
const maxSortedEntryCount = 10_000

// markUnsorted follows the insertion of a kept version with the time startTime, which the log may have after newer ones.
func (t *Rules) markUnsorted(bucket, key string, startTime catalog.Timestamp) {
	if !t.HasFormat6() {
		return
	}
	if t.unsortedKeys == nil {
		t.unsortedKeys = map[catalog.KeyReference]*unsortedHistory{}
	}
	reference := catalog.KeyReference{Bucket: bucket, Key: key}
	if t.unsortedKeys[reference] == nil {
		t.unsortedKeys[reference] = &unsortedHistory{firstSequence: t.Counters.Sequence, minStartTime: startTime}
	}
	t.unsortedKeys[reference].minStartTime = min(t.unsortedKeys[reference].minStartTime, startTime)
}

// unsortedHistory says that the entries of a key from firstSequence on may be out of order, and that none starts before minStartTime.
type unsortedHistory struct {
	firstSequence uint64
	minStartTime  catalog.Timestamp
}

func (t *Rules) sortHistories(records []schema.LockRecord) {
	for _, record := range records {
		if t.unsortedKeys[catalog.KeyReference{Bucket: record.Bucket, Key: record.Key}] == nil {
			continue
		}
		if bucket, err := t.GetBucketRecord(record.Bucket); err == nil {
			t.sortHistory(bucket, record.Key)
			t.storeBucket(bucket)
		}
	}
}

// sortHistory gives the entries of a key that markUnsorted has named the order of their times, by exchanging their sequences. It ends
// at an alias, whose sequence its version stores. The caller stores bucket.
func (t *Rules) sortHistory(bucket *schema.BucketRecord, key string) {
	reference := catalog.KeyReference{Bucket: bucket.Name, Key: key}
	unsorted := t.unsortedKeys[reference]
	if unsorted == nil {
		return
	}
	delete(t.unsortedKeys, reference)
	var entries []schema.HistoryRecord
	for entry := range t.ScanEntriesAbove(bucket.Name, key, 0) {
		if entry.Alias != nil || len(entries) == maxSortedEntryCount {
			break
		}
		if entry.Sequence == 0 {
			continue
		}
		entries = append(entries, *entry)
		if entry.Sequence < unsorted.firstSequence && entry.GetStartTime() < unsorted.minStartTime {
			break
		}
	}
	slices.Reverse(entries)
	sorted := slices.Clone(entries)
	slices.SortStableFunc(sorted, func(a, b schema.HistoryRecord) int { return cmp.Compare(a.GetStartTime(), b.GetStartTime()) })
	for index := range entries {
		t.removeHistoryEntry(bucket, &entries[index])
	}
	for index, entry := range sorted {
		entry.Sequence = entries[index].Sequence
		entry.KeptAt = entries[index].KeptAt
		if index+1 < len(sorted) {
			entry.ReplacedAt = min(entry.ReplacedAt, sorted[index+1].GetStartTime())
		}
		t.storeHistoryEntry(bucket, &entry)
	}
}

// insertSources gives object its part list. The restored state may have the sources already: in the upload that produced them, or in
// another version that shares them. other is the result of findOtherCompletion.
func (t *Rules) insertSources(bucket *schema.BucketRecord, record *schema.LockRecord, object, other *schema.ObjectRecord) {
	head, sources := &record.Segments[0].Record, record.Segments[1:]
	lastSource, partList := getLastSource(record), t.findExistingPartList(record, other)
	if other != nil {
		t.storeReference(bucket.Name, lastSource, other.Head, &schema.ReferenceRecord{Key: record.Key, PartList: other.PartList, IsOriginal: true})
	}
	references, original := t.ListReferences(lastSource), t.findOriginal(record)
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
		if t.storeReference(bucket.Name, lastSource, record.OriginalHead, reference); original == nil {
			t.StoreRecord(schema.MakeRetirementKey(schema.TableFormerKey, bucket.Name, reference.Key, lastSource), &schema.RetiredRecord{Key: reference.Key})
		}
	}
	if len(references) > 0 || head.Descriptor.IsCopy {
		t.storeReference(bucket.Name, lastSource, object.Head, &schema.ReferenceRecord{Key: record.Key, PartList: partList, IsOriginal: !head.Descriptor.IsCopy})
	}
	if len(references) > 0 && !head.Descriptor.IsCopy {
		t.DeleteRecord(schema.MakeRetirementKey(schema.TableFormerKey, bucket.Name, record.Key, lastSource))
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
	for _, retiredList := range t.listUnsharedRetiredLists(bucket.Name, key) {
		for partKey, part := range queries.ScanAfter[schema.PartRecord](&t.View, schema.TablePart, retiredList, 0) {
			if isSource[part.ID] {
				t.DeleteRecord(partKey)
			}
		}
	}
	if _, upload, err := t.GetUploadOrStream(queries.MakeUploadReference(key, &sources[0].Record)); err == nil {
		if t.emptyPartList(upload, isSource); upload.Stream != nil {
			t.removeStream(bucket, upload)
		} else {
			t.removeUpload(bucket, upload, 0)
		}
	}
	return partList
}

func listSourceIDs(record *schema.LockRecord) (ids []segment.ID) {
	for _, source := range record.Segments[1:] {
		ids = append(ids, source.Record.Descriptor.ComputeID())
	}
	return ids
}

// getLastSource returns the head of a version without a part list.
func getLastSource(record *schema.LockRecord) segment.ID {
	return record.Segments[len(record.Segments)-1].Record.Descriptor.ComputeID()
}

// findOriginal returns nil unless record is a copy whose original exists.
func (t *Rules) findOriginal(record *schema.LockRecord) *schema.HistoryRecord {
	if !record.Segments[0].Record.Descriptor.IsCopy {
		return nil
	}
	return t.findVersionEntry(record.Bucket, record.OriginalKey, new(catalog.GetTag(record.OriginalHead)))
}

// findOtherCompletion returns the version, if any, with which an abandoned history has completed the same upload with the same sources,
// unless these have references already.
func (t *Rules) findOtherCompletion(record *schema.LockRecord) *schema.ObjectRecord {
	sourceIDs := listSourceIDs(record)
	if record.Segments[0].Record.Descriptor.IsCopy || len(sourceIDs) == 0 || len(t.ListReferences(getLastSource(record))) > 0 {
		return nil
	}
	// The sources of a version are registered, so a version that was written after the backup needs no scan of its key's history.
	if t.FindSegment(getLastSource(record)) == nil {
		return nil
	}
	for entry := range t.ScanEntriesAbove(record.Bucket, record.Key, 0) {
		if other := entry.Object; other != nil && other.PartList != 0 && t.FindLastSource(other.Head, other.PartList) == getLastSource(record) &&
			slices.Equal(slices.Collect(t.ScanListedSegments(other.PartList)), sourceIDs) {
			return other
		}
	}
	return nil
}

// findExistingPartList returns the list that the missing version of record would share with other versions, or that it had when the backup
// retired it, or 0. other is the result of findOtherCompletion.
func (t *Rules) findExistingPartList(record *schema.LockRecord, other *schema.ObjectRecord) uint64 {
	if references := t.ListReferences(getLastSource(record)); len(references) > 0 {
		return references[0].PartList
	}
	if other != nil {
		return other.PartList
	}
	if original := t.findOriginal(record); original != nil {
		return original.Object.PartList
	}
	var retired schema.RetiredRecord
	t.LoadRecord(schema.MakeRetirementKey(schema.TableRetired, record.Bucket, record.Key, record.Object.Head), &retired)
	return retired.PartList
}

// listUnsharedRetiredLists returns the part lists of key that await their erasure, and that no copy uses.
func (t *Rules) listUnsharedRetiredLists(bucket, key string) (partLists []uint64) {
	prefix := schema.MakeNamePrefix(schema.TableRetired, bucket, key)
	for retiredKey, retired := range queries.ScanRecords[schema.RetiredRecord](&t.View, prefix, schema.MakePrefixEnd(prefix)) {
		if retired.PartList != 0 && len(t.ListReferences(t.FindLastSource(schema.GetLastSegmentID(retiredKey), retired.PartList))) == 0 {
			partLists = append(partLists, retired.PartList)
		}
	}
	return partLists
}

// conflictsWithBackup reports whether the backup has begun to erase the missing version of record, or has an owner of one of its sources
// that insertSources can neither share it with nor take it from. That owner would erase the source. No ancestor of the lock's history has either.
func (t *Rules) conflictsWithBackup(record *schema.LockRecord) bool {
	hasRetirement := func(table byte, key string, id segment.ID) bool {
		return t.HasKeyWithPrefix(schema.MakeRetirementKey(table, record.Bucket, key, id))
	}
	head, sourceIDs := record.Object.Head, listSourceIDs(record)
	// From format 6 on, isReinserted cancels the purge of a plain or shared version, and one that has ended is no obstacle.
	isCancellable := len(sourceIDs) == 0 || t.HasKeyWithPrefix(schema.MakeReferencePrefix(getLastSource(record)))
	isBeingPurged := func(key string, id segment.ID) bool {
		var purged schema.PurgedRecord
		return t.LoadRecord(schema.MakeRetirementKey(schema.TablePurged, record.Bucket, key, id), &purged) && (!t.HasFormat6() || !purged.IsDead && !isCancellable)
	}
	if isBeingPurged(record.Key, head) || hasRetirement(schema.TableRetired, record.Key, head) && t.FindSegment(head) == nil {
		return true
	}
	if len(sourceIDs) == 0 {
		return false
	}
	if partList := t.findExistingPartList(record, t.findOtherCompletion(record)); partList != 0 {
		return !slices.Equal(slices.Collect(t.ScanListedSegments(partList)), sourceIDs)
	}
	uploadKey := cmp.Or(record.OriginalKey, record.Key)
	if slices.ContainsFunc(sourceIDs, func(id segment.ID) bool { return isBeingPurged(uploadKey, id) }) {
		return true
	}
	foreignIDs := t.listForeignSources(record)
	return len(foreignIDs) > 0 && (!t.HasFormat6() || !t.canAddExtraOwners(record, foreignIDs))
}

// listForeignSources returns the sources of the missing version of record that the backup has given to an owner from which
// insertPartList cannot take them: another completion of their upload, or a retention of their own.
func (t *Rules) listForeignSources(record *schema.LockRecord) []segment.ID {
	uploadKey, isTransferable := cmp.Or(record.OriginalKey, record.Key), map[segment.ID]bool{}
	partLists := t.listUnsharedRetiredLists(record.Bucket, uploadKey)
	if _, upload, err := t.GetUploadOrStream(queries.MakeUploadReference(uploadKey, &record.Segments[1].Record)); err == nil {
		partLists = append(partLists, upload.PartList)
	}
	for _, partList := range partLists {
		for id := range t.ScanListedSegments(partList) {
			isTransferable[id] = true
		}
	}
	return slices.DeleteFunc(listSourceIDs(record), func(id segment.ID) bool {
		isRetired := t.HasKeyWithPrefix(schema.MakeRetirementKey(schema.TableRetired, record.Bucket, uploadKey, id))
		// A plain original is the source itself, which the copy's reference protects.
		return id == record.OriginalHead || !isRetired && (t.FindSegment(id) == nil || isTransferable[id])
	})
}

// canAddExtraOwners reports whether a count suffices to share foreignIDs with their owners. It does not for a part list with the same
// last source, under which references are stored, or for a retention that also ends a part list.
func (t *Rules) canAddExtraOwners(record *schema.LockRecord, foreignIDs []segment.ID) bool {
	uploadKey := cmp.Or(record.OriginalKey, record.Key)
	for entry := range t.ScanEntriesAbove(record.Bucket, uploadKey, 0) {
		if other := entry.Object; other != nil && t.FindLastSource(other.Head, other.PartList) == getLastSource(record) {
			return false
		}
	}
	return !slices.ContainsFunc(foreignIDs, func(id segment.ID) bool {
		var retired schema.RetiredRecord
		t.LoadRecord(schema.MakeRetirementKey(schema.TableRetired, record.Bucket, uploadKey, id), &retired)
		return retired.PartList != 0 || t.FindSegment(id) == nil
	})
}

// addExtraOwners precedes the insertion of a version that has no conflict. Each of its foreign sources then outlasts one more owner.
func (t *Rules) addExtraOwners(record *schema.LockRecord) {
	if len(record.Segments) == 1 || t.findExistingPartList(record, t.findOtherCompletion(record)) != 0 {
		return
	}
	for _, id := range t.listForeignSources(record) {
		ownerCount := 0
		t.LoadRecord(schema.MakeExtraOwnersKey(id), &ownerCount)
		t.StoreRecord(schema.MakeExtraOwnersKey(id), ownerCount+1)
		// A purge would otherwise schedule a second task for the retention, which would count as a further owner.
		t.DeleteRecord(schema.MakeRetirementKey(schema.TableRetired, record.Bucket, cmp.Or(record.OriginalKey, record.Key), id))
	}
}

// removeExtraOwner follows the end of one owner of the segment id, and reports whether that has another.
func (t *Rules) removeExtraOwner(id segment.ID) bool {
	ownerCount := 0
	key := schema.MakeExtraOwnersKey(id)
	if !t.Cluster.WasRestored || !t.LoadRecord(key, &ownerCount) {
		return false
	}
	if ownerCount == 1 {
		t.DeleteRecord(key)
	} else {
		t.StoreRecord(key, ownerCount-1)
	}
	return true
}
