package throttle

import (
	"context"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/congestion"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// Repair may use the disk for minBusyFraction of the time however slow client reads are, and an urgent job for urgentBusyFraction.
	minBusyFraction, urgentBusyFraction = 0.1, 0.5
	// Client reads may take their usual time plus a diskTargetDivisor-th of it, plus minLinkTarget.
	diskTargetDivisor = 5
	// diskQuantile is high, because a read waits only if it meets a step.
	diskQuantile = 0.7
	maxDiskPause = 1500 * time.Millisecond
)

// diskPacer runs one step at a time while clients are active, so that a client waits behind one at most,
// and pauses between steps if they slow the clients' reads.
type diskPacer struct {
	// nextStepAt belongs to whoever has sent to turn.
	turn       chan struct{}
	nextStepAt time.Time

	mutex sync.Mutex
	// controller's limit is the fraction of the time for which steps may run.
	controller *congestion.Controller
}

func newDiskPacer() *diskPacer {
	return &diskPacer{
		turn:       make(chan struct{}, 1),
		controller: congestion.New(congestion.Settings{MinLimit: minBusyFraction, MaxLimit: 1, Quantile: diskQuantile}),
	}
}

// observeRead drops the sample if the mutex is held, so that no client waits for it.
func (d *diskPacer) observeRead(now time.Time, latency time.Duration) {
	if d.mutex.TryLock() {
		defer d.mutex.Unlock()
		d.controller.MarkLimited()
		d.controller.ObserveDelay(now, now.Add(-latency), latency, d.controller.GetBase()/diskTargetDivisor+minLinkTarget)
	}
}

// admitStep returns a function that must be called when the step has ended.
func (d *diskPacer) admitStep(ctx context.Context, isUrgent bool) (finish func(), err error) {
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
	return func() {
		now := time.Now()
		d.nextStepAt = now.Add(min(maxDiskPause, convertSeconds(now.Sub(start).Seconds()*(1/d.getBusyFraction(isUrgent)-1))))
		<-d.turn
	}, nil
}

// getPause includes the rest of a drain, in which no step starts.
func (d *diskPacer) getPause() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	start := getLater(time.Now(), d.nextStepAt)
	_, drainRemainder := d.controller.GetLimitStep(start)
	return time.Until(start) + drainRemainder
}

func (d *diskPacer) getBusyFraction(isUrgent bool) float64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch {
	case !d.controller.HasQueued():
		// A disk that is being rebuilt may serve too few reads to raise the limit.
		return 1
	case isUrgent:
		return max(urgentBusyFraction, d.controller.GetLimit())
	}
	return d.controller.GetLimit()
}
