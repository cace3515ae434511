package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

// finishRestore adapts a state that was restored from a backup to the history that was lost with the
// voters. Servers and clients still hold numbers from that history, so every counter skips beyond
// them. The epochs that were open in the backup, and all lost ones, become protected.
func (t *transaction) finishRestore(initialization *Initialization) {
	cluster := t.editCluster()
	clusterMap := &cluster.Map
	cluster.ClusterID, cluster.EpochStartedAt = initialization.ClusterID, t.counters.Clock
	// The stored counters are still those of the backup's last command.
	cluster.RestoredTo = t.getCounters().Time
	clusterMap.Version, clusterMap.UploadEpoch = t.skipCounter(clusterMap.Version), t.skipCounter(clusterMap.UploadEpoch)
	clusterMap.LastPlacementID = max(clusterMap.LastPlacementID+1<<20, topology.PlacementID(t.getUnixTime(time.Second)))
	cluster.ProtectedEpochs = append(slices.Clone(cluster.ProtectedEpochs), epochRange{First: clusterMap.FirstOpenEpoch, End: clusterMap.UploadEpoch})
	t.closeEpochsBelow(clusterMap.UploadEpoch)
	hasEntries := t.counters.Sequence > 0
	t.counters.Sequence = t.skipCounter(t.counters.Sequence)
	for _, group := range clusterMap.Groups {
		// The earlier statements stay: they are still true, and a server that is down needs them.
		t.startDeadLog(group.ID, t.skipCounter(t.GetDeadLogCursor(group.ID)))
	}
	clusterMap.RestoreEpoch, clusterMap.HasProtectedShares = clusterMap.UploadEpoch, true
	clusterMap.CertificateEpoch = t.skipCounter(clusterMap.CertificateEpoch)
	if !t.NeedsLostCommitSurvey() {
		t.cluster.RestoredBackupSequence = t.counters.BackupSequence
	}
	t.skipAuditSequence()
	t.skipPositions()
	// The lost history may have newer backups of every restored version.
	t.counters.BackupSequence, t.counters.BackedUpUntil = t.counters.AuditSequence, max(t.counters.BackedUpUntil, t.getLatestTime())
	t.blockReads()
	t.appendAudit(catalog.AuditRestore, "", "", fmt.Sprintf("object_count=%d", t.counters.Totals.ObjectCount))
	if t.hasFormat5() {
		t.deleteRecord(groupTimersKey)
		t.limitRestoredDelays()
	}
	if hasEntries {
		t.markAllUnexamined()
	}
}

func (t *transaction) markAllUnexamined() {
	for _, placement := range t.cluster.Map.Placements {
		t.markUnexamined(placement.ID)
	}
}

func (t *transaction) getUnixTime(unit time.Duration) uint64 {
	return uint64(max(t.counters.Time, 0)) / uint64(unit)
}

// skipCounter returns a value above those that counter has had in any lost history. The wall clock orders the restores, and
// the fixed gap suffices for a single one under a wrong clock. A counter leads the clock by up to that gap, 4 s.
func (t *transaction) skipCounter(counter uint64) uint64 {
	const gap = 1 << 32
	return max(counter+gap, t.getUnixTime(time.Nanosecond))
}

// skipAddedDeadLogs leaves a gap in the dead log of each group that the backup lacked. Its servers may have cursors of the lost history.
func (t *transaction) skipAddedDeadLogs() {
	for _, group := range t.cluster.Map.Groups {
		if start := t.cluster.Map.RestoreEpoch; t.GetDeadLogCursor(group.ID) < start {
			t.startDeadLog(group.ID, start)
		}
	}
}

func (t *transaction) startDeadLog(group topology.GroupID, cursor uint64) {
	t.storeRecord(makeKey(tableDeadLogBounds, uint64(group)), &deadLogBounds{Start: cursor, End: cursor})
}

// isExpirySuspended reports whether due could destroy what the lost history has completed, undeleted or given a longer expiry.
func (t *transaction) isExpirySuspended(due *task) bool {
	return t.cluster.Map.HasProtectedShares && (due.Expiry != nil || due.Upload != nil && t.isRestoredUpload(due.Upload))
}

func (v *View) isRestoredUpload(reference *catalog.UploadReference) bool {
	_, upload, err := v.getUnfinishedUpload(reference)
	return err == nil && upload.Upload.Metadata.Descriptor.UploadEpoch < v.getCluster().getProtectedEpochEnd()
}

func (c *clusterRecord) getProtectedEpochEnd() uint64 {
	if len(c.ProtectedEpochs) == 0 {
		return 0
	}
	return c.ProtectedEpochs[len(c.ProtectedEpochs)-1].End
}

// releaseLostShares concerns only segments that the catalog does not know. Unconfirmed ones stay protected.
func (t *transaction) releaseLostShares() {
	cluster := t.editCluster()
	// This includes the quarantined shares of failed uploads, for which a purge would otherwise wait.
	cluster.ReleasedEpochs, cluster.Map.HasProtectedShares = []epochRange{{End: cluster.Map.FirstOpenEpoch}}, false
	t.exposeDownServers()
	t.unblockReads()
	cluster.ProtectedEpochs = nil
	t.appendAudit(catalog.AuditReleaseLostShares, "", "", "")
}
