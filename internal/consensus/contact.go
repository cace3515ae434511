package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/raftadapter"
)

// WaitForVoters returns nil once isSufficient accepts the voters that have answered no message sent since startTime. The caller's
// proposal from startTime must have been applied. It fails unless this member leads. isSufficient must not call the Host.
func (h *Host) WaitForVoters(ctx context.Context, startTime time.Time, isSufficient func(_ quorum.Membership, silent []quorum.MemberID) bool) error {
	n, err := h.getNode()
	var appliedIndex uint64
	for err == nil {
		var nextMessage <-chan struct{}
		var heartbeats []*raftpb.Message
		var isDone bool
		err = n.withLock(func() error {
			appliedIndex = cmp.Or(appliedIndex, n.log.Applied.Position.Index)
			silent := n.listSilentVotersLocked(startTime, appliedIndex)
			if isDone = isSufficient(n.log.Applied.Membership, silent); isDone {
				return nil
			}
			if len(silent) > 0 {
				heartbeats = n.makeHeartbeatsLocked(startTime)
				nextMessage = n.contacts.watchMember(slices.MinFunc(silent, func(a, b quorum.MemberID) int {
					return cmp.Compare(n.contacts.getSilence(a), n.contacts.getSilence(b))
				}))
			}
			return n.checkLeaderLocked()
		})
		if isDone || err != nil {
			break
		}
		n.sendMessages(heartbeats)
		select {
		case <-nextMessage:
		case <-time.After(n.options.TickInterval):
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// listSilentVotersLocked returns the voters that have neither acknowledged the entry at index nor echoed a heartbeat sent since
// startTime. The arrival time of a message proves nothing, because it may have been in transit when a partition began.
func (n *node) listSilentVotersLocked(startTime time.Time, index uint64) []quorum.MemberID {
	membership := n.log.Applied.Membership
	silent := slices.DeleteFunc(membership.ListMembers(), func(member quorum.MemberID) bool {
		return member == n.identity.Member || !membership.HasVoter(member) || !n.contacts.last[member].echoedTime.Before(startTime)
	})
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		silent = slices.DeleteFunc(silent, func(member quorum.MemberID) bool { return uint64(member) == id && progress.Match >= index })
	})
	return silent
}

// makeHeartbeatsLocked returns a heartbeat with a timestamp for each other member, unless it has done so since startTime and within
// the last tick. A voter whose disk is slow answers it before it acknowledges the entry.
func (n *node) makeHeartbeatsLocked(startTime time.Time) (heartbeats []*raftpb.Message) {
	if lastTime := n.contacts.extraHeartbeatTime; !n.isLeader || !lastTime.Before(startTime) && time.Since(lastTime) < n.options.TickInterval {
		return nil
	}
	n.contacts.extraHeartbeatTime = time.Now()
	timestamp := n.contacts.extraHeartbeatTime.Sub(n.contacts.creationTime)
	for _, member := range n.log.Applied.Membership.ListMembers() {
		if member != n.identity.Member {
			heartbeats = append(heartbeats, raftadapter.NewTimedHeartbeat(uint64(n.identity.Member), uint64(member), n.term, timestamp))
		}
	}
	return heartbeats
}

// consumeTimestampLocked removes and records the timestamp that message echoes.
func (n *node) consumeTimestampLocked(message *raftpb.Message) {
	timestamp, isFound := raftadapter.TakeTimestamp(message)
	if !isFound {
		return
	}
	sender, sendTime := quorum.MemberID(message.GetFrom()), n.contacts.creationTime.Add(timestamp)
	// A response of another term may echo a timestamp from before a restart.
	if last := n.contacts.last[sender]; n.isLeader && message.GetTerm() == n.term && sendTime.After(last.echoedTime) {
		last.echoedTime = sendTime
		n.contacts.last[sender] = last
	}
}
