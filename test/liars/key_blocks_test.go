package liars

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/repairtest"
)

// Two liars add their symbols of a word of C(k - 1) to their key blocks, and rebuild a group without the 3 other holders at which
// that word is nonzero. All shares but those 3 then form another encoding of the right key.
func TestRebuildByTwoLiarsGetsNoRightShareDropped(t *testing.T) {
	runDefaultCodeFixture(t, func(f *fixture) {
		placement, group, targets := f.getPlacement(), f.config.ListGroupServers(0), f.config.ListGroupServers(4)
		holders, honest, liars, shape := placement.ListServers(f.config), group[:3], group[3:5], f.config.Shape
		remaining := shape.GetAllShares().Subtract(f.config.GetShareIndexes(slices.Concat(honest, targets)))
		subcode, err := mrlrc.GetCode(shape, f.config.Dimension-1, 1)
		require.NoError(f.t, err)
		// The first index of basis is 0, and the word is zero at its others.
		basis := shape.SelectIndependent(append(remaining.Subtract(f.config.GetShareIndexes(liars)).ListIndexes(), 0), subcode.GetDimension())
		coefficients, err := subcode.GetRepairCoefficients(basis, f.config.GetShareIndexes(liars))
		require.NoError(f.t, err)

		f.setRepairPaused(true)
		f.rebuildServers("g04")
		time.Sleep(10 * time.Second)
		plan := repair.Plan{Dimension: f.config.Dimension, Targets: targets}
		for index := range shape.SelectIndependent(remaining.ListIndexes(), plan.Dimension).All() {
			plan.Helpers = append(plan.Helpers, holders[index])
		}
		var ranges repair.Ranges
		for _, entry := range f.entries {
			for row, liar := range liars {
				repairtest.PlantError(f.t, f.GetServer(liar).Store, entry.ID, 0, coefficients[row][0])
			}
			ranges.AddShare(entry.ID, entry.Descriptor, entry.ShareLength)
		}
		coordinator := repair.Coordinator{Client: f.GetServer(liars[0]).TransportClient}
		require.NoError(f.t, coordinator.RunJob(f.t.Context(), repairtest.NewJobAmongMembers(f.t, f.config, plan, &ranges)))
		require.Equal(f.t, shareCounts{wrongUnverified: f.countGroupEntries()}, f.countGroupShares(4))

		for key := range f.objects {
			report, err := filecheck.CheckFile(f.t.Context(), f.Session, clustertest.Bucket, key, time.Minute)
			require.NoError(f.t, err)
			require.Equal(f.t, shareCounts{}, f.countShares(honest))
			require.True(f.t, report.NeedsRewrite)
			require.Zero(f.t, report.SurvivableLosses)
			require.Empty(f.t, report.Segments[0].Lacking)
		}
		f.setRepairPaused(false)
		f.rewriteObjects()
	})
}
