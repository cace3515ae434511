package service

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
	"github.com/tinmoor/coset/internal/topology"
)

// planAfterTargetFills returns the next evacuation once g05 is full with movedBytes of the 1000 bytes of g00.
func (c *plannedCluster) planAfterTargetFills(movedBytes int64, spareBytes map[topology.GroupID]int64) *commands.PlacementChange {
	c.Map.Placements = []topology.Placement{{ID: 1, Successor: 2, Groups: []topology.GroupID{0, 1, 2, 3, 4}}, {ID: 2, Groups: []topology.GroupID{5, 1, 2, 3, 4}}}
	c.setFullCount(5, 2)
	c.health.updateSpace(c.Map, map[topology.PlacementID]int64{1: 1000 - movedBytes, 2: movedBytes}, spareBytes, spareBytes, time.Hour)
	return newPlacementPlanner(&c.Summary, c.health, time.Hour).planEvacuation(c.Config.Timing.GracePeriod)
}

// setSourceMissingCount sets the result of g00's survey of placement 1.
func (c *plannedCluster) setSourceMissingCount(missingCount int) {
	source := c.health[0]
	source.surveys = map[topology.PlacementID]catalog.PlacementSurvey{1: {MaxMissingCount: missingCount}}
	c.health[0] = source
}

func TestMoveReturnsToFullSourceThatHasItsShares(t *testing.T) {
	c, groups := newPlannedCluster(5, 6), []topology.GroupID{0, 1, 2, 3, 4}
	c.setFullCount(0, 2)
	planChange := func(movedBytes int64, missingCount int) *commands.PlacementChange {
		c.setSourceMissingCount(missingCount)
		c.planAfterTargetFills(movedBytes, map[topology.GroupID]int64{0: -1, 5: -1})
		return planPlacementChange(&c.Summary, c.health, time.Hour)
	}
	assert.Equal(t, &commands.PlacementChange{Replaces: 2, Groups: groups}, planChange(0, 0))
	assert.Equal(t, &commands.PlacementChange{Replaces: 1, Groups: groups, FormerSuccessor: 2}, planChange(200, 0))
	assert.Nil(t, planChange(0, 2))
	assert.Nil(t, planChange(200, 2))
	c.Map.FindGroup(0).State = topology.GroupDraining
	assert.Nil(t, planChange(0, 0))
	c.Map.FindGroup(0).State = topology.GroupActive
	c.setUpCount(0, 13)
	assert.Nil(t, planChange(0, 0))
}

func TestMoveInTwoZonesKeepsItsFasterTarget(t *testing.T) {
	c := newPlannedCluster(5, 11)
	c.setUpCount(0, 0)
	c.setUpCount(1, 0)
	c.Map.Placements = []topology.Placement{{ID: 1, Successor: 2, Groups: []topology.GroupID{0, 1, 2, 3, 4}}, {ID: 2, Groups: []topology.GroupID{5, 6, 2, 3, 4}}}
	planChange := func(spareBytes int64) *commands.PlacementChange {
		c.now += time.Hour
		c.health.updateSpace(c.Map, map[topology.PlacementID]int64{1: 1000}, map[topology.GroupID]int64{5: spareBytes, 10: 1500}, nil, c.now)
		return newPlacementPlanner(&c.Summary, c.health, c.now).planEvacuation(c.Config.Timing.GracePeriod)
	}
	require.Nil(t, planChange(1500))
	require.Nil(t, planChange(700), "g05 has rebuilt 800 bytes, whose segments wait for g06")
	require.Equal(t, &commands.PlacementChange{Replaces: 2, Groups: []topology.GroupID{10, 6, 2, 3, 4}}, planChange(-1))
}

// g05 is full of rebuilt shares whose segments cannot move.
func TestBlockedMoveKeepsItsTarget(t *testing.T) {
	c := newPlannedCluster(5, 11)
	c.Map.FindGroup(0).State = topology.GroupDraining
	planSplit := func(zone1Group topology.GroupID, spareBytes map[topology.GroupID]int64) *commands.PlacementChange {
		c.planAfterTargetFills(0, spareBytes)
		c.Map.Placements[1].Groups[1] = zone1Group
		return newPlacementPlanner(&c.Summary, c.health, time.Hour).planSplit()
	}
	assert.Nil(t, planSplit(6, map[topology.GroupID]int64{5: -1, 10: 800, 6: -1, 1: -1}), "zone 1 has no room")
	assert.NotNil(t, planSplit(6, map[topology.GroupID]int64{5: -1, 10: 800, 6: -1}))
	spareBytes := map[topology.GroupID]int64{5: -1, 10: 800}
	c.setUpCount(2, 13)
	assert.Nil(t, planSplit(1, spareBytes), "the successor misses the write rule")
	c.planAfterTargetFills(200, spareBytes)
	assert.Nil(t, newPlacementPlanner(&c.Summary, c.health, time.Hour).planSplit(), "new writes to the successor are no progress")
	c.setUpCount(0, 0)
	assert.NotNil(t, planSplit(1, spareBytes), "the rebuild of a lost group does not need the write rule")
}

func TestKnownBugMoveOverfillsTheFullestServerOfItsTarget(t *testing.T) {
	c := newPlannedCluster(5, 11)
	c.Map.FindGroup(0).State = topology.GroupDraining
	c.Map.Placements = []topology.Placement{{ID: 1, Successor: 2, Groups: []topology.GroupID{0, 1, 2, 3, 4}}, {ID: 2, Groups: []topology.GroupID{5, 1, 2, 3, 4}}}
	c.setFullCount(5, 1)
	c.health.updateSpace(c.Map, map[topology.PlacementID]int64{1: 200, 2: 800},
		map[topology.GroupID]int64{5: 800, 10: 800}, map[topology.GroupID]int64{5: -1, 10: 800}, time.Hour)
	change := planPlacementChange(&c.Summary, c.health, time.Hour)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NotNil(t, change) })
}

// The remaining 800 bytes fit on g10, and not on g00.
func TestKnownBugMoveReturnsToWipedSourceWithoutRoom(t *testing.T) {
	c := newPlannedCluster(5, 11)
	c.setSourceMissingCount(15)
	c.planAfterTargetFills(200, map[topology.GroupID]int64{0: 300, 5: -1, 10: 900})
	change := planPlacementChange(&c.Summary, c.health, time.Hour)
	require.NotNil(t, change)
	require.NotZero(t, change.Replaces)
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.EqualValues(t, 10, change.Groups[0]) })
}

func TestMoveReturnsToSourceWithRoomForTheMovedSegments(t *testing.T) {
	c := newPlannedCluster(5, 6)
	expected := &commands.PlacementChange{Replaces: 2, Groups: []topology.GroupID{0, 1, 2, 3, 4}}
	require.Nil(t, c.planAfterTargetFills(200, map[topology.GroupID]int64{0: 199, 5: -1}))
	require.Equal(t, expected, c.planAfterTargetFills(200, map[topology.GroupID]int64{0: 200, 5: -1}))
	require.Equal(t, expected, c.planAfterTargetFills(0, map[topology.GroupID]int64{0: -1, 5: -1}))
}

func TestRebuildSplitsPlacementThatFitsOnNoSingleGroup(t *testing.T) {
	c, groups := newPlannedCluster(5, 11), []topology.GroupID{10, 1, 2, 3, 4}
	c.setUpCount(0, 0)
	require.Equal(t, &commands.PlacementChange{Replaces: 2, Groups: groups}, c.planAfterTargetFills(800, map[topology.GroupID]int64{5: -1, 10: 1000}))
	planSplit := func(movedBytes, targetSpareBytes, otherSpareBytes int64) *commands.PlacementChange {
		require.Nil(t, c.planAfterTargetFills(movedBytes, map[topology.GroupID]int64{5: targetSpareBytes, 10: otherSpareBytes}))
		return newPlacementPlanner(&c.Summary, c.health, time.Hour).planSplit()
	}
	require.Equal(t, &commands.PlacementChange{Replaces: 1, Groups: groups, FormerSuccessor: 2}, planSplit(800, -1, 800))
	require.Nil(t, planSplit(800, -1, -1))
	require.Equal(t, &commands.PlacementChange{Replaces: 2, Groups: groups}, planSplit(0, -1, 800))
	require.Nil(t, planSplit(0, 800, 800), "no group has room for the first share")
}

func TestMovePrefersGroupWithRoomToWipedSource(t *testing.T) {
	for missingCount, expected := range map[int]topology.GroupID{0: 0, 15: 10} {
		c := newPlannedCluster(5, 11)
		c.setSourceMissingCount(missingCount)
		require.Equal(t, expected, c.planAfterTargetFills(200, map[topology.GroupID]int64{0: 300, 5: -1, 10: 1000}).Groups[0])
	}
}

func TestNewPlacementAvoidsGroupWithOneNearlyFullDisk(t *testing.T) {
	c := newPlannedCluster(5, 7)
	// g02 is the only group of its zone.
	c.health.updateSpace(c.Map, nil, nil, map[topology.GroupID]int64{2: -1, 5: -1}, time.Hour)
	require.Equal(t, &commands.PlacementChange{Groups: []topology.GroupID{0, 6, 2, 3, 4}}, planPlacementChange(&c.Summary, c.health, time.Hour))
}

func TestSpareBytesSurviveAChangeOfCoordinator(t *testing.T) {
	leader := &controller{reports: map[topology.GroupID]*receivedReport{}}
	reportMembers := func(slot uint8, member catalog.MemberReport) int64 {
		report := &catalog.GroupReport{Members: slices.Repeat([]catalog.MemberReport{member}, 15)}
		require.True(t, leader.acceptReport(topology.ServerID{Slot: slot}, report))
		return leader.reports[0].GetSpareBytes()
	}
	require.EqualValues(t, 100, reportMembers(0, catalog.MemberReport{Up: true, DiskID: 1, SpareBytes: 100}))
	require.EqualValues(t, 100, reportMembers(1, catalog.MemberReport{Up: true}))
	require.Zero(t, reportMembers(1, catalog.MemberReport{Up: true, DiskID: 1}), "an earlier release reports no SpareBytes")
}
