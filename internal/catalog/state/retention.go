package state

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// recordRetentionChange precedes the change to retention. An open reader learns of it only at its next renewal.
func (t *transaction) recordRetentionChange(retention time.Duration) {
	if retention < t.config.Timing.Retention {
		t.editCluster().MinRetentionEnd = t.getRetentionEnd()
	}
}

// getRetentionEnd returns the catalog time at which a retention ends that begins now.
func (t *transaction) getRetentionEnd() time.Duration {
	return max(t.counters.Clock+t.config.Timing.Retention, t.cluster.MinRetentionEnd)
}

// retireSegments schedules the death of a segment of key and of the parts in partList, which may be 0. Until then they stay
// in the per-placement index, so reads in progress and repair continue. In a purge, they die at the next tick.
func (t *transaction) retireSegments(bucket, key string, id segment.ID, partList uint64) {
	dueAt, retirement := t.getRetentionEnd(), &task{Segment: id, PartList: partList, RetiredAt: t.counters.Clock}
	switch {
	case t.request != nil && t.request.Mutation.Purge != nil:
		dueAt, retirement.Bucket, retirement.Key = t.counters.Clock, bucket, key
		t.storeRecord(makeRetirementKey(tablePurged, bucket, key, id), &purgedRecord{Key: key})
	default:
		retirement.Bucket, retirement.Key = bucket, key
		t.storeRecord(makeRetirementKey(tableRetired, bucket, key, id), &retiredRecord{Key: key, PartList: partList})
	}
	t.scheduleTask(dueAt, retirement)
}

func (t *transaction) extendRetention(head segment.ID) error {
	record := t.findSegment(head)
	if record == nil {
		return errcode.New(errcode.NotFound, "version %x was superseded and its retention has ended", catalog.GetTag(head))
	}
	record.ExtendedUntil = t.getRetentionEnd()
	t.storeRecord(makeSegmentKey(head), record)
	return nil
}

// endRetention unregisters the task's segments, or schedules it again for a reader. It returns what is left
// of budget; if nothing is, the task is unfinished and runs again in the next tick.
func (t *transaction) endRetention(due *task, budget int) int {
	isPurged := due.Key != "" && t.loadRecord(makeRetirementKey(tablePurged, due.Bucket, due.Key, due.Segment), new(purgedRecord))
	markDead := func(id segment.ID) {
		if isPurged {
			t.storeRecord(makeRetirementKey(tablePurged, due.Bucket, due.Key, id), &purgedRecord{Key: due.Key, IsDead: true})
		}
	}
	if record := t.findSegment(due.Segment); record != nil {
		if dueAt := min(record.ExtendedUntil, due.RetiredAt+catalog.MaxRetention); dueAt > t.counters.Clock && !isPurged {
			t.scheduleTask(dueAt, due)
			return budget
		}
		t.unregisterSegment(due.Segment, record, isPurged)
		if due.PartList != 0 {
			t.deletePages(due.Segment)
		}
	}
	if due.PartList != 0 {
		for key, part := range scanAfter[partRecord](&t.View, tablePart, due.PartList, 0) {
			t.unregisterSegment(part.ID, t.requireSegment(part.ID), isPurged)
			t.deleteRecord(key)
			markDead(part.ID)
			if budget--; budget == 0 {
				return 0
			}
		}
	}
	// The head is marked last, so that it keeps a purge waiting for the parts.
	if markDead(due.Segment); due.Key != "" {
		t.deleteRecord(makeRetirementKey(tableRetired, due.Bucket, due.Key, due.Segment))
	}
	return budget
}

func (t *transaction) unregisterSegment(id segment.ID, record *segmentRecord, isPurged bool) {
	t.deleteRecord(makeSegmentKey(id))
	t.removeIndexEntry(record)
	// A move that a restore has lost may have left shares in any group.
	if isPurged || record.Record.Descriptor.UploadEpoch < t.cluster.Map.RestoreEpoch {
		t.declarePurged(id)
	} else {
		t.declareDead(id, record.Record.Placement)
	}
}
