package scheduler

import (
	"context"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// admitJob waits for the operator's limits and for the CPU time of the earlier jobs, acquires weight, and plans the first attempt.
func (s *Scheduler) admitJob(ctx context.Context, task *task, batch *batch, ranges *jobRanges, weight int64) (*repair.Job, error) {
	rebuiltBytes := ranges.byteCount * int64(batch.targets.Count())
	if err := s.rateLimiter.Admit(ctx, 0, float64(rebuiltBytes), 0, func() float64 { return float64(s.getLimits().BytesPerSecond) }); err != nil {
		return nil, err
	}
	if err := s.admitCost(ctx, task, batch, 0); err != nil {
		return nil, err
	}
	if s.getLimits().Paused {
		return nil, errPaused
	}
	if err := s.jobBytes.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	job, err := s.planJob(task, batch, ranges, 0)
	if err != nil {
		s.jobBytes.Release(weight)
	}
	return job, err
}

// admitCost starts jobs no faster than their participants may complete them, so that few hold memory at once.
func (s *Scheduler) admitCost(ctx context.Context, task *task, batch *batch, cpuSeconds float64) error {
	limiter := &task.jobLimiter
	if batch.others.IsEmpty() {
		limiter = &s.localJobLimiter
	}
	return s.options.Budget.AdmitCoordination(ctx, limiter, cpuSeconds)
}

// newCoordinator returns a coordinator that spreads its calls to other groups over time, because they reach a whole placement.
func (s *Scheduler) newCoordinator() repair.Coordinator {
	var limiter wait.Limiter
	width := repair.GetWidth(s.options.Credentials.GetConfig(), false)
	return repair.Coordinator{Client: s.options.Client, AdmitCall: func(ctx context.Context, server topology.ServerID, itemCount int) {
		if server.Group != s.group {
			// An ended context fails the call.
			_ = s.options.Budget.AdmitCoordination(ctx, &limiter, repair.EstimateCallCost(itemCount, s.options.Client.GetLoad(server).IsConnected)/width)
		}
	}}
}
