package objectrules

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// Every change of a lock adds an entry to the lock log. Servers copy it before the change is acknowledged, so that it outlasts a restore.
// From format 6 on, so does every other change of such a version, and a copy without which a restore could lose a renamed file.

// replacedEntryLifetime keeps a replaced entry for the servers that are still copying it, and may not get its replacement.
const replacedEntryLifetime = 10 * time.Minute

// appendLockRecord returns the sequence of record, which replaces the entry replacedSequence unless that is 0.
func (t *Rules) appendLockRecord(bucket *schema.BucketRecord, record *schema.LockRecord, replacedSequence uint64) uint64 {
	record.Bucket, record.IsWriteOnce = bucket.Name, bucket.IsWriteOnce
	if !bucket.HasLocks {
		record.Versioning = &bucket.Versioning
	}
	sequence := t.AppendLockLog(record)
	if replacedSequence != 0 {
		t.ScheduleTask(t.Counters.Clock+replacedEntryLifetime, &schema.Task{LockSequence: replacedSequence})
	}
	return sequence
}

// DeleteLockRecord ignores the sequence 0.
func (t *Rules) DeleteLockRecord(sequence uint64) {
	if sequence != 0 {
		t.DeleteRecord(schema.MakeKey(schema.TableLockLog, sequence))
	}
}

// endLockRecord follows the end of the version with the entry sequence, which may be 0. From format 6 on the entry stays for the
// keepers, because it may be the only one that names the source of a copy.
func (t *Rules) endLockRecord(sequence uint64) {
	if sequence != 0 && t.HasFormat6() {
		t.ScheduleTask(t.Counters.Clock+replacedEntryLifetime, &schema.Task{LockSequence: sequence})
	} else {
		t.DeleteLockRecord(sequence)
	}
}

// logLockSettings sets bucket.HasLocks. The caller stores bucket.
func (t *Rules) logLockSettings(bucket *schema.BucketRecord) {
	bucket.HasLocks = true
	bucket.LockSequence = t.appendLockRecord(bucket, &schema.LockRecord{DefaultRetention: &bucket.DefaultRetention}, bucket.LockSequence)
}

// logBucketDeletion ends the default retention of bucket in the log, so that a restore does not give it to a later bucket of that name.
func (t *Rules) logBucketDeletion(bucket *schema.BucketRecord) {
	t.endLockRecord(bucket.LockSequence)
	if bucket.LockSequence != 0 && t.HasFormat6() {
		t.endLockRecord(t.appendLockRecord(bucket, &schema.LockRecord{DefaultRetention: new(objectlock.DefaultRetention)}, 0))
		t.Result.MayHaveLoggedLockedVersion = true
	}
}

// logLock sets bucket.HasLocks. It needs the part list and the references of object. The caller stores bucket and object.
func (t *Rules) logLock(bucket *schema.BucketRecord, entry *schema.HistoryRecord) {
	bucket.HasLocks = true
	t.logVersion(bucket, entry, false)
}

// logVersion appends the version in entry, which has a Sequence unless it is current. The caller stores entry.
func (t *Rules) logVersion(bucket *schema.BucketRecord, entry *schema.HistoryRecord, wasKept bool) {
	object := entry.Object
	head := t.RequireSegment(object.Head)
	record := &schema.LockRecord{Key: entry.Key, Object: object, Segments: []schema.LoggedSegment{{Record: head.Record, ShareLength: head.ShareLength}}}
	if object.PartList != 0 {
		for partKey, part := range queries.ScanAfter[schema.PartRecord](&t.View, schema.TablePart, object.PartList, 0) {
			source := t.RequireSegment(part.ID)
			record.Segments = append(record.Segments, schema.LoggedSegment{Record: source.Record, ShareLength: source.ShareLength, ListNumber: schema.GetLastNumber(partKey)})
		}
	}
	t.ExtraCost += len(record.Segments) - 1
	if head.Record.Descriptor.IsCopy {
		references := t.ListReferences(t.FindLastSource(object.Head, object.PartList))
		// The step of a purge reads and counts each list once.
		if !t.isPurging {
			t.ExtraCost += len(references)
		}
		for _, reference := range references {
			if reference.IsOriginal {
				record.OriginalKey, record.OriginalHead = reference.Key, reference.Head
			}
		}
	}
	if t.HasFormat6() {
		// The stored form of a null version from before format 5 has a lock only together with a LockSequence.
		record.Object = new(*object)
		record.Object.LockSequence = max(object.LockSequence, 1)
		record.Source = t.copySources[object.Head]
		if object.HasTags() {
			tags := t.RequireSegment(object.Tags)
			record.Tags = &schema.LoggedSegment{Record: tags.Record, ShareLength: tags.ShareLength}
		}
		if entry.Sequence != 0 {
			record.State = schema.VersionReplaced
			record.ReplacedAt = entry.ReplacedAt
		} else if wasKept {
			record.State = schema.VersionReinstated
		}
	}
	object.LockSequence = t.appendLockRecord(bucket, record, object.LockSequence)
	t.loggedKeys = append(t.loggedKeys, catalog.KeyReference{Bucket: bucket.Name, Key: entry.Key})
}

// changedVersion is a version of the lock log that the command has written, retagged, replaced, reinstated or destroyed.
type changedVersion struct {
	bucket, key string
	object      *schema.ObjectRecord
	// wasKept means that the command has taken the version out of the history.
	wasKept bool
	// isPurged means that a purge has caused the change.
	isPurged bool
	// isRewritten is the value of isRewritingLocked.
	isRewritten bool
}

// markLoggedCopy makes a restore keep object, a new version, from format 6 on.
func (t *Rules) markLoggedCopy(object *schema.ObjectRecord) { object.IsLoggedCopy = t.HasFormat6() }

// recordEncodedCopy follows the write of object with the bytes of source. A whole copy may be the first half of a rename.
func (t *Rules) recordEncodedCopy(object *schema.ObjectRecord, source catalog.CopySource) {
	if t.copySources == nil {
		t.copySources = map[segment.ID]*catalog.CopySource{}
	}
	t.copySources[object.Head] = &source
	if source.Size == object.Size && t.mayHaveBackup() {
		t.markLoggedCopy(object)
	}
}

// markSuccessor precedes the replacement of previous, which may be nil, by object. A restore repeats the replacement of a logged copy,
// and would leave the key without a current version if the log lacked object.
func (t *Rules) markSuccessor(previous, object *schema.ObjectRecord) {
	if previous != nil && previous.IsLoggedCopy {
		t.markLoggedCopy(object)
	}
}

// isLogged reports whether object, which may be nil, belongs in the lock log.
func isLogged(object *schema.ObjectRecord) bool {
	return object != nil && (object.LockSequence != 0 || object.IsLoggedCopy)
}

// markVersionChanged has LogChangedVersions log object, unless that is nil or does not belong in the lock log.
func (t *Rules) markVersionChanged(bucket, key string, object *schema.ObjectRecord, wasKept bool) {
	if isLogged(object) && t.HasFormat6() {
		t.changedVersions = append(t.changedVersions, changedVersion{bucket, key, object, wasKept, t.isPurging, t.isRewritingLocked})
	}
}

// LogChangedVersions ends a command. It logs the state in which that has left each changed version, so that a restore does not bring
// back one that was deleted. Each entry can displace files, whose versions are logged in turn.
func (t *Rules) LogChangedVersions() {
	for len(t.changedVersions)+len(t.loggedKeys) > 0 {
		t.logVersions(t.changedVersions)
		t.changedVersions = nil
		for _, key := range slices.Compact(t.loggedKeys) {
			t.DisplaceFiles(key)
		}
		t.loggedKeys = nil
	}
}

// logVersions logs the current versions first, so a restore finds the others replaced already, and adds no delete marker.
func (t *Rules) logVersions(changes []changedVersion) {
	var versions []changedVersion
	indexes := map[segment.ID]int{}
	for _, changed := range changes {
		if index, exists := indexes[changed.object.Head]; exists {
			changed.wasKept = changed.wasKept || versions[index].wasKept
			versions[index] = changed
		} else {
			indexes[changed.object.Head] = len(versions)
			versions = append(versions, changed)
		}
	}
	var others []changedVersion
	for _, changed := range versions {
		if current := t.FindObject(changed.bucket, changed.key); current != nil && current.Head == changed.object.Head {
			t.logChangedVersion(changed)
		} else {
			others = append(others, changed)
		}
	}
	for _, changed := range others {
		t.logChangedVersion(changed)
	}
}

func (t *Rules) logChangedVersion(changed changedVersion) {
	bucket, err := t.GetBucketRecord(changed.bucket)
	if err != nil {
		return
	}
	t.Result.MayHaveLoggedLockedVersion = t.Result.MayHaveLoggedLockedVersion || bucket.HasLocks
	entry := t.findVersionEntry(bucket.Name, changed.key, new(catalog.GetTag(changed.object.Head)))
	// After a rewrite, an alias of the old version selects the new one.
	if entry == nil || entry.Object.Head != changed.object.Head {
		record := &schema.LockRecord{Key: changed.key, Object: changed.object, State: schema.VersionDestroyed}
		if changed.isRewritten {
			unlocked := *changed.object
			unlocked.Lock = objectlock.Lock{}
			record.Object = &unlocked
			record.IsRewritten = true
		}
		// A restore keeps the contents of an unlogged copy in this version, behind a marker.
		if !changed.isPurged && !changed.isRewritten && t.mayHaveUnloggedCopy(bucket, changed.object) {
			record.State = schema.VersionReplaced
			record.ReplacedAt = t.Counters.Time
		}
		t.endLockRecord(t.appendLockRecord(bucket, record, 0))
		return
	}
	if t.IsOverCost() {
		// Each entry has all sources of its version, so those of 1,000 deleted keys do not fit in one command.
		unlogged := &schema.UnloggedVersion{Bucket: bucket.Name, Key: entry.Key, Head: entry.Object.Head, WasKept: changed.wasKept}
		t.ScheduleTask(t.Counters.Clock, &schema.Task{Unlogged: unlogged})
		return
	}
	t.logVersion(bucket, entry, changed.wasKept)
	t.storeVersionEntry(bucket.Name, entry)
}

// mayHaveUnloggedCopy reports whether a version that the log lacks may share the sources of the destroyed version object. That is a
// copy from before its first lock, or one that was not current when displaceFile logged object.
func (t *Rules) mayHaveUnloggedCopy(bucket *schema.BucketRecord, object *schema.ObjectRecord) bool {
	if object.IsLoggedCopy && bucket.Versioning == catalog.Unversioned {
		return false
	}
	lastSource := t.FindLastSource(object.Head, object.PartList)
	if !object.IsLoggedCopy || t.IsOverCost() {
		return t.HasKeyWithPrefix(schema.MakeReferencePrefix(lastSource))
	}
	references := t.ListReferences(lastSource)
	t.ExtraCost += len(references)
	return slices.ContainsFunc(references, func(reference queries.Reference) bool {
		if reference.IsEnded || reference.IsOriginal {
			return false
		}
		entry := t.findVersionEntry(bucket.Name, reference.Key, new(catalog.GetTag(reference.Head)))
		return entry != nil && !entry.Object.IsLoggedCopy
	})
}

// LogDeferredVersion logs the present state of a version, unless that was destroyed meanwhile, which has its own entry.
func (t *Rules) LogDeferredVersion(unlogged *schema.UnloggedVersion) {
	entry := t.findVersionEntry(unlogged.Bucket, unlogged.Key, new(catalog.GetTag(unlogged.Head)))
	if entry != nil && entry.Object.Head == unlogged.Head {
		t.logChangedVersion(changedVersion{bucket: unlogged.Bucket, key: unlogged.Key, object: entry.Object, wasKept: unlogged.WasKept})
	}
}

// storeVersionEntry stores a changed result of findVersionEntry.
func (t *Rules) storeVersionEntry(bucket string, entry *schema.HistoryRecord) {
	if entry.Sequence == 0 {
		t.StoreRecord(schema.MakeObjectKey(bucket, entry.Key), entry.Object)
	} else {
		t.StoreRecord(schema.MakeHistoryKey(bucket, entry.Key, entry.Sequence), entry)
	}
}

// MayChangeLockedVersions reports whether an earlier execution of mutation may have logged a version in a bucket with locks.
func (t *Rules) MayChangeLockedVersions(mutation *catalog.Mutation) bool {
	if !mutation.MayMeetLocks() && mutation.Undelete == nil && mutation.SetTags == nil {
		return false
	}
	bucket, err := t.GetBucketRecord(mutation.DescribeAccess().Bucket)
	return err == nil && bucket.HasLocks && t.HasFormat6()
}

// ScheduleLockLogCheck follows the end of the upgrade to format 6.
func (t *Rules) ScheduleLockLogCheck() {
	if last := t.GetLockLogState().LastSequence; last != 0 {
		t.ScheduleTask(t.Counters.Clock, &schema.Task{UncheckedLockRange: &objectlock.LogRange{Through: last}})
	}
}

// CheckLockLog logs each version in unchecked again whose entry lacks its lock, as release 0.5.0 wrote it for the first lock of an
// older version. It schedules the rest of the range, and returns what is left of budget.
func (t *Rules) CheckLockLog(unchecked objectlock.LogRange, budget int) int {
	lower := schema.MakeKey(schema.TableLockLog, unchecked.After+1)
	for key, encoded := range queries.ScanRecords[[]byte](&t.View, lower, schema.MakeKey(schema.TableLockLog, unchecked.Through+1)) {
		var record schema.LockRecord
		if t.RecordError(key, codec.Unmarshal(*encoded, &record)) && record.Object != nil && record.Object.Lock == (objectlock.Lock{}) {
			entry := t.findVersionEntry(record.Bucket, record.Key, new(catalog.GetTag(record.Object.Head)))
			if entry != nil && entry.Object.Lock != (objectlock.Lock{}) {
				t.markVersionChanged(record.Bucket, record.Key, entry.Object, false)
			}
		}
		budget--
		if budget <= 1 {
			unchecked.After = schema.GetLastNumber(key)
			t.ScheduleTask(t.Counters.Clock, &schema.Task{UncheckedLockRange: &unchecked})
			break
		}
	}
	return budget
}

// StartLockSurvey follows a restore. One of a backup from during a survey continues that.
func (t *Rules) StartLockSurvey() {
	if logState := t.GetLockLogState(); !logState.NeedsSurvey {
		logState.NeedsSurvey, logState.MergedSequence = true, logState.LastSequence
		t.StoreRecord(schema.LockLogStateKey, &logState)
	}
}

// DeferDuringLockSurvey refuses, for now, what could destroy a version whose lock a restore has lost. Any bucket may have got one since the backup.
func (t *Rules) DeferDuringLockSurvey(mutation *catalog.Mutation) error {
	mayDestroy := mutation.MayMeetLocks() || mutation.SetsLocks() || mutation.ConfigureBucket != nil ||
		mutation.AcceptLostCommits != nil || mutation.ReleaseLostShares != nil
	if mayDestroy && t.GetLockLogState().NeedsSurvey {
		return t.DeferRequest(errcode.Unavailable, "after a restore or recovery, the catalog has not yet collected the locks from three fifths of the servers; start more servers")
	}
	return nil
}
