package quorum

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/topology"
)

func newVoters(count int, incarnation uint64) (voters []MemberID) {
	for index := range count {
		voters = append(voters, NewMemberID(topology.ServerID{Group: topology.GroupID(300 + index), Slot: 14}, incarnation))
	}
	return voters
}

func TestTallyTakesTheNewestAnswerOfAMajority(t *testing.T) {
	voters := newVoters(10, 1)
	var tally Tally[uint64]
	addAnswer := func(member MemberID, appliedIndex uint64, voters []MemberID) (uint64, bool) {
		return tally.Add(member.GetServer(), Stamp{Member: member, AppliedIndex: appliedIndex, Voters: voters}, appliedIndex, 10)
	}
	for index, appliedIndex := range []uint64{4, 9, 4, 5, 6} {
		_, isAccepted := addAnswer(voters[index], appliedIndex, voters)
		require.False(t, isAccepted)
	}
	otherVoters := append(slices.Clone(voters[:9]), newVoters(10, 2)[9])
	for name, stamp := range map[string]Stamp{
		"repeated member":  {Member: voters[0], Voters: voters},
		"other membership": {Member: voters[5], Voters: otherVoters, AppliedIndex: 99},
		"small membership": {Member: voters[5], Voters: voters[5:6], AppliedIndex: 99},
		"repeated voter":   {Member: voters[5], Voters: slices.Repeat(voters[5:6], 10), AppliedIndex: 99},
		"no voter":         {Member: otherVoters[9], Voters: voters, AppliedIndex: 99},
	} {
		_, isAccepted := addAnswer(stamp.Member, stamp.AppliedIndex, stamp.Voters)
		require.False(t, isAccepted, name)
	}
	_, isAccepted := tally.Add(voters[0].GetServer(), Stamp{Member: voters[6], Voters: voters}, 0, 10)
	require.False(t, isAccepted, "stamp of another server")
	answer, isAccepted := addAnswer(voters[6], 1, voters)
	require.True(t, isAccepted)
	require.Equal(t, uint64(9), answer)
}

func TestJointMembershipNeedsBothMajorities(t *testing.T) {
	outgoing := newVoters(10, 1)
	membership := Membership{OutgoingVoters: outgoing, Voters: append(slices.Clone(outgoing[1:]), newVoters(1, 2)...)}
	require.False(t, membership.HasQuorum(outgoing[:6]))
	require.False(t, membership.HasQuorum(membership.Voters[4:]))
	require.True(t, membership.HasQuorum(outgoing[1:7]))
}
