package scheduler

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/topology"
)

// The windows are fractions of repair.GetJobMemoryLimit.
const (
	// exchangeFraction is for the jobs whose participants still exchange symbols, which take 3 to 10 times the bytes of the ranges.
	exchangeFraction = 0.5
	// streamFraction replaces it for the global jobs of one placement, whose busiest participant is a dealer, and which take more round trips.
	streamFraction = 0.75
	// rangeFraction is for the ranges of all running jobs of a rebuild, most of which may wait for the targets' group commit.
	rangeFraction = 0.3
	// checkFraction is for checks, whose members hold only their ranges.
	checkFraction = 0.3
)

const (
	// A window holds at least minRunningJobCount jobs, so that disks and links work at once, and at most maxRunningJobCount.
	minRunningJobCount, maxRunningJobCount = 3, 64
	// The global jobs of a group's placements share only their targets. These hold targetMemoryPerByte times a job's bytes, or with
	// few lanes what the busiest participant does over globalWeightDivisor.
	targetMemoryPerByte, globalWeightDivisor = 3, 4
	// Under the operator's limit a job has the bytes of one second. No limit reduces a job below minLimitedJobBytes per share index.
	minLimitedJobBytes = 96 << 10
)

// singleHostMemoryLimit sizes the windows of a cluster on one host. It has no round trips to cover, and the first use of the
// default's memory by all its servers would cost more CPU time than a short rebuild does.
const singleHostMemoryLimit = 128 << 20

// selectMemoryLimit returns the limit of which the windows of self are fractions. A configuredLimit of 0 selects the default.
func selectMemoryLimit(config *topology.Config, self topology.ServerID, configuredLimit int) int {
	if config.CountHostServers(self) == config.CountServers() {
		return cmp.Or(configuredLimit, singleHostMemoryLimit)
	}
	return cmp.Or(configuredLimit, repair.DefaultMemoryLimit)
}

// window limits the running jobs by the memory of their busiest participant.
type window struct {
	capacity  int64
	semaphore *semaphore.Weighted
}

func newWindow(memoryLimit int, fraction float64) *window {
	capacity := int64(fraction * float64(repair.GetJobMemoryLimit(memoryLimit)))
	return &window{capacity: capacity, semaphore: semaphore.NewWeighted(capacity)}
}

// windowPart is the bytes that one job needs of a window.
type windowPart struct {
	window    *window
	byteCount int64
}

// acquireParts returns a function that releases all of parts. It may be called again.
func acquireParts(ctx context.Context, parts ...windowPart) (release func(), err error) {
	if len(parts) == 0 {
		return func() {}, nil
	}
	w := parts[0].window
	byteCount := min(max(parts[0].byteCount, w.capacity/maxRunningJobCount), w.capacity)
	if err := w.semaphore.Acquire(ctx, byteCount); err != nil {
		return nil, err
	}
	releaseOthers, err := acquireParts(ctx, parts[1:]...)
	if err != nil {
		w.semaphore.Release(byteCount)
		return nil, err
	}
	return sync.OnceFunc(func() { w.semaphore.Release(byteCount); releaseOthers() }), nil
}

// admission holds a job's parts of the windows.
type admission struct {
	// releaseExchange releases those that the job needs only while its participants exchange symbols.
	releaseExchange, releaseRanges func()
}

func (a admission) releaseAll() {
	a.releaseExchange()
	a.releaseRanges()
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
		return s.exchangeWindow
	}
	return run.stream.window
}

// getJobBytes returns the bytes per share index of the run's next job.
func (s *Scheduler) getJobBytes(run *batchRun) int64 {
	jobBytes := int64(repair.GetJobBytes(s.options.Credentials.GetConfig(), &repair.Plan{Targets: run.Targets}))
	if run.memoryPerByte > 0 {
		jobBytes = min(jobBytes, max(minLimitedJobBytes, int64(float64(s.getWindow(run).capacity/minRunningJobCount)/run.memoryPerByte)))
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

// admitJob waits for the operator's limits, and for room in the windows of the run's stream and of the group.
func (s *Scheduler) admitJob(ctx context.Context, run *batchRun, byteCount int64) (admitted admission, err error) {
	if err := s.waitForLimits(ctx, byteCount*int64(max(1, len(run.Targets)))); err != nil {
		return admitted, err
	}
	memoryBytes := int64(run.memoryPerByte * float64(byteCount))
	streamPart := windowPart{run.stream.window, memoryBytes}
	if limitBytes := s.getCrashLimitBytes(run); limitBytes > 0 {
		streamPart.byteCount = max(memoryBytes, run.stream.window.capacity*byteCount/limitBytes)
	}
	exchangeParts, rangeParts := []windowPart{streamPart}, []windowPart{{s.rangeWindow, byteCount}}
	switch {
	case run.IsLocal():
		exchangeParts = []windowPart{{s.exchangeWindow, memoryBytes}}
	case run.Kind == planner.Rebuild:
		exchangeParts = append(exchangeParts, windowPart{s.exchangeWindow, max(memoryBytes/globalWeightDivisor, targetMemoryPerByte*byteCount)})
	case run.Kind == planner.Check && run.FollowsRebuild:
		exchangeParts, rangeParts = nil, []windowPart{streamPart, {s.verificationWindow, memoryBytes}}
	default:
		// These jobs have the lowest priority, so they must not hold a window of the group.
		exchangeParts, rangeParts = nil, []windowPart{streamPart}
	}
	if admitted.releaseExchange, err = acquireParts(ctx, exchangeParts...); err != nil {
		return admitted, err
	}
	if admitted.releaseRanges, err = acquireParts(ctx, rangeParts...); err != nil {
		admitted.releaseExchange()
	}
	return admitted, err
}
