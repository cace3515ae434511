package service

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/clustertest/knownbug"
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

func TestKnownBugRebuildDoesNotSplitAPlacement(t *testing.T) {
	c := newPlannedCluster(5, 11)
	c.setUpCount(0, 0)
	require.NotNil(t, c.planAfterTargetFills(800, map[topology.GroupID]int64{5: -1, 10: 1000}))
	change := c.planAfterTargetFills(800, map[topology.GroupID]int64{5: -1, 10: 800})
	knownbug.ExpectFailure(t, func(t assert.TestingT) { assert.NotNil(t, change, "g10 has room for the remaining 200 bytes") })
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
