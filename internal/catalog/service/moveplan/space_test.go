package moveplan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/topology"
)

// rooms holds the room on every server of each group. Any other group has not reported.
type rooms = map[topology.GroupID]int64

// newMovingCluster returns a cluster in which placement 1 moves from g00 to placement 2, on g05.
func newMovingCluster(groupCount int) *plannedCluster {
	c := newPlannedCluster(5, groupCount)
	c.Map.Placements = []topology.Placement{{ID: 1, Successor: 2, Groups: listGroups(0)}, {ID: 2, Groups: listGroups(5)}}
	return c
}

func listGroups(zone0Group topology.GroupID) []topology.GroupID {
	return []topology.GroupID{zone0Group, 1, 2, 3, 4}
}

// moveAllTo and moveRestTo are the two ways to leave g05.
func moveAllTo(group topology.GroupID) *commands.PlacementChange {
	return &commands.PlacementChange{Replaces: 2, Groups: listGroups(group)}
}

func moveRestTo(group topology.GroupID) *commands.PlacementChange {
	return &commands.PlacementChange{Replaces: 1, FormerSuccessor: 2, Groups: listGroups(group)}
}

// planAfter returns the next change of target, elapsed later, with movedBytes of the 1000 bytes of g00 on g05.
func (c *plannedCluster) planAfter(elapsed time.Duration, movedBytes int64, roomBytes rooms) *commands.PlacementChange {
	spaces := map[topology.GroupID]Space{}
	for group, room := range roomBytes {
		spaces[group] = Space{RoomBytes: room, WritableBytes: max(room, c.spaces[group].WritableBytes-1), Surveys: c.spaces[group].Surveys}
	}
	c.now += elapsed
	c.health.UpdateGroups(&c.Summary, c.now)
	c.health.UpdateSpace(c.Map, map[topology.PlacementID]int64{1: 1000 - movedBytes, 2: movedBytes}, spaces, c.now)
	return c.health.newPlanner(&c.Summary, c.now).planRetargeting()
}

func (c *plannedCluster) planAfterTargetFills(movedBytes int64, roomBytes rooms) *commands.PlacementChange {
	c.setFullCount(5, 2)
	return c.planAfter(time.Hour, movedBytes, roomBytes)
}

// setSourceMissingCount sets the result of g00's survey of placement 1.
func (c *plannedCluster) setSourceMissingCount(missingCount int) {
	c.spaces[0] = Space{Surveys: map[topology.PlacementID]catalog.PlacementSurvey{1: {MaxMissingCount: missingCount}}}
}

func TestMoveReturnsToFullSourceThatHasItsShares(t *testing.T) {
	c := newMovingCluster(6)
	c.setFullCount(0, 2)
	planChange := func(movedBytes int64, missingCount int) *commands.PlacementChange {
		c.setSourceMissingCount(missingCount)
		return c.planAfterTargetFills(movedBytes, rooms{0: -1, 5: -1})
	}
	assert.Equal(t, moveAllTo(0), planChange(0, 0))
	assert.Equal(t, moveRestTo(0), planChange(200, 0))
	assert.Nil(t, planChange(0, 2))
	assert.Nil(t, planChange(200, 2))
	c.Map.FindGroup(0).State = topology.GroupDraining
	assert.Nil(t, planChange(0, 0))
	c.Map.FindGroup(0).State = topology.GroupActive
	c.setUpCount(0, 13)
	assert.Nil(t, planChange(0, 0))
}

func TestMoveInTwoZonesKeepsItsFasterTarget(t *testing.T) {
	c := newMovingCluster(11)
	c.setUpCount(0, 0)
	c.setUpCount(1, 0)
	c.Map.Placements[1].Groups[1] = 6
	require.Nil(t, c.planAfter(time.Hour, 0, rooms{5: 1500, 10: 1500}))
	require.Nil(t, c.planAfter(time.Hour, 0, rooms{5: 700, 10: 1500}), "g05 has rebuilt 800 bytes, whose segments wait for g06")
	require.Equal(t, &commands.PlacementChange{Replaces: 2, Groups: []topology.GroupID{10, 6, 2, 3, 4}}, c.planAfter(time.Hour, 0, rooms{5: -1, 10: 1500}))
}

// g05 is full of rebuilt shares whose segments cannot move.
func TestBlockedMoveKeepsItsTarget(t *testing.T) {
	c := newMovingCluster(11)
	c.Map.FindGroup(0).State = topology.GroupDraining
	c.Map.Placements[1].Groups[1] = 6
	assert.Nil(t, c.planAfterTargetFills(0, rooms{5: -1, 10: 800, 6: -1, 1: -1}), "zone 1 has no room")
	assert.NotNil(t, c.planAfterTargetFills(0, rooms{5: -1, 10: 800, 6: -1}))
	c.Map.Placements[1].Groups[1] = 1
	c.setUpCount(2, 13)
	assert.Nil(t, c.planAfterTargetFills(0, rooms{5: -1, 10: 800}), "the successor misses the write rule")
	assert.Nil(t, c.planAfterTargetFills(200, rooms{5: -1, 10: 800}), "new writes to the successor are no progress")
	c.setUpCount(0, 0)
	assert.NotNil(t, c.planAfterTargetFills(0, rooms{5: -1, 10: 800}), "the rebuild of a lost group does not need the write rule")
}

func TestMoveLeavesATargetWhoseFullestServerHasNoRoom(t *testing.T) {
	c := newMovingCluster(11)
	c.Map.FindGroup(0).State = topology.GroupDraining
	c.setFullCount(5, 1)
	c.spaces[5] = Space{WritableBytes: 800}
	assert.Equal(t, moveRestTo(10), c.planAfter(time.Hour, 800, rooms{5: -1, 10: 800}))
	assert.Equal(t, moveRestTo(10), c.planAfter(time.Hour, 800, rooms{5: 199, 10: 200}), "the move leaves before the server is full")
	assert.Nil(t, c.planAfter(time.Hour, 800, rooms{5: 200, 10: 800}))
}

func TestRebuildUsesAGroupWithOneFullServerLast(t *testing.T) {
	c := newMovingCluster(11)
	c.setUpCount(0, 0)
	c.spaces[5], c.spaces[10] = Space{WritableBytes: 900}, Space{WritableBytes: 900}
	assert.Nil(t, c.planAfter(time.Hour, 200, rooms{5: -1, 10: -1}))
	delete(c.spaces, 5)
	assert.Equal(t, moveRestTo(10), c.planAfter(time.Hour, 200, rooms{5: -1, 10: -1}))
}

func TestMoveReturnsToItsSourceOnlyIfThatHasTheSharesOrTheRoom(t *testing.T) {
	for _, test := range []struct {
		missingCount int
		roomBytes    rooms
		expected     topology.GroupID
	}{
		{0, rooms{0: 300, 5: -1, 10: 1000}, 0},
		{15, rooms{0: 300, 5: -1, 10: 1000}, 10},
		{15, rooms{0: 300, 5: -1, 10: 900}, 10},
		{15, rooms{0: 300, 5: -1, 10: 700}, 10},
		{15, rooms{0: 800, 5: -1, 10: 700}, 0},
	} {
		c := newMovingCluster(11)
		c.setSourceMissingCount(test.missingCount)
		assert.Equal(t, moveRestTo(test.expected), c.planAfterTargetFills(200, test.roomBytes), "%+v", test)
	}
}

func TestRebuildSplitsPlacementThatFitsOnNoSingleGroup(t *testing.T) {
	c := newMovingCluster(11)
	c.setUpCount(0, 0)
	require.Equal(t, moveRestTo(10), c.planAfterTargetFills(800, rooms{5: -1, 10: 1000}))
	require.Equal(t, moveRestTo(10), c.planAfterTargetFills(800, rooms{5: -1, 10: 100}))
	require.Nil(t, c.planAfterTargetFills(800, rooms{5: -1, 10: -1}))
	require.Equal(t, moveAllTo(10), c.planAfterTargetFills(0, rooms{5: -1, 10: 800}))
	require.Nil(t, c.planAfterTargetFills(0, rooms{5: 800, 10: 800}), "no group has room for the first share")
}

func TestMoveDoesNotAlternateBetweenTargetsWithoutRoom(t *testing.T) {
	c := newMovingCluster(11)
	c.Map.FindGroup(0).State = topology.GroupDraining
	require.Nil(t, c.planAfter(time.Hour, 600, rooms{5: 100, 10: 399}))
	require.Equal(t, moveRestTo(10), c.planAfter(time.Hour, 600, rooms{5: 100, 10: 400}))
}

func TestTimeWithoutRoomSurvivesAnElection(t *testing.T) {
	c := newMovingCluster(11)
	c.Map.FindGroup(0).State = topology.GroupDraining
	gracePeriod, reported := c.Config.Timing.GracePeriod, rooms{5: 500, 10: 1500}
	require.Nil(t, c.planAfter(gracePeriod*2/3, 0, reported))
	c.electLeader()
	require.Nil(t, c.planAfter(time.Second, 0, nil))
	require.NotNil(t, c.planAfter(gracePeriod*2/3, 0, reported))
}

func TestEvacuationSelectsByTheFullestServer(t *testing.T) {
	for expected, roomBytes := range map[topology.GroupID][2]int64{5: {1000, 999}, 10: {-1, 999}} {
		c := newPlannedCluster(5, 11)
		c.Map.FindGroup(0).State, c.sizes[1] = topology.GroupDraining, 1000
		c.spaces[5], c.spaces[10] = Space{RoomBytes: roomBytes[0], WritableBytes: 5000}, Space{RoomBytes: roomBytes[1], WritableBytes: 5000}
		assert.Equal(t, listGroups(expected), c.advanceClock(time.Second)[0].Groups)
	}
}

func TestNewPlacementAvoidsGroupWithOneNearlyFullDisk(t *testing.T) {
	c := newPlannedCluster(5, 7)
	// g02 is the only group of its zone.
	c.spaces[2], c.spaces[5] = Space{RoomBytes: -1}, Space{RoomBytes: -1}
	require.Equal(t, &commands.PlacementChange{Groups: []topology.GroupID{0, 6, 2, 3, 4}}, c.advanceClock(time.Hour)[0])
}
