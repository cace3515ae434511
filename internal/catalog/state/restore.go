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
	if initialization.FormatVersion > 1 {
		// The stored counters are still those of the backup's last command.
		cluster.RestoredTo = t.getCounters().Time
	}
	// The backup may be from before the upgrade.
	if initialization.FormatVersion >= 4 {
		cluster.FormatVersion = max(cluster.FormatVersion, initialization.FormatVersion)
	}
	clusterMap.Version, clusterMap.UploadEpoch = t.skipCounter(clusterMap.Version), t.skipCounter(clusterMap.UploadEpoch)
	clusterMap.LastPlacementID = max(clusterMap.LastPlacementID+1<<20, topology.PlacementID(t.getUnixTime(time.Second)))
	cluster.ProtectedEpochs = append(slices.Clone(cluster.ProtectedEpochs), epochRange{First: clusterMap.FirstOpenEpoch, End: clusterMap.UploadEpoch})
	t.closeEpochsBelow(clusterMap.UploadEpoch)
	cluster.ProtectedSequence = t.counters.Sequence
	t.counters.Sequence = t.skipCounter(t.counters.Sequence)
	for _, group := range clusterMap.Groups {
		cursor := t.skipCounter(t.GetDeadLogCursor(group.ID))
		// The statements are still true, and a server that is down needs them. Voters of the previous release discard them.
		if !t.config.IsUpgraded() && !t.hasFormat4() {
			t.trimDeadLog(group.ID, cursor)
		}
		t.startDeadLog(group.ID, cursor)
	}
	if t.hasFormat4() {
		t.finishFormat4Restore()
	}
	t.appendAudit(catalog.AuditRestore, "", "", fmt.Sprintf("object_count=%d", t.counters.Totals.ObjectCount))
}

func (t *transaction) getUnixTime(unit time.Duration) uint64 {
	return uint64(max(t.counters.Time, 0)) / uint64(unit)
}

// skipCounter returns a value above those that counter has had in any lost history. The wall clock orders the restores, and
// the fixed gap suffices for a single one under a wrong clock. A counter leads the clock by up to that gap: 4 s in format 4.
func (t *transaction) skipCounter(counter uint64) uint64 {
	gap := uint64(1 << 40)
	if t.hasFormat4() {
		gap = 1 << 32
	}
	return max(counter+gap, t.getUnixTime(time.Nanosecond))
}

// finishFormat4Restore is the part of finishRestore that earlier formats lack.
func (t *transaction) finishFormat4Restore() {
	clusterMap := &t.editCluster().Map
	clusterMap.RestoreEpoch, clusterMap.HasProtectedShares = clusterMap.UploadEpoch, true
	clusterMap.CertificateEpoch = t.skipCounter(clusterMap.CertificateEpoch)
	if !t.NeedsLostCommitSurvey() {
		t.cluster.RestoredBackupSequence = t.counters.BackupSequence
	}
	t.skipAuditSequence()
	// The lost history may have newer backups of every restored version.
	t.counters.BackupSequence, t.counters.BackedUpUntil = t.counters.AuditSequence, max(t.counters.BackedUpUntil, t.getLatestTime())
	t.blockReads()
}

// upgradeRestore brings a restore under an earlier format to format 4. It blocks reads only if the lost history had ended the upgrade
// and the first leader did not know that. The format is then raised before the configuration is applied, and by apply-config after it.
func (t *transaction) upgradeRestore() {
	if t.cluster == nil || !t.cluster.WasRestored && len(t.cluster.ProtectedEpochs) == 0 || t.cluster.Map.RestoreEpoch != 0 {
		return
	}
	for _, epochs := range slices.Concat(t.cluster.ReleasedEpochs, t.cluster.ProtectedEpochs) {
		cluster := t.editCluster()
		cluster.Map.RestoreEpoch, cluster.Map.HasProtectedShares = epochs.End, len(cluster.ProtectedEpochs) > 0
	}
	if clusterMap := &t.cluster.Map; clusterMap.HasProtectedShares && clusterMap.RestoreEpoch == clusterMap.UploadEpoch && !t.config.HasCatalogFormat4() {
		t.finishFormat4Restore()
	}
	t.skipAddedDeadLogs()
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
	if t.hasFormat4() {
		// This includes the quarantined shares of failed uploads, for which a purge would otherwise wait.
		cluster.ReleasedEpochs, cluster.Map.HasProtectedShares = []epochRange{{End: cluster.Map.FirstOpenEpoch}}, false
		t.exposeDownServers()
		t.unblockReads()
	} else if t.config.IsUpgraded() {
		cluster.ReleasedEpochs = slices.Concat(cluster.ReleasedEpochs, cluster.ProtectedEpochs)
	}
	cluster.ProtectedEpochs, cluster.ProtectedSequence = nil, 0
	t.appendAudit(catalog.AuditReleaseLostShares, "", "", "")
}
