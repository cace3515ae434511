package state

import (
	"slices"
	"time"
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
	t.advanceDelays(max(elapsed, 0))
	if t.counters.Clock-t.cluster.EpochStartedAt > t.config.Timing.UploadWindow/epochsPerWindow {
		t.startEpoch()
	}
	budget := t.runDueTasks(tickBudget)
	budget = t.advanceMoves(budget)
	budget = t.expireTombstones(budget)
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
		if t.isExpirySuspended(due) {
			t.scheduleTask(t.counters.Clock+t.config.Timing.Retention, due)
		} else if due.Upload != nil {
			t.expireUpload(due.Upload, due.PartList)
		} else if due.Expiry != nil {
			budget = t.expireVersions(due.Expiry, budget)
		} else if budget = t.endRetention(due, budget); budget <= 0 {
			break
		}
		t.deleteRecord(key)
		budget--
	}
	return budget
}
