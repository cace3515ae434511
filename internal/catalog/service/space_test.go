package service

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/topology"
)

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
