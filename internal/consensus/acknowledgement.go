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
	"github.com/tinmoor/coset/internal/wait"
)

// persistencePollInterval is the pause between two checks of ListUnconfirmedVoters.
const persistencePollInterval = 5 * time.Millisecond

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
				nextMessage = n.contacts.WatchMember(slices.MinFunc(silent, func(a, b quorum.MemberID) int {
					return cmp.Compare(n.contacts.GetSilence(a), n.contacts.GetSilence(b))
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
		return member == n.identity.Member || !membership.HasVoter(member) || n.contacts.HasEchoedSince(member, startTime)
	})
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		silent = slices.DeleteFunc(silent, func(member quorum.MemberID) bool { return uint64(member) == id && progress.Match >= index })
	})
	return silent
}

// makeHeartbeatsLocked returns a heartbeat with a timestamp for each other member, unless it has done so since startTime and within
// the last tick. A voter whose disk is slow answers it before it acknowledges the entry.
func (n *node) makeHeartbeatsLocked(startTime time.Time) (heartbeats []*raftpb.Message) {
	if !n.isLeader {
		return nil
	}
	timestamp, isDue := n.contacts.StartHeartbeat(startTime, n.options.TickInterval)
	if !isDue {
		return nil
	}
	for _, member := range n.log.Applied.Membership.ListMembers() {
		if member != n.identity.Member {
			heartbeats = append(heartbeats, raftadapter.NewTimedHeartbeat(uint64(n.identity.Member), uint64(member), n.term, timestamp))
		}
	}
	return heartbeats
}

// consumeTimestampLocked removes and records the timestamp that message echoes.
func (n *node) consumeTimestampLocked(message *raftpb.Message) {
	// A response of another term may echo a timestamp from before a restart.
	if timestamp, isFound := raftadapter.TakeTimestamp(message); isFound && n.isLeader && message.GetTerm() == n.term {
		n.contacts.RecordEcho(quorum.MemberID(message.GetFrom()), timestamp)
	}
}

// ListUnconfirmedVoters proposes command, which must change nothing, and returns the voters that have not stored it after timeout.
// A voter whose disk blocks still answers heartbeats. The call does not wait for the voters that are already unresponsive.
func (h *Host) ListUnconfirmedVoters(ctx context.Context, command []byte, timeout time.Duration) (unconfirmed []quorum.MemberID, err error) {
	n, err := h.getNode()
	if err != nil {
		return nil, err
	}
	probeContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	index := n.getStatus().AppliedIndex + 1
	if _, err := h.Propose(probeContext, command); err == nil {
		index = n.getStatus().AppliedIndex
	}
	for isPending := true; isPending && err == nil; {
		err = n.withLock(func() error {
			membership := n.log.Applied.Membership
			unconfirmed = slices.DeleteFunc(membership.ListMembers(), func(member quorum.MemberID) bool {
				progress, _ := n.getProgressLocked(member)
				return !membership.HasVoter(member) || progress.Match >= index
			})
			isPending = slices.Contains(unconfirmed, n.identity.Member) || slices.ContainsFunc(n.listProgressLocked(), func(progress Progress) bool {
				return progress.IsResponsive && slices.Contains(unconfirmed, progress.Member)
			})
			return n.checkLeaderLocked()
		})
		if isPending = isPending && probeContext.Err() == nil; isPending {
			_ = wait.Sleep(probeContext, persistencePollInterval) // One more poll follows the timeout.
		}
	}
	return unconfirmed, err
}
