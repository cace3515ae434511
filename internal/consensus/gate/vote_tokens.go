package gate

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/raftadapter"
	"github.com/tinmoor/coset/internal/topology"
)

// VoteTokens keeps a term from having two leaders after a rollback.
//
// A member draws a new token whenever it learns of a restart, and votes only for a candidate that knew the token when
// its candidacy began. So no candidate counts both a vote that a rolled-back member has forgotten, and the vote of a
// member that answered the gate without knowing the candidate's term.
type VoteTokens struct {
	// Own is this member's token, and Peers holds the last known token of each other member.
	Own   uint64
	Peers map[quorum.MemberID]uint64
	// bootIDs holds the last restart that each member has announced.
	bootIDs map[topology.ServerID]uint64
}

// NewVoteTokens draws the first token.
func NewVoteTokens() VoteTokens {
	return VoteTokens{Own: rand.Uint64(), Peers: map[quorum.MemberID]uint64{}, bootIDs: map[topology.ServerID]uint64{}}
}

// RecordRestart draws a new token, unless this run of server is known.
func (t *VoteTokens) RecordRestart(server topology.ServerID, bootID uint64) {
	if t.bootIDs[server] != bootID {
		t.bootIDs[server], t.Own = bootID, rand.Uint64()
	}
}

// AddToken stores a token in the messages that need one.
func (t *VoteTokens) AddToken(message *raftpb.Message) *raftpb.Message {
	switch message.GetType() {
	case raftpb.MsgPreVoteResp:
		raftadapter.SetVoteToken(message, t.Own)
	case raftpb.MsgVote:
		raftadapter.SetVoteToken(message, t.Peers[quorum.MemberID(message.GetTo())])
	}
	return message
}

// RecordPreVoteResponse keeps the token of its sender.
func (t *VoteTokens) RecordPreVoteResponse(message *raftpb.Message) {
	t.Peers[quorum.MemberID(message.GetFrom())] = raftadapter.GetVoteToken(message)
}

// AdmitsRequest reports whether a request is for a pre-vote, or has the current token.
func (t *VoteTokens) AdmitsRequest(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgPreVote || raftadapter.GetVoteToken(message) == t.Own
}
