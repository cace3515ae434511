package clusterrules

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// retireDisk is called while server is still in the configuration.
func (t *Rules) retireDisk(server topology.ServerID, id topology.DiskID, reason string) {
	t.StoreRecord(schema.MakeKey(schema.TableRetiredDisk, uint64(id)), true)
	shareIndex, _ := t.Config.GetShareIndex(server)
	t.StoreRecord(schema.MakeKey(schema.TableDiskRetirement, uint64(id)),
		&catalog.RetiredDisk{ID: id, Server: &server, ShareIndex: shareIndex, Reason: reason, RetiredAt: t.Counters.Time})
	t.logRetiredDisk(t.GetRetiredDisk(id))
	t.exposeUnindexedShares(server, id)
	for _, placement := range t.Cluster.Map.Placements {
		if slices.Contains(t.listCopyGroups(placement.ID), server.Group) {
			t.getPlacementHistory(placement.ID).Disks[id] = t.Counters.Sequence
		}
	}
}

// retireRemovedGroups retires the disks of the groups that next lacks.
func (t *Rules) retireRemovedGroups(next *topology.Config) {
	for _, group := range t.Cluster.Map.Groups {
		for slot, server := range group.Servers {
			if next.FindGroup(group.ID) == nil && server.Disk != 0 {
				t.retireDisk(topology.ServerID{Group: group.ID, Slot: uint8(slot)}, server.Disk, catalog.DiskGroupRemoved)
			}
		}
	}
}

// moveExposure follows an index entry from oldSequence in the placement from to its new record. The servers of leftGroups that are
// down keep their shares, which count if their disks are retired before they return.
func (t *Rules) moveExposure(from topology.PlacementID, oldSequence uint64, record *schema.SegmentRecord, leftGroups []topology.GroupID) {
	exposing := t.getPlacementHistory(record.Record.Placement).Disks
	for id, lastSequence := range t.getPlacementHistory(from).Disks {
		if oldSequence <= lastSequence {
			exposing[id] = record.Sequence
		}
	}
	for round, disks := range t.getPlacementHistory(from).Superseded {
		for id, lastSequence := range disks {
			if oldSequence <= lastSequence {
				t.getPlacementHistory(record.Record.Placement).AddSuperseded(round, id, record.Sequence)
			}
		}
	}
	for _, group := range leftGroups {
		for _, server := range cmp.Or(t.Cluster.Map.FindGroup(group), new(topology.GroupStatus)).Servers {
			if !server.Up && server.Disk != 0 {
				exposing[server.Disk] = record.Sequence
			}
		}
	}
}

// recordSupersededGeneration is called when round has renewed the rows of placement. The retired disks keep the previous generation
// for good. So does a server that is down, if its disk is retired before it returns.
func (t *Rules) recordSupersededGeneration(placement topology.PlacementID, round uint64) {
	history := t.getPlacementHistory(placement)
	for id, lastSequence := range history.Disks {
		history.AddSuperseded(round, id, lastSequence)
	}
	for _, group := range t.listCopyGroups(placement) {
		for _, server := range cmp.Or(t.Cluster.Map.FindGroup(group), new(topology.GroupStatus)).Servers {
			if !server.Up && server.Disk != 0 {
				history.AddSuperseded(round, server.Disk, t.Counters.Sequence)
			}
		}
	}
}

// clearExposure is for a disk that is destroyed, or whose server is up and therefore follows the dead log and the decisions.
func (t *Rules) clearExposure(id topology.DiskID) {
	for _, placement := range t.Cluster.Map.Placements {
		history := t.getPlacementHistory(placement.ID)
		delete(history.Disks, id)
		for round := range history.Superseded {
			history.RemoveSuperseded(round, id)
		}
	}
}

// UpdateStandbyDisk corrects the record of a retired disk that a running standby reports.
func (t *Rules) UpdateStandbyDisk(update *commands.StandbyDiskUpdate) error {
	disk := t.GetRetiredDisk(update.Disk)
	if !t.HasFormat6() || !update.Changes(disk) {
		return errcode.New(errcode.Stale, "the record of disk %s needs no change", catalog.FormatDiskID(update.Disk))
	}
	if disk.DestroyedBy != "" {
		t.reviveDisk(update.Server, update.Disk)
		return nil
	}
	disk.ErasedRound = update.ErasedRound
	t.StoreRecord(schema.MakeKey(schema.TableDiskRetirement, uint64(disk.ID)), disk)
	for _, placement := range t.Cluster.Map.Placements {
		history := t.getPlacementHistory(placement.ID)
		for _, round := range slices.Sorted(maps.Keys(history.Superseded)) {
			lastSequence, exists := history.Superseded[round][disk.ID]
			if exists && round <= update.ErasedRound {
				history.RemoveSuperseded(round, disk.ID)
				history.AddSuperseded(schema.ErasedRound, disk.ID, lastSequence)
			}
		}
	}
	return nil
}

// reviveDisk counts a disk again that was recorded as destroyed, and has turned up in a standby. That record has dropped
// the list of its generations, so it counts in each.
func (t *Rules) reviveDisk(server topology.ServerID, id topology.DiskID) {
	t.retireDisk(server, id, catalog.DiskReplaced)
	for _, placement := range t.Cluster.Map.Placements {
		if !slices.Contains(t.listCopyGroups(placement.ID), server.Group) {
			continue
		}
		history := t.getPlacementHistory(placement.ID)
		for round := range history.Superseded {
			history.AddSuperseded(round, id, t.Counters.Sequence)
		}
	}
}

func (t *Rules) ConfirmDisksDestroyed(ids []topology.DiskID) error {
	current := queries.CollectCurrentDisks(&t.Cluster.Map)
	for _, id := range ids {
		if current[id] || !t.LoadRecord(schema.MakeKey(schema.TableRetiredDisk, uint64(id)), new(bool)) {
			return catalog.NewNotRetiredError(id)
		}
	}
	for _, id := range ids {
		if disk := t.GetRetiredDisk(id); disk.DestroyedBy == "" {
			disk.DestroyedBy, disk.DestroyedAt = t.Request.Caller, t.Counters.Time
			t.StoreRecord(schema.MakeKey(schema.TableDiskRetirement, uint64(id)), disk)
			t.clearExposure(id)
			t.AppendAudit(catalog.AuditConfirmDestroyed, "", "", "disk="+catalog.FormatDiskID(id))
		}
	}
	return nil
}
