package scheduler

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// A local batch above minGatheredBytes that follows no other within localIdleTimeout waits gatherDelay for those of the group's other placements.
	// Its participants connect meanwhile.
	gatherDelay, localIdleTimeout = 200 * time.Millisecond, 5 * time.Second
	minGatheredBytes              = 1 << 20
	// localMismatchDuration is how long a wrong share counts as a mismatch of the group's local jobs, which have no check of their own.
	// They then do without the dealers of other groups, one of which may have caused it.
	localMismatchDuration = time.Hour
)

type streamKey struct {
	placement topology.PlacementID
	kind      planner.Kind
}

// stream is the state that the jobs of one streamKey share. The scheduler's mutex guards it.
type stream struct {
	window *window
	// jobCount is the rotation of the next job.
	jobCount int
	// rebuiltBytes sums those of all targets since the window was last idle.
	rebuiltBytes int64
	// variation is that of the last job that succeeded after a failure, so that later ones avoid the same servers.
	variation uint64
	crashes   crashWindow
	// mismatchCount is that of the last job which most of its targets, but not all, have rejected.
	mismatchCount int
	mismatchTime  time.Time
}

// batchRun is the execution of one batch. Its first failure cancels ctx.
type batchRun struct {
	*planner.Batch
	// round is nil for a batch of the scrub.
	round              *round
	stream             *stream
	targetIndexes      mrlrc.ShareSet
	ordinal            int
	startTime          time.Time
	parentContext, ctx context.Context
	cancel             context.CancelCauseFunc
	// samplePlan has the roles of the first job, or is nil if there is no plan.
	samplePlan *repair.Plan
	// memoryPerByte is what the busiest participant of that job reserves, over its bytes per share index.
	memoryPerByte float64
	jobs          sync.WaitGroup
	// exhausted is closed when splitter is empty.
	exhausted chan struct{}

	// The scheduler's mutex guards the fields below. Each job starts with a copy of retryState, and replaces that only if it succeeds
	// with its own, so a late failure cannot undo a selection that works.
	splitter   *planner.Splitter
	retryState *planner.RetryState
}

// jobPart is the ranges that a job has from one batch.
type jobPart struct {
	run    *batchRun
	ranges *repair.Ranges
}

func (s *Scheduler) newBatchRun(ctx context.Context, batch *planner.Batch, r *round) *batchRun {
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.Catalog.GetCachedMap()
	run := &batchRun{
		Batch: batch, round: r, targetIndexes: config.GetShareIndexes(batch.Targets), startTime: time.Now(), parentContext: ctx,
		exhausted: make(chan struct{}), retryState: &planner.RetryState{},
	}
	if placement := clusterMap.FindPlacement(batch.Placement); placement != nil && placement.Validate(config) == nil {
		run.ordinal = planner.GetOrdinal(clusterMap, placement, s.zone)
	}
	run.ctx, run.cancel = context.WithCancelCause(ctx)
	s.withLock(func() {
		maps.DeleteFunc(s.streams, func(key streamKey, _ *stream) bool { return clusterMap.FindPlacement(key.placement) == nil })
		key := streamKey{batch.Placement, batch.Kind}
		if s.streams[key] == nil {
			fraction := rebuildFraction
			if batch.Kind == planner.Check {
				fraction = checkFraction
			}
			s.streams[key] = &stream{window: newWindow(s.options.MemoryLimit, fraction)}
		}
		run.stream = s.streams[key]
		if run.stream.window.isIdle() {
			run.stream.rebuiltBytes = 0
		}
		if batch.IsLocal() && time.Since(s.lastReplacementTime) < localMismatchDuration {
			run.retryState.MismatchCount = 1
		}
	})
	run.splitter = planner.NewSplitter(batch.Segments)
	sample, _ := planner.TakeJob(s.getJobBytes(run), planner.NewSplitter(batch.Segments))
	// The first job reports an error.
	if job, err := s.newPlanner(run, s.getRetryState(run)).BuildJob(batch, sample, 0, 0); err == nil {
		run.samplePlan, run.memoryPerByte = &job.Plan, float64(repair.GetReservedBytes(config, job))/float64(max(1, sample.ByteCount))
	}
	return run
}

// waitForJobs returns the first failure of the jobs that startJobs has started.
func (r *batchRun) waitForJobs() error {
	defer r.cancel(nil)
	r.jobs.Wait()
	return context.Cause(r.ctx)
}

// startJobs returns when all of the run's ranges are in jobs, or it has failed.
//
// The shares of a group's placements alternate on its disks. So local batches that run at the same time share their jobs, each of which
// takes the ranges with the lowest positions among all of them.
func (s *Scheduler) startJobs(run *batchRun) {
	if !run.IsLocal() {
		for run.ctx.Err() == nil && s.startJob(run) {
		}
		return
	}
	var isFirst bool
	s.withLock(func() {
		s.localRuns = append(s.localRuns, run)
		isFirst = s.countQueuedTasks() > 0 && len(s.tasks) > 1 && time.Since(s.lastLocalJobTime) > localIdleTimeout
	})
	defer s.withLock(func() {
		s.localRuns = slices.DeleteFunc(s.localRuns, func(other *batchRun) bool { return other == run })
	})
	if isFirst && run.GetByteCount() > minGatheredBytes {
		gatherContext, cancel := context.WithTimeout(run.ctx, gatherDelay)
		s.openConnections(gatherContext, run)
		<-gatherContext.Done()
		cancel()
	}
	for hasRanges := true; hasRanges && run.ctx.Err() == nil; {
		select {
		case s.localTurn <- struct{}{}:
			hasRanges = s.startJob(run)
			<-s.localTurn
		case <-run.exhausted:
			return
		case <-run.ctx.Done():
		}
	}
}

// takeJob removes the ranges of one job from run and from the runs that share its jobs. It returns no part if run has no ranges left.
func (s *Scheduler) takeJob(run *batchRun) (all *repair.Ranges, parts []jobPart) {
	jobBytes := s.getJobBytes(run)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if run.splitter.IsEmpty() {
		return nil, nil
	}
	runs, splitters := []*batchRun{run}, []*planner.Splitter{run.splitter}
	if run.IsLocal() {
		s.lastLocalJobTime = time.Now()
		for _, other := range s.localRuns {
			if other != run && other.ctx.Err() == nil && run.round.failureCount+other.round.failureCount == 0 && run.CanShareJobs(other.Batch) {
				runs, splitters = append(runs, other), append(splitters, other.splitter)
			}
		}
	}
	all, ranges := planner.TakeJob(jobBytes, splitters...)
	for position, owner := range runs {
		if len(ranges[position].Items) == 0 {
			continue
		}
		parts = append(parts, jobPart{owner, &ranges[position]})
		if owner.jobs.Add(1); owner.splitter.IsEmpty() {
			close(owner.exhausted)
		}
	}
	return all, parts
}

// startJob starts one job once it is admitted, and reports whether there was one.
func (s *Scheduler) startJob(run *batchRun) bool {
	all, parts := s.takeJob(run)
	if len(parts) == 0 {
		return false
	}
	first, ctx := parts[0].run, parts[0].run.ctx
	if len(parts) > 1 {
		ctx = run.parentContext
	}
	var job *repair.Job
	admitted, err := s.admitJob(ctx, first, all)
	if err == nil {
		if job, err = s.planJob(first, all, &jobState{RetryState: s.getRetryState(first)}); err != nil {
			admitted.releaseAll()
		}
	}
	if err != nil {
		for _, part := range parts {
			s.finishPart(part, err)
		}
		return true
	}
	go func() {
		if len(parts) == 1 {
			s.runPart(parts[0], job, admitted)
			return
		}
		defer admitted.releaseAll()
		// After a failure each batch repeats its own ranges, so that one segment cannot fail the batches of other placements.
		isDone := s.runAttempt(ctx, job, admitted) == nil
		var retries sync.WaitGroup
		for _, part := range parts {
			if isDone {
				s.finishPart(part, nil)
			} else {
				retries.Go(func() { s.finishPart(part, s.runJob(part.run, part.ranges, nil, admitted)) })
			}
		}
		retries.Wait()
	}()
	return true
}

// runPart is runJob for an admitted part. It divides one that has become too large, and has each piece admitted.
func (s *Scheduler) runPart(part jobPart, job *repair.Job, admitted admission) {
	run := part.run
	err := s.runJob(run, part.ranges, job, admitted)
	if admitted.releaseAll(); !errors.Is(err, errJobTooLarge) {
		s.finishPart(part, err)
		return
	}
	defer run.jobs.Done()
	for splitter := planner.NewJobSplitter(part.ranges); !splitter.IsEmpty(); {
		ranges, _ := planner.TakeJob(s.getJobBytes(run), splitter)
		admitted, err := s.admitJob(run.ctx, run, ranges)
		if err != nil {
			run.cancel(err)
			return
		}
		run.jobs.Add(1)
		go s.runPart(jobPart{run, ranges}, nil, admitted)
	}
}

func (s *Scheduler) finishPart(part jobPart, err error) {
	run := part.run
	defer run.jobs.Done()
	switch {
	case err != nil:
		run.cancel(err)
	case run.round == nil:
	case run.targetIndexes.Subtract(s.getTrialTargets(run.round.failureCount)).IsEmpty():
		s.recordTrialJob()
	default:
		rebuiltBytes := part.ranges.ByteCount * int64(len(run.Targets))
		s.withLock(func() {
			run.stream.crashes.rebuiltBytes += part.ranges.ByteCount
			if !run.IsLocal() {
				run.stream.rebuiltBytes += rebuiltBytes
			}
		})
		s.recordJob(run.round, rebuiltBytes)
	}
}
