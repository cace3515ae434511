package scheduler

import (
	"context"
	"time"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/throttle"
)

// globalWeightDivisor lets a group run the global jobs of several placements at once, because these share only their
// targets, which hold a quarter of what the busiest participant does. Fewer jobs would leave links idle.
const globalWeightDivisor = 4

// getJobLimit returns the number of a batch's jobs that the memory of its participants allows at once.
func (s *Scheduler) getJobLimit(batch *batch) int {
	return int(max(1, s.maxRunningBytes/max(1, batch.getJobBytes())))
}

// getWeight returns a job's part of Scheduler.jobBytes.
func (s *Scheduler) getWeight(batch *batch, ranges *repair.Ranges) int64 {
	byteCount := ranges.ByteCount
	if !batch.others.IsEmpty() {
		byteCount /= globalWeightDivisor
	}
	return max(byteCount, s.maxRunningBytes/maxRunningJobCount)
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

// admitJob waits for the operator's limits, acquires weight, and plans the first attempt.
func (s *Scheduler) admitJob(ctx context.Context, task *task, batch *batch, ranges *repair.Ranges, weight int64) (*repair.Job, error) {
	if err := s.waitForLimits(ctx, ranges.ByteCount*int64(batch.targets.Count())); err != nil {
		return nil, err
	}
	if err := s.jobBytes.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	job, err := s.planJob(task, batch, ranges, 0, s.getRetryState(task, batch))
	if err != nil {
		s.jobBytes.Release(weight)
	}
	return job, err
}

// getPriority describes a job of batch to the participants' throttles.
func getPriority(batch *batch, urgencyLevel int) throttle.Priority {
	return throttle.Priority{RiskLevel: throttle.GetRiskLevel(batch.margin), UrgencyLevel: urgencyLevel, StartNanoseconds: time.Now().UnixNano()}
}

func (s *Scheduler) newCoordinator() repair.Coordinator {
	return repair.Coordinator{Client: s.options.Client}
}
