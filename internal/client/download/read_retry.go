package download

import (
	"context"
	"errors"
	"time"

	"github.com/tinmoor/coset/internal/client/download/recovery"
	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// readRetry is the retry state of one batch, which its normal read passes on to a recovery. It belongs to one goroutine.
type readRetry struct {
	progress   *readProgress
	backoff    wait.Backoff
	retryCount int
	// hasRepeatedForGeneration limits the retries that need neither a delay nor the catalog to one.
	hasRepeatedForGeneration bool
}

// resolveServers returns the servers of the next attempt. A retry first asks the catalog whether the segment has moved.
func (r *readRetry) resolveServers(ctx context.Context) ([]topology.ServerID, error) {
	s := r.progress.segment
	// A refresh leaves time to try the known servers again if the catalog does not answer.
	timeout := s.downloader.Timeout
	if r.retryCount > 0 {
		timeout = min(timeout/4, 2*time.Second)
	}
	return s.resolveServers(ctx, r.retryCount > 0, timeout)
}

// finishAttempt takes the result of an attempt. It returns the result of the batch, or waits until the next attempt is due.
func (r *readRetry) finishAttempt(ctx context.Context, attemptErr error) (isDone bool, err error) {
	s := r.progress.segment
	switch {
	case attemptErr == nil:
		s.progressTime.Store(int64(wait.GetMonotonicTime()))
		return true, nil
	case ctx.Err() != nil:
		return true, ctx.Err()
	case !errcode.IsRetryable(attemptErr) || errors.Is(attemptErr, transfer.ErrRefused):
		return true, attemptErr
	case recovery.HasSelectedOtherHolders(attemptErr) && r.retryCount < recovery.MaxSelectionCount:
		// The search refuses a wrong selection of holders only after about a second, so the timeout applies to each.
		r.progress.time = wait.GetMonotonicTime()
	case hasSelectedGeneration(attemptErr) && !r.hasRepeatedForGeneration:
		r.hasRepeatedForGeneration = true
		return false, nil
	case wait.GetMonotonicTime() > r.progress.getDeadline():
		return true, transfer.NewTimeoutError(s.downloader.Timeout, attemptErr)
	default:
		err = transfer.WaitBeforeRetry(ctx, &r.backoff, r.retryCount)
	}
	r.retryCount++
	return err != nil, err
}
