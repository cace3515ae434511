package consensus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/quorum"
)

// WaitForVoters returns nil once isSufficient accepts the voters that have sent no Raft message since startTime. It fails
// unless this member leads. isSufficient must not call the Host.
func (h *Host) WaitForVoters(ctx context.Context, startTime time.Time, isSufficient func(_ quorum.Membership, silent []quorum.MemberID) bool) error {
	n, err := h.getNode()
	for err == nil {
		var nextMessage <-chan struct{}
		var isDone bool
		err = n.withLock(func() error {
			membership := n.log.Applied.Membership
			silent := slices.DeleteFunc(membership.ListMembers(), func(member quorum.MemberID) bool {
				return member == n.identity.Member || !membership.HasVoter(member) || !n.contacts.last[member].time.Before(startTime)
			})
			if isDone = isSufficient(membership, silent); isDone {
				return nil
			}
			if len(silent) > 0 {
				n.sendHeartbeatAfterLocked(startTime)
				nextMessage = n.contacts.watchMember(slices.MinFunc(silent, func(a, b quorum.MemberID) int {
					return cmp.Compare(n.contacts.getSilence(a), n.contacts.getSilence(b))
				}))
			}
			return n.checkLeaderLocked()
		})
		if isDone || err != nil {
			break
		}
		select {
		case <-nextMessage:
		case <-time.After(n.options.TickInterval):
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// sendHeartbeatAfterLocked sends an additional heartbeat unless it has done so since startTime. A voter whose disk is slow
// then answers before the next tick.
func (n *node) sendHeartbeatAfterLocked(startTime time.Time) {
	if n.isLeader && n.contacts.extraHeartbeatTime.Before(startTime) {
		n.contacts.extraHeartbeatTime = time.Now()
		n.queueHeartbeatLocked()
		n.wakeReadyLoop.notify()
	}
}

func (n *node) queueHeartbeatLocked() {
	// RawNode accepts a local message only from one of its local threads.
	_ = n.raw.Step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
}
