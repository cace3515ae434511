package throttle

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

const (
	// Client reads may take their usual time plus a latencyDivisor-th of it, plus latencySlack.
	latencyDivisor = 5
	latencySlack   = time.Millisecond
	// usualLatencySmoothing is the reciprocal of the weight of one read in the usual time.
	usualLatencySmoothing = 64
	// diskFloor is the fraction of the time for which repair may use the disk however slow client reads are.
	diskFloor = 0.1
	// The usual time of a read is measured once repair has left the disk alone for diskIdleTimeout.
	diskIdleTimeout = 3 * time.Second
)

// diskPacer runs one step at a time while clients are active, so that a client waits behind one at most,
// and pauses between steps if the clients' reads become slower than usual.
type diskPacer struct {
	turn chan struct{}
	// These are in nanoseconds. A client's read only adds to them, and takes no mutex.
	usualLatency, latencySum, readCount, lastStepAt atomic.Int64

	mutex      sync.Mutex
	controller timeController
	nextStepAt time.Time
}

func newDiskPacer() *diskPacer { return &diskPacer{turn: make(chan struct{}, 1)} }

func (d *diskPacer) observeRead(now time.Time, latency time.Duration) {
	switch usual := d.usualLatency.Load(); {
	case usual == 0:
		d.usualLatency.Store(int64(latency))
	case now.UnixNano()-d.lastStepAt.Load() > int64(diskIdleTimeout):
		// Concurrent reads may lose a sample.
		d.usualLatency.Store(usual + (int64(latency)-usual)/usualLatencySmoothing)
	default:
		d.latencySum.Add(int64(latency))
		d.readCount.Add(1)
	}
}

// admitStep returns a function that must be called when the step has ended.
func (d *diskPacer) admitStep(ctx context.Context, level int) (finish func(), err error) {
	select {
	case d.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if pause := d.getPause(); pause > 0 {
		if err := wait.Sleep(ctx, pause); err != nil {
			<-d.turn
			return nil, err
		}
	}
	start := time.Now()
	d.lastStepAt.Store(start.UnixNano())
	return func() {
		d.recordStep(start, level)
		<-d.turn
	}, nil
}

func (d *diskPacer) getPause() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return time.Until(d.nextStepAt)
}

func (d *diskPacer) recordStep(start time.Time, level int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if d.controller.isAdjustmentDue(now) {
		usual := time.Duration(d.usualLatency.Load())
		meanLatency := time.Duration(d.latencySum.Swap(0) / max(1, d.readCount.Swap(0)))
		d.controller.isLimited = true
		d.controller.adjustLimit(now, meanLatency, usual+usual/latencyDivisor+latencySlack, diskFloor, 1)
	}
	busyShare := min(1, max(d.controller.limit, diskFloor*getFloorFactor(level)))
	d.nextStepAt = start.Add(min(convertSeconds(now.Sub(start).Seconds()/busyShare), now.Sub(start)+diskIdleTimeout/2))
}
