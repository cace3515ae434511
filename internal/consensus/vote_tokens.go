package consensus

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/raftadapter"
	"github.com/tinmoor/coset/internal/topology"
)

// voteTokens keeps a term from having two leaders after a rollback.
//
// A member draws a new token whenever it learns of a restart, and votes only for a candidate that knew the token when
// its candidacy began. So no candidate counts both a vote that a rolled-back member has forgotten, and the vote of a
// member that answered the gate without knowing the candidate's term.
type voteTokens struct {
	own   uint64
	peers map[quorum.MemberID]uint64
	// bootIDs holds the last restart that each member has announced.
	bootIDs map[topology.ServerID]uint64
}

func newVoteTokens() voteTokens {
	return voteTokens{own: rand.Uint64(), peers: map[quorum.MemberID]uint64{}, bootIDs: map[topology.ServerID]uint64{}}
}

func (t *voteTokens) recordRestart(server topology.ServerID, bootID uint64) {
	if t.bootIDs[server] != bootID {
		t.bootIDs[server], t.own = bootID, rand.Uint64()
	}
}

// addToken stores a token in the messages that need one.
func (t *voteTokens) addToken(message *raftpb.Message) *raftpb.Message {
	switch message.GetType() {
	case raftpb.MsgPreVoteResp:
		raftadapter.SetVoteToken(message, t.own)
	case raftpb.MsgVote:
		raftadapter.SetVoteToken(message, t.peers[quorum.MemberID(message.GetTo())])
	}
	return message
}

func (t *voteTokens) recordPreVoteResponse(message *raftpb.Message) {
	t.peers[quorum.MemberID(message.GetFrom())] = raftadapter.GetVoteToken(message)
}

// admitsRequest reports whether a request is for a pre-vote, or has the current token.
func (t *voteTokens) admitsRequest(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgPreVote || raftadapter.GetVoteToken(message) == t.own
}
