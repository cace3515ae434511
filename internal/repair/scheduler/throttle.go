package scheduler

import (
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// throttle applies the operator's limits. It reads them while it waits, so a change takes effect at once.
type throttle struct {
	mutex sync.Mutex
	// debtBytes is the part of the started jobs that the limit had not covered at updatedAt.
	debtBytes float64
	updatedAt time.Time
}

// admitJob returns when the earlier jobs are within the limit, and adds rebuiltBytes to them. It returns errPaused during a pause.
func (t *throttle) admitJob(ctx context.Context, rebuiltBytes int64, getLimits func() topology.RepairLimits) error {
	for {
		limits := getLimits()
		if limits.Paused {
			return errPaused
		}
		delay := t.reserve(rebuiltBytes, float64(limits.BytesPerSecond))
		if delay == 0 {
			return nil
		}
		if err := wait.Sleep(ctx, min(delay, pollInterval)); err != nil {
			return err
		}
	}
}

// reserve adds rebuiltBytes and returns 0, or returns the time until it would.
func (t *throttle) reserve(rebuiltBytes int64, bytesPerSecond float64) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	t.debtBytes -= now.Sub(t.updatedAt).Seconds() * bytesPerSecond
	t.updatedAt = now
	switch {
	case bytesPerSecond <= 0:
		t.debtBytes = 0
	case t.debtBytes > 0:
		return time.Duration(t.debtBytes/bytesPerSecond*float64(time.Second)) + 1
	default:
		t.debtBytes = float64(rebuiltBytes)
	}
	return 0
}
