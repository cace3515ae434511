package disks

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/fleet"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/topology"
)

func (f *spaceFixture) countShares(server topology.ServerID) int64 {
	return f.GetServer(server).Store.GetUsage().ShareCount
}

func TestAddedGroupsTakeHalfOfTheOnlyPlacement(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 10 groups for virtual minutes")
	}
	runSpaceFixture(t, 5, func(f *spaceFixture) {
		objects := clienttest.PutObjects(f.t, f.client, "key", 40, 20_000)
		f.AddGroups(5)
		require.NoError(f.t, (&fleet.Operator{Session: f.Session, Timeout: time.Minute, Output: io.Discard, Progress: io.Discard}).WaitForBalance(f.t.Context()))
		f.WaitUntil(5*time.Minute, "every server has half of the shares", func() bool {
			return !slices.ContainsFunc(f.GetConfig().ListServers(), func(server topology.ServerID) bool { return f.countShares(server) != 20 })
		})
		f.WaitUntilHealthy()
		f.Kill("g00", "g05")
		clienttest.RequireObjects(f.t, f.client, objects)
	})
}

func TestFullServerGetsItsSharesAfterItsGroupHasGivenDataAway(t *testing.T) {
	runSpaceFixture(t, 6, func(f *spaceFixture) {
		clienttest.PutObjects(f.t, f.client, "old", 60, 500_000)
		full := topology.ServerID{Slot: 1}
		require.NotContains(f.t, f.fetchMap().Voters, full)
		disk := f.GetDisk(full)
		disk.SetCapacity(disk.CountFileBytes() + spaceFixtureReserve)
		time.Sleep(5 * time.Second)
		objects := clienttest.PutObjects(f.t, f.client, "new", 8, 500_000)
		require.Less(f.t, f.countShares(full), f.countShares(topology.ServerID{}))
		f.WaitUntil(10*time.Minute, "no segment lacks a share", func() bool { return f.FetchReport().DegradedSegmentCount == 0 })
		f.WaitUntilHealthy()
		assert.Positive(f.t, f.countShares(full))
		clienttest.RequireObjects(f.t, f.client, objects)
	})
}

func TestDrainEndsAlthoughOneServerOfItsTargetFills(t *testing.T) {
	if testing.Short() {
		t.Skip("runs 10 groups for virtual minutes")
	}
	runSpaceFixture(t, 11, func(f *spaceFixture) {
		f.drainGroup(5)
		f.drainGroup(10)
		objects := clienttest.PutObjects(f.t, f.client, "key", 40, 1_000_000)
		require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{Paused: true}))
		f.setGroupState(5, topology.GroupActive)
		f.setGroupState(0, topology.GroupDraining)
		time.Sleep(time.Minute)
		voters := f.fetchMap().Voters
		small := slices.DeleteFunc(f.ResolveTargets("g05"), func(id topology.ServerID) bool { return slices.Contains(voters, id) })[0]
		disk := f.GetDisk(small)
		disk.SetCapacity(disk.CountFileBytes() + spaceFixtureReserve + f.GetServer(topology.ServerID{}).Store.GetUsage().ShareBytes/2)
		f.setGroupState(10, topology.GroupActive)
		require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{}))
		operator := &fleet.Operator{Session: f.Session, Timeout: 5 * time.Minute, Output: io.Discard, Progress: io.Discard}
		require.NoError(f.t, operator.WaitForDrain(f.t.Context(), 0))
		f.Kill(clustertest.FormatTargets(f.GetConfig().ListGroupServers(0)...)...)
		f.WaitUntilHealthy()
		clienttest.RequireObjects(f.t, f.client, objects)
	})
}
