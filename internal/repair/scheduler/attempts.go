package scheduler

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxFailureCount is the number of failed plans for one job of a rebuild after which its batch is probed again.
	maxFailureCount = 10
	// maxScrubFailureCount is that number for the scrub. It lets a replacement avoid a lying helper by chance.
	maxScrubFailureCount = 16
	// maxUnlocatedCount is the number of mismatches that name no holder after which a check stops drawing other dealers.
	maxUnlocatedCount = 4
	// maxUnexplainedCount is the number of failures after which redrawUnexplainedRoles acts, unless a round has failed before.
	maxUnexplainedCount = 6
	// streamMismatchDuration is how long stream.mismatchCount lowers the lanes of later batches.
	streamMismatchDuration = 10 * time.Minute
	// attemptDelay, doubled after each attempt up to maxAttemptDelay, separates two attempts.
	attemptDelay    = 10 * time.Millisecond
	maxAttemptDelay = 500 * time.Millisecond
)

// errJobTooLarge ends the attempts of a job that is unlikely to end before the next crash.
var errJobTooLarge = errors.New("the job exceeds the limit after crashes")

// jobState is what the attempts of one job have shown.
type jobState struct {
	planner.RetryState
	failureCount, unlocatedCount, unexplainedCount int
	// crashCount is the part of failureCount that isCrash explains.
	crashCount int
}

// nextStep is what follows a failed attempt.
type nextStep uint8

const (
	retryAfterDelay nextStep = iota
	retryNow
	failJob
	acceptJob
)

func (s *Scheduler) getRetryState(run *batchRun) planner.RetryState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := *run.retryState
	if time.Since(run.stream.mismatchTime) < streamMismatchDuration {
		current.MismatchCount = max(current.MismatchCount, run.stream.mismatchCount)
	}
	if current.Variation = run.stream.variation; run.Kind != planner.Rebuild {
		// The scrub counts the accusations of each job, and removes the holders itself.
		current.Accusations = planner.FailureCounts{}
	}
	return current
}

// keepRetryState makes the later jobs of run start from the state with which one has succeeded.
func (s *Scheduler) keepRetryState(run *batchRun, successful planner.RetryState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	successful.Rejecters = run.retryState.Rejecters
	run.stream.variation, *run.retryState = successful.Variation, successful
}

func (s *Scheduler) newPlanner(run *batchRun, current planner.RetryState) *planner.Planner {
	s.withLock(func() { current.Rejecters = run.retryState.Rejecters })
	current.OmitsRelays = current.OmitsRelays || s.relayBackoff.isActive()
	return &planner.Planner{
		Config: s.options.Credentials.GetConfig(), ClusterMap: s.options.Catalog.GetCachedMap(), Ordinal: run.ordinal, RetryState: current,
		FailedAt: s.suspects.getFailureTimes(s.options.Catalog.GetCachedMap()), SlowServers: s.slowServers.listServers(time.Now()),
		RoleSetCount: s.countRoleSets(run),
	}
}

// planJob plans the attempt that follows those of state.
func (s *Scheduler) planJob(run *batchRun, ranges *repair.Ranges, state *jobState) (*repair.Job, error) {
	var rotation int
	var priority throttle.Priority
	var isLate bool
	s.withLock(func() {
		// The disks take jobs in this order, so no two may be equal.
		s.lastStartNanoseconds = max(s.lastStartNanoseconds+1, time.Now().UnixNano())
		rotation, priority.StartNanoseconds = run.stream.jobCount, s.lastStartNanoseconds
		if run.stream.jobCount++; run.FollowsRebuild {
			priority.RiskLevel = throttle.GetRiskLevel(math.MaxInt)
		}
		if run.round == nil {
			return
		}
		priority.RiskLevel, priority.UrgencyLevel = throttle.GetRiskLevel(run.Margin), state.failureCount+run.round.failureCount
		isLate = s.deadline.isLate
		if isLate {
			priority.UrgencyLevel++
		}
	})
	job, err := s.newPlanner(run, state.RetryState).BuildJob(run.Batch, ranges, rotation, state.failureCount-state.crashCount)
	job.Priority = priority
	job.IsLate = isLate
	return job, err
}

// runJob runs attempts for ranges, from which a rebuild removes the segments that a helper has lost since the probe.
// job, unless it is nil, is the first attempt. Every other has a new plan, which avoids the servers that failed before.
func (s *Scheduler) runJob(run *batchRun, ranges *repair.Ranges, job *repair.Job, admitted admission) error {
	return s.runAttempts(run, ranges, job, admitted, &jobState{RetryState: s.getRetryState(run)})
}

// runInHalves runs the attempts for ranges whose plan has so few lanes that it exceeds a window.
func (s *Scheduler) runInHalves(run *batchRun, ranges *repair.Ranges, admitted admission, state jobState) error {
	splitter, halfBytes := planner.NewJobSplitter(ranges), ranges.ByteCount/2+minLimitedJobBytes/2
	for !splitter.IsEmpty() {
		half, _ := planner.TakeJob(halfBytes, splitter)
		if err := s.runAttempts(run, half, nil, admitted, new(state)); err != nil {
			return err
		}
	}
	return nil
}

// runAttempts is runJob from state on.
func (s *Scheduler) runAttempts(run *batchRun, ranges *repair.Ranges, job *repair.Job, admitted admission, state *jobState) (err error) {
	ctx, start := run.ctx, time.Now()
	for delay := attemptDelay; ranges.ByteCount > 0; delay, job = min(2*delay, maxAttemptDelay), nil {
		if job == nil {
			if job, err = s.planJob(run, ranges, state); err != nil {
				return err
			}
		}
		if ranges.ByteCount > 2*minLimitedJobBytes && int64(repair.GetReservedBytes(s.options.Credentials.GetConfig(), job)) > s.getWindow(run).capacity {
			return s.runInHalves(run, ranges, admitted, *state)
		}
		if err = s.runAttempt(ctx, job, admitted); err == nil || ctx.Err() != nil {
			if err == nil && state.failureCount > 0 {
				s.keepRetryState(run, state.RetryState)
			}
			return cmp.Or(err, ctx.Err())
		}
		s.options.Logger.Debug("repair job failed", "placement", run.Placement, "failure_count", state.failureCount, "error", err)
		step := retryAfterDelay
		if !errors.Is(err, errcode.ErrOverloaded) || time.Since(start) > repair.MaxJobDuration {
			if state.failureCount++; run.Kind == planner.Rebuild {
				step = s.handleRebuildFailure(run, job, ranges, err, state)
			} else {
				step = s.handleScrubFailure(run, job, err, state)
			}
		}
		s.redrawUnexplainedRoles(run, err, state)
		switch step {
		case acceptJob:
			return nil
		case failJob:
			return err
		case retryAfterDelay:
			if err := wait.Sleep(ctx, wait.ApplyJitter(delay)); err != nil {
				return err
			}
		case retryNow:
		}
		if limitBytes := s.getCrashLimitBytes(run); limitBytes > 0 && ranges.ByteCount > 2*limitBytes/crashJobCount {
			return errJobTooLarge
		}
	}
	return nil
}

// redrawUnexplainedRoles changes all roles after several failures that named a server which is still connected. Any participant
// can attribute a failure to another one, and would otherwise keep its own role.
func (s *Scheduler) redrawUnexplainedRoles(run *batchRun, err error, state *jobState) {
	if failure, isFailure := errors.AsType[*repair.JobError](err); !isFailure || !s.options.Client.GetLoad(failure.Server).IsConnected {
		return
	}
	if state.unexplainedCount++; state.unexplainedCount >= maxUnexplainedCount || run.round != nil && run.round.failureCount > 0 {
		state.Variation, state.unexplainedCount = rand.Uint64(), 0
		s.withLock(func() { run.stream.variation = state.Variation })
	}
}

// handleScrubFailure repeats a job with other dealers until its mismatch is reproducible. The scrub handles all other failures.
func (s *Scheduler) handleScrubFailure(run *batchRun, job *repair.Job, err error, state *jobState) nextStep {
	mismatch, isMismatch := errors.AsType[*repair.MismatchError](err)
	if len(job.Plan.Relays) > 0 {
		// A relay may have caused err, so it accuses nobody.
		state.OmitsRelays = true
		return retryNow
	}
	if !isMismatch {
		s.withLock(func() { run.stream.variation = rand.Uint64() })
		return failJob
	}
	if state.RecordMismatch(mismatch, rand.Uint64()); run.Kind == planner.Check {
		if len(mismatch.WrongHolders) == 0 {
			state.unlocatedCount++
		}
		mismatch.WrongHolders = slices.DeleteFunc(mismatch.WrongHolders, func(holder topology.ServerID) bool { return !state.Accusations.IsExcluded(holder) })
		if len(mismatch.WrongHolders) > 0 || state.unlocatedCount == maxUnlocatedCount {
			return failJob
		}
	}
	if state.failureCount == maxScrubFailureCount {
		return failJob
	}
	return retryNow
}

// handleRebuildFailure records what err says about the participants of job.
func (s *Scheduler) handleRebuildFailure(run *batchRun, job *repair.Job, ranges *repair.Ranges, err error, state *jobState) nextStep {
	if mismatch, isMismatch := errors.AsType[*repair.MismatchError](err); isMismatch && s.handleMismatch(run, job, mismatch, state) {
		return acceptJob
	}
	if isShareLost(err) && s.removeLostSegments(run, job, ranges) {
		s.withLock(func() { run.round.lostShareErr = fmt.Errorf("a helper lost its share after the probe: %w", err) })
		// A delay would let the next deletion fail the job again.
		return retryNow
	}
	if !s.handleJobError(run, job, err, state) || state.failureCount >= maxFailureCount {
		return failJob
	}
	return retryAfterDelay
}

// handleMismatch records what a failed check of job says, and reports whether the job is done: some targets have accepted
// the result. The others leave the batch, so that a lying target cannot fail all its jobs. The next round is theirs.
func (s *Scheduler) handleMismatch(run *batchRun, job *repair.Job, mismatch *repair.MismatchError, state *jobState) bool {
	s.options.Logger.Warn("a repair job failed its check", "placement", run.Placement, "error", mismatch)
	state.RecordMismatch(mismatch, rand.Uint64())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	run.round.hasWrongHolder = run.round.hasWrongHolder || len(mismatch.WrongHolders) > 0
	if len(mismatch.Rejecters) >= len(job.Plan.Targets) {
		return false
	}
	if 2*len(mismatch.Rejecters) > len(job.Plan.Targets) {
		// A processing node could otherwise spare one target in each round, and keep its lane.
		run.stream.mismatchCount, run.stream.mismatchTime = state.MismatchCount, time.Now()
	}
	run.stream.variation, run.retryState.Rejecters = state.Variation, slices.Concat(run.retryState.Rejecters, mismatch.Rejecters)
	return true
}

// isShareLost reports whether a helper may have aborted for lack of a share. Its peers often report
// that first, as a job that it no longer knows.
func isShareLost(err error) bool {
	return errors.Is(err, errcode.ErrNotFound) || errors.Is(err, errcode.ErrCorrupt)
}

// removeLostSegments removes from ranges the segments that a helper of job lacks now, and reports whether there were any.
func (s *Scheduler) removeLostSegments(run *batchRun, job *repair.Job, ranges *repair.Ranges) bool {
	request := &shareapi.ProbeRequest{Placement: run.Placement}
	for position, item := range job.Items {
		survey.AddSegment(request, item.ID, &job.Descriptors[position], item.ShareLength, item.Decision)
	}
	result := s.probeServers(run.ctx, job.Plan.Helpers, request)
	for server := range result.Failures {
		s.suspects.addServer(server)
	}
	*ranges = repair.Ranges{}
	for position, item := range job.Items {
		if result.Holders[position] == result.Answered {
			ranges.AddItem(item, job.Descriptors[position])
		}
	}
	return len(ranges.Items) < len(job.Items)
}

// isCrash reports whether the coordinator itself sees that the participant which err names is gone. The failure is then no reason to
// suspect a lying processing node or relay.
func (s *Scheduler) isCrash(job *repair.Job, err error) bool {
	failure, isFailure := errors.AsType[*repair.JobError](err)
	if !isFailure || !slices.Contains(job.Plan.ListParticipants(), failure.Server) {
		return false
	}
	_, down := s.splitByLiveness([]topology.ServerID{failure.Server})
	return len(down) > 0 || !s.options.Client.GetLoad(failure.Server).IsConnected
}

// handleJobError records the server that err names, and reports whether another plan may succeed without a new probe.
func (s *Scheduler) handleJobError(run *batchRun, job *repair.Job, err error, state *jobState) bool {
	failure, isFailure := errors.AsType[*repair.JobError](err)
	hasOutsiders := len(job.Plan.ListParticipants()) > len(job.Plan.ListMembers())
	if !isFailure {
		return (!run.IsLocal() || hasOutsiders) && errors.Is(err, repair.ErrMismatch)
	}
	isCrash := s.isCrash(job, err)
	if s.suspects.addFailure(failure.Server, isCrash); isCrash {
		state.crashCount++
	}
	s.withLock(func() { run.stream.crashes.recordFailure(time.Now(), failure.Server) })
	if slices.Contains(job.Plan.Witnesses, failure.Server) {
		state.Accusations.AddServers(failure.Server)
		return true
	}
	// A relay or a dealer may have forged err. A second failure starts the relayBackoff.
	if len(job.Plan.Relays) > 0 || run.IsLocal() && hasOutsiders && (state.failureCount == 1 || failure.Server.Group != s.group) {
		return true
	}
	return !run.IsLocal() && !errors.Is(err, errcode.ErrInvalid) && !slices.Contains(job.Plan.Targets, failure.Server)
}
