package service

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// voterPlanInterval is the time between two plans while the catalog survives the loss of a group plus 2 servers.
	voterPlanInterval = time.Second
	// voterRetryDelay is the pause after a failed change.
	voterRetryDelay = 500 * time.Millisecond
	// joinFailureLifetime is how long other servers are preferred to one that has failed to join.
	joinFailureLifetime = 2 * time.Minute
	// substituteTimeout is how long a substitute is awaited. It stays a learner for a while longer, and may still overtake.
	substituteTimeout = 10 * time.Second
	// A voter that keeps delaying writes is replaced even if it responds in between. Its delays add up to at most
	// maxAccumulatedDelay, and are forgotten delayDecayDivisor times as slowly.
	maxAccumulatedDelay = 2 * urgentReplacementDelay
	delayDecayDivisor   = 4
	// voterBytesInterval is the time between two measurements of the catalog's size.
	voterBytesInterval = 10 * time.Second
	// minPublishedTableBytes is the size of the catalog's tables below which the servers reserve no space for them.
	minPublishedTableBytes = 8 << 20
	// maxReportAge is the age of its last report up to which a group is given new voters.
	maxReportAge = catalog.GroupReportInterval * 3 / 2
)

// voterChanger runs one change of the voters at a time, beside the controller's steps, because a new voter may need
// minutes to catch up.
type voterChanger struct {
	isRunning atomic.Bool
	// writePermit is nil while writes must wait. Otherwise it holds the voters that were unresponsive at the last step.
	writePermit atomic.Pointer[[]quorum.MemberID]
	// hasRefusedWrite is set if a write has been refused since the voters last had their margin.
	hasRefusedWrite atomic.Bool
	// isConfinedToOneGroup is set while one group holds a quorum, and the cluster has too few servers for better voters.
	isConfinedToOneGroup atomic.Bool
	task                 sync.WaitGroup

	failureMutex sync.Mutex
	// joinFailures holds the time at which each server last failed to join.
	joinFailures map[topology.ServerID]time.Time

	// latest is the change that runs or has run last, and nil once none is needed. Only the controller's goroutine uses this and
	// the later fields.
	latest               *voterChange
	cancelLatest         context.CancelFunc
	plannedAt, steppedAt time.Duration
	// substitutedAt holds the time at which each slow learner last got a substitute.
	substitutedAt map[topology.ServerID]time.Duration
	// accumulatedDelays holds, for each voter, the recent time for which it was unresponsive while the catalog would not have
	// survived the loss of a group plus 2 servers.
	accumulatedDelays map[quorum.MemberID]time.Duration
}

func (c *controller) updateVoters(ctx context.Context, summary *state.Summary, status *consensus.Status) {
	changer := &c.voters
	planner := &voterPlanner{
		summary: summary, status: status, health: c.health, now: c.now,
		isReporting: c.isReporting, hasRoom: c.newRoomCheck(), isReachable: c.isReachable,
		hasWaitingWrite: changer.hasRefusedWrite.Load(), joinFailures: changer.listJoinFailures(),
		latestChange: changer.latest, isChangeRunning: changer.isRunning.Load(),
	}
	survivesGroupLoss := planner.survivesGroupLoss()
	changer.accumulateDelays(status, c.now, !survivesGroupLoss)
	c.updateWritePermit(planner)
	// At the start of a term, the groups need time to report.
	awaitsReports := c.now < urgentReplacementDelay && slices.ContainsFunc(summary.Map.Groups, func(group topology.GroupStatus) bool {
		return !c.isReporting(group.ID)
	})
	if awaitsReports || survivesGroupLoss && c.now-changer.plannedAt < voterPlanInterval {
		return
	}
	changer.plannedAt = c.now
	change := planner.planChange()
	if !planner.isChangeRunning {
		changer.latest = change
		if change != nil {
			c.startVoterChange(ctx, change)
		}
		return
	}
	// A cancelled change leaves its learners to the next one, which a later step starts.
	haveVotersReturned := changer.latest.isUrgent && survivesGroupLoss && len(changer.accumulatedDelays) == 0
	if haveVotersReturned || change != nil && change.supersedes(changer.latest) {
		changer.cancelLatest()
	} else {
		c.inviteSubstitutes(ctx, planner)
	}
}

// inviteSubstitutes lets another server join beside each slow learner of the running change. The plan takes whichever is further,
// so a slow disk or link gives way, and a copy that is slow on every server still ends.
func (c *controller) inviteSubstitutes(ctx context.Context, planner *voterPlanner) {
	changer := &c.voters
	maps.DeleteFunc(changer.substitutedAt, func(_ topology.ServerID, startTime time.Duration) bool { return c.now-startTime > joinFailureLifetime })
	slow := slices.DeleteFunc(slices.Clone(planner.status.SlowLearners), func(server topology.ServerID) bool {
		_, hasSubstitute := changer.substitutedAt[server]
		return hasSubstitute || !slices.Contains(changer.latest.added, server)
	})
	if len(slow) == 0 {
		return
	}
	if changer.substitutedAt == nil {
		changer.substitutedAt = map[topology.ServerID]time.Duration{}
	}
	for _, server := range slow {
		changer.substitutedAt[server] = c.now
	}
	substitutes := planner.selectSubstitutes(slow)
	c.service.options.Logger.Warn("new catalog voters are slow to copy the catalog", "servers", slow, "substitutes", substitutes)
	changer.task.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, substituteTimeout)
		defer cancel()
		_ = c.service.host.AddLearners(ctx, substitutes) // The running change goes on in any case.
	})
}

// updateWritePermit lets writes proceed only while the responsive voters survive the loss of a group plus 2 servers. No timeout
// and no number of failed changes ends that wait.
func (c *controller) updateWritePermit(planner *voterPlanner) {
	changer, status := &c.voters, planner.status
	unresponsive := listUnresponsiveVoters(status)
	_, isSigned := c.listVoters(status)
	awaitsSignatures := !isSigned && changer.writePermit.Load() == nil
	if awaitsSignatures || !survivesWithout(status.Membership, unresponsive) {
		changer.writePermit.Store(nil)
	} else {
		changer.writePermit.Store(&unresponsive)
		changer.hasRefusedWrite.Store(false)
	}
	changer.isConfinedToOneGroup.Store(quorum.HasQuorumInOneGroup(planner.listVoters()) && !planner.canRestoreMargin())
}

// survivesWithout reports whether membership survives the loss of missing, and then that of a group plus 2 servers.
func survivesWithout(membership quorum.Membership, missing []quorum.MemberID) bool {
	missingServers := quorum.ListServers(missing)
	return membership.SurvivesGroupLoss(func(voter topology.ServerID) bool { return !slices.Contains(missingServers, voter) })
}

// listJoinFailures returns a copy of the failures that are younger than joinFailureLifetime.
func (v *voterChanger) listJoinFailures() map[topology.ServerID]time.Time {
	v.failureMutex.Lock()
	defer v.failureMutex.Unlock()
	maps.DeleteFunc(v.joinFailures, func(_ topology.ServerID, failureTime time.Time) bool {
		return time.Since(failureTime) > joinFailureLifetime
	})
	return maps.Clone(v.joinFailures)
}

func (v *voterChanger) recordJoinFailures(servers []topology.ServerID) {
	v.failureMutex.Lock()
	defer v.failureMutex.Unlock()
	if v.joinFailures == nil {
		v.joinFailures = map[topology.ServerID]time.Time{}
	}
	for _, server := range servers {
		v.joinFailures[server] = time.Now()
	}
}

// accumulateDelays raises the unresponsive durations in status to the accumulated ones.
func (v *voterChanger) accumulateDelays(status *consensus.Status, now time.Duration, lacksMargin bool) {
	elapsed, delays := now-v.steppedAt, map[quorum.MemberID]time.Duration{}
	for index := range status.Progress {
		progress := &status.Progress[index]
		delay := v.accumulatedDelays[progress.Member] - elapsed/delayDecayDivisor
		if lacksMargin && !progress.IsResponsive {
			delay = min(v.accumulatedDelays[progress.Member]+elapsed, maxAccumulatedDelay)
		}
		if delay > 0 {
			delays[progress.Member], progress.UnresponsiveDuration = delay, max(progress.UnresponsiveDuration, delay)
		}
	}
	v.steppedAt, v.accumulatedDelays = now, delays
}

func (c *controller) startVoterChange(ctx context.Context, change *voterChange) {
	changer := &c.voters
	ctx, cancel := context.WithCancel(ctx)
	changer.cancelLatest = cancel
	changer.isRunning.Store(true)
	changer.task.Go(func() {
		defer changer.isRunning.Store(false)
		defer cancel()
		err := c.service.host.ChangeVoters(ctx, change.removed, change.added)
		if err == nil || ctx.Err() != nil {
			return
		}
		c.service.options.Logger.Warn("cannot change the catalog voters", "removed", change.removed, "added", change.added, "error", err)
		if failure, isJoinError := errors.AsType[*consensus.JoinError](err); isJoinError {
			changer.recordJoinFailures(failure.Servers)
		}
		_ = wait.Sleep(ctx, voterRetryDelay)
	})
}

// ListImpairedVoters returns, on the leader, the voters that are slow and those that have been unresponsive for seconds.
func (s *Service) ListImpairedVoters() (slow, unresponsive []topology.ServerID) {
	status := s.host.GetStatus()
	if !status.IsLeader {
		return nil, nil
	}
	for _, progress := range status.Progress {
		if !progress.IsResponsive && progress.UnresponsiveDuration > urgentReplacementDelay && status.Membership.HasVoter(progress.Member) {
			unresponsive = append(unresponsive, progress.Member.GetServer())
		}
	}
	return quorum.ListServers(status.SlowVoters), unresponsive
}

func listUnresponsiveVoters(status *consensus.Status) (voters []quorum.MemberID) {
	for _, progress := range status.Progress {
		if !progress.IsResponsive && status.Membership.HasVoter(progress.Member) {
			voters = append(voters, progress.Member)
		}
	}
	return voters
}

// permitsWrites reports whether membership survives the loss of a group plus 2 servers, without the voters in missing and those that
// were unresponsive at the controller's last step.
func (v *voterChanger) permitsWrites(membership quorum.Membership, missing []quorum.MemberID) bool {
	permit := v.writePermit.Load()
	return permit != nil && survivesWithout(membership, slices.Concat(*permit, missing))
}

func (c *controller) isReporting(group topology.GroupID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reports[group] != nil && c.now-c.reports[group].receivedAt <= maxReportAge
}

// newRoomCheck returns voterPlanner.hasRoom for one step.
func (c *controller) newRoomCheck() func(topology.ServerID) bool {
	estimateBytes := sync.OnceValues(c.service.host.EstimateMemberSize)
	return func(server topology.ServerID) bool {
		size, err := estimateBytes()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		report := c.reports[server.Group]
		return err == nil && report != nil && report.Members[server.Slot].SpareReserveBytes >= size.TotalBytes
	}
}

// planVoterBytes returns a new topology.Map.VoterBytes once the catalog has grown by an eighth or shrunk by half, and otherwise 0.
// The servers' default reserve follows it, so that a full server can still become a voter.
func (c *controller) planVoterBytes(clusterMap *topology.Map) int64 {
	if !clusterMap.HasFormat6() || c.now-c.voterBytesMeasuredAt < voterBytesInterval {
		return 0
	}
	c.voterBytesMeasuredAt = c.now
	size, err := c.service.host.EstimateMemberSize()
	published := clusterMap.VoterBytes
	hasGrown := size.TableBytes >= minPublishedTableBytes && size.TotalBytes > published+published/8
	if err != nil || !hasGrown && size.TotalBytes >= published/2 {
		return 0
	}
	return size.TotalBytes
}

// needsVoterMargin reports whether command waits for a change of the voters. A put does. The other mutations of clients do
// while one group holds a quorum, as it can after a recovery, because its loss or rollback would undo them.
func (s *Service) needsVoterMargin(command *commands.Command) bool {
	request := command.Request
	return request != nil && request.Mutation.ApplyConfig == nil && request.Mutation.RecordReads == nil &&
		(request.Mutation.PromisesDurability() || quorum.HasQuorumInOneGroup(quorum.ListServers(s.host.GetBriefStatus().Membership.Voters)))
}

// checkVoterMargin refuses a write while dead voters are being replaced, so that the catalog survives the loss of a
// group plus 2 servers after the acknowledgement. The client sends the write again.
func (s *Service) checkVoterMargin(command *commands.Command) error {
	status := s.host.GetStatus()
	leader := s.controller.Load()
	switch {
	case leader == nil:
		return errNotServing
	case leader.voters.permitsWrites(status.Membership, listUnresponsiveVoters(&status)):
		return nil
	case !command.Request.Mutation.PromisesDurability() && leader.voters.isConfinedToOneGroup.Load():
		return nil // A delete may be what makes room for voters.
	}
	leader.voters.hasRefusedWrite.Store(true)
	if quorum.CanLoseCommit(quorum.ListServers(status.Membership.Voters)) {
		return errcode.New(errcode.Overloaded, "writes wait until the catalog has voters in more groups")
	}
	return errcode.New(errcode.Overloaded, "writes wait until the catalog has replaced its dead voters")
}

// confirmCommit returns nil once command, which was proposed at proposalTime and is committed, may be acknowledged.
// checkVoterMargin notices a silent voter only after an election timeout, so a write also waits until the voters that
// have answered since proposalTime survive the loss of a group plus 2 servers.
func (s *Service) confirmCommit(ctx context.Context, command *commands.Command, proposalTime time.Time) (err error) {
	if command.Request == nil || command.Request.IsLeaderConfig {
		return nil
	}
	if command.Request.Mutation.PromisesDurability() {
		err = s.host.WaitForVoters(ctx, proposalTime, func(membership quorum.Membership, silent []quorum.MemberID) bool {
			leader := s.controller.Load()
			return leader != nil && leader.voters.permitsWrites(membership, silent)
		})
	}
	if err == nil && command.Request.Mutation.RecordReads == nil {
		err = s.host.ConfirmReachability(ctx, proposalTime)
	}
	if err = cmp.Or(err, s.host.CheckLease()); err != nil {
		return errcode.New(errcode.OutcomeUnknown, "the catalog cannot confirm its commit: %v", err)
	}
	return nil
}

// runArbiterChanges makes the installed groups that are not draining the catalog's arbiters, until ctx ends.
func (s *Service) runArbiterChanges(ctx context.Context) {
	for wait.Sleep(ctx, arbiterCheckInterval) == nil {
		summary := s.machine.GetSummary()
		if summary == nil {
			continue
		}
		next := s.host.PlanArbiterChange(ctx, summary.Map)
		if next == nil || !s.locks.PrepareArbiterChange(ctx, summary.Map.Arbiters, next) {
			continue
		}
		change := &commands.ArbiterChange{PreviousIndex: summary.Map.Arbiters.GetIndex(), Next: *next}
		// After an error, the next round plans again.
		if result, err := s.proposeCommand(ctx, &commands.Command{ChangeArbiters: change}); err == nil && result.GetError() == nil {
			s.options.Logger.Info("catalog arbiters changed", "groups", next.Groups, "outgoing_groups", next.OutgoingGroups)
		}
	}
}
