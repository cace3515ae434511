package service

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/topology"
)

// planAfterTargetFills returns the next evacuation once g05 is full with movedBytes of the 1000 bytes of g00.
func (c *plannedCluster) planAfterTargetFills(movedBytes int64, spareBytes map[topology.GroupID]int64) *state.PlacementChange {
	c.Map.Placements = []topology.Placement{{ID: 1, Successor: 2, Groups: []topology.GroupID{0, 1, 2, 3, 4}}, {ID: 2, Groups: []topology.GroupID{5, 1, 2, 3, 4}}}
	c.setFullCount(5, 2)
	c.health.updateSpace(c.Map, map[topology.PlacementID]int64{1: 1000 - movedBytes, 2: movedBytes}, spareBytes, spareBytes, time.Hour)
	return newPlacementPlanner(&c.Summary, c.health, time.Hour).planEvacuation(c.Config.Timing.GracePeriod)
}

func TestMoveReturnsToSourceWithRoomForTheMovedSegments(t *testing.T) {
	c := newPlannedCluster(5, 6)
	expected := &state.PlacementChange{Replaces: 2, Groups: []topology.GroupID{0, 1, 2, 3, 4}}
	require.Nil(t, c.planAfterTargetFills(200, map[topology.GroupID]int64{0: 199, 5: -1}))
	require.Equal(t, expected, c.planAfterTargetFills(200, map[topology.GroupID]int64{0: 200, 5: -1}))
	require.Equal(t, expected, c.planAfterTargetFills(0, map[topology.GroupID]int64{0: -1, 5: -1}))
}

func TestRebuildSplitsPlacementThatFitsOnNoSingleGroup(t *testing.T) {
	c, groups := newPlannedCluster(5, 11), []topology.GroupID{10, 1, 2, 3, 4}
	c.Config.Lineage, c.Config.CatalogFormat = topology.NewLineage(topology.InitialCatalogID, 1, c.Config.InitialVoters), topology.LatestCatalogFormat
	c.setUpCount(0, 0)
	require.Equal(t, &state.PlacementChange{Replaces: 2, Groups: groups}, c.planAfterTargetFills(800, map[topology.GroupID]int64{5: -1, 10: 1000}))
	planSplit := func(movedBytes, targetSpareBytes, otherSpareBytes int64) *state.PlacementChange {
		require.Nil(t, c.planAfterTargetFills(movedBytes, map[topology.GroupID]int64{5: targetSpareBytes, 10: otherSpareBytes}))
		return newPlacementPlanner(&c.Summary, c.health, time.Hour).planSplit()
	}
	require.Equal(t, &state.PlacementChange{Replaces: 1, Groups: groups, FormerSuccessor: 2}, planSplit(800, -1, 800))
	require.Nil(t, planSplit(800, -1, -1))
	require.Equal(t, &state.PlacementChange{Replaces: 2, Groups: groups}, planSplit(0, -1, 800))
	require.Nil(t, planSplit(0, 800, 800), "no group has room for the first share")
	c.Config.CatalogFormat = 0
	require.Nil(t, planSplit(800, -1, 800))
}

func TestMovePrefersGroupWithRoomToWipedSource(t *testing.T) {
	for missingCount, expected := range map[int]topology.GroupID{0: 0, 15: 10} {
		c := newPlannedCluster(5, 11)
		source := c.health[0]
		source.surveys = map[topology.PlacementID]catalog.PlacementSurvey{1: {MaxMissingCount: missingCount}}
		c.health[0] = source
		require.Equal(t, expected, c.planAfterTargetFills(200, map[topology.GroupID]int64{0: 300, 5: -1, 10: 1000}).Groups[0])
	}
}

func TestNewPlacementAvoidsGroupWithOneNearlyFullDisk(t *testing.T) {
	c := newPlannedCluster(5, 7)
	// g02 is the only group of its zone.
	c.health.updateSpace(c.Map, nil, nil, map[topology.GroupID]int64{2: -1, 5: -1}, time.Hour)
	require.Equal(t, &state.PlacementChange{Groups: []topology.GroupID{0, 6, 2, 3, 4}}, planPlacementChange(&c.Summary, c.health, time.Hour))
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
