package consensus

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// joinTimeoutFactor is the silence, in election timeouts, after which the leader and a joining member abort the join.
	joinTimeoutFactor = 20
	// maxLearnerLag is the number of entries by which a learner may trail when it is promoted.
	maxLearnerLag = 1000
)

// ReplaceMember replaces the voter on oldServer by a new member on newServer, which may be the same server. The new
// member catches up as a learner and then takes the old one's seat by joint consensus, so the number of voters never
// changes. Only the leader accepts the call, one at a time. After an error the replacement may still complete.
func (h *Host) ReplaceMember(ctx context.Context, oldServer, newServer topology.ServerID) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	if !n.membershipLock.TryLock() {
		return errcode.New(errcode.Unavailable, "another change of the catalog membership is in progress")
	}
	defer n.membershipLock.Unlock()
	return n.replaceMember(ctx, oldServer, newServer)
}

func (n *node) replaceMember(ctx context.Context, oldServer, newServer topology.ServerID) error {
	membership, err := n.settleMembership(ctx)
	if err != nil {
		return err
	}
	servers := quorum.ListServers(membership.Voters)
	oldIndex := slices.Index(servers, oldServer)
	if oldIndex < 0 || newServer != oldServer && slices.Contains(servers, newServer) {
		return errcode.New(errcode.Precondition, "cannot replace %s by %s: the catalog voters are %v", oldServer, newServer, servers)
	}
	oldMember := membership.Voters[oldIndex]
	joinContext, cancel := context.WithTimeout(ctx, joinTimeoutFactor*n.getElectionTimeout())
	defer cancel()
	response, err := joinEndpoint.Call(joinContext, n.options.Client, newServer, &joinRequest{ClusterID: n.identity.ClusterID, Membership: membership})
	if err != nil {
		return err
	}
	newMember := response.Member
	if newMember != quorum.NewMemberID(newServer, uint64(newMember)>>24) || membership.HasMember(newMember) {
		return errcode.New(errcode.Invalid, "%s chose the invalid catalog member ID %s", newServer, newMember)
	}
	isAdded := func(m quorum.Membership) bool { return m.HasMember(newMember) }
	if err := n.changeMembership(ctx, isAdded, newChange(raftpb.ConfChangeAddLearnerNode, newMember)); err != nil {
		return err
	}
	if err := n.waitForLearner(ctx, newMember); err != nil {
		return err
	}
	isReplaced := func(m quorum.Membership) bool { return !m.HasMember(oldMember) }
	if err := n.changeMembership(ctx, isReplaced, newChange(raftpb.ConfChangeAddNode, newMember), newChange(raftpb.ConfChangeRemoveNode, oldMember)); err != nil {
		return err
	}
	n.logger.Info("catalog voter replaced", "old", oldMember, "new", newMember)
	return nil
}

// settleMembership confirms the leadership, completes a joint membership, removes the learners of abandoned
// replacements, and returns the result.
func (n *node) settleMembership(ctx context.Context) (membership quorum.Membership, err error) {
	if err := n.withLock(n.checkLeaderLocked); err != nil {
		return membership, err
	}
	if err := n.waitForReadIndex(ctx); err != nil {
		return membership, err
	}
	for {
		err := n.waitUntil(ctx, func() (bool, error) {
			membership = n.log.applied.Membership
			return !membership.IsJoint(), n.checkLeaderLocked()
		})
		if err != nil || len(membership.Learners) == 0 {
			return membership, err
		}
		learner := membership.Learners[0]
		isRemoved := func(m quorum.Membership) bool { return !slices.Contains(m.Learners, learner) }
		if err := n.changeMembership(ctx, isRemoved, newChange(raftpb.ConfChangeRemoveNode, learner)); err != nil {
			return membership, err
		}
	}
}

func (n *node) checkLeaderLocked() error {
	if !n.isLeader {
		return n.newNotLeaderError()
	}
	return nil
}

func newChange(changeType raftpb.ConfChangeType, member quorum.MemberID) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: changeType.Enum(), NodeId: new(uint64(member))}
}

// changeMembership proposes changes and waits until isDone holds. Raft uses joint consensus for more than one change.
func (n *node) changeMembership(ctx context.Context, isDone func(quorum.Membership) bool, changes ...*raftpb.ConfChangeSingle) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeoutFactor*n.getElectionTimeout())
	defer cancel()
	err := n.withLock(func() error {
		// A learner that an unapplied entry removes or promotes must not be changed again.
		if n.conflicts.membershipIndex > n.log.applied.Position.Index {
			return errcode.New(errcode.Unavailable, "an earlier change of the catalog membership is not applied yet")
		}
		if n.raw.ProposeConfChange(&raftpb.ConfChangeV2{Changes: changes}) != nil {
			return n.newNotLeaderError()
		}
		return nil
	})
	if err != nil {
		return err
	}
	n.wakeReadyLoop.notify()
	return n.waitUntil(ctx, func() (bool, error) {
		if isDone(n.log.applied.Membership) {
			return true, nil
		}
		return false, n.checkLeaderLocked()
	})
}

// waitForLearner returns once learner follows the log closely. A change of leader ends the wait, because the next
// leader removes the learner.
func (n *node) waitForLearner(ctx context.Context, learner quorum.MemberID) error {
	var term uint64
	for startTime := time.Now(); ctx.Err() == nil; {
		var isCaughtUp bool
		err := n.withLock(func() error {
			if term == 0 {
				term = n.term
			}
			if !n.isLeader || n.term != term {
				return n.newNotLeaderError()
			}
			progress, _ := n.getProgressLocked(learner)
			isCaughtUp = progress.State == tracker.StateReplicate && progress.Match+maxLearnerLag >= n.log.applied.Position.Index
			if silence := min(time.Since(n.lastContact[learner].time), time.Since(startTime)); silence > joinTimeoutFactor*n.getElectionTimeout() {
				return errcode.New(errcode.Unavailable, "catalog learner %s has been silent for %s", learner, silence.Round(time.Second))
			}
			return nil
		})
		if isCaughtUp || err != nil {
			return err
		}
		if wait.Sleep(n.ctx, n.options.TickInterval/5) != nil {
			return n.getStopError()
		}
	}
	return errcode.New(errcode.Unavailable, "wait for catalog learner %s: %w", learner, ctx.Err())
}

// repairMembership runs periodically on the leader. It removes abandoned learners, and makes each silent voter rejoin
// whose server reports that its state is gone or rolled back.
func (n *node) repairMembership() {
	status := n.getStatus()
	var silentServers []topology.ServerID
	for _, progress := range status.Progress {
		if !progress.IsResponsive && slices.Contains(status.Membership.Voters, progress.Member) {
			silentServers = append(silentServers, progress.Member.GetServer())
		}
	}
	var lostServers []topology.ServerID
	n.probeServers(silentServers, new(probeRequest), func(server topology.ServerID, answer *probeResponse) bool {
		if answer.IsRolledBack || !slices.Contains(status.Membership.Voters, answer.Member) {
			lostServers = append(lostServers, server)
		}
		return true
	})
	if len(lostServers) == 0 && len(status.Membership.Learners) == 0 {
		return
	}
	if !n.membershipLock.TryLock() {
		return
	}
	defer n.membershipLock.Unlock()
	if _, err := n.settleMembership(n.ctx); err != nil {
		return
	}
	for _, server := range lostServers {
		if err := n.replaceMember(n.ctx, server, server); err != nil {
			n.logger.Warn("catalog voter cannot rejoin yet", "server", server, "error", err)
		}
	}
}
