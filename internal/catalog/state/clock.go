package state

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/segment"
)

const (
	// tickBudget is the number of segments and tasks that one tick may process. It bounds the delay of
	// the commands behind the tick.
	tickBudget = 256
	// epochsPerWindow is the number of upload epochs that begin during one Timing.UploadWindow.
	epochsPerWindow = 8
)

func (t *transaction) advanceClock(elapsed time.Duration) {
	t.counters.Clock += max(elapsed, 0)
	if t.counters.Clock-t.cluster.EpochStartedAt > t.config.Timing.UploadWindow/epochsPerWindow {
		t.startEpoch()
	}
	budget := t.runDueTasks(tickBudget)
	budget = t.advanceMoves(budget)
	t.result.HasBacklog = budget <= 0
}

// startEpoch closes the epochs that ended at least Timing.UploadWindow ago, and drops their results.
func (t *transaction) startEpoch() {
	cluster := t.editCluster()
	cluster.EpochStartedAt = t.counters.Clock
	cluster.Map.UploadEpoch++
	if cluster.Map.UploadEpoch-cluster.Map.FirstOpenEpoch > epochsPerWindow {
		t.closeEpochsBelow(cluster.Map.UploadEpoch - epochsPerWindow)
	}
}

func (t *transaction) closeEpochsBelow(epoch uint64) {
	clusterMap := &t.editCluster().Map
	t.deleteRange(makeKey(tableResult, clusterMap.FirstOpenEpoch), makeKey(tableResult, epoch))
	clusterMap.FirstOpenEpoch = epoch
}

// scheduleTask queues a task for a later tick, so its key is above the queue's cursor.
func (t *transaction) scheduleTask(dueAt time.Duration, scheduled *task) {
	t.storeRecord(makeKey(tableQueue, uint64(max(dueAt, t.counters.Clock+1)), t.allocateSequence()), scheduled)
}

// retireSegments schedules the death of a segment and of the parts in partList, which may be 0.
// Until then they stay in the per-placement index, so reads in progress and repair continue.
func (t *transaction) retireSegments(id segment.ID, partList uint64) {
	t.scheduleTask(t.counters.Clock+t.config.Timing.Retention, &task{Segment: id, PartList: partList, RetiredAt: t.counters.Clock})
}

func (t *transaction) extendRetention(head segment.ID) error {
	record := t.findSegment(head)
	if record == nil {
		return errcode.New(errcode.NotFound, "version %x was superseded and its retention has ended", catalog.GetTag(head))
	}
	record.ExtendedUntil = t.counters.Clock + t.config.Timing.Retention
	t.storeRecord(makeSegmentKey(head), record)
	return nil
}

// runDueTasks returns what is left of budget.
func (t *transaction) runDueTasks(budget int) int {
	if t.counters.QueueCursor == nil {
		t.counters.QueueCursor = makeKey(tableQueue)
	}
	for key, due := range scanRecords[task](&t.View, t.counters.QueueCursor, makeKey(tableQueue, uint64(t.counters.Clock+1))) {
		if budget <= 0 {
			break
		}
		t.counters.QueueCursor = slices.Clone(key)
		if due.Upload != nil {
			t.expireUpload(due.Upload, due.PartList)
		} else if budget = t.endRetention(due, budget); budget <= 0 {
			break
		}
		t.deleteRecord(key)
		budget--
	}
	return budget
}

// endRetention unregisters the task's segments, or schedules it again for a reader. It returns what is left
// of budget; if nothing is, the task is unfinished and runs again in the next tick.
func (t *transaction) endRetention(due *task, budget int) int {
	if record := t.findSegment(due.Segment); record != nil {
		if dueAt := min(record.ExtendedUntil, due.RetiredAt+catalog.MaxRetention); dueAt > t.counters.Clock {
			t.scheduleTask(dueAt, due)
			return budget
		}
		t.unregisterSegment(due.Segment, record)
		if due.PartList != 0 {
			t.deletePages(due.Segment)
		}
	}
	if due.PartList == 0 {
		return budget
	}
	for key, part := range scanAfter[partRecord](&t.View, tablePart, due.PartList, 0) {
		t.unregisterSegment(part.ID, t.requireSegment(part.ID))
		t.deleteRecord(key)
		if budget--; budget == 0 {
			break
		}
	}
	return budget
}

func (t *transaction) unregisterSegment(id segment.ID, record *segmentRecord) {
	t.deleteRecord(makeSegmentKey(id))
	t.removeIndexEntry(record)
	t.declareDead(id, record.Record.Placement)
}
