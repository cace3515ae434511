package scheduler

import (
	"context"
	"maps"
	"time"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/topology"
)

// The windows are fractions of repair.GetJobMemoryLimit.
const (
	// rebuildFraction is for the jobs with targets. A participant holds 3 to 10 times the bytes of the ranges while it exchanges symbols.
	rebuildFraction = 0.7
	// checkFraction is for checks, whose members hold only their ranges.
	checkFraction = 0.3
)

const (
	// While several placements are at work, each gets a part of its own group's memory: at least that over maxStreamShareDivisor.
	// So one whose helpers are slow does not hold up the others.
	maxStreamShareDivisor = 3
	// The charge of a job below minItemizedJobBytes is not worth a plan of its own.
	minItemizedJobBytes = 1 << 20
	// Under the operator's limit a job has the bytes of one second. No limit reduces a job below minLimitedJobBytes per share index.
	minLimitedJobBytes = 96 << 10
)

const (
	// A dealer sends and holds several times the bytes of a helper. So the global jobs of a group take turns among maxRoleSetCount sets of
	// dealers and collectors, in which each server of a small cluster deals about once. Each placement has at least one set.
	maxRoleSetCount = 7
	// A set needs about 1,100 connections. Their handshakes cost a tenth of the CPU time of roleSetBytes rebuilt bytes.
	roleSetBytes = 512 << 20
)

// countRoleSets returns the number of sets of dealers and collectors among which the run's jobs take turns.
func (s *Scheduler) countRoleSets(run *batchRun) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(1, min(maxRoleSetCount/max(1, len(s.tasks)), 1+int(run.stream.rebuiltBytes/roleSetBytes)))
}

// admission holds a job's parts of the windows. They follow what the participants reserve.
type admission struct {
	leases []*windowLease
	// rangeBytes is what a participant keeps after it has exchanged its symbols.
	rangeBytes int64
}

// releaseExchange is for a server that has exchanged its symbols. allServers selects every one.
func (a admission) releaseExchange(server topology.ServerID) {
	for _, lease := range a.leases {
		lease.reduceCharge(a.rangeBytes, func(charged topology.ServerID) bool { return server == allServers || charged == server })
	}
}

// restoreExchange is for the attempt that follows a failed one.
func (a admission) restoreExchange() {
	for _, lease := range a.leases {
		lease.restoreCharge()
	}
}

func (a admission) releaseAll() {
	for _, lease := range a.leases {
		lease.release()
	}
}

// getCrashLimitBytes returns the limit of the run's crashWindow, or 0. A local job depends on few servers of other groups, and on all of its own.
func (s *Scheduler) getCrashLimitBytes(run *batchRun) (limitBytes int64) {
	if !run.IsLocal() {
		s.withLock(func() { limitBytes = run.stream.crashes.getLimitBytes(time.Now()) })
	}
	return limitBytes
}

// getWindow returns the window to which the run's jobs are charged with the memory of their busiest participant.
func (s *Scheduler) getWindow(run *batchRun) *window {
	if run.IsLocal() {
		return s.rebuildWindow
	}
	return run.stream.window
}

// getJobBytes returns the bytes per share index of the run's next job.
func (s *Scheduler) getJobBytes(run *batchRun) int64 {
	jobBytes := int64(repair.GetJobBytes(len(run.Targets), run.IsLocal()))
	if run.memoryPerByte > 0 {
		jobBytes = min(jobBytes, max(minLimitedJobBytes, int64(float64(s.getWindow(run).getLimit()/minRunningJobCount)/run.memoryPerByte)))
	}
	if rate := s.getLimits().BytesPerSecond; rate > 0 {
		jobBytes = min(jobBytes, max(minLimitedJobBytes, rate/int64(max(1, len(run.Targets)))))
	}
	if limitBytes := s.getCrashLimitBytes(run); limitBytes > 0 {
		jobBytes = min(jobBytes, limitBytes/crashJobCount)
	}
	return jobBytes
}

// waitForLimits waits until the operator's rate limit admits rebuiltBytes. It fails while repair is paused.
func (s *Scheduler) waitForLimits(ctx context.Context, rebuiltBytes int64) error {
	start := time.Now()
	err := s.rateLimiter.Admit(ctx, float64(rebuiltBytes), func() float64 { return float64(s.getLimits().BytesPerSecond) })
	if s.getLimits().BytesPerSecond > 0 {
		s.recordBottleneck("the limit of 'coset admin repair limit'", time.Since(start))
	}
	if err == nil && s.getLimits().Paused {
		return errPaused
	}
	return err
}

// getCharge returns the memory of the run's next job on each server.
func (s *Scheduler) getCharge(run *batchRun, ranges *repair.Ranges) memoryCharge {
	if run.Kind == planner.Rebuild && ranges.ByteCount >= minItemizedJobBytes {
		var rotation int
		s.withLock(func() { rotation = run.stream.jobCount })
		// The job is planned again once it is admitted, because servers may fail meanwhile. That plan reports an error.
		if job, err := s.newPlanner(run, s.getRetryState(run)).BuildJob(run.Batch, ranges, rotation, 0); err == nil {
			return repair.ListReservedBytes(s.options.Credentials.GetConfig(), job)
		}
	}
	return newUniformCharge(int64(run.memoryPerByte * float64(ranges.ByteCount)))
}

// getStreamCharge returns what a job with charge needs of its stream's window.
func (s *Scheduler) getStreamCharge(run *batchRun, charge memoryCharge, byteCount int64) memoryCharge {
	if limitBytes := s.getCrashLimitBytes(run); limitBytes > 0 {
		return newUniformCharge(max(charge.getLargest(), run.stream.window.getLimit()*byteCount/limitBytes))
	}
	var streamCount int
	s.withLock(func() { streamCount = s.activeWorkerCount })
	streamCharge := maps.Clone(charge)
	for server := range charge {
		if server != allServers && server.Group == s.group {
			streamCharge[server] *= int64(min(max(1, streamCount), maxStreamShareDivisor))
		}
	}
	return streamCharge
}

// admitJob waits for the operator's limits, and for room in the windows of the run's stream and of the group.
func (s *Scheduler) admitJob(ctx context.Context, run *batchRun, ranges *repair.Ranges) (admission, error) {
	if err := s.waitForLimits(ctx, ranges.ByteCount*int64(max(1, len(run.Targets)))); err != nil {
		return admission{}, err
	}
	var windows []*window
	if !run.IsLocal() {
		windows = append(windows, run.stream.window)
	}
	// The other jobs have the lowest priority, so they must not hold a window of the group.
	if run.IsLocal() || run.Kind == planner.Rebuild {
		windows = append(windows, s.rebuildWindow)
	} else if run.Kind == planner.Check && run.FollowsRebuild {
		windows = append(windows, s.verificationWindow)
	}
	admitted := admission{rangeBytes: ranges.ByteCount}
	jobCharge := s.getCharge(run, ranges)
	for _, selected := range windows {
		charge := jobCharge
		if selected == run.stream.window {
			charge = s.getStreamCharge(run, jobCharge, ranges.ByteCount)
		}
		lease, err := selected.acquireLease(ctx, charge)
		if err != nil {
			admitted.releaseAll()
			return admission{}, err
		}
		admitted.leases = append(admitted.leases, lease)
	}
	return admitted, nil
}
