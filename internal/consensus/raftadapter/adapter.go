// Package raftadapter holds every use of go.etcd.io/raft that its documentation does not promise. The contract tests
// check each one against the library, so run them first after an update. It does no I/O and takes no lock.
package raftadapter

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// timestampFlag marks the context of a heartbeat as a timestamp. Raft's own contexts count reads, and never reach this bit.
	timestampFlag = 1 << 63
	// contextSize is the length of a heartbeat's context, unless it is empty. Raft panics on a shorter one.
	contextSize = 8
	// campaignTransfer is the context with which Raft marks the vote requests of a handover.
	campaignTransfer = "CampaignTransfer"
)

// AdoptTerm makes node a follower in term and reports true, unless its own term is at least as high.
func AdoptTerm(node *raft.RawNode, term uint64) bool {
	if term <= node.BasicStatus().GetTerm() {
		return false
	}
	// RawNode accepts a response without a member only from one of its local threads.
	_ = node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
	return true
}

// QueueHeartbeats makes a leader send heartbeats without advancing its timers.
func QueueHeartbeats(node *raft.RawNode) {
	// RawNode accepts a local message only from one of its local threads.
	_ = node.Step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
}

// DropEarlierHeartbeats returns messages with only the last heartbeat for each follower. Its response confirms all reads that
// the earlier ones would have confirmed.
func DropEarlierHeartbeats(messages []*raftpb.Message) []*raftpb.Message {
	kept := make([]*raftpb.Message, 0, len(messages))
	var followers []uint64
	for _, message := range slices.Backward(messages) {
		if message.GetType() == raftpb.MsgHeartbeat {
			if slices.Contains(followers, message.GetTo()) {
				continue
			}
			followers = append(followers, message.GetTo())
		}
		kept = append(kept, message)
	}
	slices.Reverse(kept)
	return kept
}

// ProposeBatch appends all of entries or none, and sends them in one message per follower. self is the ID of node.
func ProposeBatch(node *raft.RawNode, self uint64, entries []*raftpb.Entry) error {
	return node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &self, Entries: entries})
}

// SetVoteToken stores token in a MsgPreVoteResp or a MsgVote, in a field that Raft does not use in them.
func SetVoteToken(message *raftpb.Message, token uint64) { message.RejectHint = &token }

// GetVoteToken returns the token of SetVoteToken.
func GetVoteToken(message *raftpb.Message) uint64 { return message.GetRejectHint() }

// IsHandoverVote reports whether a vote request follows a transfer of the leadership.
func IsHandoverVote(message *raftpb.Message) bool {
	return string(message.GetContext()) == campaignTransfer
}

// NewTimedHeartbeat returns a heartbeat whose response echoes timestamp, which must not be negative. It commits nothing.
func NewTimedHeartbeat(leader, follower, term uint64, timestamp time.Duration) *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), From: &leader, To: &follower, Term: &term,
		Context: binary.LittleEndian.AppendUint64(nil, timestampFlag|uint64(timestamp)),
	}
}

// TakeTimestamp removes the timestamp that a heartbeat response echoes, and returns it. Call it before Raft steps
// message, because Raft would take the timestamp for a confirmation of all pending reads.
func TakeTimestamp(message *raftpb.Message) (timestamp time.Duration, isFound bool) {
	if message.GetType() != raftpb.MsgHeartbeatResp || len(message.GetContext()) != contextSize {
		return 0, false
	}
	value := binary.LittleEndian.Uint64(message.GetContext())
	if value&timestampFlag == 0 {
		return 0, false
	}
	message.Context = nil
	return time.Duration(value &^ timestampFlag), true
}

// DropCommitIndex keeps a heartbeat from committing anything. Raft commits up to that index without comparing logs, and
// panics if the log is shorter.
func DropCommitIndex(heartbeat *raftpb.Message) { heartbeat.Commit = nil }
