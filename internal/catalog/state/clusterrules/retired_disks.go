package clusterrules

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/topology"
)

// retireDisk is called while server is still in the configuration.
func (t *Rules) retireDisk(server topology.ServerID, id topology.DiskID, reason string) {
	t.StoreRecord(schema.MakeKey(schema.TableRetiredDisk, uint64(id)), true)
	shareIndex, _ := t.Config.GetShareIndex(server)
	t.StoreRecord(schema.MakeKey(schema.TableDiskRetirement, uint64(id)),
		&catalog.RetiredDisk{ID: id, Server: &server, ShareIndex: shareIndex, Reason: reason, RetiredAt: t.Counters.Time})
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
	for _, group := range leftGroups {
		for _, server := range cmp.Or(t.Cluster.Map.FindGroup(group), new(topology.GroupStatus)).Servers {
			if !server.Up && server.Disk != 0 {
				exposing[server.Disk] = record.Sequence
			}
		}
	}
}

// clearExposure is for a disk that is destroyed, or whose server is up and therefore follows the dead log.
func (t *Rules) clearExposure(id topology.DiskID) {
	for _, placement := range t.Cluster.Map.Placements {
		delete(t.getPlacementHistory(placement.ID).Disks, id)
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
