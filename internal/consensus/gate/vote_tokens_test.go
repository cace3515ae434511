package gate

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/topology"
)

func TestRestartVoidsTheVoteTokenOfACandidate(t *testing.T) {
	const voterID = 2
	voter, candidate, restarted := NewVoteTokens(), NewVoteTokens(), topology.ServerID{Slot: 3}
	requestVote := func() *raftpb.Message {
		candidate.RecordPreVoteResponse(voter.AddToken(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: new(uint64(voterID))}))
		return candidate.AddToken(&raftpb.Message{Type: raftpb.MsgVote.Enum(), To: new(uint64(voterID))})
	}
	earlier := requestVote()
	voter.RecordRestart(restarted, 1)
	later := requestVote()
	voter.RecordRestart(restarted, 1)
	require.False(t, voter.AdmitsRequest(earlier))
	require.True(t, voter.AdmitsRequest(later))
}
