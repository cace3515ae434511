package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func TestDiskRetiredDuringAPutExposesItsFile(t *testing.T) {
	h := newHarness(t)
	placement := h.listWritablePlacements()[0]
	commitWithout := func(key string, head catalog.WrittenSegment) int {
		head.Acknowledgements[20] = 0
		h.requireCode(errcode.OK, makeCommit(key, head))
		return h.ListRetiredDisks().ExposedIndexCount
	}
	h.replaceDisk(placement.GetServer(h.config, 20))
	h.closeOpenEpochs()
	require.Zero(t, commitWithout("later", h.newSegment(1)))
	head := h.newSegment(1)
	h.requireCode(errcode.OK, makeDelete("later"))
	h.advanceClock(2 * h.config.Timing.Retention)
	h.replaceDisk(placement.GetServer(h.config, 20))
	h.replaceDisk(placement.GetServer(h.config, 40))
	require.Zero(t, h.ListRetiredDisks().ExposedIndexCount)
	require.Equal(t, 2, commitWithout("overlapping", head))
}

// The lost history may have moved the file to the other group of zone 0.
func TestDiskMissingAfterARestoreExposesRestoredFiles(t *testing.T) {
	m := &diskModel{harness: newHarness(t)}
	other := swapZones(m.listWritablePlacements()[0], 0)[0]
	m.commitKey("key", 1)
	m.restoreState()
	m.replaceDisk(topology.ServerID{Group: other})
	require.Equal(t, 1, m.ListRetiredDisks().ExposedIndexCount)
	m.updateLocations(m.listWritablePlacements()[0], m.GetCounters().Sequence)
	lost, returning := topology.ServerID{Group: other, Slot: 1}, topology.ServerID{Group: other, Slot: 2}
	m.setUp(lost, false)
	m.setUp(returning, false)
	m.requireCode(errcode.OK, catalog.Mutation{ReleaseLostShares: &catalog.Empty{}})
	m.setUp(returning, true)
	m.replaceDisk(lost)
	m.replaceDisk(returning)
	require.Equal(t, 2, m.ListRetiredDisks().ExposedIndexCount)
}

// Until a segment is located, no server erases a share of it.
func TestDiskMissingAfterTheReleaseExposesUnconfirmedFiles(t *testing.T) {
	m := &diskModel{harness: newHarness(t)}
	placement := m.listWritablePlacements()[0]
	record := m.commitKey("key", 1)
	m.restoreState()
	m.requireCode(errcode.OK, catalog.Mutation{ReleaseLostShares: &catalog.Empty{}})
	groups, down := swapZones(placement, 0), topology.ServerID{Group: swapZones(placement, 1)[1]}
	m.replaceDisk(topology.ServerID{Group: groups[0]})
	m.setUp(down, false)
	sequence := m.getSegment(record).Sequence
	m.updateLocations(placement, sequence, commands.SegmentLocation{Sequence: sequence, Groups: groups, IsConfirmed: true})
	require.Equal(t, 1, m.ListRetiredDisks().ExposedIndexCount)
	m.replaceDisk(down)
	m.replaceDisk(topology.ServerID{Group: down.Group, Slot: 1})
	require.Equal(t, 2, m.ListRetiredDisks().ExposedIndexCount)
}

func TestDiskRetiredBeforeAPutExposesNothing(t *testing.T) {
	h := newHarness(t)
	h.replaceDisk(h.listWritablePlacements()[0].GetServer(h.config, 20))
	mapVersion := h.GetCluster().Map.Version
	commitWithMap := func(startMapVersion uint64) int {
		head := h.newSegment(1)
		head.Acknowledgements[20], head.StartMapVersion = 0, startMapVersion
		h.requireCode(errcode.OK, makeCommit("key", head))
		return h.ListRetiredDisks().ExposedIndexCount
	}
	require.Zero(t, commitWithMap(mapVersion))
	require.Equal(t, 1, commitWithMap(mapVersion-1))
}

func TestDiskRetiredBeforeAResendExposesItsFile(t *testing.T) {
	h := newHarness(t)
	h.replaceDisk(h.listWritablePlacements()[0].GetServer(h.config, 20))
	h.commitKey("later", 1)
	require.Zero(t, h.ListRetiredDisks().ExposedIndexCount)
	head := h.newSegment(1)
	head.HasResentShares = true
	h.requireCode(errcode.OK, makeCommit("resent", head))
	require.Equal(t, 1, h.ListRetiredDisks().ExposedIndexCount)
}

// The retired disk runs again, acknowledges a share, and leaves before its group has reported it.
func TestRetiredDiskThatAcknowledgesAPutExposesItsFile(t *testing.T) {
	h := newHarness(t)
	server := h.listWritablePlacements()[0].GetServer(h.config, 20)
	retired := h.getMap().GetServer(server).Disk
	h.replaceDisk(server)
	commitWithRetiredDisk := func() int {
		head := h.newSegment(1)
		head.Acknowledgements[20], head.StartMapVersion = retired, h.GetCluster().Map.Version
		h.requireCode(errcode.OK, makeCommit("key", head))
		return h.ListRetiredDisks().ExposedIndexCount
	}
	require.Equal(t, 1, commitWithRetiredDisk())
	h.requireCode(errcode.OK, catalog.Mutation{ConfirmDisksDestroyed: &[]topology.DiskID{retired}})
	require.Zero(t, commitWithRetiredDisk())
}

func TestRetiredDiskThatAcknowledgesAMoveExposesItsFile(t *testing.T) {
	h := newHarness(t)
	server := topology.ServerID{Group: swapZones(h.listWritablePlacements()[0], 0)[0]}
	retired := h.getMap().GetServer(server).Disk
	h.replaceDisk(server)
	record := h.commitKey("key", 1)
	move := h.makeMove(record.Placement, h.replacePlacement(record.Placement), record.Descriptor.ComputeID())
	move.Move.Acknowledgements[0] = retired
	require.Zero(t, h.ListRetiredDisks().ExposedIndexCount)
	require.Equal(t, 1, h.requireCode(errcode.OK, move).Move.MovedCount)
	require.Equal(t, 1, h.ListRetiredDisks().ExposedIndexCount)
}
