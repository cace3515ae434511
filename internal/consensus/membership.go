package consensus

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// joinTimeoutFactor is the silence, in election timeouts, after which the leader and a joining member abort the join.
	joinTimeoutFactor = 20
	// maxLearnerLag is the number of entries by which a learner may trail when it is promoted.
	maxLearnerLag = 1000
)

// ChangeVoters removes the voters on the servers in removed, and adds new ones on those in added. A server in both
// rejoins under a new ID. The new members catch up as learners, and then one joint consensus makes the whole change.
// Only the leader accepts the call, and runs one at a time. After an error the change may still complete.
func (h *Host) ChangeVoters(ctx context.Context, removed, added []topology.ServerID) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	for !n.membershipLock.TryLock() {
		if err := wait.Sleep(ctx, n.options.TickInterval); err != nil {
			return errcode.New(errcode.Unavailable, "another change of the catalog membership is in progress: %w", err)
		}
	}
	defer n.membershipLock.Unlock()
	return n.changeVoters(ctx, removed, added)
}

func (n *node) changeVoters(ctx context.Context, removed, added []topology.ServerID) error {
	membership, err := n.settleMembership(ctx)
	if err != nil {
		return err
	}
	// The signers of one change may leave in the next.
	if !slices.Equal(removed, added) {
		if err := n.extendLineage(ctx); err != nil {
			return err
		}
	}
	var changes []*raftpb.ConfChangeSingle
	nextVoters := slices.Clone(added)
	for _, voter := range membership.Voters {
		switch server := voter.GetServer(); {
		case slices.Contains(removed, server):
			changes = append(changes, newChange(raftpb.ConfChangeRemoveNode, voter))
		case slices.Contains(added, server):
			return errcode.New(errcode.Precondition, "%s is a catalog voter already", server)
		default:
			nextVoters = append(nextVoters, server)
		}
	}
	if len(changes) != len(removed) {
		return errcode.New(errcode.Precondition, "cannot remove %v: the catalog voters are %v", removed, membership.Voters)
	}
	if !n.options.allowsUnsafeVoterChanges && !quorum.IsSafeVoterChange(quorum.ListServers(membership.Voters), nextVoters) {
		return errcode.New(errcode.Precondition, "the catalog voters %v would not survive the loss of a group plus 2 servers", nextVoters)
	}
	learners, err := n.addLearners(ctx, membership, added)
	if err != nil {
		return err
	}
	for _, learner := range learners {
		changes = append(changes, newChange(raftpb.ConfChangeAddNode, learner))
	}
	previousIndex := n.getStatus().Membership.Index
	isChanged := func(m quorum.Membership) bool { return m.Index > previousIndex && !m.IsJoint() }
	if len(changes) == 0 {
		return nil
	}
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

// addLearners starts a new member on each of servers, and returns once all of them follow the log closely.
func (n *node) addLearners(ctx context.Context, membership quorum.Membership, servers []topology.ServerID) (learners []quorum.MemberID,
	err error) {
	// Each invitation creates a database anew, so a fixed timeout would never let a server with a slow disk join.
	timeout := min(max(2*n.lastJoinDuration, joinTimeoutFactor/2*n.getElectionTimeout()), snapshotTimeoutFactor*n.getElectionTimeout())
	startTime := time.Now()
	joinContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request := &joinRequest{ClusterID: n.identity.ClusterID, Membership: membership}
	joinEndpoint.CallServers(joinContext, n.options.Client, servers, request,
		func(server topology.ServerID, response *joinResponse, callErr error) bool {
			if err = callErr; err != nil {
				return false
			}
			if member := response.Member; member != quorum.NewMemberID(server, uint64(member)>>24) || membership.HasMember(member) {
				err = errcode.New(errcode.Invalid, "%s chose the invalid catalog member ID %s", server, member)
			}
			learners = append(learners, response.Member)
			return err == nil
		})
	if duration := time.Since(startTime); err == nil && len(servers) > 0 || duration >= timeout {
		n.lastJoinDuration = duration
	}
	for index := 0; index < len(learners) && err == nil; index++ {
		isAdded := func(m quorum.Membership) bool { return m.HasMember(learners[index]) }
		err = n.changeMembership(ctx, isAdded, newChange(raftpb.ConfChangeAddLearnerNode, learners[index]))
	}
	for index := 0; index < len(learners) && err == nil; index++ {
		err = n.waitForLearner(ctx, learners[index])
	}
	return learners, err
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
			membership = n.log.Applied.Membership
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

// waitForLearner returns once learner follows the log closely. A change of leader ends the wait, because the next
// leader removes the learner. So does a learner that makes no progress: one whose disk blocks still answers heartbeats.
func (n *node) waitForLearner(ctx context.Context, learner quorum.MemberID) error {
	var term, position uint64
	progressTime := time.Now()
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
			isCaughtUp = progress.State == tracker.StateReplicate && progress.Match+maxLearnerLag >= n.log.Applied.Position.Index
			if current := progress.Match + n.sentChunkCounts[learner]; current != position {
				position, progressTime = current, time.Now()
			}
			if stall := time.Since(progressTime); stall > snapshotTimeoutFactor*n.getElectionTimeout() {
				return errcode.New(errcode.Unavailable, "catalog learner %s has made no progress for %s", learner, stall.Round(time.Second))
			}
			if silence := min(n.contacts.GetSilence(learner), time.Since(startTime)); silence > joinTimeoutFactor*n.getElectionTimeout() {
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
	n.probeServers(silentServers, new(probeRequest), func(server topology.ServerID, answer *gate.MemberState) bool {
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
	if n.getStatus().Membership.Index != status.Membership.Index {
		return // The answers may be from before another change.
	}
	// One server that cannot join must not hold up the others for good, so a failure is followed by single attempts. Another
	// attempt for all would make each server start its member again, and fail at the first that is still busy with the last one.
	batches := [][]topology.ServerID{lostServers}
	if n.hasFailedRejoin && len(lostServers) > 1 {
		batches = slices.Collect(slices.Chunk(lostServers, 1))
	}
	n.hasFailedRejoin = false
	for _, batch := range batches {
		if err := n.changeVoters(n.ctx, batch, batch); err != nil {
			n.logger.Warn("catalog voters cannot rejoin yet", "servers", batch, "error", err)
			n.hasFailedRejoin = true
		}
	}
}
