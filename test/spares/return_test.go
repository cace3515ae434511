package spares

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/topology"
)

func (f *fixture) waitForPrimary(server string) {
	f.t.Helper()
	f.WaitUntil(gracePeriod, server+" has its slot back", func() bool { return f.fetchMap().GetHolder(parseID(server)) == parseID(server) })
}

func TestPrimaryGetsItsSlotBackUnderLoad(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		stopLoad := f.startLoad(time.Second)
		var spares []topology.ServerID
		for _, outage := range []struct{ begin, end func(...string) }{
			{f.Kill, f.Launch}, {f.Wipe, f.Launch}, {f.Partition, func(...string) { f.Heal() }},
		} {
			outage.begin("g03s00")
			spares = append(spares, f.waitForSpare("g03s00", 2*gracePeriod))
			f.WaitUntilHealthy()
			outage.end("g03s00")
			f.waitForPrimary("g03s00")
			f.WaitUntilHealthy()
		}
		stopLoad()
		f.requireAllShares()
		assert.Equal(f.t, []topology.ServerID{spares[0], spares[0]}, spares[1:], "one spare serves all outages of a slot")
		assert.EqualValues(f.t, len(f.objects), f.GetServer(parseID("g03s00")).Store.GetUsage().ShareCount)
		assert.Equal(f.t, []int{1, 9}, []int{f.countSpares(health.SpareStandby), f.countSpares(health.SpareFree)})
		assert.Zero(f.t, f.FetchReport().ReducedDimensionSegmentCount)
	})
}

func TestEmptyPrimaryWaitsWhileItsGroupNeedsTheSpare(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		f.Wipe("g03s07")
		spare := f.waitForSpare("g03s07", 2*gracePeriod)
		f.WaitUntilHealthy()
		require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{Paused: true}))
		f.Wipe("g03s08")
		f.Start("g03s08")
		f.Launch("g03s07")
		time.Sleep(3 * gracePeriod)
		require.Equal(f.t, spare, f.waitForSpare("g03s07", 0))

		require.NoError(f.t, f.Session.Catalog.SetRepairLimits(f.t.Context(), topology.RepairLimits{}))
		f.requireAllShares()
		assert.Equal(f.t, parseID("g03s07"), f.fetchMap().GetHolder(parseID("g03s07")))
	})
}

func TestRemovedSpareLosesItsSlot(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		f.Kill("g03s07")
		spare := f.waitForSpare("g03s07", 2*gracePeriod)
		f.WaitUntilHealthy()
		moved := f.Identity.UpdateConfig(func(config *topology.Config) {
			group := config.FindGroup(3)
			group.Addresses[8], group.Spares = config.FindSpare(spare).Address, []topology.Spare{group.Spares[1-spare.GetSpareNumber()]}
		})
		require.ErrorContains(f.t, f.Session.Catalog.ApplyConfig(f.t.Context(), moved), "a machine must never hold two share indexes")
		require.NoError(f.t, f.Session.Catalog.ApplyConfig(f.t.Context(), f.Identity.UpdateConfig(func(config *topology.Config) {
			config.FindGroup(3).Addresses = f.GetConfig().FindGroup(3).Addresses
		})))
		assert.NotEqual(f.t, spare, f.waitForSpare("g03s07", 2*gracePeriod))
		f.requireAllShares()
		assert.ErrorContains(f.t, f.GetFailure(spare), "has no spare")
	})
}

func TestStandbyErasesDeletedFiles(t *testing.T) {
	runFixture(t, 5, func(f *fixture) {
		f.Kill("g03s07")
		spare := f.waitForSpare("g03s07", 2*gracePeriod)
		f.WaitUntilHealthy()
		f.Launch("g03s07")
		f.waitForPrimary("g03s07")
		f.requireAllShares()
		require.EqualValues(f.t, len(f.objects), f.GetServer(spare).Store.GetUsage().ShareCount)
		for key := range f.objects {
			require.NoError(f.t, f.client.Delete(f.t.Context(), clustertest.Bucket, key))
		}
		f.WaitUntil(gracePeriod, "the spare has no share", func() bool { return f.GetServer(spare).Store.GetUsage().ShareCount == 0 })
	})
}
