package transfer

import (
	"context"
	"errors"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// MaxRetryDelay bounds the backoff between the retries of a transfer or a message.
const MaxRetryDelay = 500 * time.Millisecond

// ErrTimeout is the cause of a context that ends because Options.Timeout has passed. Unlike
// context.DeadlineExceeded, it cannot be mistaken for the end of the caller's context.
var ErrTimeout = errors.New("timed out")

// NewTimeoutError returns the error of a transfer that has retried for timeout without progress, last because of cause.
func NewTimeoutError(timeout time.Duration, cause error) error {
	return errcode.New(errcode.Unavailable, "no progress for %s: %v; run 'coset doctor' on this machine, and try again", timeout, cause)
}

// WaitBeforeRetry waits for the backoff after retryCount earlier retries. The first retry is immediate.
func WaitBeforeRetry(ctx context.Context, backoff *wait.Backoff, retryCount int) error {
	if retryCount == 0 {
		return ctx.Err()
	}
	return wait.Sleep(ctx, backoff.GetNextDelay(MaxRetryDelay))
}
