package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/topology"
)

// finishRestore adapts a state that was restored from a backup to the history that was lost with the
// voters. Servers and clients still hold numbers from that history, so every counter skips beyond
// them. The epochs that were open in the backup, and all lost ones, become protected.
func (t *execution) finishRestore(initialization *commands.Initialization) {
	cluster := t.EditCluster()
	clusterMap := &cluster.Map
	cluster.ClusterID, cluster.EpochStartedAt = initialization.ClusterID, t.Counters.Clock
	// The stored counters are still those of the backup's last command.
	cluster.RestoredTo = t.GetCounters().Time
	clusterMap.Version, clusterMap.UploadEpoch = t.SkipCounter(clusterMap.Version), t.SkipCounter(clusterMap.UploadEpoch)
	clusterMap.LastPlacementID = t.skipPlacementIDs(clusterMap.LastPlacementID)
	cluster.ProtectedEpochs = append(slices.Clone(cluster.ProtectedEpochs), schema.EpochRange{First: clusterMap.FirstOpenEpoch, End: clusterMap.UploadEpoch})
	t.closeEpochsBelow(clusterMap.UploadEpoch)
	hasEntries := t.Counters.Sequence > 0
	t.Counters.Sequence = t.SkipCounter(t.Counters.Sequence)
	for _, group := range clusterMap.Groups {
		// The earlier statements stay: they are still true, and a server that is down needs them.
		t.startDeadLog(group.ID, t.SkipCounter(t.GetDeadLogCursor(group.ID)))
	}
	clusterMap.RestoreEpoch, clusterMap.HasProtectedShares = clusterMap.UploadEpoch, true
	clusterMap.CertificateEpoch = t.SkipCounter(clusterMap.CertificateEpoch)
	if !t.NeedsLostCommitSurvey() {
		t.Cluster.RestoredBackupSequence = t.Counters.BackupSequence
	}
	t.skipAuditSequence()
	t.skipPositions()
	// The lost history may have newer backups of every restored version.
	t.Counters.BackupSequence, t.Counters.BackedUpUntil = t.Counters.AuditSequence, max(t.Counters.BackedUpUntil, t.GetLatestTime())
	t.ReturnSlotsToPrimaries(initialization.Voters)
	t.blockReads()
	t.SuspendGrants()
	t.StartLockSurvey()
	t.AppendAudit(catalog.AuditRestore, "", "", fmt.Sprintf("object_count=%d", t.Counters.Totals.ObjectCount))
	t.DeleteRecord(schema.GroupTimersKey)
	t.LimitRestoredDelays()
	if hasEntries {
		t.markAllUnexamined()
	}
}

// skipPlacementIDs is SkipCounter for 32 bits. The fixed gap equals 12 days, by which it would lead a later restore of another
// backup, so from format 6 on it is only for a clock that is evidently behind.
func (t *execution) skipPlacementIDs(last topology.PlacementID) topology.PlacementID {
	const gap = 1 << 20
	now := topology.PlacementID(t.GetUnixTime(time.Second))
	if t.HasFormat6() && now > max(last, gap) {
		return now
	}
	return max(last+gap, now)
}

func (t *execution) markAllUnexamined() {
	for _, placement := range t.Cluster.Map.Placements {
		t.MarkUnexamined(placement.ID)
	}
}

// skipAddedDeadLogs leaves a gap in the dead log of each group that the backup lacked. Its servers may have cursors of the lost history.
func (t *execution) skipAddedDeadLogs() {
	for _, group := range t.Cluster.Map.Groups {
		if start := t.Cluster.Map.RestoreEpoch; t.GetDeadLogCursor(group.ID) < start {
			t.startDeadLog(group.ID, start)
		}
	}
}

func (t *execution) startDeadLog(group topology.GroupID, cursor uint64) {
	t.StoreRecord(schema.MakeKey(schema.TableDeadLogBounds, uint64(group)), &schema.DeadLogBounds{Start: cursor, End: cursor})
}

// isExpirySuspended reports whether due could destroy what the lost history has completed, undeleted or given a longer expiry.
func (t *execution) isExpirySuspended(due *schema.Task) bool {
	return t.Cluster.Map.HasProtectedShares && (due.Expiry != nil || due.Upload != nil && t.IsRestoredUpload(due.Upload))
}

// releaseLostShares concerns only segments that the catalog does not know. Unconfirmed ones stay protected.
func (t *execution) releaseLostShares() {
	cluster := t.EditCluster()
	// This includes the quarantined shares of failed uploads, for which a purge would otherwise wait.
	cluster.ReleasedEpochs, cluster.Map.HasProtectedShares = []schema.EpochRange{{End: cluster.Map.FirstOpenEpoch}}, false
	t.ExposeDownServers()
	t.unblockReads()
	cluster.ProtectedEpochs = nil
	t.AppendAudit(catalog.AuditReleaseLostShares, "", "", "")
}
