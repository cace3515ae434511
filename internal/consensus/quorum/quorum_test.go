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

func TestReadQuorumTakesTheNewestAnswerOfAMajority(t *testing.T) {
	voters := newVoters(10, 1)
	var answers ReadQuorum[uint64]
	addAnswer := func(member MemberID, appliedIndex uint64, voters []MemberID) (uint64, bool) {
		value, agreeingVoters := answers.Add(member.GetServer(), Stamp{Member: member, AppliedIndex: appliedIndex, Voters: voters}, appliedIndex, 10)
		return value, agreeingVoters != nil
	}
	for index, appliedIndex := range []uint64{4, 9, 4, 9, 6} {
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
	_, agreeingVoters := answers.Add(voters[7].GetServer(), Stamp{Member: voters[6], Voters: voters}, 0, 10)
	require.Nil(t, agreeingVoters, "stamp of another server")
	answer, isAccepted := addAnswer(voters[6], 1, voters)
	require.True(t, isAccepted)
	require.Equal(t, uint64(9), answer)
}

// A write is on voters 0 to 5. For every liar, claimed index and set of answers, a result must be the new value, and
// any seven answers must decide.
func TestOneLiarCannotDecideARead(t *testing.T) {
	const oldIndex, newIndex = 10, 20
	voters := newVoters(10, 1)
	for liar := range voters {
		for _, claimedIndex := range []uint64{0, oldIndex, 15, newIndex, 99} {
			for answered := range 1 << len(voters) {
				var answers ReadQuorum[string]
				answerCount, isDecided := 0, false
				for index, voter := range slices.Backward(voters) {
					stamp, value := Stamp{Member: voter, AppliedIndex: oldIndex, Voters: voters}, "old"
					if answered>>index&1 == 0 {
						continue
					} else if index == liar {
						stamp.AppliedIndex = claimedIndex
					} else if index < 6 {
						stamp.AppliedIndex, value = newIndex, "new"
					}
					answerCount++
					if result, agreeingVoters := answers.Add(voter.GetServer(), stamp, value, 10); agreeingVoters != nil {
						require.Equal(t, "new", result, "liar %d claims %d; answers %b", liar, claimedIndex, answered)
						isDecided = true
					}
				}
				if answerCount >= 7 && !isDecided {
					t.Fatalf("liar %d claims %d; the answers %b decide nothing", liar, claimedIndex, answered)
				}
			}
		}
	}
}

func TestJointMembershipNeedsBothMajorities(t *testing.T) {
	outgoing := newVoters(10, 1)
	membership := Membership{OutgoingVoters: outgoing, Voters: append(slices.Clone(outgoing[1:]), newVoters(1, 2)...)}
	require.False(t, membership.HasQuorum(outgoing[:6]))
	require.False(t, membership.HasQuorum(membership.Voters[4:]))
	require.True(t, membership.HasQuorum(outgoing[1:7]))
}
