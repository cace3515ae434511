package liars

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/admin/filecheck"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/topology"
)

// spreadRightShares gives each of groups, which are of one zone, a verified share of every slot. The groups take turns in having
// the right one. The wrong shares of a group have equal errors, so that any even number of them passes the local parity.
func (f *fixture) spreadRightShares(groups ...topology.GroupID) {
	for slot := range f.config.Shape.GroupSize {
		for turn, group := range groups {
			holder := getServer(group, uint8(slot))
			index, _ := f.config.GetShareIndex(holder)
			for position, entry := range f.entries {
				repairtest.StoreVerifiedShare(f.t, f.GetServer(holder).Store, entry.Descriptor, slices.Clone(f.shares[position][index]))
				if factor := (slot + turn) % len(groups); factor != 0 {
					repairtest.PlantError(f.t, f.GetServer(holder).Store, entry.ID, segment.KeyBlockSize, uint64(factor))
				}
			}
		}
	}
}

// Each zone is as after partly wrong moves and a return to a group that had kept shares: no order of its groups is right.
func TestReadFindsRightSharesInAnyGroups(t *testing.T) {
	skipIfShort(t)
	runFixtureWithGroups(t, 12, selectCode, true, func(f *fixture) {
		f.setRepairPaused(true)
		for _, groups := range [][]topology.GroupID{{0, 5, 10}, {1, 6, 11}, {2, 7}, {4, 9}} {
			f.spreadRightShares(groups...)
		}
		for slot := range uint8(3) {
			f.plantWrongShares(getServer(3, slot))
		}
		f.requireReadableByNewClient()
		report, err := filecheck.CheckFile(f.t.Context(), f.Session, clustertest.Bucket, "large", waitTimeout)
		require.NoError(f.t, err)
		require.True(f.t, report.NeedsRewrite)
		f.requireReadableByNewClient()
		f.setRepairPaused(false)
		f.rewriteObjects()
	})
}

// The right shares have rank k, so only the local parity of zone 0 tests a choice of holders, and 2^14 choices pass it.
func TestKnownBugMixedHoldersWithoutRedundancyAreUnreadable(t *testing.T) {
	runDefaultCodeFixture(t, func(f *fixture) {
		f.setRepairPaused(true)
		f.spreadRightShares(0, 5)
		for _, holder := range append(f.config.ListGroupServers(1), getServer(3, 1), getServer(3, 2), getServer(3, 3)) {
			for _, entry := range f.entries {
				require.NoError(f.t, f.GetServer(holder).Store.Delete(entry.ID))
			}
		}
		_, err := filecheck.CheckFile(f.t.Context(), f.Session, clustertest.Bucket, slices.Min(slices.Collect(maps.Keys(f.objects))), waitTimeout)
		if err != nil {
			require.ErrorContains(f.t, err, "is authentic")
		}
		knownbug.ExpectFailure(f.t, func(t assert.TestingT) { assert.NoError(t, err) })
	})
}
