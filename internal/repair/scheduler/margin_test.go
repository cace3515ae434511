package scheduler_test

import (
	"log/slog"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

// startMove gives placement 1 a successor of groups.
func (f *fixture) startMove(groups ...topology.GroupID) {
	f.clusterMap.Placements[0].Successor = 2
	f.clusterMap.Placements = append(f.clusterMap.Placements, topology.Placement{ID: 2, Groups: groups})
}

// stopServers closes servers, and marks them as down in the map.
func (f *fixture) stopServers(servers ...topology.ServerID) {
	for _, server := range servers {
		f.Nodes[server].Server.Close()
		f.clusterMap.Groups[server.Group].Servers[server.Slot].Up = false
	}
}

// The old group's two shares are needed for rank k, and have the indexes of the first targets.
func TestMoveRebuildsAtMarginZero(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 10, repairtest.Options{})
		lost := slices.Concat(f.Config.ListGroupServers(0), f.Config.ListGroupServers(1)[2:])
		written := f.writeSegment(dimension, largeLength, lost...)
		f.stopServers(lost...)
		f.startMove(5, 6, 2, 3, 4)
		f.startScheduler(6)
		f.waitForProgress(func(catalog.RepairProgress) bool { return f.CheckShares(f.Config.ListGroupServers(6), written) == nil })
	})
}

func TestGroupThatCannotLeavePlacementRepairsIt(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 10, repairtest.Options{})
		written := f.writeSegment(dimension, smallLength, getServer(0, 1), getServer(0, 3))
		f.startMove(5, 1, 2, 3, 4)
		f.stopServers(f.Config.ListGroupServers(5)...)
		f.startScheduler(0)
		f.waitForShares(0, written)
	})
}

func TestRepairRunsWithZoneAndTwoServersDown(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		// The small code's trunk guarantee needs 3 groups without a receiver for one dealer each. There are 2.
		config := repairtest.NewSmallConfig(8)
		config.TrunkGuarantee = true
		f := newFixtureWithConfig(t, config, repairtest.Options{})
		written := f.writeSegment(dimension, largeLength, getServer(1, 1), getServer(1, 2))
		f.stopServers(slices.Concat(config.ListGroupServers(0), config.ListGroupServers(5))...)
		f.startScheduler(1)
		f.waitForShares(1, written)
	})
}

func TestFailingTargetDoesNotBlockOtherTargets(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		failing := getServer(0, 2)
		f := newFixture(t, 5, repairtest.Options{AdjustParticipant: func(server topology.ServerID, options *repair.Options) {
			if server == failing {
				// The server answers probes from its own store, and its participant cannot write.
				unwritable, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "shares", Logger: slog.New(slog.DiscardHandler),
					VerifyBlocks: func(segment.ID, int, int64, []byte) error { return syscall.EIO }})
				require.NoError(t, err)
				t.Cleanup(func() { _ = unwritable.Close() })
				options.Store = unwritable
			}
		}})
		// The limit spaces the jobs, so that the first failure precedes the batch's last job.
		f.updateMap(func(m *topology.Map) { m.Repair.BytesPerSecond = 4 * largeLength })
		others := []topology.ServerID{getServer(0, 1), getServer(0, 3)}
		written := f.writeSegment(dimension, largeLength, append(others, failing)...)
		f.startScheduler(0)
		f.waitForProgress(func(catalog.RepairProgress) bool { return f.CheckShares(others, written) == nil })
	})
}

func TestServersThatAreExcludedAsSlowHelpIfTheRankNeedsThem(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t, 5, repairtest.Options{})
		lost := slices.Concat(f.Config.ListGroupServers(0)[:4], f.Config.ListGroupServers(1)[:4])
		written := f.writeSegment(dimension, smallLength, lost...)
		f.members[4].Up, f.clusterMap.Groups[0].Servers[4].Up, f.clusterMap.Groups[1].Servers[4].Up = false, false, false
		f.startScheduler(0)
		f.waitForProgress(func(catalog.RepairProgress) bool { return f.CheckShares(f.Config.ListGroupServers(0), written) == nil })
	})
}
