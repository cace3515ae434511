package state

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// Repair rebuilds the same shares, so a disk that leaves exposes its share index of each segment until that dies. The sequences
// of a placement's index only grow, so the disks that expose its oldest entry include those that expose any other.

// ListRetiredDisks omits a disk that has returned to its server.
func (v *View) ListRetiredDisks() *catalog.RetiredDisks {
	cluster := v.getCluster()
	list, current := new(catalog.RetiredDisks), collectCurrentDisks(&cluster.Map)
	list.RestoredTo = cluster.RestoredTo
	var exposing map[topology.DiskID]bool
	exposing, list.ExposedIndexCount = v.findExposingDisks(current)
	for key := range scanRecords[bool](v, makeKey(tableRetiredDisk), makePrefixEnd(makeKey(tableRetiredDisk))) {
		if id := topology.DiskID(getLastNumber(key)); !current[id] {
			disk := v.getRetiredDisk(id)
			disk.ExposesFiles = exposing[id]
			list.Disks = append(list.Disks, *disk)
		}
	}
	slices.SortFunc(list.Disks, func(a, b catalog.RetiredDisk) int {
		return cmp.Or(cmp.Compare(a.RetiredAt, b.RetiredAt), cmp.Compare(a.ID, b.ID))
	})
	return list
}

// findExposingDisks returns the retired disks that may hold a share of an existing file, and the most share indexes of one file
// that they hold. It reads only the disks that the placements' histories name, which excludes the destroyed ones.
func (v *View) findExposingDisks(current map[topology.DiskID]bool) (exposing map[topology.DiskID]bool, maxIndexCount int) {
	exposing = map[topology.DiskID]bool{}
	for key, history := range scanRecords[placementHistory](v, makeKey(tablePlacementHistory), makePrefixEnd(makeKey(tablePlacementHistory))) {
		for oldest := range scanAfter[indexRecord](v, tableIndex, getLastNumber(key), 0) {
			var exposed mrlrc.ShareSet
			for id, lastSequence := range history.Disks {
				if getLastNumber(oldest) > lastSequence || current[id] {
					continue
				}
				if disk := v.getRetiredDisk(id); disk.Server != nil {
					exposing[id] = true
					exposed.Add(disk.ShareIndex)
				}
			}
			maxIndexCount = max(maxIndexCount, exposed.Count())
			break
		}
	}
	return exposing, maxIndexCount
}

func collectCurrentDisks(clusterMap *topology.Map) map[topology.DiskID]bool {
	current := map[topology.DiskID]bool{}
	for _, group := range clusterMap.Groups {
		for _, server := range group.Servers {
			current[server.Disk] = true
		}
	}
	return current
}

func (v *View) getRetiredDisk(id topology.DiskID) *catalog.RetiredDisk {
	disk := &catalog.RetiredDisk{ID: id}
	v.loadRecord(makeKey(tableDiskRetirement, uint64(id)), disk)
	return disk
}

// retireDisk is called while server is still in the configuration.
func (t *transaction) retireDisk(server topology.ServerID, id topology.DiskID, reason string) {
	t.storeRecord(makeKey(tableRetiredDisk, uint64(id)), true)
	shareIndex, _ := t.config.GetShareIndex(server)
	t.storeRecord(makeKey(tableDiskRetirement, uint64(id)),
		&catalog.RetiredDisk{ID: id, Server: &server, ShareIndex: shareIndex, Reason: reason, RetiredAt: t.counters.Time})
	t.exposeUnindexedShares(server, id)
	for _, placement := range t.cluster.Map.Placements {
		if slices.Contains(t.listCopyGroups(placement.ID), server.Group) {
			t.getPlacementHistory(placement.ID).Disks[id] = t.counters.Sequence
		}
	}
}

// retireRemovedGroups retires the disks of the groups that next lacks.
func (t *transaction) retireRemovedGroups(next *topology.Config) {
	for _, group := range t.cluster.Map.Groups {
		for slot, server := range group.Servers {
			if next.FindGroup(group.ID) == nil && server.Disk != 0 {
				t.retireDisk(topology.ServerID{Group: group.ID, Slot: uint8(slot)}, server.Disk, catalog.DiskGroupRemoved)
			}
		}
	}
}

// moveExposure follows an index entry from oldSequence in the placement from to its new record. The servers of leftGroups that are
// down keep their shares, which count if their disks are retired before they return.
func (t *transaction) moveExposure(from topology.PlacementID, oldSequence uint64, record *segmentRecord, leftGroups []topology.GroupID) {
	exposing := t.getPlacementHistory(record.Record.Placement).Disks
	for id, lastSequence := range t.getPlacementHistory(from).Disks {
		if oldSequence <= lastSequence {
			exposing[id] = record.Sequence
		}
	}
	for _, group := range leftGroups {
		for _, server := range cmp.Or(t.cluster.Map.FindGroup(group), new(topology.GroupStatus)).Servers {
			if !server.Up && server.Disk != 0 {
				exposing[server.Disk] = record.Sequence
			}
		}
	}
}

// clearExposure is for a disk that is destroyed, or whose server is up and therefore follows the dead log.
func (t *transaction) clearExposure(id topology.DiskID) {
	for _, placement := range t.cluster.Map.Placements {
		delete(t.getPlacementHistory(placement.ID).Disks, id)
	}
}

func (t *transaction) confirmDisksDestroyed(ids []topology.DiskID) error {
	current := collectCurrentDisks(&t.cluster.Map)
	for _, id := range ids {
		if current[id] || !t.loadRecord(makeKey(tableRetiredDisk, uint64(id)), new(bool)) {
			return catalog.NewNotRetiredError(id)
		}
	}
	for _, id := range ids {
		if disk := t.getRetiredDisk(id); disk.DestroyedBy == "" {
			disk.DestroyedBy, disk.DestroyedAt = t.request.Caller, t.counters.Time
			t.storeRecord(makeKey(tableDiskRetirement, uint64(id)), disk)
			t.clearExposure(id)
			t.appendAudit(catalog.AuditConfirmDestroyed, "", "", "disk="+catalog.FormatDiskID(id))
		}
	}
	return nil
}
