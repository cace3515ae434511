package consensus

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// rejoinPauseFactor is the pause after a failed rejoin, in election timeouts. A replacement of the voter can begin meanwhile.
const rejoinPauseFactor = 10

// ChangeVoters removes the voters on the servers in removed, and adds new ones on those in added. A server in both
// rejoins under a new ID. The new members catch up as learners, and then one joint consensus makes the whole change.
// Only the leader accepts the call. After an error the change may still complete, and its learners stay for another call,
// which may be on another leader. A change that succeeds removes the learners that it did not need.
// The error is a *JoinError if servers of added are its cause.
func (h *Host) ChangeVoters(ctx context.Context, removed, added []topology.ServerID) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	defer n.registerChange(removed)()
	if err := n.changeVoters(ctx, removed, added); err != nil {
		return err
	}
	n.membershipLock.Lock()
	defer n.membershipLock.Unlock()
	membership := n.getStatus().Membership
	unused := slices.DeleteFunc(slices.Clone(membership.Learners), func(learner quorum.MemberID) bool {
		return slices.Contains(quorum.ListServers(membership.Voters), learner.GetServer())
	})
	_ = n.removeLearners(ctx, unused) // After an error, removeAbandonedLearners removes them.
	return nil
}

// registerChange keeps the voters on the servers in removed from starting a rejoin, until finish is called.
func (n *node) registerChange(removed []topology.ServerID) (finish func()) {
	addCount := func(difference int) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		for _, server := range removed {
			n.changeCounts[server] += difference
		}
	}
	addCount(1)
	return func() { addCount(-1) }
}

// changeVoters may run concurrently with itself. It holds membershipLock only to commit entries, and never while it waits for a
// new member, so that no server can delay the join of another.
func (n *node) changeVoters(ctx context.Context, removed, added []topology.ServerID) error {
	if _, err := n.planRemovals(ctx, removed, added); err != nil || len(removed)+len(added) == 0 {
		return err
	}
	learners, err := n.prepareLearners(ctx, added)
	if err != nil {
		return err
	}
	n.membershipLock.Lock()
	defer n.membershipLock.Unlock()
	changes, err := n.planRemovals(ctx, removed, added)
	if err != nil {
		return err
	}
	previous := n.getStatus().Membership
	for _, learner := range learners {
		if !slices.Contains(previous.Learners, learner) {
			return errcode.New(errcode.Unavailable, "catalog member %s is no longer a learner", learner)
		}
		changes = append(changes, newChange(raftpb.ConfChangeAddNode, learner))
	}
	// A proposed change takes effect even if the caller cancels, so its remaining steps run too.
	ctx = context.WithoutCancel(ctx)
	isChanged := func(m quorum.Membership) bool { return m.Index > previous.Index && !m.IsJoint() }
	if err := n.changeMembership(ctx, isChanged, changes...); err != nil {
		return err
	}
	n.logger.Info("catalog voters changed", "removed", removed, "added", learners)
	// runLineageMonitor tries again after an error. A cold start must hear of the new voters, even from servers without a map.
	if n.extendLineage(ctx) == nil && !slices.Equal(removed, added) {
		go n.takeCensus(lineage.CountQuorum)
	}
	return nil
}

// planRemovals checks a change against the present membership, and returns the removals of its voters.
func (n *node) planRemovals(ctx context.Context, removed, added []topology.ServerID) (changes []*raftpb.ConfChangeSingle, err error) {
	membership, err := n.settleMembership(ctx)
	if err != nil {
		return nil, err
	}
	// The signers of one change may leave in the next.
	if !slices.Equal(removed, added) {
		if err := n.extendLineage(ctx); err != nil {
			return nil, err
		}
	}
	nextVoters := slices.Clone(added)
	for _, voter := range membership.Voters {
		switch server := voter.GetServer(); {
		case slices.Contains(removed, server):
			changes = append(changes, newChange(raftpb.ConfChangeRemoveNode, voter))
		case slices.Contains(added, server):
			return nil, errcode.New(errcode.Precondition, "%s is a catalog voter already", server)
		default:
			nextVoters = append(nextVoters, server)
		}
	}
	if len(changes) != len(removed) {
		return nil, errcode.New(errcode.Precondition, "cannot remove %v: the catalog voters are %v", removed, membership.Voters)
	}
	if !n.options.allowsUnsafeVoterChanges && !quorum.IsSafeVoterChange(quorum.ListServers(membership.Voters), nextVoters) {
		return nil, errcode.New(errcode.Precondition, "the catalog voters %v would not survive the loss of a group plus 2 servers", nextVoters)
	}
	return changes, nil
}

// settleMembership confirms the leadership, waits until no change of the membership is incomplete, and returns the result.
func (n *node) settleMembership(ctx context.Context) (membership quorum.Membership, err error) {
	if err := n.withLock(n.checkLeaderLocked); err != nil {
		return membership, err
	}
	if err := n.waitForReadIndex(ctx); err != nil {
		return membership, err
	}
	err = n.waitUntil(ctx, func() (bool, error) {
		membership = n.log.Applied.Membership
		return !membership.IsJoint() && n.conflicts.MembershipIndex <= n.log.Applied.Position.Index, n.checkLeaderLocked()
	})
	return membership, err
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
// The caller holds membershipLock. It waits even after ctx is cancelled, so that the next holder sees the result.
func (n *node) changeMembership(ctx context.Context, isDone func(quorum.Membership) bool, changes ...*raftpb.ConfChangeSingle) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), joinTimeoutFactor*n.getElectionTimeout())
	defer cancel()
	err := n.withLock(func() error {
		// A learner that an unapplied entry removes or promotes must not be changed again.
		if n.conflicts.MembershipIndex > n.log.Applied.Position.Index {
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
		if isDone(n.log.Applied.Membership) {
			return true, nil
		}
		return false, n.checkLeaderLocked()
	})
}

// repairMembership runs periodically on the leader. It removes abandoned learners, and makes each silent voter rejoin
// whose server reports that its state is gone or rolled back.
func (n *node) repairMembership() {
	if err := n.removeAbandonedLearners(); err != nil {
		n.logger.Warn("cannot remove a catalog learner yet", "error", err)
	}
	status := n.getStatus()
	var silentServers []topology.ServerID
	for _, progress := range status.Progress {
		if !progress.IsResponsive && slices.Contains(status.Membership.Voters, progress.Member) {
			silentServers = append(silentServers, progress.Member.GetServer())
		}
	}
	n.probeServers(silentServers, new(probeRequest), func(server topology.ServerID, answer *gate.MemberState) bool {
		if answer.IsRolledBack || !slices.Contains(status.Membership.Voters, answer.Member) {
			n.startRejoin(server, status.Membership)
		}
		return true
	})
}

// startRejoin gives the voter on server a new member in the background, unless another change removes that voter.
// probed is the membership in which the server was found to have lost its state.
func (n *node) startRejoin(server topology.ServerID, probed quorum.Membership) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.changeCounts[server] > 0 || !slices.Equal(n.log.Applied.Membership.Voters, probed.Voters) {
		return
	}
	n.changeCounts[server]++
	n.spawnLocked(func() error {
		servers := []topology.ServerID{server}
		if err := n.changeVoters(n.ctx, servers, servers); err != nil {
			n.logger.Warn("a catalog voter cannot rejoin yet", "server", server, "error", err)
			_ = wait.Sleep(n.ctx, rejoinPauseFactor*n.getElectionTimeout())
		}
		return n.withLock(func() error {
			n.changeCounts[server]--
			return nil
		})
	})
}
