package moveplan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

const placementBytes = 1_000_000

func newFilledCluster(initialGroupCount, groupCount int) *plannedCluster {
	c := newPlannedCluster(initialGroupCount, groupCount)
	for _, placement := range c.Map.Placements {
		c.sizes[placement.ID] = placementBytes + int64(placement.ID)
	}
	return c
}

func (c *plannedCluster) countGroupBytes(group topology.GroupID) (bytes int64) {
	for _, placement := range c.Map.Placements {
		if placement.HasGroup(group) {
			bytes += c.sizes[placement.ID]
		}
	}
	return bytes
}

func TestAddedGroupsTakeTheirPartOfTheData(t *testing.T) {
	for _, counts := range [][2]int{{5, 6}, {5, 10}, {5, 15}, {5, 40}, {10, 11}, {10, 15}, {10, 20}, {20, 40}, {40, 41}, {40, 45}} {
		c := newFilledCluster(counts[0], counts[1])
		totalBytes, fairBytes := float64(len(c.Map.Placements)*placementBytes), 0.0
		c.requireBalanced(t)
		for _, group := range c.Config.Groups[counts[0]:] {
			expected := totalBytes / float64(len(c.Config.ListZoneGroups(group.Zone)))
			fairBytes += expected
			assert.InEpsilon(t, expected, c.countGroupBytes(group.ID), 0.26, "%v: %s", counts, group.ID)
		}
		t.Logf("%v groups: %d placements, %.2f times the added groups' part has moved", counts, len(c.Map.Placements), float64(c.movedBytes)/fairBytes)
		assert.Less(t, float64(c.movedBytes), 1.26*fairBytes, "%v", counts)
	}
}

func TestGroupsThatAreAddedOneAtATimeTakeTheirParts(t *testing.T) {
	c := newFilledCluster(5, 15)
	for group := topology.GroupID(5); group < 15; group++ {
		c.setUpCount(group, 0)
	}
	for group := topology.GroupID(5); group < 15; group++ {
		c.setUpCount(group, 15)
		for round := 0; len(c.advanceClock(time.Hour)) > 0; round++ {
			require.Less(t, round, 100, "the planner does not converge")
		}
		assert.InEpsilon(t, placementBytes/(1+int(group)/5), c.countGroupBytes(group), 0.26, "%s", group)
	}
}

func TestUnequalPlacementsStartNoMove(t *testing.T) {
	c := newPlannedCluster(10, 10)
	c.sizes[1] = placementBytes
	require.Empty(t, c.advanceClock(time.Hour))
}

func TestReturnOfAGroupEndsWithFewPlacementsDespiteAHugeSegment(t *testing.T) {
	for _, groupCount := range []int{10, 15, 20} {
		initialCount := len(newFilledCluster(groupCount, groupCount).Map.Placements)
		for index := range initialCount {
			c := newFilledCluster(groupCount, groupCount)
			c.hasHugeSegments = true
			c.sizes[c.Map.Placements[index].ID] = 100 * placementBytes
			c.setUpCount(1, 0)
			require.NotEmpty(t, c.advanceClock(time.Hour))
			c.setUpCount(1, 15)
			c.requireBalanced(t)
			assert.LessOrEqual(t, len(c.Map.Placements), initialCount+1, "%d groups, segment in placement %d", groupCount, index)
		}
	}
}

func TestSmallAddedGroupTakesWhatFits(t *testing.T) {
	c := newFilledCluster(5, 6)
	c.spaces[5] = Space{RoomBytes: placementBytes / 5}
	c.requireBalanced(t)
	assert.InEpsilon(t, placementBytes/10, c.countGroupBytes(5), 0.02)
}

func TestGroupWhoseFullestServerLacksSharesGivesDataAway(t *testing.T) {
	planRelief := func(missingCount int, roomBytes, otherRoomBytes int64) int64 {
		c := newFilledCluster(10, 10)
		c.spaces[0] = Space{RoomBytes: roomBytes, Surveys: map[topology.PlacementID]catalog.PlacementSurvey{1: {MaxMissingCount: missingCount}}}
		c.spaces[5] = Space{RoomBytes: otherRoomBytes}
		require.Empty(t, c.advanceClock(c.Config.Timing.GracePeriod))
		c.advanceClock(time.Second)
		return c.movedBytes
	}
	assert.InEpsilon(t, placementBytes/4, planRelief(1, -1, placementBytes), 0.01)
	assert.Zero(t, planRelief(0, -1, placementBytes), "no segment lacks a share")
	assert.Zero(t, planRelief(1, -1, placementBytes/3), "the other group would be the fuller one")
	assert.Zero(t, planRelief(1, -5*placementBytes, 100*placementBytes), "no move frees enough")
}
