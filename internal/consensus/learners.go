package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// A server joins in two steps: it answers an invitation with an empty member, and that member copies the state as a learner.
// Both steps outlive the change of the voters that began them. A change that finds one of them late fails, so that its caller
// can try another server meanwhile, and a later change takes over whichever join has advanced.

// Durations in election timeouts.
const (
	// lateInvitationFactor is how long a change waits for the answer to an invitation.
	lateInvitationFactor = 10
	// invitationTimeoutFactor is how long the invitation itself waits.
	invitationTimeoutFactor = 1200
	// invitationLifetimeFactor is how long an answer can be used. A member of release 0.5.0 waits joinTimeoutFactor for its leader.
	invitationLifetimeFactor = 15
	// joinTimeoutFactor is how long a change waits for a learner that makes no progress, and the silence that removes a learner.
	joinTimeoutFactor = 20
	// unusedMemberFactor is how long a learner that no change waits for stays, and an empty member that no voter knows.
	unusedMemberFactor = 60
	// stalledLearnerFactor is the time without progress that removes a learner.
	stalledLearnerFactor = 120
)

// maxLearnerLag is the number of entries by which a learner may trail when it is promoted.
const maxLearnerLag = 1000

// minChunkRate is the number of snapshot chunks per election timeout below which a learner is slow. That is 4 MiB/s.
const minChunkRate = 2

// JoinError is the failure of a change of the voters that particular servers have caused.
type JoinError struct {
	// Servers have refused to join, or are late.
	Servers []topology.ServerID
	cause   error
}

func (e *JoinError) Error() string { return e.cause.Error() }

func (e *JoinError) Unwrap() error { return e.cause }

// invitation is a call of joinEndpoint. The node's mutex guards its fields.
type invitation struct {
	// answerTime is zero while the call runs.
	answerTime time.Time
	member     quorum.MemberID
	err        error
}

// learnerProgress is what the leader has observed of a learner during its term.
type learnerProgress struct {
	// chunkCount is the most chunks of one snapshot that the learner has acknowledged.
	chunkCount uint64
	// sentChunkCount counts the chunks that it has acknowledged since startTime.
	sentChunkCount int64
	startTime      time.Time
	// position grows with each chunk and entry that the learner acknowledges.
	position   uint64
	isCaughtUp bool
	// progressTime is when the learner last advanced or was caught up, and awaitedTime when a change last waited for it.
	progressTime, awaitedTime time.Time
}

// observeLearnerLocked brings the record of learner up to date, and returns it.
func (n *node) observeLearnerLocked(learner quorum.MemberID) *learnerProgress {
	record := n.learners[learner]
	if record == nil {
		record = &learnerProgress{startTime: time.Now(), progressTime: time.Now(), awaitedTime: time.Now()}
		n.learners[learner] = record
	}
	progress, _ := n.getProgressLocked(learner)
	position := progress.Match + record.chunkCount
	hasAnswered := n.contacts.GetSilence(learner) < joinTimeoutFactor*n.getElectionTimeout()
	record.isCaughtUp = hasAnswered && progress.State == tracker.StateReplicate && progress.Match+maxLearnerLag >= n.log.Applied.Position.Index
	if position != record.position || record.isCaughtUp {
		record.position = position
		record.progressTime = time.Now()
	}
	return record
}

// hasFreshAnswerLocked reports whether the member that answered pending still waits for its leader.
func (n *node) hasFreshAnswerLocked(pending *invitation) bool {
	return pending.member != 0 && time.Since(pending.answerTime) < invitationLifetimeFactor*n.getElectionTimeout()
}

// listJoiningServersLocked returns Status.JoiningServers.
func (n *node) listJoiningServersLocked() []topology.ServerID {
	learners := slices.DeleteFunc(slices.Clone(n.log.Applied.Membership.Learners), func(learner quorum.MemberID) bool {
		stallDuration := time.Since(n.observeLearnerLocked(learner).progressTime)
		return stallDuration > joinTimeoutFactor*n.getElectionTimeout() || n.options.Client.GetLoad(learner.GetServer()).IsDown
	})
	slices.SortStableFunc(learners, func(a, b quorum.MemberID) int { return cmp.Compare(n.learners[b].position, n.learners[a].position) })
	servers := quorum.ListServers(learners)
	for server, pending := range n.invitations {
		if n.hasFreshAnswerLocked(pending) {
			servers = append(servers, server)
		}
	}
	slices.SortFunc(servers[len(learners):], topology.ServerID.Compare)
	return servers
}

// listSlowLearnersLocked returns Status.SlowLearners.
func (n *node) listSlowLearnersLocked() (servers []topology.ServerID) {
	for _, learner := range n.log.Applied.Membership.Learners {
		record := n.observeLearnerLocked(learner)
		timeoutCount := int64(time.Since(record.startTime) / n.getElectionTimeout())
		if !record.isCaughtUp && timeoutCount >= joinTimeoutFactor && record.sentChunkCount < minChunkRate*timeoutCount {
			servers = append(servers, learner.GetServer())
		}
	}
	return servers
}

// AddLearners lets servers join as learners, without a change of the voters. It returns once they have caught up or one is late.
func (h *Host) AddLearners(ctx context.Context, servers []topology.ServerID) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	_, err = n.prepareLearners(ctx, servers)
	return err
}

// prepareLearners returns once each of servers runs a learner that follows the log closely.
func (n *node) prepareLearners(ctx context.Context, servers []topology.ServerID) ([]quorum.MemberID, error) {
	startTime := time.Now()
	for ctx.Err() == nil {
		var caughtUp, unregistered []quorum.MemberID
		failure := new(JoinError)
		err := n.withLock(func() error {
			if err := n.checkLeaderLocked(); err != nil {
				return err
			}
			for _, server := range servers {
				member, state, err := n.advanceJoinLocked(server, startTime)
				switch {
				case err != nil:
					failure.Servers = append(failure.Servers, server)
					failure.cause = errors.Join(failure.cause, err)
				case state == joinNeedsEntry:
					unregistered = append(unregistered, member)
				case state == joinCaughtUp:
					caughtUp = append(caughtUp, member)
				}
			}
			return nil
		})
		for index := 0; index < len(unregistered) && err == nil; index++ {
			err = n.addLearner(ctx, unregistered[index])
		}
		switch {
		case err != nil:
			return nil, err
		case len(failure.Servers) > 0:
			return nil, failure
		case len(caughtUp) == len(servers):
			return caughtUp, nil
		}
		_ = wait.Sleep(ctx, n.options.TickInterval/5)
	}
	return nil, errcode.New(errcode.Unavailable, "wait for the catalog learners on %v: %w", servers, ctx.Err())
}

// joinState is the next step of one server's join.
type joinState int

const (
	joinInProgress joinState = iota
	// joinNeedsEntry means that the member must be passed to addLearner.
	joinNeedsEntry
	joinCaughtUp
)

// advanceJoinLocked invites server unless it is joining already. It fails if the join has failed, or is late for a change
// that began at startTime.
func (n *node) advanceJoinLocked(server topology.ServerID, startTime time.Time) (quorum.MemberID, joinState, error) {
	learners := n.log.Applied.Membership.Learners
	if index := slices.IndexFunc(learners, func(learner quorum.MemberID) bool { return learner.GetServer() == server }); index >= 0 {
		state, err := n.checkLearnerLocked(learners[index], startTime)
		return learners[index], state, err
	}
	pending := n.invitations[server]
	switch {
	case pending != nil && n.hasFreshAnswerLocked(pending):
		return pending.member, joinNeedsEntry, nil
	case pending != nil && pending.err != nil && pending.answerTime.After(startTime):
		return 0, joinInProgress, pending.err
	case pending == nil || !pending.answerTime.IsZero():
		n.startInvitationLocked(server)
	}
	if waitDuration := time.Since(startTime); waitDuration > lateInvitationFactor*n.getElectionTimeout() {
		return 0, joinInProgress, fmt.Errorf("%s has not joined the catalog within %s: %w", server, waitDuration.Round(time.Second), context.DeadlineExceeded)
	}
	return 0, joinInProgress, nil
}

// checkLearnerLocked fails for a learner that makes no progress: one whose disk blocks still answers heartbeats.
func (n *node) checkLearnerLocked(learner quorum.MemberID, startTime time.Time) (joinState, error) {
	record := n.observeLearnerLocked(learner)
	record.awaitedTime = time.Now()
	progress, _ := n.getProgressLocked(learner)
	stallDuration := min(time.Since(record.progressTime), time.Since(startTime))
	switch {
	case record.isCaughtUp:
		return joinCaughtUp, nil
	case stallDuration > joinTimeoutFactor*n.getElectionTimeout():
		return joinInProgress, errcode.New(errcode.Unavailable, "catalog learner %s has made no progress for %s", learner, stallDuration.Round(time.Second))
	case progress.State == tracker.StateSnapshot && !n.hasLearnerSnapshotLocked(learner):
		return joinNeedsEntry, nil // This leader has restarted since the last such entry.
	default:
		return joinInProgress, nil
	}
}

// hasLearnerSnapshotLocked reports whether this member holds a snapshot for learner, and all log entries after it.
func (n *node) hasLearnerSnapshotLocked(learner quorum.MemberID) bool {
	return n.learnerSnapshots.GetIndex(learner) >= max(n.log.Truncated.Index, 1)
}

func (n *node) startInvitationLocked(server topology.ServerID) {
	pending := new(invitation)
	n.invitations[server] = pending
	request := &joinRequest{ClusterID: n.identity.ClusterID, Membership: n.log.Applied.Membership}
	n.spawnLocked(func() error {
		member, err := n.inviteServer(server, request)
		return n.withLock(func() error {
			*pending = invitation{answerTime: time.Now(), member: member, err: err}
			return nil
		})
	})
}

func (n *node) inviteServer(server topology.ServerID, request *joinRequest) (quorum.MemberID, error) {
	ctx, cancel := context.WithTimeout(n.ctx, invitationTimeoutFactor*n.getElectionTimeout())
	defer cancel()
	response, err := joinEndpoint.Call(ctx, n.options.Client, server, request)
	if err != nil {
		return 0, err
	}
	member := response.Member
	if member != quorum.NewMemberID(server, uint64(member)>>24) || request.Membership.HasMember(member) {
		return 0, errcode.New(errcode.Invalid, "%s chose the invalid catalog member ID %s", server, member)
	}
	return member, nil
}

// addLearner commits an entry that adds member as a learner, at which every member pins a snapshot for it. For a member that is a
// learner already, the entry has no other effect.
func (n *node) addLearner(ctx context.Context, member quorum.MemberID) error {
	n.membershipLock.Lock()
	defer n.membershipLock.Unlock()
	membership, err := n.settleMembership(ctx)
	if err != nil {
		return err
	}
	var isInvited bool
	err = n.withLock(func() error {
		pending := n.invitations[member.GetServer()]
		isInvited = pending != nil && pending.member == member
		if isInvited {
			delete(n.invitations, member.GetServer()) // An ID that has left the membership must never return to it.
		}
		return nil
	})
	// Another change may have promoted or removed the member, and the entry would undo that.
	if err != nil || membership.HasVoter(member) || !isInvited && !membership.HasMember(member) {
		return err
	}
	isAdded := func(m quorum.Membership) bool { return m.Index > membership.Index && m.HasMember(member) }
	return n.changeMembership(ctx, isAdded, newChange(raftpb.ConfChangeAddLearnerNode, member))
}

// removeLearners removes those of learners that are still learners. The caller holds membershipLock.
func (n *node) removeLearners(ctx context.Context, learners []quorum.MemberID) error {
	for _, learner := range learners {
		membership, err := n.settleMembership(ctx)
		if err != nil {
			return err
		}
		if !slices.Contains(membership.Learners, learner) {
			continue
		}
		isRemoved := func(m quorum.Membership) bool { return !slices.Contains(m.Learners, learner) }
		if err := n.changeMembership(ctx, isRemoved, newChange(raftpb.ConfChangeRemoveNode, learner)); err != nil {
			return err
		}
	}
	return nil
}

// removeAbandonedLearners removes the learners that are silent or stalled, or that no change waits for.
func (n *node) removeAbandonedLearners() error {
	var abandoned []quorum.MemberID
	err := n.withLock(func() error {
		timeout := n.getElectionTimeout()
		for _, learner := range n.log.Applied.Membership.Learners {
			record := n.observeLearnerLocked(learner)
			stallDuration := time.Since(record.progressTime)
			isSilent := min(stallDuration, n.contacts.GetSilence(learner)) > joinTimeoutFactor*timeout
			if isSilent || stallDuration > stalledLearnerFactor*timeout || time.Since(record.awaitedTime) > unusedMemberFactor*timeout {
				abandoned = append(abandoned, learner)
			}
		}
		return nil
	})
	if err != nil || len(abandoned) == 0 || !n.membershipLock.TryLock() {
		return err
	}
	defer n.membershipLock.Unlock()
	return n.removeLearners(n.ctx, abandoned)
}
