package scheduler

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
)

const (
	// windowFraction is the part of the participants' memory limit that a window has. The rest is for the jobs of other groups, and for checks.
	windowFraction = 0.75
	// maxRunningJobCount is the number of jobs that fit in a window.
	maxRunningJobCount = 64
	// The global jobs of a group's placements share only their targets. These hold targetMemoryPerByte times a job's bytes, or with
	// few lanes what the busiest participant does over globalWeightDivisor.
	targetMemoryPerByte, globalWeightDivisor = 3, 4
	// Under the operator's limit a job has the bytes of one second, and at least minLimitedJobBytes per share index.
	minLimitedJobBytes = 96 << 10
)

// window limits the running jobs by the memory of their busiest participant.
type window struct {
	capacity  int64
	semaphore *semaphore.Weighted
}

func newWindow(memoryLimit int) *window {
	capacity := int64(windowFraction * float64(memoryLimit))
	return &window{capacity: capacity, semaphore: semaphore.NewWeighted(capacity)}
}

// acquireBytes returns a function that ends the reservation.
func (w *window) acquireBytes(ctx context.Context, byteCount int64) (release func(), err error) {
	byteCount = min(max(byteCount, w.capacity/maxRunningJobCount), w.capacity)
	return func() { w.semaphore.Release(byteCount) }, w.semaphore.Acquire(ctx, byteCount)
}

// getCrashLimitBytes returns the limit of the run's crashWindow, or 0. A local job depends on few servers of other groups, and on all of its own.
func (s *Scheduler) getCrashLimitBytes(run *batchRun) (limitBytes int64) {
	if !run.IsLocal() {
		s.withLock(func() { limitBytes = run.stream.crashes.getLimitBytes(time.Now()) })
	}
	return limitBytes
}

// getJobBytes returns the bytes per share index of the run's next job.
func (s *Scheduler) getJobBytes(run *batchRun) int64 {
	jobBytes := int64(repair.GetJobBytes(s.options.Credentials.GetConfig(), &repair.Plan{Targets: run.Targets}, s.options.MemoryLimit))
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

// admitJob waits for the operator's limits, and for room in the windows of the run's stream and, for a rebuild, of the group.
func (s *Scheduler) admitJob(ctx context.Context, run *batchRun, byteCount int64) (release func(), err error) {
	if err := s.waitForLimits(ctx, byteCount*int64(max(1, len(run.Targets)))); err != nil {
		return nil, err
	}
	memoryBytes := int64(run.memoryPerByte * float64(byteCount))
	if run.IsLocal() {
		return s.window.acquireBytes(ctx, memoryBytes)
	}
	streamBytes := memoryBytes
	if limitBytes := s.getCrashLimitBytes(run); limitBytes > 0 {
		streamBytes = max(streamBytes, run.stream.window.capacity*byteCount/limitBytes)
	}
	releaseStream, err := run.stream.window.acquireBytes(ctx, streamBytes)
	if err != nil || run.Kind != planner.Rebuild {
		return releaseStream, err
	}
	releaseGroup, err := s.window.acquireBytes(ctx, max(memoryBytes/globalWeightDivisor, targetMemoryPerByte*byteCount))
	if err != nil {
		releaseStream()
		return nil, err
	}
	return func() { releaseStream(); releaseGroup() }, nil
}
