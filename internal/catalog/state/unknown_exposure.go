package state

import (
	"slices"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// A disk may have shares that the index does not assign to it: those of unfinished writes, and those of moves that a restore has lost.

// recentRetirement is a disk that left during UploadEpoch. It is kept at least until that epoch closes.
type recentRetirement struct {
	_           struct{} `cbor:",toarray"`
	Disk        topology.DiskID
	Server      topology.ServerID
	UploadEpoch uint64
	// MapVersion is the Version of the first map without Disk.
	MapVersion uint64
}

// exposeUnindexedShares is called when the disk id leaves server.
func (t *transaction) exposeUnindexedShares(server topology.ServerID, id topology.DiskID) {
	t.storeRecord(recentRetirementsKey, append(t.listRetirementsSince(t.cluster.Map.FirstOpenEpoch),
		recentRetirement{Disk: id, Server: server, UploadEpoch: t.cluster.Map.UploadEpoch, MapVersion: t.editCluster().Map.Version}))
	t.exposeRestoredSegments(id)
}

func (t *transaction) listRetirementsSince(uploadEpoch uint64) (retirements []recentRetirement) {
	t.loadRecord(recentRetirementsKey, &retirements)
	return slices.DeleteFunc(retirements, func(retirement recentRetirement) bool { return retirement.UploadEpoch < uploadEpoch })
}

// exposeNewSegment counts the disks that may have left placement during the write of record. The shares of holders reached only current disks.
func (t *transaction) exposeNewSegment(placement *topology.Placement, record *segmentRecord, holders mrlrc.ShareSet, startMapVersion uint64) {
	if holders.Count() == t.config.CountShares() {
		return
	}
	for _, retirement := range t.listRetirementsSince(record.Record.Descriptor.UploadEpoch) {
		if index, _ := t.config.GetShareIndex(retirement.Server); placement.HasGroup(retirement.Server.Group) && !holders.Has(index) &&
			retirement.MapVersion > startMapVersion && t.getRetiredDisk(retirement.Disk).DestroyedBy == "" {
			t.getPlacementHistory(placement.ID).Disks[retirement.Disk] = record.Sequence
		}
	}
}

// listRetiredHolders returns the disks in acknowledgements that are retired and not destroyed. Such a disk may have returned to
// its server, and may leave again before its group reports it.
func (t *transaction) listRetiredHolders(placement *topology.Placement, acknowledgements []topology.DiskID) (ids []topology.DiskID) {
	for index, id := range acknowledgements {
		if id == 0 || id == t.cluster.Map.GetServer(placement.GetServer(t.config, index)).Disk {
			continue
		}
		if disk := t.getRetiredDisk(id); disk.Server != nil && disk.DestroyedBy == "" {
			ids = append(ids, id)
		}
	}
	return ids
}

func (t *transaction) exposeAcknowledgedShares(record *segmentRecord, retiredHolders []topology.DiskID) {
	for _, id := range retiredHolders {
		t.getPlacementHistory(record.Record.Placement).Disks[id] = record.Sequence
	}
}

// exposeRestoredSegments counts the disk id for every present segment, between a restore and releaseLostShares. Afterwards it
// counts id for the placements with unconfirmed segments, of which any server may keep a share.
func (t *transaction) exposeRestoredSegments(id topology.DiskID) {
	for _, placement := range t.cluster.Map.Placements {
		if len(t.cluster.ProtectedEpochs) > 0 || t.hasUnconfirmedSegments(placement.ID) {
			t.getPlacementHistory(placement.ID).Disks[id] = t.counters.Sequence
		}
	}
}

func (t *transaction) hasUnconfirmedSegments(placement topology.PlacementID) bool {
	totals := t.GetPlacementTotals(placement)
	return totals.HasUnexaminedSegments() || totals.UnconfirmedCount > 0
}

// exposeBeforeConfirmation precedes a command that may confirm segments of placement. A server that is down keeps its shares of them.
func (t *transaction) exposeBeforeConfirmation(placement topology.PlacementID) {
	if t.hasUnconfirmedSegments(placement) {
		for _, id := range t.listDownDisks() {
			t.getPlacementHistory(placement).Disks[id] = t.counters.Sequence
		}
	}
}

// exposeDownServers applies exposeRestoredSegments to the servers that are down. That counts only if their disks leave before they return.
func (t *transaction) exposeDownServers() {
	for _, id := range t.listDownDisks() {
		t.exposeRestoredSegments(id)
	}
}

func (t *transaction) listDownDisks() (ids []topology.DiskID) {
	for _, server := range t.config.ListServers() {
		if status := t.cluster.Map.GetServer(server); !status.Up && status.Disk != 0 {
			ids = append(ids, status.Disk)
		}
	}
	return ids
}
