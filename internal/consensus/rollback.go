package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/raftadapter"
	"github.com/tinmoor/coset/internal/consensus/storage"
)

// rollbackDetector finds out that a leader counts on entries which this member's log does not hold.
type rollbackDetector struct {
	// acknowledged holds the newest term with a heartbeat and the highest commit index in that term's heartbeats.
	// A leader sends no commit index above what this member has acknowledged to it.
	acknowledged quorum.LogPosition
	// term is that of such a leader, or zero.
	term uint64
}

func (n *node) isRolledBackLocked() bool { return n.rollback.term != 0 && n.rollback.term >= n.term }

func (n *node) admitLeaderMessageLocked(message *raftpb.Message) bool {
	if message.GetTerm() < n.term {
		return true // Raft answers with its own term.
	}
	n.leaderContactTime = time.Now()
	if message.GetTerm() > n.rollback.term && n.rollback.revealsLostEntries(message, n.log, n.restoredIndex) {
		n.logger.Warn("the catalog log lacks acknowledged entries; the member must rejoin", "member", n.identity.Member, "last_index",
			n.log.Last.Index)
		n.rollback.term = message.GetTerm()
	}
	if message.GetType() == raftpb.MsgHeartbeat && n.log.Last.Term != message.GetTerm() {
		// A rolled-back log can hold other entries at the committed indexes, unless it ends with an entry of this leader.
		// MsgApp carries the commit index too, and Raft compares the logs for it.
		raftadapter.DropCommitIndex(message)
	}
	return message.GetTerm() > n.rollback.term
}

// revealsLostEntries reports whether the leader's message relies on entries that this member acknowledged and
// no longer has, or contradicts an entry that it has applied. The library would panic on such a heartbeat, and its
// leader never lowers a follower's match index.
func (d *rollbackDetector) revealsLostEntries(message *raftpb.Message, log *storage.Log, restoredIndex uint64) bool {
	acknowledged := &d.acknowledged
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		*acknowledged = quorum.SelectLater(*acknowledged, quorum.LogPosition{Term: message.GetTerm(), Index: message.GetCommit()})
		return message.GetCommit() > log.Last.Index
	case raftpb.MsgApp:
		isAcknowledged := message.GetTerm() == acknowledged.Term && message.GetIndex() <= acknowledged.Index
		if !isAcknowledged && message.GetIndex() > log.Applied.Position.Index || message.GetIndex() <= restoredIndex {
			return false
		}
		term, err := log.Term(message.GetIndex())
		return err == nil && term != message.GetLogTerm()
	}
	return false
}
