package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// diskModel tracks which disk has a share of which file, without the catalog's sequences.
type diskModel struct {
	*harness
	files   map[string]catalog.SegmentRecord
	holders map[string]map[topology.DiskID]bool
	// retired holds the share index of each disk that has left and is not destroyed.
	retired map[topology.DiskID]int
}

// repairShares gives each server that is up the shares of its placements, and erases its others.
func (m *diskModel) repairShares() {
	for key, record := range m.files {
		placement := m.getMap().FindPlacement(record.Placement)
		for _, server := range m.config.ListServers() {
			if status := m.getMap().GetServer(server); status.Up {
				m.holders[key][status.Disk] = placement.HasGroup(server.Group)
			}
		}
	}
}

func (m *diskModel) countExposedIndexes() (maximum int) {
	for key := range m.files {
		indexes := map[int]bool{}
		for disk, index := range m.retired {
			if m.holders[key][disk] {
				indexes[index] = true
			}
		}
		maximum = max(maximum, len(indexes))
	}
	return maximum
}

func (m *diskModel) setUp(server topology.ServerID, isUp bool) {
	servers := slices.Clone(m.getMap().FindGroup(server.Group).Servers)
	servers[server.Slot].Up = isUp
	m.applyCommand(&commands.Command{UpdateServers: &commands.ServerUpdate{Groups: map[topology.GroupID][]topology.ServerStatus{server.Group: servers}}})
}

// moveAway moves every placement of a group of zone 0, with the oldest files first.
func (m *diskModel) moveAway(group topology.GroupID) {
	for _, from := range m.listWritablePlacements() {
		if !from.HasGroup(group) {
			continue
		}
		to := m.replacePlacement(from.ID)
		for _, key := range slices.Sorted(maps.Keys(m.files)) {
			if record := m.files[key]; record.Placement == from.ID {
				require.Equal(m, 1, m.requireCode(errcode.OK, m.makeMove(from.ID, to, record.Descriptor.ComputeID())).Move.MovedCount)
				record.Placement = to.ID
				m.files[key] = record
			}
		}
	}
}

// Each week has new files, deletions and one replaced disk. Some servers fail first, and their group's files move before the
// disk is replaced or the server returns.
func TestExposureEqualsAnIndependentCountOverAYear(t *testing.T) {
	seedCount := uint64(4)
	if testing.Short() {
		seedCount = 1
	}
	for seed := range seedCount {
		random := rand.New(rand.NewPCG(seed, 0))
		m := &diskModel{
			harness: newHarness(t), files: map[string]catalog.SegmentRecord{}, holders: map[string]map[topology.DiskID]bool{}, retired: map[topology.DiskID]int{},
		}
		servers, counts := m.config.ListServers(), map[int]bool{}
		for week := range 52 {
			for number := range 3 {
				key, placements := fmt.Sprintf("%02d-%d", week, number), m.listWritablePlacements()
				head := m.newSegmentAt(&placements[random.IntN(len(placements))], "lab", 1)
				m.requireCode(errcode.OK, makeCommit(key, head))
				m.files[key], m.holders[key] = head.Record, map[topology.DiskID]bool{}
			}
			for range random.IntN(4) {
				keys := slices.Sorted(maps.Keys(m.files))
				key := keys[random.IntN(1+len(keys)/3)]
				m.requireCode(errcode.OK, makeDelete(key))
				if delete(m.files, key); len(m.files) == 0 {
					break
				}
			}
			m.repairShares()
			server := servers[random.IntN(len(servers))]
			if week%6 == 5 {
				failed := topology.ServerID{Group: topology.GroupID(5 * (week / 6 % 2)), Slot: server.Slot}
				m.setUp(failed, false)
				m.moveAway(failed.Group)
				if server = failed; random.IntN(3) == 0 {
					m.setUp(failed, true)
				}
				m.repairShares()
			}
			m.retired[m.getMap().GetServer(server).Disk], _ = m.config.GetShareIndex(server)
			m.replaceDisk(server)
			if week%10 == 9 {
				destroyed := slices.Sorted(maps.Keys(m.retired))[random.IntN(len(m.retired))]
				m.requireCode(errcode.OK, catalog.Mutation{ConfirmDisksDestroyed: &[]topology.DiskID{destroyed}})
				delete(m.retired, destroyed)
			}
			m.advanceClock(7 * 24 * time.Hour)
			list := m.ListRetiredDisks()
			require.Len(t, list.Disks, week+1)
			require.Equal(t, m.countExposedIndexes(), list.ExposedIndexCount, "seed %d, week %d", seed, week)
			require.Equal(t, list.ExposedIndexCount, m.GetStatus().ExposedIndexCount)
			counts[list.ExposedIndexCount] = true
		}
		require.True(t, counts[catalog.ExposureWarningCount], "seed %d never reached the warning", seed)
	}
}

func TestOnlyARetiredDiskCanBeRecordedAsDestroyed(t *testing.T) {
	h := newHarness(t)
	h.commitKey("key", 1)
	server := h.listWritablePlacements()[0].GetServer(h.config, 20)
	old := h.getMap().GetServer(server)
	h.replaceDisk(server)
	current := h.getMap().GetServer(server)
	h.requireCode(errcode.NotFound, catalog.Mutation{ConfirmDisksDestroyed: &[]topology.DiskID{old.Disk, current.Disk}})
	require.Equal(t, 1, h.ListRetiredDisks().ExposedIndexCount)

	// The old disk is put back, which retires the other.
	servers := slices.Clone(h.getMap().FindGroup(server.Group).Servers)
	servers[server.Slot] = old
	h.applyCommand(&commands.Command{UpdateServers: &commands.ServerUpdate{Groups: map[topology.GroupID][]topology.ServerStatus{server.Group: servers}}})
	h.requireCode(errcode.NotFound, catalog.Mutation{ConfirmDisksDestroyed: &[]topology.DiskID{old.Disk}})
	h.requireCode(errcode.OK, catalog.Mutation{ConfirmDisksDestroyed: &[]topology.DiskID{current.Disk}})
	list := h.ListRetiredDisks()
	require.Zero(t, list.ExposedIndexCount)
	require.Len(t, list.Disks, 1)
	require.Equal(t, []any{current.Disk, server, 20, "admin"}, []any{list.Disks[0].ID, *list.Disks[0].Server, list.Disks[0].ShareIndex, list.Disks[0].DestroyedBy})
}

func TestRemovedGroupRetiresItsDisks(t *testing.T) {
	const removed = 5
	m := &diskModel{harness: newHarness(t), files: map[string]catalog.SegmentRecord{}}
	placements := m.listWritablePlacements()
	head := m.newSegmentAt(&placements[slices.IndexFunc(placements, func(placement topology.Placement) bool { return placement.HasGroup(removed) })], "lab", 1)
	m.requireCode(errcode.OK, makeCommit("key", head))
	m.files["key"] = head.Record
	// The servers that are up erase what moves away.
	for slot := range uint8(7) {
		m.setUp(topology.ServerID{Group: removed, Slot: slot}, false)
	}
	m.moveAway(removed)
	isRemoved := func(voter topology.ServerID) bool { return voter.Group == removed }
	m.applyCommand(&commands.Command{UpdateServers: &commands.ServerUpdate{Voters: slices.DeleteFunc(slices.Clone(m.getMap().Voters), isRemoved)}})
	arbiters := m.getMap().Arbiters
	remaining := slices.DeleteFunc(slices.Clone(arbiters.Groups), func(group topology.GroupID) bool { return group == removed })
	m.applyCommand(&commands.Command{ChangeArbiters: &commands.ArbiterChange{PreviousIndex: arbiters.Index, Next: topology.Arbiters{Groups: remaining}}})
	require.Empty(t, m.ListRetiredDisks().Disks)
	m.requireCode(errcode.OK, catalog.Mutation{ApplyConfig: &catalog.ApplyConfigRequest{Signed: m.identities.UpdateConfig(func(config *topology.Config) {
		config.Groups = slices.Delete(slices.Clone(config.Groups), removed, removed+1)
		config.InitialVoters = slices.Clone(config.InitialVoters)
		config.InitialVoters[slices.IndexFunc(config.InitialVoters, isRemoved)] = topology.ServerID{Slot: 1}
	})}})
	list := m.ListRetiredDisks()
	require.Len(t, list.Disks, 15)
	require.Equal(t, catalog.DiskGroupRemoved, list.Disks[0].Reason)
	require.Equal(t, 7, list.ExposedIndexCount)
}

func TestFormerTargetOfAMoveGetsAStatementOnEverySegment(t *testing.T) {
	h := newHarness(t)
	moved, deleted := h.commitKey("moved", 1), h.commitKey("deleted", 1)
	h.requireCode(errcode.OK, makeDelete("deleted"))
	h.advanceClock(testRetention - time.Second)
	away := h.replacePlacement(moved.Placement)
	back := h.replacePlacement(away.ID)
	h.advanceClock(time.Second)
	require.Equal(t, []catalog.Statement{
		{ID: deleted.Descriptor.ComputeID(), State: catalog.ShareDead},
		{ID: moved.Descriptor.ComputeID(), State: catalog.ShareMovedAway, Placement: back.ID},
	}, h.ListDeadSegments(&catalog.DeadLogRequest{Group: away.Groups[0]}).Statements)
}

func TestEachPurgeTellsEveryGroupUntilItIsConfirmed(t *testing.T) {
	h := newHarness(t)
	dead := catalog.Statement{ID: h.commitKey("key", 1).Descriptor.ComputeID(), State: catalog.ShareDead}
	purge := catalog.Mutation{Purge: &catalog.PurgeRequest{Bucket: testBucket, Key: "key"}}
	for round, expectedCount := range []int{1, 2, 2} {
		h.requireCode(errcode.OK, purge)
		h.advanceClock(time.Second)
		for _, group := range h.config.Groups {
			require.Equal(t, slices.Repeat([]catalog.Statement{dead}, expectedCount), h.ListDeadSegments(&catalog.DeadLogRequest{Group: group.ID}).Statements)
		}
		if round == 1 {
			h.requireCode(errcode.OK, catalog.Mutation{ConfirmErasure: &catalog.ConfirmErasureRequest{
				Bucket: testBucket, Segments: []catalog.PurgedSegment{{Key: "key", ID: dead.ID}},
			}})
		}
	}
}

func TestPurgeWaitsForARetentionThatBeganInFormat1(t *testing.T) {
	h := newHarness(t)
	old := h.commitKey("key", 1)
	h.commitKey("key", 2)
	h.convertLegacyState(1, func(*schema.ClusterRecord) {})
	// Format 1 has no RetiredRecord, and no key in the task.
	require.NoError(t, h.database.Delete(schema.MakeRetirementKey(schema.TableRetired, testBucket, "key", old.Descriptor.ComputeID()), nil))
	for key, due := range queries.ScanRecords[schema.Task](h.View, schema.MakeKey(schema.TableQueue), schema.MakePrefixEnd(schema.MakeKey(schema.TableQueue))) {
		due.Bucket, due.Key = "", ""
		h.setRecord(key, due)
	}
	request := &catalog.ListPurgedRequest{Purge: catalog.PurgeRequest{Bucket: testBucket, Key: "key"}}
	h.requireCode(errcode.OK, catalog.Mutation{Purge: &request.Purge})
	h.advanceClock(time.Second)
	page, err := h.ListPurged(request, true)
	require.NoError(t, err)
	h.requireCode(errcode.OK, catalog.Mutation{ConfirmErasure: &catalog.ConfirmErasureRequest{Bucket: testBucket, Segments: page.Segments}})
	for _, isRegistered := range []bool{true, false} {
		page, err = h.ListPurged(request, true)
		require.NoError(t, err)
		require.Equal(t, isRegistered, h.GetSegmentPlacements([]segment.ID{old.Descriptor.ComputeID()}, func(segment.ID, string) bool { return true })[0] != 0)
		require.Equal(t, isRegistered, page.Next != nil)
		h.advanceClock(testRetention)
	}
}
