package consensus

import (
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/raftadapter"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// gateWarningFactor is the time, in election timeouts, after which a member logs why its gate is closed.
const gateWarningFactor = 20

// gateAnswers holds the latest answer of each member, the prober's own included.
type gateAnswers map[quorum.MemberID]gate.Answer

func (a gateAnswers) list() []gate.Answer { return slices.Collect(maps.Values(a)) }

// addEmptyServer records that server holds the state of none of its members in membership.
func (a gateAnswers) addEmptyServer(membership quorum.Membership, server topology.ServerID) {
	for _, member := range membership.ListMembers() {
		if _, hasAnswered := a[member]; member.GetServer() == server && !hasAnswered {
			a[member] = gate.Answer{Member: member, IsEmpty: true}
		}
	}
}

func (a gateAnswers) findLastIndex() (index uint64) {
	for _, answer := range a {
		index = max(index, answer.Last.Index)
	}
	return index
}

// isLineageAheadOf reports whether the lineage proves a commit that none of answers holds. It compares logs and not
// applied memberships, which a power loss can undo.
func (n *node) isLineageAheadOf(answers gateAnswers) bool {
	return n.options.Lineage.GetState().Current.GetIndex() > answers.findLastIndex()
}

// passGate probes the other members until the phase gate.Probing ends. Each further answer covers one more rolled-back
// disk, so unless the answers are conclusive, it waits two election timeouts for the remaining voters.
func (n *node) passGate() error {
	answers := gateAnswers{}
	var coveredTime time.Time
	var expiryWait leaseExpiryWait
	var tally lineage.Tally
	warningTime := time.Now().Add(gateWarningFactor * n.getElectionTimeout())
	for {
		if err := n.probeMembers(answers, true); err != nil {
			return err
		}
		membership, pause := n.getKnownMembership(), n.options.TickInterval
		if coveredTime.IsZero() && gate.IncludesEveryCommit(membership, answers.list()) {
			coveredTime = time.Now()
		}
		hasAnswers := gate.IsConclusive(membership, answers.list()) || !coveredTime.IsZero() && time.Since(coveredTime) > 2*n.getElectionTimeout()
		// In a cold start, only the other servers can tell that this catalog is still the cluster's.
		lastIndex := answers.findLastIndex()
		if isFirstStart := n.isNewCatalog && lastIndex == 1; hasAnswers && !isFirstStart && !gate.HasOpenQuorum(membership, answers.list()) {
			// The log of a restored catalog ends at a multiple of the step until its first election.
			if lastIndex%topology.RecoveryIndexStep == 0 {
				tally, hasAnswers = n.hasOutwaitedLeases(&expiryWait)
			} else {
				tally = n.takeCensus(lineage.CountQuorum)
				hasAnswers = tally.IsSufficient()
			}
			if !hasAnswers || n.isLineageAheadOf(answers) {
				hasAnswers, pause = false, n.getElectionTimeout()
			}
		}
		var isPassed bool
		err := n.withLock(func() error {
			if hasAnswers && n.knownMembership.Index == membership.Index {
				n.observeAnswersLocked(answers)
			}
			isPassed = n.gate.GetPhase() != gate.Probing
			return nil
		})
		if isPassed || err != nil {
			return err
		}
		if time.Now().After(warningTime) {
			n.logger.Warn("too few voters or servers answer to exclude a rolled-back group; start the others, or run coset admin recover-catalog",
				"voter_count", len(answers), "server_count", tally.AnswerCount, "required_server_count", tally.RequiredCount)
			warningTime = time.Now().Add(10 * gateWarningFactor * n.getElectionTimeout())
		}
		if err := wait.Sleep(n.ctx, pause); err != nil {
			return err
		}
	}
}

func (n *node) observeAnswersLocked(answers gateAnswers) {
	if n.isLineageAheadOf(answers) {
		return
	}
	if n.gate.ObserveAnswers(n.knownMembership, answers.list()) {
		n.leaderContactTime = time.Now()
		n.adoptTermLocked(n.gate.GetTerm())
		n.updateGateLocked()
	} else if n.gate.GetPhase() != gate.Open {
		n.adoptTermLocked(n.gate.GetFenceTerm())
	}
}

// adoptTermLocked makes the member a follower in term, unless its own term is at least as high.
func (n *node) adoptTermLocked(term uint64) {
	if raftadapter.AdoptTerm(n.raw, term) {
		n.wakeReadyLoop.notify()
	}
}

func (n *node) updateGateLocked() {
	if n.gate.ObserveLog(n.log.Last) {
		n.logger.Info("catalog restart gate opened", "member", n.identity.Member, "index", n.log.Last.Index)
		n.broadcastChangeLocked()
	}
}

func (n *node) checkGateLocked() error {
	switch {
	case n.gate.GetPhase() != gate.Open || n.isRolledBackLocked():
		return errcode.New(errcode.Unavailable, "catalog member on %s is catching up after a restart", n.options.Self)
	case n.isReplacedLocked():
		return errcode.New(errcode.Unavailable, "a recovery or restore has replaced the catalog of the member on %s", n.options.Self)
	case n.digests.isOutvoted:
		return errcode.New(errcode.Unavailable, "the state of the catalog member on %s differs from the leader's", n.options.Self)
	}
	return nil
}

func (n *node) getGateAnswerLocked() gate.Answer {
	status := n.raw.BasicStatus()
	answer := gate.Answer{
		Member: n.identity.Member, IsOpen: n.checkGateLocked() == nil, IsLeader: status.RaftState == raft.StateLeader,
		Term: status.GetTerm(), Last: n.log.Last, Applied: n.log.Applied.Position,
	}
	if answer.IsLeader {
		// Followers acknowledge entries that are not durable on the leader yet.
		answer.Last = quorum.SelectLater(answer.Last, n.lastQueued)
	}
	return answer
}

// recordRestart ends everything that could still count a message which the restarted member sent before its restart.
// It then waits until the fence term is durable and the committed membership changes are applied.
func (n *node) recordRestart(ctx context.Context, restart *restartNotice) error {
	var requiredIndex uint64
	err := n.withLock(func() error {
		n.tokens.RecordRestart(restart.Member.GetServer(), restart.BootID)
		if n.countsLostAcknowledgementLocked(restart) {
			n.adoptTermLocked(n.raw.BasicStatus().GetTerm() + 1)
		}
		n.adoptTermLocked(restart.FenceTerm)
		requiredIndex = min(n.conflicts.MembershipIndex, n.raw.BasicStatus().GetCommit())
		return nil
	})
	if err != nil {
		return err
	}
	return n.waitUntil(ctx, func() (bool, error) {
		return n.log.Applied.Position.Index >= requiredIndex && n.log.HardState.Term >= restart.FenceTerm, nil
	})
}

// countsLostAcknowledgementLocked reports whether this member leads, and would count the restarted member for an
// uncommitted entry that it has lost. Raft never lowers a match index, so the leader must then step down.
func (n *node) countsLostAcknowledgementLocked(restart *restartNotice) bool {
	status := n.raw.BasicStatus()
	progress, _ := n.getProgressLocked(restart.Member)
	return status.RaftState == raft.StateLeader && progress.Match > status.GetCommit() &&
		restart.Last.IsBefore(quorum.LogPosition{Term: status.GetTerm(), Index: progress.Match})
}

// admitMessageLocked applies the gate to a message of another member. It may lower the commit index of a heartbeat.
func (n *node) admitMessageLocked(message *raftpb.Message) bool {
	if n.gate.GetPhase() == gate.Probing || n.isReplacedLocked() && !n.isAwaitingRecoveryLocked() {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if raftadapter.IsHandoverVote(message) {
			n.handovers.recordHandover()
		}
		last := quorum.LogPosition{Term: message.GetLogTerm(), Index: message.GetIndex()}
		// The answer to a pre-vote for a term that has begun brings the sender to the current term.
		isOutdated := message.GetType() == raftpb.MsgPreVote && message.GetTerm() <= n.term
		return isOutdated || n.tokens.AdmitsRequest(message) && n.gate.AdmitsCandidate(message.GetTerm(), last)
	case raftpb.MsgTimeoutNow:
		n.handovers.recordHandover()
		return n.checkGateLocked() == nil
	case raftpb.MsgPreVoteResp:
		n.tokens.RecordPreVoteResponse(message)
	case raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap:
		return n.admitLeaderMessageLocked(message)
	}
	return true
}
