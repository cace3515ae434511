package queries

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
)

// Repair rebuilds the same shares, so a disk that leaves exposes its share index of each segment until that dies. The sequences
// of a placement's index only grow, so the disks that expose its oldest entry include those that expose any other.

// ListRetiredDisks omits a disk that has returned to its server.
func (v *View) ListRetiredDisks() *catalog.RetiredDisks {
	return v.ListRetiredDiskPage(new(catalog.RetiredDisksRequest))
}

// ListRetiredDiskPage is ListRetiredDisks for the disks that request selects.
func (v *View) ListRetiredDiskPage(request *catalog.RetiredDisksRequest) *catalog.RetiredDisks {
	cluster := v.GetCluster()
	list, current := new(catalog.RetiredDisks), CollectCurrentDisks(&cluster.Map)
	list.RestoredTo = cluster.RestoredTo
	var exposing map[topology.DiskID]bool
	exposing, list.ExposedIndexCount = v.findExposingDisks(current, 0)
	// A disk that left before the last complete round has no key block of a generation in use.
	exposingKeys := map[topology.DiskID]bool{}
	if list.KeysRenewedAt = catalog.Timestamp(cluster.Renewal.CompletedStartTime); list.KeysRenewedAt != 0 {
		exposingKeys, list.ExposedKeyIndexCount = v.findExposingDisks(current, list.KeysRenewedAt)
	}
	for key := range ScanRecords[bool](v, schema.MakeKey(schema.TableRetiredDisk, uint64(request.FirstID)), schema.MakePrefixEnd(schema.MakeKey(schema.TableRetiredDisk))) {
		if request.IsPaged && len(list.Disks) == catalog.MaxSegmentBatchSize {
			list.NextID = topology.DiskID(schema.GetLastNumber(key))
			break
		}
		if id := topology.DiskID(schema.GetLastNumber(key)); !current[id] {
			disk := v.GetRetiredDisk(id)
			disk.ExposesFiles, disk.HasOnlyOldKeys = exposing[id], exposing[id] && list.KeysRenewedAt != 0 && !exposingKeys[id]
			list.Disks = append(list.Disks, *disk)
		}
	}
	list.SortDisks()
	return list
}

// findExposingDisks returns the disks, retired from the time since on, that may hold a share of an existing file, and the most share indexes of one file
// that they hold. It reads only the disks that the placements' histories name, which excludes the destroyed ones.
func (v *View) findExposingDisks(current map[topology.DiskID]bool, since catalog.Timestamp) (exposing map[topology.DiskID]bool, maxIndexCount int) {
	exposing = map[topology.DiskID]bool{}
	disks := map[topology.DiskID]*catalog.RetiredDisk{}
	for key, history := range ScanRecords[schema.PlacementHistory](v, schema.MakeKey(schema.TablePlacementHistory), schema.MakePrefixEnd(schema.MakeKey(schema.TablePlacementHistory))) {
		for oldest := range ScanAfter[schema.IndexRecord](v, schema.TableIndex, schema.GetLastNumber(key), 0) {
			var exposed mrlrc.ShareSet
			for id, lastSequence := range history.Disks {
				if schema.GetLastNumber(oldest) > lastSequence || current[id] {
					continue
				}
				if disks[id] == nil {
					disks[id] = v.GetRetiredDisk(id)
				}
				if disk := disks[id]; disk.Server != nil && disk.RetiredAt >= since {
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

func CollectCurrentDisks(clusterMap *topology.Map) map[topology.DiskID]bool {
	current := map[topology.DiskID]bool{}
	for _, group := range clusterMap.Groups {
		for _, server := range group.Servers {
			current[server.Disk] = true
		}
	}
	return current
}

func (v *View) GetRetiredDisk(id topology.DiskID) *catalog.RetiredDisk {
	disk := &catalog.RetiredDisk{ID: id}
	v.LoadRecord(schema.MakeKey(schema.TableDiskRetirement, uint64(id)), disk)
	return disk
}
