package queries

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/identity"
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
	exposure := v.measureExposure(cluster)
	list := &catalog.RetiredDisks{
		RestoredTo: cluster.RestoredTo, KeysRenewedAt: exposure.keysRenewedAt,
		ExposedIndexCount: exposure.indexCount, ExposedKeyIndexCount: exposure.keyIndexCount, FreeBlockIndexCount: exposure.freeBlockIndexCount,
	}
	for key := range ScanRecords[bool](v, schema.MakeKey(schema.TableRetiredDisk, uint64(request.FirstID)), schema.MakePrefixEnd(schema.MakeKey(schema.TableRetiredDisk))) {
		id := topology.DiskID(schema.GetLastNumber(key))
		if request.IsPaged && len(list.Disks) == catalog.MaxSegmentBatchSize {
			list.NextID = id
			break
		}
		if _, isCurrent := exposure.servers[id]; !isCurrent {
			disk := v.GetRetiredDisk(id)
			disk.ExposesFiles = exposure.exposing[id]
			disk.HasOnlyOldKeys = disk.ExposesFiles && list.KeysRenewedAt != 0 && !exposure.exposingKeys[id]
			list.Disks = append(list.Disks, *disk)
		}
	}
	list.SortDisks()
	return list
}

// exposure is what the disks in the placements' histories hold of existing files. Those exclude the destroyed disks.
type exposure struct {
	view *View
	// config is nil until the first placement with a history.
	config     *topology.Config
	clusterMap *topology.Map
	// keysRenewedAt is the start of the last complete round. A disk that left before it has no key block of a generation in use.
	keysRenewedAt catalog.Timestamp
	// servers holds the server of each disk of the map, and retired caches the records of the others.
	servers map[topology.DiskID]topology.ServerID
	retired map[topology.DiskID]*catalog.RetiredDisk

	// The counts are those of catalog.RetiredDisks. exposing and exposingKeys hold the disks that the first two count.
	indexCount, keyIndexCount, freeBlockIndexCount int
	exposing, exposingKeys                         map[topology.DiskID]bool
	// decodingGroups is that of keyrenewal.Status.
	decodingGroups map[topology.GroupID]bool
}

func (v *View) measureExposure(cluster *schema.ClusterRecord) *exposure {
	e := &exposure{
		view: v, clusterMap: &cluster.Map, keysRenewedAt: catalog.Timestamp(cluster.Renewal.CompletedStartTime),
		servers: map[topology.DiskID]topology.ServerID{}, retired: map[topology.DiskID]*catalog.RetiredDisk{},
		exposing: map[topology.DiskID]bool{}, exposingKeys: map[topology.DiskID]bool{}, decodingGroups: map[topology.GroupID]bool{},
	}
	for _, group := range cluster.Map.Groups {
		for slot, server := range group.Servers {
			e.servers[server.Disk] = topology.ServerID{Group: group.ID, Slot: uint8(slot)}
		}
	}
	for key, history := range ScanRecords[schema.PlacementHistory](v, schema.MakeKey(schema.TablePlacementHistory), schema.MakePrefixEnd(schema.MakeKey(schema.TablePlacementHistory))) {
		placement := schema.GetLastNumber(key)
		for oldest := range ScanAfter[schema.IndexRecord](v, schema.TableIndex, placement, 0) {
			if e.config == nil {
				e.config = v.loadConfig()
			}
			if e.config == nil {
				return e
			}
			e.addPlacement(topology.PlacementID(placement), history, schema.GetLastNumber(oldest))
			break
		}
	}
	return e
}

// loadConfig returns nil after an error, which it stores in v.Err.
func (v *View) loadConfig() *topology.Config {
	var signed []byte
	v.RequireRecord(schema.ConfigKey, &signed)
	config, err := identity.ParseSignedConfig(signed)
	if err != nil {
		v.Err = cmp.Or(v.Err, err)
		return nil
	}
	return config
}

// holderSet describes the disks that may hold one generation of a segment.
type holderSet struct {
	retired []*catalog.RetiredDisk
	// down holds the servers whose disks are not retired.
	down []topology.ServerID
}

// selectHolders returns those of disks that may hold the index entry with sequence.
func (e *exposure) selectHolders(disks map[topology.DiskID]uint64, sequence uint64) (holders holderSet) {
	for id, lastSequence := range disks {
		if sequence > lastSequence {
			continue
		}
		if server, isCurrent := e.servers[id]; isCurrent {
			holders.down = append(holders.down, server)
			continue
		}
		if e.retired[id] == nil {
			e.retired[id] = e.view.GetRetiredDisk(id)
		}
		if e.retired[id].Server != nil {
			holders.retired = append(holders.retired, e.retired[id])
		}
	}
	return holders
}

func collectShareIndexes(disks []*catalog.RetiredDisk) (indexes mrlrc.ShareSet) {
	for _, disk := range disks {
		indexes.Add(disk.ShareIndex)
	}
	return indexes
}

// addPlacement counts each generation of the placement's oldest segment, which has sequence in the index.
func (e *exposure) addPlacement(placement topology.PlacementID, history *schema.PlacementHistory, sequence uint64) {
	dimension := e.config.Dimension
	for candidate, segmentCount := range e.view.GetPlacementTotals(placement).SegmentCounts {
		if segmentCount > 0 {
			dimension = min(dimension, candidate)
		}
	}
	present := e.selectHolders(history.Disks, sequence)
	for _, group := range ListHoldingGroups(e.clusterMap, placement) {
		for _, server := range e.config.ListGroupServers(group) {
			if !e.clusterMap.GetServer(server).Up {
				present.down = append(present.down, server)
			}
		}
	}
	e.addRows(present.retired)
	e.addKeys(slices.DeleteFunc(slices.Clone(present.retired), func(disk *catalog.RetiredDisk) bool { return disk.RetiredAt < e.keysRenewedAt }))
	if !e.clusterMap.HasFormat6() {
		return
	}
	e.addDecodingSet(present, dimension)
	inFreeBlocks := collectShareIndexes(present.retired)
	for round, disks := range history.Superseded {
		superseded := e.selectHolders(disks, sequence)
		indexes := collectShareIndexes(superseded.retired)
		inFreeBlocks = inFreeBlocks.Union(indexes)
		if round == schema.ErasedRound {
			continue
		}
		if indexes.Count() > e.config.RandomCount {
			e.addRows(superseded.retired)
		}
		e.addDecodingSet(superseded, dimension)
	}
	e.freeBlockIndexCount = max(e.freeBlockIndexCount, inFreeBlocks.Count())
}

func (e *exposure) addRows(disks []*catalog.RetiredDisk) {
	e.indexCount = max(e.indexCount, collectShareIndexes(disks).Count())
	for _, disk := range disks {
		e.exposing[disk.ID] = true
	}
}

// addKeys does nothing before the first complete round.
func (e *exposure) addKeys(disks []*catalog.RetiredDisk) {
	if e.keysRenewedAt == 0 {
		return
	}
	e.keyIndexCount = max(e.keyIndexCount, collectShareIndexes(disks).Count())
	for _, disk := range disks {
		e.exposingKeys[disk.ID] = true
	}
}

// addDecodingSet records holders if they have the rank dimension. They then decode the file, whatever is renewed later.
func (e *exposure) addDecodingSet(holders holderSet, dimension int) {
	indexes := collectShareIndexes(holders.retired)
	if e.config.Shape.GetRank(indexes) >= dimension {
		e.addKeys(holders.retired)
	}
	if e.config.Shape.GetRank(indexes.Union(e.config.GetShareIndexes(holders.down))) < dimension {
		return
	}
	for _, disk := range holders.retired {
		e.decodingGroups[disk.Server.Group] = true
	}
	for _, server := range holders.down {
		e.decodingGroups[server.Group] = true
	}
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
