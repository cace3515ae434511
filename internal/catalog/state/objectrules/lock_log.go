package objectrules

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
)

// Every change of a lock adds an entry to the lock log. Servers copy it before the change is acknowledged, so that it outlasts a restore.

// replacedEntryLifetime keeps a replaced entry for the servers that are still copying it, and may not get its replacement.
const replacedEntryLifetime = 10 * time.Minute

// appendLockRecord returns the sequence of record, which replaces the entry replacedSequence unless that is 0.
func (t *Rules) appendLockRecord(bucket *schema.BucketRecord, record *schema.LockRecord, replacedSequence uint64) uint64 {
	logState := t.GetLockLogState()
	logState.LastSequence = max(logState.LastSequence, logState.SkippedSequence) + 1
	record.Bucket, record.IsWriteOnce = bucket.Name, bucket.IsWriteOnce
	t.StoreRecord(schema.LockLogStateKey, &logState)
	t.StoreRecord(schema.MakeKey(schema.TableLockLog, logState.LastSequence), codec.Marshal(record))
	if replacedSequence != 0 {
		t.ScheduleTask(t.Counters.Clock+replacedEntryLifetime, &schema.Task{LockSequence: replacedSequence})
	}
	return logState.LastSequence
}

// DeleteLockRecord ignores the sequence 0.
func (t *Rules) DeleteLockRecord(sequence uint64) {
	if sequence != 0 {
		t.DeleteRecord(schema.MakeKey(schema.TableLockLog, sequence))
	}
}

// logLockSettings sets bucket.HasLocks. The caller stores bucket.
func (t *Rules) logLockSettings(bucket *schema.BucketRecord) {
	bucket.HasLocks = true
	bucket.LockSequence = t.appendLockRecord(bucket, &schema.LockRecord{DefaultRetention: &bucket.DefaultRetention}, bucket.LockSequence)
}

// logLock sets bucket.HasLocks. It needs the part list and the references of object. The caller stores bucket and object.
func (t *Rules) logLock(bucket *schema.BucketRecord, key string, object *schema.ObjectRecord) {
	bucket.HasLocks = true
	head := t.RequireSegment(object.Head)
	record := &schema.LockRecord{Key: key, Object: object, Segments: []schema.LoggedSegment{{Record: head.Record, ShareLength: head.ShareLength}}}
	if object.PartList != 0 {
		for partKey, part := range queries.ScanAfter[schema.PartRecord](&t.View, schema.TablePart, object.PartList, 0) {
			source := t.RequireSegment(part.ID)
			record.Segments = append(record.Segments, schema.LoggedSegment{Record: source.Record, ShareLength: source.ShareLength, ListNumber: schema.GetLastNumber(partKey)})
		}
	}
	if head.Record.Descriptor.IsCopy {
		for _, reference := range t.ListReferences(t.FindLastSource(object.Head, object.PartList)) {
			if reference.IsOriginal {
				record.OriginalKey, record.OriginalHead = reference.Key, reference.Head
			}
		}
	}
	object.LockSequence = t.appendLockRecord(bucket, record, object.LockSequence)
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
