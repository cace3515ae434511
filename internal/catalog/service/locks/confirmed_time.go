package locks

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	clockSampleInterval = 10 * time.Second
	// maxClockSampleAge bounds the effect of a monotonic clock that runs at a wrong rate.
	maxClockSampleAge = 3 * clockSampleInterval
	// minClockCount is the least number of clocks whose median lies between two right ones, if one is wrong.
	minClockCount = 3
)

// readClock returns a server's wall clock. Only servers may call it.
var readClock = transport.Endpoint[struct{}, objectlock.Time]{Method: 0x2b0, Priority: transport.Interactive}

// clockSample is a wall-clock time, and the monotonic time at which it was received. So it is early by the reply's latency.
type clockSample struct {
	wallTime   objectlock.Time
	receivedAt time.Duration
}

func (s clockSample) computeTimeAt(monotonicTime time.Duration) objectlock.Time {
	return s.wallTime + objectlock.Time(monotonicTime-s.receivedAt)
}

// GetConfirmedTime returns commands.Command.ConfirmedTime.
func (l *Leader) GetConfirmedTime() objectlock.Time {
	sample, now := l.clockSample.Load(), wait.GetMonotonicTime()
	if sample == nil || now-sample.receivedAt > maxClockSampleAge {
		return 0
	}
	return sample.computeTimeAt(now)
}

func (l *Leader) handleReadClock(_ context.Context, peer *identity.Peer, _ *struct{}) (*objectlock.Time, error) {
	return new(objectlock.NewTime(l.ReadWallClock())), peer.RequireServer()
}

func (l *Leader) runClockSamples(ctx context.Context) {
	for interval := time.Duration(0); wait.Sleep(ctx, interval) == nil; {
		interval = pollInterval
		if sample := l.sampleClocks(ctx); sample != nil {
			l.clockSample.Store(sample)
			interval = clockSampleInterval
		}
	}
}

// sampleClocks returns the median of the first majority of the voters that answers, or nil.
func (l *Leader) sampleClocks(ctx context.Context) *clockSample {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	voters := l.ListVoters()
	answers := make(chan *clockSample, len(voters))
	for _, voter := range voters {
		go func() {
			var answer *clockSample
			if wallTime, err := readClock.Call(ctx, l.Client, voter, &struct{}{}); err == nil {
				answer = &clockSample{min(max(*wallTime, 1), objectlock.MaxTime), wait.GetMonotonicTime()}
			}
			answers <- answer
		}()
	}
	var offsets []objectlock.Time
	for range voters {
		if answer := <-answers; answer != nil {
			offsets = append(offsets, answer.computeTimeAt(0))
		}
		if len(offsets) >= max(minClockCount, len(voters)/2+1) {
			slices.Sort(offsets)
			now := wait.GetMonotonicTime()
			return &clockSample{offsets[(len(offsets)-1)/2] + objectlock.Time(now), now}
		}
	}
	return nil
}
