package moveplan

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
	health     *Tracker
	now        time.Duration
	sizes      map[topology.PlacementID]int64
	spaces     map[topology.GroupID]Space
	movedBytes int64
	// hasHugeSegments makes a split move almost nothing, as if the oldest segment had nearly all bytes.
	hasHugeSegments bool
}

// newPlannedCluster returns a cluster of groupCount groups that was created with initialGroupCount.
func newPlannedCluster(initialGroupCount, groupCount int) *plannedCluster {
	c := &plannedCluster{Summary: state.Summary{Config: identitytest.NewConfig(groupCount), Map: &topology.Map{CatalogFormat: topology.LatestCatalogFormat}}, health: NewTracker(nil)}
	c.sizes, c.spaces = map[topology.PlacementID]int64{}, map[topology.GroupID]Space{}
	c.Map.Placements = topology.GeneratePlacements(identitytest.NewConfig(initialGroupCount))
	c.Map.LastPlacementID = topology.PlacementID(len(c.Map.Placements))
	for _, group := range c.Config.Groups {
		c.Map.Groups = append(c.Map.Groups, topology.GroupStatus{ID: group.ID, Servers: slices.Repeat([]topology.ServerStatus{{Up: true}}, 15)})
	}
	c.health.UpdateGroups(&c.Summary, c.now)
	return c
}

func (c *plannedCluster) setUpCount(group topology.GroupID, upCount int) {
	c.Map.FindGroup(group).Servers = append(slices.Repeat([]topology.ServerStatus{{Up: true}}, upCount), make([]topology.ServerStatus, 15-upCount)...)
	c.health.UpdateGroups(&c.Summary, c.now)
}

// advanceClock returns the changes that the planner starts together after elapsed.
func (c *plannedCluster) advanceClock(elapsed time.Duration) (changes []*commands.PlacementChange) {
	c.now += elapsed
	c.health.UpdateGroups(&c.Summary, c.now)
	c.health.UpdateSpace(c.Map, c.sizes, c.spaces, c.now)
	addPlacement := func(groups []topology.GroupID) topology.PlacementID {
		c.Map.LastPlacementID++
		c.Map.Placements = append(c.Map.Placements, topology.Placement{ID: c.Map.LastPlacementID, Groups: groups})
		return c.Map.LastPlacementID
	}
	for change := c.health.PlanChange(&c.Summary, c.now); change != nil; change = c.health.PlanChange(&c.Summary, c.now) {
		changes = append(changes, change)
		if change.MovedPermille != 0 {
			keptBytes := c.sizes[change.Replaces] * int64(1000-change.MovedPermille) / 1000
			if c.hasHugeSegments {
				keptBytes = c.sizes[change.Replaces] * 999 / 1000
			}
			c.sizes[addPlacement(c.Map.FindPlacement(change.Replaces).Groups)] = keptBytes
			c.sizes[change.Replaces] -= keptBytes
		}
		if added := addPlacement(change.Groups); change.Replaces != 0 {
			for index, placement := range c.Map.Placements {
				if placement.ID == change.Replaces || placement.Successor == change.Replaces {
					c.Map.Placements[index].Successor = added
				}
			}
		}
	}
	for _, placement := range c.Map.Placements {
		if placement.Successor != 0 {
			c.sizes[placement.Successor] += c.sizes[placement.ID]
			c.movedBytes += c.sizes[placement.ID]
		}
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
	require.Empty(t, c.health.PredictEvacuations(&c.Summary, c.now))
	require.Empty(t, c.advanceClock(time.Second))
	predicted := c.health.PredictEvacuations(&c.Summary, c.now)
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
	c.health, c.now = NewTracker(c.health.ListTimers(&c.Summary, c.now)), 0
	c.health.UpdateGroups(&c.Summary, c.now)
}

func TestSettlingTimeSurvivesElections(t *testing.T) {
	c := newPlannedCluster(5, 10)
	require.Empty(t, c.advanceClock(40*time.Second))
	c.electLeader()
	require.NotEmpty(t, c.advanceClock(40*time.Second))
	c.electLeader()
	require.False(t, c.health.IsSettled(5, time.Second, &c.Config.Timing), "the groups have not reported their space yet")
}

func TestLostGroupMovesToADrainingGroupIfItsZoneHasNoOther(t *testing.T) {
	c := newPlannedCluster(5, 6)
	c.setUpCount(0, 0)
	c.Map.FindGroup(5).State = topology.GroupDraining
	require.Equal(t, []*commands.PlacementChange{{Replaces: 1, Groups: []topology.GroupID{5, 1, 2, 3, 4}}}, c.advanceClock(time.Hour))
	require.Empty(t, c.advanceClock(time.Hour))
}
