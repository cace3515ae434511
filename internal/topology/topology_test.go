package topology_test

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// newHolders returns the first counts[zone] shares of each zone of the default code.
func newHolders(counts ...int) (holders mrlrc.ShareSet) {
	for zone, count := range counts {
		for slot := range count {
			holders.Add(zone*15 + slot)
		}
	}
	return holders
}

func TestSelectDimension(t *testing.T) {
	config := identitytest.NewConfig(5)
	require.Equal(t, []int{54, 40, 39}, config.ListDimensions())
	for _, example := range []struct {
		counts   []int
		expected int
	}{
		{[]int{15, 15, 15, 15, 15}, 54},
		{[]int{14, 14, 14, 14, 14}, 54},
		{[]int{13, 15, 15, 15, 15}, 40},
		{[]int{0, 15, 15, 15, 15}, 40},
		{[]int{0, 14, 14, 15, 15}, 40},
		{[]int{0, 13, 15, 15, 15}, 39},
		{[]int{0, 12, 15, 15, 15}, 0},
		{[]int{0, 0, 15, 15, 15}, 0},
	} {
		require.Equal(t, example.expected, config.SelectDimension(newHolders(example.counts...)), "counts %v", example.counts)
	}
	_, err := config.GetCode(13)
	require.ErrorIs(t, err, errcode.ErrInvalid)
}

// The closed forms are compared with a search over all subsets of a small code.
func TestLossBoundsMatchExhaustiveSearch(t *testing.T) {
	const zoneCount, groupSize, dimension = 3, 3, 3
	config := &topology.Config{Shape: mrlrc.Shape{ZoneCount: zoneCount, GroupSize: groupSize}}
	newSet := func(mask uint) (set mrlrc.ShareSet) {
		for ; mask != 0; mask &= mask - 1 {
			set.Add(bits.TrailingZeros(mask))
		}
		return set
	}
	const maskCount = 1 << (zoneCount * groupSize)
	for holders := range uint(maskCount) {
		survivingRank, fewestFatalLosses := maskCount, maskCount
		for lost := range uint(maskCount) {
			if config.Shape.GetRank(newSet(holders&^lost)) < dimension {
				fewestFatalLosses = min(fewestFatalLosses, bits.OnesCount(lost))
			}
			for zone := 0; zone < zoneCount && bits.OnesCount(lost) <= topology.ExtraLossCount; zone++ {
				zoneMask := uint(1<<groupSize-1) << (zone * groupSize)
				survivingRank = min(survivingRank, config.Shape.GetRank(newSet(holders&^lost&^zoneMask)))
			}
		}
		require.Equal(t, survivingRank, config.GetSurvivingRank(newSet(holders)), "holders %b", holders)
		require.Equal(t, fewestFatalLosses-1, config.CountSurvivableLosses(newSet(holders), dimension), "holders %b", holders)
	}
}

func TestGeneratePlacements(t *testing.T) {
	require.Len(t, topology.GeneratePlacements(identitytest.NewConfig(5)), 1)
	for _, groupCount := range []int{6, 10, 20, 40, 66} {
		t.Run(fmt.Sprint(groupCount), func(t *testing.T) {
			config := identitytest.NewConfig(groupCount)
			placementCounts := map[topology.GroupID]int{}
			partners := map[topology.GroupID]bool{}
			for _, placement := range topology.GeneratePlacements(config) {
				require.NoError(t, placement.Validate(config))
				for _, group := range placement.Groups {
					placementCounts[group]++
					if placement.HasGroup(3) && group != 3 {
						partners[group] = true
					}
				}
			}
			require.Len(t, placementCounts, groupCount)
			if groupCount == 40 {
				for group, count := range placementCounts {
					require.Equal(t, topology.PlacementsPerGroup, count, "group %s", group)
				}
				require.Len(t, partners, 32, "a lost group's helpers must be spread over the other zones")
			}
		})
	}
}

func TestPlacementRefusesGroupOfAnotherZone(t *testing.T) {
	placement := topology.Placement{ID: 1, Groups: []topology.GroupID{0, 0, 2, 3, 4}}
	require.ErrorIs(t, placement.Validate(identitytest.NewConfig(5)), errcode.ErrInvalid)
}

func TestParseServerID(t *testing.T) {
	server, err := topology.ParseServerID("G03s07")
	require.NoError(t, err)
	require.Equal(t, "g03s07", server.String())
	for _, name := range []string{"", "g03", "3s7", "g-1s0", "g03s256", "g03s07x"} {
		_, err := topology.ParseServerID(name)
		require.ErrorIs(t, err, errcode.ErrInvalid, "name %q", name)
	}
}

func TestLargeClusterHasEightPlacementsPerGroup(t *testing.T) {
	require.Len(t, topology.GeneratePlacements(identitytest.NewConfig(45)), 72)
	placements := topology.GeneratePlacements(identitytest.NewConfig(66))
	require.Len(t, placements, 112)
	hasMet := map[[2]topology.GroupID]bool{}
	for _, placement := range placements {
		for zone, group := range placement.Groups {
			for _, partner := range placement.Groups[:zone] {
				require.False(t, hasMet[[2]topology.GroupID{partner, group}], "%s and %s meet twice", partner, group)
				hasMet[[2]topology.GroupID{partner, group}] = true
			}
		}
	}
}
