package consensus

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

func TestShutDownWaitsForTheUsersOfTheDatabase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, startTime := newLifetime(topology.ServerID{}), time.Now()
		go func() { _ = member.useDatabase(func() error { time.Sleep(time.Minute); return nil }) }()
		synctest.Wait()
		require.NoError(t, member.shutDown(errClosed, func() error { return nil }))
		require.Equal(t, time.Minute, time.Since(startTime))
		require.ErrorIs(t, member.useDatabase(func() error { return nil }), errcode.ErrUnavailable)
		require.ErrorIs(t, context.Cause(member.ctx), errClosed)
	})
}

func TestVoterIsSlowOnlyIfMostOthersReportIt(t *testing.T) {
	table, voters := newPeerTable(), []quorum.MemberID{1, 2, 3, 4, 5}
	var progress []Progress
	recordReport := func(member quorum.MemberID, slowPeers ...quorum.MemberID) {
		table.states[member] = new(peerState)
		table.recordReport(table.states[member], &peerReport{Member: member, IsGateOpen: true, SlowPeers: slowPeers}, time.Duration(member), voters)
	}
	for _, member := range voters[1:] {
		recordReport(member)
		progress = append(progress, Progress{Member: member, IsResponsive: true})
	}
	recordReport(3, 2)
	recordReport(4, 2)
	require.EqualValues(t, 2, table.selectSuccessor(slices.Clone(progress), voters))
	recordReport(5, 2)
	require.Contains(t, table.slowSince, quorum.MemberID(2))
	require.EqualValues(t, 3, table.selectSuccessor(slices.Clone(progress), voters))
}
