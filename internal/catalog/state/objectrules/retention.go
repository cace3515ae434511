package objectrules

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// retireSegments schedules the death of a segment of key and of the parts in partList, which may be 0. Until then they stay
// in the per-placement index, so reads in progress and repair continue. In a purge, they die at the next tick.
func (t *Rules) retireSegments(bucket, key string, id segment.ID, partList uint64) {
	t.retireSegmentsAt(t.GetRetentionEnd(), bucket, key, id, partList)
}

func (t *Rules) retireSegmentsAt(dueAt time.Duration, bucket, key string, id segment.ID, partList uint64) {
	t.scheduleRetirement(dueAt, bucket, key, &schema.Task{Segment: id, PartList: partList})
}

func (t *Rules) scheduleRetirement(dueAt time.Duration, bucket, key string, retirement *schema.Task) {
	id := retirement.Segment
	retirement.RetiredAt = t.Counters.Clock
	switch {
	case t.isPurging:
		dueAt, retirement.Bucket, retirement.Key = t.Counters.Clock, bucket, key
		t.StoreRecord(schema.MakeRetirementKey(schema.TablePurged, bucket, key, id), &schema.PurgedRecord{Key: key})
	default:
		retirement.Bucket, retirement.Key = bucket, key
		t.StoreRecord(schema.MakeRetirementKey(schema.TableRetired, bucket, key, id), &schema.RetiredRecord{Key: key, PartList: retirement.PartList})
	}
	t.ScheduleTask(dueAt, retirement)
}

func (t *Rules) ExtendRetention(head segment.ID) error {
	record := t.FindSegment(head)
	if record == nil {
		return errcode.New(errcode.NotFound, "version %x was superseded and its retention has ended", catalog.GetTag(head))
	}
	record.ExtendedUntil = t.GetRetentionEnd()
	t.StoreRecord(schema.MakeSegmentKey(head), record)
	return nil
}

// EndRetention unregisters the task's segments, or schedules it again for a reader. It returns what is left
// of budget; if nothing is, the task is unfinished and runs again in the next tick.
func (t *Rules) EndRetention(due *schema.Task, budget int) int {
	if t.isReinserted(due) {
		return budget
	}
	isPurged := due.Key != "" && t.LoadRecord(schema.MakeRetirementKey(schema.TablePurged, due.Bucket, due.Key, due.Segment), new(schema.PurgedRecord))
	markDead := func(id segment.ID) {
		if isPurged {
			t.StoreRecord(schema.MakeRetirementKey(schema.TablePurged, due.Bucket, due.Key, id), &schema.PurgedRecord{Key: due.Key, IsDead: true})
		}
	}
	record := t.FindSegment(due.Segment)
	if record != nil {
		if dueAt := min(record.ExtendedUntil, due.RetiredAt+catalog.MaxRetention); dueAt > t.Counters.Clock && !isPurged {
			t.ScheduleTask(dueAt, due)
			return budget
		}
	}
	if !isPurged && t.keepTags(due, record) {
		return budget
	}
	lastSource, partList := t.FindLastSource(due.Segment, due.PartList), due.PartList
	references := t.ListReferences(lastSource)
	t.ExtraCost += len(references)
	isShared, isErasureAwaited := queries.HasOtherUser(references, due.Segment), isPurged || t.hasSharedPurge(due.Bucket, lastSource, references)
	// A plain version is itself the source of its copies. A restore of a backup from before a move needs the moved version's head.
	// A move through S3 is a copy and a delete. A head that a restore has not found may be lost, and would keep the status critical.
	isMoved := slices.ContainsFunc(references, func(reference queries.Reference) bool { return reference.Head == due.Segment && reference.IsMoved })
	mayBeRestored := isShared && t.HasFormat6() && t.mayHaveBackup() && record != nil && !t.IsUnconfirmed(record)
	keepsHead := isShared && (lastSource == due.Segment || (isMoved || mayBeRestored) && !isPurged)
	unregisterKeptTags := func(head segment.ID) {
		for _, id := range t.takeKeptTags(head) {
			t.UnregisterSegment(id, t.RequireSegment(id), isPurged, isErasureAwaited)
			markDead(id)
			budget--
		}
	}
	if isPurged {
		unregisterKeptTags(due.Segment)
	}
	unregister := func(id segment.ID, record *schema.SegmentRecord) {
		unregisterKeptTags(id)
		if !t.removeExtraOwner(id) {
			t.UnregisterSegment(id, record, isPurged, isErasureAwaited)
		}
		if id == lastSource {
			t.removeReferences(due.Bucket, lastSource, references)
		}
	}
	for _, reference := range references {
		if isShared || !reference.IsMoved && !t.HasFormat6() || reference.Head == due.Segment || reference.Head == lastSource {
			continue
		}
		if kept := t.FindSegment(reference.Head); kept != nil {
			unregister(reference.Head, kept)
			t.deletePages(reference.Head)
			markDead(reference.Head)
			if budget = t.SpendBudget(budget); budget <= 0 {
				return 0
			}
		}
	}
	if record != nil && !keepsHead {
		if unregister(due.Segment, record); due.PartList != 0 {
			t.deletePages(due.Segment)
		}
	}
	if isShared {
		t.endReference(due, lastSource, isPurged)
		partList = 0
	} else if len(references) > 0 {
		partList = references[0].PartList
	}
	if partList != 0 {
		for key, part := range queries.ScanAfter[schema.PartRecord](&t.View, schema.TablePart, partList, 0) {
			// The task of a stream or of a copied plain version names one of the list's segments.
			if part.Appended == nil && part.ID != due.Segment {
				unregister(part.ID, t.RequireSegment(part.ID))
				markDead(part.ID)
			}
			t.DeleteRecord(key)
			if budget = t.SpendBudget(budget); budget <= 0 {
				return 0
			}
		}
	}
	// The head is marked last, so that it keeps a purge waiting for the parts.
	if !keepsHead {
		markDead(due.Segment)
	}
	if due.Key != "" {
		t.DeleteRecord(schema.MakeRetirementKey(schema.TableRetired, due.Bucket, due.Key, due.Segment))
	}
	return budget
}
