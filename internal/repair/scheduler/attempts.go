package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxFailureCount is the number of failed plans for one job after which its batch is probed again.
	maxFailureCount = 10
	// attemptDelay, doubled after each attempt up to maxAttemptDelay, separates two attempts.
	attemptDelay    = 10 * time.Millisecond
	maxAttemptDelay = 500 * time.Millisecond
)

// runJob rebuilds ranges, from which it removes the segments that a helper has lost since the probe.
// job is the first attempt. Every other has a new plan, which avoids the servers that failed before.
func (s *Scheduler) runJob(ctx context.Context, task *task, batch *batch, ranges *repair.Ranges, job *repair.Job) (err error) {
	start, failureCount, current := time.Now(), 0, s.getRetryState(task, batch)
	for delay := attemptDelay; ranges.ByteCount > 0; delay, job = min(2*delay, maxAttemptDelay), nil {
		if job == nil {
			if job, err = s.planJob(task, batch, ranges, failureCount, current); err != nil {
				return err
			}
		}
		if err = s.runAttempt(ctx, job); err == nil || ctx.Err() != nil {
			if err == nil && failureCount > 0 {
				s.keepRetryState(task, batch, current)
			}
			return cmp.Or(err, ctx.Err())
		}
		mismatch, isMismatch := errors.AsType[*repair.MismatchError](err)
		if isMismatch && s.handleMismatch(task, batch, job, mismatch, &current) {
			return nil
		}
		s.options.Logger.Debug("repair job failed", "placement", task.source.ID, "failure_count", failureCount, "error", err)
		if !errors.Is(err, errcode.ErrOverloaded) || time.Since(start) > repair.MaxJobDuration {
			failureCount++
			if isShareLost(err) && s.removeLostSegments(ctx, task, job, ranges) {
				s.recordLostShare(task, err)
				// A delay would let the next deletion fail the job again.
				continue
			}
			if !s.handleJobFailure(batch, job, err, &current) || failureCount >= maxFailureCount {
				return err
			}
		}
		if err := wait.Sleep(ctx, wait.ApplyJitter(delay)); err != nil {
			return err
		}
	}
	return nil
}

// recordLostShare keeps the cause for which a job went on without some segments, in case the round rebuilds no other.
func (s *Scheduler) recordLostShare(task *task, cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	task.lostShareErr = fmt.Errorf("a helper lost its share after the probe: %w", cause)
}

// takeLostShareError returns and clears the error of recordLostShare.
func (s *Scheduler) takeLostShareError(task *task) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := task.lostShareErr
	task.lostShareErr = nil
	return err
}

// isShareLost reports whether a helper may have aborted for lack of a share. Its peers often report
// that first, as a job that it no longer knows.
func isShareLost(err error) bool {
	return errors.Is(err, errcode.ErrNotFound) || errors.Is(err, errcode.ErrCorrupt)
}

// removeLostSegments removes from ranges the segments that a helper of job lacks now, and reports whether there were any.
func (s *Scheduler) removeLostSegments(ctx context.Context, task *task, job *repair.Job, ranges *repair.Ranges) bool {
	request := &shareapi.ProbeRequest{Placement: task.source.ID}
	for _, item := range job.Items {
		request.Segments = append(request.Segments, item.ID)
	}
	result := s.probeServers(ctx, job.Plan.Helpers, request)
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

// handleJobFailure records what err says about the participants, and reports whether another plan may succeed without a new probe.
func (s *Scheduler) handleJobFailure(batch *batch, job *repair.Job, err error, current *retryState) bool {
	failure, isFailure := errors.AsType[*repair.JobError](err)
	hasOtherHelpers := !batch.others.IsEmpty()
	if !isFailure {
		return hasOtherHelpers && errors.Is(err, repair.ErrMismatch)
	}
	s.suspects.addServer(failure.Server)
	if slices.Contains(job.Plan.Witnesses, failure.Server) {
		current.accusations.AddServers(failure.Server)
		return true
	}
	if len(job.Plan.Relays) > 0 {
		// A relay may have forged err. A second failure starts the relayBackoff.
		return true
	}
	return hasOtherHelpers && !errors.Is(err, errcode.ErrInvalid) && !slices.Contains(job.Plan.Targets, failure.Server)
}
