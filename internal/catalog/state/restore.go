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
	// The wall clock separates two restores of one backup. The fixed gap suffices for a single restore.
	now := uint64(max(t.counters.Time, 0))
	skipAhead := func(counter uint64) uint64 { return max(counter+1<<40, now) }
	cluster := t.editCluster()
	clusterMap := &cluster.Map
	cluster.ClusterID, cluster.EpochStartedAt = initialization.ClusterID, t.counters.Clock
	if initialization.FormatVersion > 1 {
		// The stored counters are still those of the backup's last command.
		cluster.RestoredTo = t.getCounters().Time
	}
	clusterMap.Version, clusterMap.UploadEpoch = skipAhead(clusterMap.Version), skipAhead(clusterMap.UploadEpoch)
	clusterMap.LastPlacementID = max(clusterMap.LastPlacementID+1<<20, topology.PlacementID(now/uint64(time.Second)))
	cluster.ProtectedEpochs = append(slices.Clone(cluster.ProtectedEpochs), epochRange{First: clusterMap.FirstOpenEpoch, End: clusterMap.UploadEpoch})
	t.closeEpochsBelow(clusterMap.UploadEpoch)
	cluster.ProtectedSequence = t.counters.Sequence
	t.counters.Sequence = skipAhead(t.counters.Sequence)
	for _, group := range clusterMap.Groups {
		cursor := skipAhead(t.GetDeadLogCursor(group.ID))
		// The statements are still true, and a server that is down needs them. Voters of the previous release discard them.
		if !t.config.IsUpgraded() {
			t.trimDeadLog(group.ID, cursor)
		}
		t.storeRecord(makeKey(tableDeadLogBounds, uint64(group.ID)), &deadLogBounds{Start: cursor, End: cursor})
	}
	t.appendAudit(catalog.AuditRestore, "", "", fmt.Sprintf("object_count=%d", t.counters.Totals.ObjectCount))
}

// releaseLostShares concerns only segments that the catalog does not know. Unconfirmed ones stay protected.
func (t *transaction) releaseLostShares() {
	cluster := t.editCluster()
	if t.config.IsUpgraded() {
		cluster.ReleasedEpochs = slices.Concat(cluster.ReleasedEpochs, cluster.ProtectedEpochs)
	}
	cluster.ProtectedEpochs, cluster.ProtectedSequence = nil, 0
	t.appendAudit(catalog.AuditReleaseLostShares, "", "", "")
}
