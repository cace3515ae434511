package scheduler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// commitRows appends to extent on the servers of placement 1 but omitted, and registers it with rowCount rows under a new sequence.
func (f *fixture) commitRows(extent *repairtest.Segment, rowCount int64, omitted ...topology.ServerID) {
	for _, server := range f.GetCachedMap().Placements[0].ListServers(f.Config) {
		if !slices.Contains(omitted, server) {
			require.NoError(f.t, f.AppendRows(server, extent, rowCount))
		}
	}
	f.update(func() {
		f.lastSequence++
		f.entries = append(slices.DeleteFunc(f.entries, func(entry catalog.IndexEntry) bool { return entry.ID == extent.ID }),
			catalog.IndexEntry{Sequence: f.lastSequence, ID: extent.ID, Descriptor: extent.Descriptor, ShareLength: segment.GetRowOffset(rowCount)})
	})
}

func (f *fixture) requireLengths(server topology.ServerID, extent *repairtest.Segment, rowCount, verifiedLength int64) {
	f.t.Helper()
	info, _ := f.Nodes[server].Store.Stat(extent.ID)
	require.Equal(f.t, []int64{segment.GetRowOffset(rowCount), verifiedLength}, []int64{info.Length, info.VerifiedLength}, "%s", server)
}

func TestRepairFollowsAGrowingExtent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		extent, absent, helper := f.NewExtent(dimension, 30), getServer(0, 2), getServer(0, 3)
		f.commitRows(extent, 10, absent)
		require.NoError(t, f.AppendRows(helper, extent, 12))
		f.startScheduler(0)
		f.waitForShares(0, extent.SelectRows(10))
		f.requireLengths(absent, extent, 10, 0)
		require.ErrorIs(t, f.AppendRows(absent, extent, 20), errcode.ErrStale, "a share has two writers")

		// The helpers' shares are still open.
		f.commitRows(extent, 30, absent)
		require.Equal(t, extent.GetShareLength(), f.waitForShares(0, extent).RebuiltBytes, "some rows were rebuilt twice")
	})
}

func TestRepairLeavesAShareToItsWriterUntilTheTimeout(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		extent, slow, warnings := f.NewExtent(dimension, 30), getServer(0, 2), f.collectWarnings()
		f.commitRows(extent, 5)
		f.startScheduler(0)
		for rowCount := int64(10); rowCount <= 20; rowCount += 5 {
			f.commitRows(extent, rowCount, slow)
			time.Sleep(8 * time.Second)
			progress := f.scheduler.GetProgress()
			require.Equal(t, []int64{1, 0}, []int64{progress.DegradedSegmentCount, progress.RebuiltBytes})
			require.Equal(t, 1, progress.Surveys[1].MaxMissingCount)
			require.NoError(t, f.AppendRows(slow, extent, rowCount))
		}
		f.commitRows(extent, 30, slow)
		require.EqualValues(t, 10*segment.BlockSize, f.waitForShares(0, extent).RebuiltBytes)
		f.requireLengths(slow, extent, 30, segment.GetRowOffset(20))
		require.Empty(t, warnings.String())
	})
}

func TestGlobalRepairExtendsSharesOfDifferentLengths(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		extent, targets, shortHolder := f.NewExtent(dimension, 40), []topology.ServerID{getServer(0, 1), getServer(0, 2)}, getServer(1, 0)
		for position, server := range append(targets, shortHolder) {
			require.NoError(t, f.AppendRows(server, extent, int64(10*(position+1))))
			f.Nodes[server].Store.CloseExtent(extent.ID)
		}
		f.commitRows(extent, 40, append(targets, shortHolder)...)
		warnings := f.collectWarnings()
		f.startScheduler(0)
		require.EqualValues(t, 2*30*segment.BlockSize, f.waitForShares(0, extent).RebuiltBytes)
		for _, target := range targets {
			f.requireLengths(target, extent, 40, extent.GetShareLength())
		}
		require.Empty(t, warnings.String())
	})
}

func TestMoveCopiesTheCommittedRowsOfAnOpenExtent(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 10, repairtest.Options{})
		extent := f.NewExtent(dimension, 30)
		f.commitRows(extent, 20)
		for _, server := range f.Config.ListGroupServers(1) {
			require.NoError(t, f.AppendRows(server, extent, 30))
		}
		// An earlier move has left a shorter share.
		require.NoError(t, f.AppendRows(getServer(5, 1), extent, 7))
		f.Nodes[getServer(5, 1)].Store.CloseExtent(extent.ID)
		f.startMove(5, 1, 2, 3, 4)
		f.startScheduler(5)
		f.waitForShares(5, extent.SelectRows(20))
		for _, server := range f.Config.ListGroupServers(5) {
			f.requireLengths(server, extent, 20, segment.GetRowOffset(20))
		}
		f.update(func() { require.Len(t, f.moves, 1) })
	})
}
