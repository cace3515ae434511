package consensus

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// gateState implements the restart gate. A restarted member cannot know whether its disk has been rolled back, so it
// passes three phases:
//
//  1. It ignores Raft until voters that form a quorum with it have told it their terms and log positions.
//  2. It adopts the highest term, in which it casts no vote, and takes the highest log position as its floor. It
//     accepts entries, but votes only for candidates at or past the floor, does not campaign and serves no read.
//  3. Once its own log has reached the floor, the gate is open.
type gateState struct {
	floor logPosition
	// committed is the highest position that another member has reported as applied. The floor never falls below it.
	committed logPosition
	isOpen    bool
	// membership is the newest one that this member has applied or heard of from another member.
	membership quorum.Membership
	// inviters are servers that asked this one to join. They are probed in case this member has been removed.
	inviters []topology.ServerID
	// acknowledged holds the newest term with a heartbeat and the highest commit index in that term's heartbeats.
	// A leader sends no commit index above what this member has acknowledged to it.
	acknowledged logPosition
	// rolledBackTerm is a term whose leader counts on entries that this member's log has lost, or zero.
	rolledBackTerm uint64
}

func (n *node) isRolledBackLocked() bool {
	return n.gate.rolledBackTerm != 0 && n.gate.rolledBackTerm >= n.term
}

func (n *node) checkGateLocked() error {
	if !n.gate.isOpen || n.isRolledBackLocked() {
		return errcode.New(errcode.Unavailable, "catalog member on %s is catching up after a restart", n.options.Self)
	}
	return nil
}

func (n *node) setFloorLocked(last logPosition) {
	n.gate.floor = selectLater(last, n.gate.committed)
	n.updateGateLocked()
}

func (n *node) updateGateLocked() {
	if !n.gate.isOpen && !n.log.last.isBefore(n.gate.floor) {
		n.gate.isOpen = true
		n.logger.Info("catalog restart gate opened", "member", n.identity.Member, "index", n.log.last.Index)
		n.broadcastChangeLocked()
	}
}

func (n *node) learnMembershipLocked(membership quorum.Membership) {
	if membership.Index <= n.gate.membership.Index {
		return
	}
	n.gate.membership = membership
	for member := range n.lastContact {
		if !membership.HasMember(member) {
			delete(n.lastContact, member)
		}
	}
}

// passGate runs the first phase of the gate. Answers from voters whose gates are open suffice at once. Answers from
// other restarted voters could come from old disks too, so in a cold start the member waits two election timeouts
// for the remaining voters: each further answer covers one more rolled-back disk.
func (n *node) passGate() error {
	answers := probeAnswers{}
	var coldStartTime time.Time
	isConclusive := func() bool {
		membership := n.getKnownMembership()
		return answers.hasQuorum(n.identity, membership, true) || answers.hasAllVoters(n.identity, membership)
	}
	for {
		if err := n.probeMembers(answers, isConclusive); err != nil {
			return err
		}
		if coldStartTime.IsZero() && answers.hasQuorum(n.identity, n.getKnownMembership(), false) {
			coldStartTime = time.Now().Add(2 * n.getElectionTimeout())
		}
		if isConclusive() || time.Now().After(coldStartTime) && answers.hasQuorum(n.identity, n.getKnownMembership(), false) {
			return n.enterCatchUp(answers.findNewest(n.getKnownMembership()))
		}
		if err := wait.Sleep(n.ctx, n.options.TickInterval); err != nil {
			return err
		}
	}
}

// enterCatchUp starts the second phase. The member may have voted in term before its disk was rolled back, so it
// records a vote for itself, which it never uses.
func (n *node) enterCatchUp(term uint64, floor logPosition) error {
	state := n.log.hardState
	if term > state.Term || state.Vote == 0 {
		state.Term, state.Vote = max(term, state.Term), uint64(n.identity.Member)
		if err := n.database.Set(hardStateKey, codec.Marshal(state), pebble.Sync); err != nil {
			return err
		}
	}
	return n.withLock(func() error {
		n.log.hardState, n.leaderContactTime = state, time.Now()
		n.setFloorLocked(floor)
		return n.startRaftLocked()
	})
}

// admitMessageLocked applies the gate to a message of another member. It may lower the commit index of a heartbeat.
func (n *node) admitMessageLocked(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return n.gate.isOpen || !(logPosition{message.GetLogTerm(), message.GetIndex()}).isBefore(n.gate.floor)
	case raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap:
		if message.GetTerm() < n.term {
			return true // Raft answers with its own term.
		}
		n.leaderContactTime = time.Now()
		if message.GetTerm() > n.gate.rolledBackTerm && n.revealsLostEntriesLocked(message) {
			n.logger.Warn("the catalog log has lost acknowledged entries; the member must rejoin", "member", n.identity.Member, "last_index", n.log.last.Index)
			n.gate.rolledBackTerm = message.GetTerm()
		}
		if message.GetType() == raftpb.MsgHeartbeat && n.log.last.Term != message.GetTerm() {
			// Raft commits up to a heartbeat's index without comparing logs. A rolled-back log can hold other entries
			// there, unless it ends with an entry of this leader. MsgApp carries the commit index too, and compares.
			message.Commit = nil
		}
		return message.GetTerm() > n.gate.rolledBackTerm
	}
	return true
}

// revealsLostEntriesLocked reports whether the leader's message relies on entries that this member acknowledged and
// no longer has. The library would panic on such a heartbeat, and its leader never lowers a follower's match index.
func (n *node) revealsLostEntriesLocked(message *raftpb.Message) bool {
	acknowledged := &n.gate.acknowledged
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		if position := (logPosition{message.GetTerm(), message.GetCommit()}); acknowledged.isBefore(position) {
			*acknowledged = position
		}
		return message.GetCommit() > n.log.last.Index
	case raftpb.MsgApp:
		if message.GetTerm() != acknowledged.Term || message.GetIndex() > acknowledged.Index || message.GetIndex() <= n.restoredIndex {
			return false
		}
		term, err := n.log.Term(message.GetIndex())
		return err == nil && term != message.GetLogTerm()
	}
	return false
}

func (n *node) getKnownMembership() quorum.Membership {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.gate.membership
}
