package spares

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/topology"
)

// The deaths include coordinators, catalog voters, and second deaths 10, 20 and 50 s after the first of their groups.
func TestTenDeathsHealWithoutAnOperator(t *testing.T) {
	runLongFixture(t, 10, func(f *fixture) {
		deaths := []string{"g00s00", "g00s14", "g06s13", "g02s05", "g06s01", "g03s14", "g03s00", "g09s07", "g02s08", "g09s03"}
		placements, stopLoad := f.fetchMap().Placements, f.startLoad(500*time.Millisecond)
		for index, server := range deaths {
			if index%3 == 0 {
				f.Kill(server)
			} else {
				f.CutPower(server)
			}
			time.Sleep(10 * time.Second)
		}
		for _, server := range deaths {
			f.waitForSpare(server, 2*gracePeriod)
		}
		stopLoad()
		f.requireAllShares()
		report := f.FetchReport()
		assert.Equal(f.t, 150, report.ServersUp)
		assert.Zero(f.t, report.ReducedDimensionSegmentCount)
		assert.Equal(f.t, placements, f.fetchMap().Placements)
		assert.Equal(f.t, []int{10, 10}, []int{f.countSpares(health.SpareServing), f.countSpares(health.SpareFree)})
		f.WaitUntil(time.Minute, "the cluster is healthy", func() bool { return f.FetchReport().Healthy })
	})
}

func TestTwoSimultaneousDeathsHealBeforeTheGroupMoves(t *testing.T) {
	runLongFixture(t, 6, func(f *fixture) {
		placements := f.fetchMap().Placements
		f.CutPower("g00s00", "g00s01")
		assert.NotEqual(f.t, f.waitForSpare("g00s00", 2*gracePeriod), f.waitForSpare("g00s01", 2*gracePeriod))
		f.requireAllShares()
		assert.Equal(f.t, placements, f.fetchMap().Placements[:len(placements)])
	})
}

func TestSpareSucceedsAFailedDiskAndThenADeadSpare(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		f.SetDiskFault(memdisk.Fault{Err: assert.AnError}, "g01s04")
		first := f.waitForSpare("g01s04", 3*gracePeriod)
		f.requireAllShares()
		f.CutPower(first.String())
		time.Sleep(gracePeriod)
		assert.NotEqual(f.t, first, f.waitForSpare("g01s04", gracePeriod))
		f.requireAllShares()
	})
}

func TestSparesKeepTheirSlotsThroughAPowerLossAndAnEmptyDisk(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		f.Kill("g01s04", "g02s14")
		spare := f.waitForSpare("g01s04", 2*gracePeriod)
		f.waitForSpare("g02s14", gracePeriod)
		f.requireAllShares()

		f.CutPower(clustertest.AllServers)
		f.Wipe(spare.String())
		for _, id := range f.ResolveTargets(clustertest.AllServers) {
			if id != parseID("g01s04") && id != parseID("g02s14") {
				f.Launch(id.String())
			}
		}
		f.WaitForLeader()
		time.Sleep(10 * time.Second)
		require.Equal(f.t, spare, f.waitForSpare("g01s04", 2*gracePeriod))
		f.requireAllShares()
		assert.Equal(t, 8, f.countSpares(health.SpareFree))
	})
}

func TestNoSpareIsUsedForAShortOrPlannedOutageOrWithoutTheRegistry(t *testing.T) {
	runLongFixture(t, 5, func(f *fixture) {
		f.Kill("g01s04")
		time.Sleep(gracePeriod * 3 / 4)
		f.Start("g01s04")

		f.Kill("g00", "g01s04")
		time.Sleep(2 * gracePeriod)
		assert.Contains(f.t, f.FetchReport().Spares[2].Problem+f.FetchReport().Spares[3].Problem, "and a takeover needs 66")
		f.Start("g01s04")
		f.Start("g00")

		require.NoError(f.t, f.Session.Catalog.SetGroupState(f.t.Context(), 1, topology.GroupMaintenance))
		f.Kill("g01s04")
		time.Sleep(2 * gracePeriod)
		f.Start("g01s04")
		time.Sleep(time.Second)
		assert.Equal(t, 10, f.countSpares(health.SpareFree))
	})
}
