package state

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

const (
	// tickBudget is the number of segments and tasks that one tick may process. It bounds the delay of
	// the commands behind the tick.
	tickBudget = 256
	// epochsPerWindow is the number of upload epochs that begin during one Timing.UploadWindow.
	epochsPerWindow = 8
)

func (t *execution) advanceClock(elapsed time.Duration) {
	t.Counters.Clock += max(elapsed, 0)
	t.AdvanceDelays(max(elapsed, 0))
	if t.Counters.Clock-t.Cluster.EpochStartedAt > t.Config.Timing.UploadWindow/epochsPerWindow {
		t.startEpoch()
	}
	t.AdvanceRenewal()
	budget := tickBudget
	if !t.NeedsLockSurvey(&t.Cluster.Map) {
		budget = t.runDueTasks(budget)
	}
	budget = t.AdvanceMoves(budget)
	budget = t.ExpireTombstones(budget)
	t.Result.HasBacklog = budget <= 0
}

// startEpoch closes the epochs that ended at least Timing.UploadWindow ago, and drops their results.
func (t *execution) startEpoch() {
	cluster := t.EditCluster()
	cluster.EpochStartedAt = t.Counters.Clock
	cluster.Map.UploadEpoch++
	if cluster.Map.UploadEpoch-cluster.Map.FirstOpenEpoch > epochsPerWindow {
		t.closeEpochsBelow(cluster.Map.UploadEpoch - epochsPerWindow)
	}
}

func (t *execution) closeEpochsBelow(epoch uint64) {
	clusterMap := &t.EditCluster().Map
	t.DeleteRange(schema.MakeKey(schema.TableResult, clusterMap.FirstOpenEpoch), schema.MakeKey(schema.TableResult, epoch))
	clusterMap.FirstOpenEpoch = epoch
}

// runDueTasks returns what is left of budget.
func (t *execution) runDueTasks(budget int) int {
	if t.Counters.QueueCursor == nil {
		t.Counters.QueueCursor = schema.MakeKey(schema.TableQueue)
	}
	for key, due := range queries.ScanRecords[schema.Task](&t.View, t.Counters.QueueCursor, schema.MakeKey(schema.TableQueue, uint64(t.Counters.Clock+1))) {
		if budget <= 0 {
			break
		}
		t.Counters.QueueCursor = slices.Clone(key)
		if t.isExpirySuspended(due) {
			t.ScheduleTask(t.Counters.Clock+t.Config.Timing.Retention, due)
		} else if due.Upload != nil {
			t.ExpireUpload(due.Upload, due.PartList)
		} else if due.LockSequence != 0 {
			t.DeleteLockRecord(due.LockSequence)
		} else if due.Unlogged != nil {
			t.LogDeferredVersion(due.Unlogged)
		} else if due.UncheckedLockRange != nil {
			budget = t.CheckLockLog(*due.UncheckedLockRange, budget)
		} else if due.DisplacingKey != nil {
			t.DisplaceFiles(*due.DisplacingKey)
		} else if due.FirstUnindexedReference != nil {
			budget = t.IndexReferences(due.FirstUnindexedReference, budget)
		} else if due.Grant != nil {
			t.ForgetGrant(due.Grant)
		} else if due.Trim != nil {
			t.TrimChanges(due.Trim)
		} else if due.Expiry != nil {
			budget = t.ExpireVersions(due.Expiry, budget)
		} else if budget = t.runResumableTask(due, budget); budget <= 0 {
			break
		}
		t.DeleteRecord(key)
		budget = t.SpendBudget(budget)
	}
	return budget
}

// runResumableTask returns what is left of budget. If nothing is, the task runs again in the next tick.
func (t *execution) runResumableTask(due *schema.Task, budget int) int {
	switch {
	case due.EndedMember != nil:
		return t.LeaveCopySets(*due.EndedMember, budget)
	case due.WithdrawnSigner != nil:
		return t.ContinueWithdrawal(*due.WithdrawnSigner, budget)
	case due.EmptyCopySet != nil:
		return t.RemoveCopySetNames(*due.EmptyCopySet, budget)
	default:
		return t.EndRetention(due, budget)
	}
}
