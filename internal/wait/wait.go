// Package wait has cancellable delays, backoff jitter and a monotonic clock.
package wait

import (
	"context"
	"iter"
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

// IterateEvenly yields items at equal intervals over duration. Once ctx has ended, it yields the remaining ones at once.
func IterateEvenly[T any](ctx context.Context, items []T, duration time.Duration) iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		start := time.Now()
		for index, item := range items {
			delay := duration*time.Duration(index)/time.Duration(len(items)) - time.Since(start)
			if delay > 0 {
				_ = Sleep(ctx, delay)
			}
			if !yield(index, item) {
				return
			}
		}
	}
}

// SendSignal wakes the receiver of signal, a channel of capacity 1. Signals that it has not yet received coalesce.
func SendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
