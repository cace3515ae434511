// Package wait has cancellable delays, backoff jitter and a monotonic clock.
package wait

import (
	"context"
	"time"
)

// Sleep returns nil after duration, or the error of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	return SleepUntilSignal(ctx, duration, nil)
}

// SleepUntilSignal is Sleep that also returns when it receives from signal.
func SleepUntilSignal(ctx context.Context, duration time.Duration, signal <-chan struct{}) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	case <-signal:
	}
	return ctx.Err()
}

// SendSignal wakes the receiver of signal, a channel of capacity 1. Signals that it has not yet received coalesce.
func SendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
