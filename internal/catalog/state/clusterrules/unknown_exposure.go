package clusterrules

import (
	"slices"

	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// A disk may have shares that the index does not assign to it: those of unfinished writes, and those of moves that a restore has lost.

// exposeUnindexedShares is called when the disk id leaves server.
func (t *Rules) exposeUnindexedShares(server topology.ServerID, id topology.DiskID) {
	t.StoreRecord(schema.RecentRetirementsKey, append(t.listRetirementsSince(t.Cluster.Map.FirstOpenEpoch),
		schema.RecentRetirement{Disk: id, Server: server, UploadEpoch: t.Cluster.Map.UploadEpoch, MapVersion: t.EditCluster().Map.Version}))
	t.exposeRestoredSegments(id)
}

func (t *Rules) listRetirementsSince(uploadEpoch uint64) (retirements []schema.RecentRetirement) {
	t.LoadRecord(schema.RecentRetirementsKey, &retirements)
	return slices.DeleteFunc(retirements, func(retirement schema.RecentRetirement) bool { return retirement.UploadEpoch < uploadEpoch })
}

// exposeNewSegment counts the disks that may have left placement during the write of record. The shares of holders reached only current disks.
func (t *Rules) exposeNewSegment(placement *topology.Placement, record *schema.SegmentRecord, holders mrlrc.ShareSet, startMapVersion uint64) {
	if holders.Count() == t.Config.CountShares() {
		return
	}
	for _, retirement := range t.listRetirementsSince(record.Record.Descriptor.UploadEpoch) {
		if index, _ := t.Config.GetShareIndex(retirement.Server); placement.HasGroup(retirement.Server.Group) && !holders.Has(index) &&
			retirement.MapVersion > startMapVersion && t.GetRetiredDisk(retirement.Disk).DestroyedBy == "" {
			t.getPlacementHistory(placement.ID).Disks[retirement.Disk] = record.Sequence
		}
	}
}

// listRetiredHolders returns the disks in acknowledgements that are retired and not destroyed. Such a disk may have returned to
// its server, and may leave again before its group reports it.
func (t *Rules) listRetiredHolders(placement *topology.Placement, acknowledgements []topology.DiskID) (ids []topology.DiskID) {
	for index, id := range acknowledgements {
		if id == 0 || id == t.Cluster.Map.GetServer(placement.GetServer(t.Config, index)).Disk {
			continue
		}
		if disk := t.GetRetiredDisk(id); disk.Server != nil && disk.DestroyedBy == "" {
			ids = append(ids, id)
		}
	}
	return ids
}

func (t *Rules) exposeAcknowledgedShares(record *schema.SegmentRecord, retiredHolders []topology.DiskID) {
	for _, id := range retiredHolders {
		t.getPlacementHistory(record.Record.Placement).Disks[id] = record.Sequence
	}
}

// exposeRestoredSegments counts the disk id for every present segment, between a restore and releaseLostShares. Afterwards it
// counts id for the placements with unconfirmed segments, of which any server may keep a share.
func (t *Rules) exposeRestoredSegments(id topology.DiskID) {
	for _, placement := range t.Cluster.Map.Placements {
		if len(t.Cluster.ProtectedEpochs) > 0 || t.hasUnconfirmedSegments(placement.ID) {
			t.getPlacementHistory(placement.ID).Disks[id] = t.Counters.Sequence
		}
	}
}

func (t *Rules) hasUnconfirmedSegments(placement topology.PlacementID) bool {
	totals := t.GetPlacementTotals(placement)
	return totals.HasUnexaminedSegments() || totals.UnconfirmedCount > 0
}

// exposeBeforeConfirmation precedes a command that may confirm segments of placement. A server that is down keeps its shares of them.
func (t *Rules) exposeBeforeConfirmation(placement topology.PlacementID) {
	if t.hasUnconfirmedSegments(placement) {
		for _, id := range t.listDownDisks() {
			t.getPlacementHistory(placement).Disks[id] = t.Counters.Sequence
		}
	}
}

// ExposeDownServers applies exposeRestoredSegments to the servers that are down. That counts only if their disks leave before they return.
func (t *Rules) ExposeDownServers() {
	for _, id := range t.listDownDisks() {
		t.exposeRestoredSegments(id)
	}
}

func (t *Rules) listDownDisks() (ids []topology.DiskID) {
	for _, server := range t.Cluster.Map.ListAbsentServers() {
		ids = append(ids, t.Cluster.Map.GetServer(server).Disk)
	}
	return ids
}
