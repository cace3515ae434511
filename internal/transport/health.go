package transport

import (
	"context"
	"time"
)

// stallCheckCount is the number of consecutive health checks without progress that end a connection.
// Timeouts count checks and not elapsed time, so a process that was paused does not report its peers as stalled.
const stallCheckCount = 4

// stallDetector counts the consecutive health checks during which a counter should have changed and did not.
type stallDetector struct {
	lastCount    uint64
	stalledCount int
}

// observe returns the number of consecutive stalled checks, including this one.
func (d *stallDetector) observe(count uint64, isProgressExpected bool) int {
	if d.stalledCount++; count != d.lastCount || !isProgressExpected {
		d.lastCount, d.stalledCount = count, 0
	}
	return d.stalledCount
}

// runHealthChecks calls check stallCheckCount times per stallTimeout until ctx ends.
func runHealthChecks(ctx context.Context, stallTimeout time.Duration, check func()) {
	ticker := time.NewTicker(stallTimeout / stallCheckCount)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			check()
		case <-ctx.Done():
			return
		}
	}
}
