package service

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
)

// plannedCluster applies the planner's changes to a map. Its moves complete when advance returns.
type plannedCluster struct {
	state.Summary
	health healthTracker
	now    time.Duration
}

// newPlannedCluster returns a cluster of groupCount groups that was created with initialGroupCount.
func newPlannedCluster(initialGroupCount, groupCount int) *plannedCluster {
	c := &plannedCluster{Summary: state.Summary{Config: identitytest.NewConfig(groupCount), Map: new(topology.Map)}, health: healthTracker{}}
	c.Map.Placements = topology.GeneratePlacements(identitytest.NewConfig(initialGroupCount))
	c.Map.LastPlacementID = topology.PlacementID(len(c.Map.Placements))
	for _, group := range c.Config.Groups {
		c.Map.Groups = append(c.Map.Groups, topology.GroupStatus{ID: group.ID, Servers: slices.Repeat([]topology.ServerStatus{{Up: true}}, 15)})
	}
	c.health.updateGroups(&c.Summary, c.now)
	return c
}

func (c *plannedCluster) setUpCount(group topology.GroupID, upCount int) {
	c.Map.FindGroup(group).Servers = append(slices.Repeat([]topology.ServerStatus{{Up: true}}, upCount), make([]topology.ServerStatus, 15-upCount)...)
	c.health.updateGroups(&c.Summary, c.now)
}

// advanceClock returns the changes that the planner starts together after elapsed.
func (c *plannedCluster) advanceClock(elapsed time.Duration) (changes []*commands.PlacementChange) {
	c.now += elapsed
	c.health.updateGroups(&c.Summary, c.now)
	for change := planPlacementChange(&c.Summary, c.health, c.now); change != nil; change = planPlacementChange(&c.Summary, c.health, c.now) {
		changes = append(changes, change)
		c.Map.LastPlacementID++
		if replaced := c.Map.FindPlacement(change.Replaces); replaced != nil {
			replaced.Successor = c.Map.LastPlacementID
		}
		c.Map.Placements = append(c.Map.Placements, topology.Placement{ID: c.Map.LastPlacementID, Groups: change.Groups})
	}
	c.Map.Placements = slices.DeleteFunc(c.Map.Placements, func(placement topology.Placement) bool { return placement.Successor != 0 })
	return changes
}

// requireBalanced runs the planner until it is idle, and checks the placements per group.
func (c *plannedCluster) requireBalanced(t *testing.T) {
	for round := 0; len(c.advanceClock(time.Hour)) > 0; round++ {
		require.Less(t, round, 500, "the planner does not converge")
	}
	for zone := range c.Config.Shape.ZoneCount {
		groups := c.Config.ListZoneGroups(zone)
		counts := make([]int, len(groups))
		for _, placement := range c.Map.Placements {
			counts[slices.Index(groups, placement.Groups[zone])]++
		}
		require.Positive(t, slices.Min(counts), "zone %d: %v", zone, counts)
		require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 1, "zone %d: %v", zone, counts)
	}
}

func TestNewClusterNeedsNoChange(t *testing.T) {
	for groupCount := 5; groupCount <= 70; groupCount++ {
		require.Empty(t, newPlannedCluster(groupCount, groupCount).advanceClock(time.Hour), "%d groups", groupCount)
	}
}

func TestLostGroupMovesAfterTheGracePeriodToAllGroupsOfItsZone(t *testing.T) {
	c := newPlannedCluster(40, 40)
	c.setUpCount(3, 13)
	c.setUpCount(4, 14)
	require.Empty(t, c.advanceClock(c.Config.Timing.GracePeriod))
	var targets []topology.GroupID
	for _, change := range c.advanceClock(time.Second) {
		targets = append(targets, change.Groups[3])
	}
	require.Len(t, targets, topology.PlacementsPerGroup)
	require.Equal(t, []topology.GroupID{8, 13, 18, 23, 28, 33, 38}, slices.Compact(slices.Sorted(slices.Values(targets))))
	require.Empty(t, c.advanceClock(time.Hour))
	c.setUpCount(3, 15)
	require.Empty(t, c.advanceClock(time.Second))
	c.requireBalanced(t)
}

func TestPredictionEqualsTheLaterMoves(t *testing.T) {
	c := newPlannedCluster(40, 40)
	c.setUpCount(3, 0)
	require.Empty(t, c.advanceClock(c.Config.Timing.GracePeriod-moveNoticePeriod))
	require.Empty(t, predictEvacuations(&c.Summary, c.health, c.now))
	require.Empty(t, c.advanceClock(time.Second))
	predicted := predictEvacuations(&c.Summary, c.health, c.now)
	require.Len(t, predicted, topology.PlacementsPerGroup)
	require.Equal(t, predicted, c.advanceClock(moveNoticePeriod))
}

func TestNewLeaderWaitsForReportsDespiteAShortGracePeriod(t *testing.T) {
	c := newPlannedCluster(10, 10)
	c.Config.Timing.GracePeriod = time.Second
	c.setUpCount(0, 0)
	require.Empty(t, c.advanceClock(2*time.Second))
	require.NotEmpty(t, c.advanceClock(4*time.Second))
}

func TestNothingMovesInMaintenanceOrWithoutAnotherGroup(t *testing.T) {
	c := newPlannedCluster(5, 5)
	c.setUpCount(0, 0)
	require.Empty(t, c.advanceClock(time.Hour))

	c = newPlannedCluster(10, 10)
	c.Map.FindGroup(0).State = topology.GroupMaintenance
	c.setUpCount(0, 0)
	require.Empty(t, c.advanceClock(time.Hour))
	c.Map.FindGroup(0).State = topology.GroupActive
	require.Empty(t, c.advanceClock(time.Minute))
	require.NotEmpty(t, c.advanceClock(time.Hour))
}

func TestReturningZoneKeepsItsPlacements(t *testing.T) {
	c := newPlannedCluster(40, 40)
	groups := c.Config.ListZoneGroups(0)
	for _, group := range groups {
		c.setUpCount(group, 0)
	}
	require.Empty(t, c.advanceClock(time.Hour))
	for _, group := range groups[1:] {
		c.setUpCount(group, 15)
		require.Empty(t, c.advanceClock(time.Second))
	}
	require.Len(t, c.advanceClock(c.Config.Timing.GracePeriod), topology.PlacementsPerGroup, "the group that stays away moves")
}

func TestAddedGroupsGetPlacements(t *testing.T) {
	for _, counts := range [][2]int{{5, 6}, {5, 10}, {10, 11}, {20, 40}, {40, 41}} {
		newPlannedCluster(counts[0], counts[1]).requireBalanced(t)
	}
}

func (c *plannedCluster) setFullCount(group topology.GroupID, fullCount int) {
	for slot := range fullCount {
		c.Map.FindGroup(group).Servers[slot].Full = true
	}
}

func TestFullClusterUsesAddedGroups(t *testing.T) {
	for _, counts := range [][2]int{{5, 10}, {10, 15}, {40, 45}} {
		c := newPlannedCluster(counts[0], counts[1])
		for group := range topology.GroupID(counts[0]) {
			c.setFullCount(group, 15)
		}
		c.advanceClock(time.Hour)
		require.NoError(t, c.Map.CheckWritable(c.Config), "writes do not wait for the moves")
		c.requireBalanced(t)
	}
}

func TestMoveLeavesATargetWithoutSpace(t *testing.T) {
	for upCount, fullCount := range map[int]int{15: 2, 14: 1} {
		c := newPlannedCluster(5, 6)
		c.Map.Placements[0].Successor, c.Map.LastPlacementID = 2, 2
		c.Map.Placements = append(c.Map.Placements, topology.Placement{ID: 2, Groups: []topology.GroupID{5, 1, 2, 3, 4}})
		c.setUpCount(5, upCount)
		c.setFullCount(5, fullCount)
		changes := c.advanceClock(c.Config.Timing.GracePeriod + time.Second)
		require.Equal(t, []*commands.PlacementChange{{Replaces: 2, Groups: []topology.GroupID{0, 1, 2, 3, 4}}}, changes)
		require.Empty(t, c.advanceClock(time.Hour))
	}
}

func TestMoveDoesNotAlternateBetweenTargetsWithoutRoom(t *testing.T) {
	c := newPlannedCluster(5, 11)
	c.Map.FindGroup(0).State = topology.GroupDraining
	c.Map.Placements[0].Successor, c.Map.LastPlacementID = 2, 2
	c.Map.Placements = append(c.Map.Placements, topology.Placement{ID: 2, Groups: []topology.GroupID{5, 1, 2, 3, 4}})
	c.setFullCount(5, 2)
	planEvacuation := func(spareBytes int64) *commands.PlacementChange {
		c.health.updateSpace(c.Map, map[topology.PlacementID]int64{1: 400, 2: 600}, map[topology.GroupID]int64{5: -1, 10: spareBytes}, nil, time.Hour)
		return newPlacementPlanner(&c.Summary, c.health, time.Hour).planEvacuation(c.Config.Timing.GracePeriod)
	}
	require.Nil(t, planEvacuation(999))
	require.Equal(t, &commands.PlacementChange{Replaces: 2, Groups: []topology.GroupID{10, 1, 2, 3, 4}}, planEvacuation(1000))
}

func TestShortMaintenanceDoesNotRestartTheGracePeriod(t *testing.T) {
	c := newPlannedCluster(10, 10)
	c.setUpCount(0, 0)
	require.Empty(t, c.advanceClock(c.Config.Timing.GracePeriod))
	c.Map.FindGroup(0).State = topology.GroupMaintenance
	require.Empty(t, c.advanceClock(time.Second))
	c.Map.FindGroup(0).State = topology.GroupActive
	require.NotEmpty(t, c.advanceClock(time.Second))
}

// electLeader replaces the planner's memory with what the catalog stores.
func (c *plannedCluster) electLeader() {
	c.health, c.now = newHealthTracker(c.health.listTimers(&c.Summary, c.now)), 0
	c.health.updateGroups(&c.Summary, c.now)
}

func TestSettlingTimeSurvivesElections(t *testing.T) {
	c := newPlannedCluster(5, 10)
	require.Empty(t, c.advanceClock(40*time.Second))
	c.electLeader()
	require.NotEmpty(t, c.advanceClock(40*time.Second))
	c.electLeader()
	require.False(t, c.health.isSettled(5, time.Second, &c.Config.Timing), "the groups have not reported their space yet")
}

func TestTimeWithoutRoomSurvivesAnElection(t *testing.T) {
	c := newPlannedCluster(5, 11)
	c.Map.Placements[0].Successor, c.Map.LastPlacementID = 2, 2
	c.Map.Placements = append(c.Map.Placements, topology.Placement{ID: 2, Groups: []topology.GroupID{5, 1, 2, 3, 4}})
	c.Map.FindGroup(0).State = topology.GroupDraining
	gracePeriod := c.Config.Timing.GracePeriod
	planEvacuation := func(elapsed time.Duration, spareBytes map[topology.GroupID]int64) *commands.PlacementChange {
		c.now += elapsed
		c.health.updateGroups(&c.Summary, c.now)
		c.health.updateSpace(c.Map, map[topology.PlacementID]int64{1: 1000}, spareBytes, nil, c.now)
		return newPlacementPlanner(&c.Summary, c.health, c.now).planEvacuation(gracePeriod)
	}
	reported := map[topology.GroupID]int64{5: 500, 10: 1500}
	require.Nil(t, planEvacuation(gracePeriod*2/3, reported))
	c.electLeader()
	require.Nil(t, planEvacuation(time.Second, nil))
	require.NotNil(t, planEvacuation(gracePeriod*2/3, reported))
}

func TestLostGroupMovesToADrainingGroupIfItsZoneHasNoOther(t *testing.T) {
	c := newPlannedCluster(5, 6)
	c.setUpCount(0, 0)
	c.Map.FindGroup(5).State = topology.GroupDraining
	require.Equal(t, []*commands.PlacementChange{{Replaces: 1, Groups: []topology.GroupID{5, 1, 2, 3, 4}}}, c.advanceClock(time.Hour))
	require.Empty(t, c.advanceClock(time.Hour))
}
