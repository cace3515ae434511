package window_test

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

var shape = mrlrc.Shape{ZoneCount: 5, GroupSize: 15}

// bottleneck is a link with an unbounded FIFO queue.
type bottleneck struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	roundTrip      time.Duration
	serviceTime    time.Duration
	silent         mrlrc.ShareSet
	// unlimited holds the share indexes whose calls bypass the queue.
	unlimited mrlrc.ShareSet
	idleTime  time.Time
	// The machine of the share indexes in paused delivers nothing for pauseDuration in every pauseInterval.
	paused                       mrlrc.ShareSet
	pauseDuration, pauseInterval time.Duration
}

func (b *bottleneck) Go(ctx context.Context, _ topology.ServerID, call *transport.Call, _ chan<- *transport.Call) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if call.TransitTime = 0; b.silent.Has(call.Tag) || ctx.Err() != nil {
		context.AfterFunc(ctx, func() { call.Err = ctx.Err(); call.OnDone(call) })
		return
	}
	if call.TransitTime = b.roundTrip; !b.unlimited.Has(call.Tag) {
		transferTime := time.Duration(float64(len(call.Request.Body)) / b.bytesPerSecond * float64(time.Second))
		b.idleTime = time.Now().Add(max(time.Until(b.idleTime), 0) + transferTime)
		call.TransitTime += time.Until(b.idleTime)
	}
	if b.paused.Has(call.Tag) {
		arrivalTime := time.Now().Add(call.TransitTime)
		call.TransitTime += max(0, b.pauseDuration-arrivalTime.Sub(arrivalTime.Truncate(b.pauseInterval)))
	}
	time.AfterFunc(call.TransitTime+b.serviceTime, func() { call.OnDone(call) })
}

func (*bottleneck) StartDialUnlessBusy(topology.ServerID) {}

func (b *bottleneck) update(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
}

func (b *bottleneck) getQueueDelay() (delay time.Duration) {
	b.update(func() { delay = time.Until(b.idleTime) })
	return delay
}

type client struct {
	*window.Window
	deliveredBytes atomic.Int64
}

var zeros = make([]byte, 256<<10)

// sendFlight returns once answerCount calls of size bytes are done.
func (c *client) sendFlight(ctx context.Context, size, answerCount int, isUrgent bool) {
	var flight window.Flight
	calls, servers, done := make([]transport.Call, 75), make([]topology.ServerID, 75), make(chan struct{}, 75)
	for index := range calls {
		servers[index] = topology.ServerID{Group: topology.GroupID(index / 15), Slot: uint8(index % 15)}
		calls[index] = transport.Call{Tag: index, Request: transport.Message{Body: zeros[:size]}, OnDone: func(call *transport.Call) {
			if flight.Complete(call); call.Err == nil {
				c.deliveredBytes.Add(int64(size))
			}
			done <- struct{}{}
		}}
	}
	flight.Reset(ctx, c.Window, servers, calls, size, isUrgent)
	flight.Send(shape.GetAllShares())
	for range answerCount {
		<-done
	}
}

// startClient sends flights on link until the test ends.
func startClient(t *testing.T, link *bottleneck) *client {
	c, answerCount := &client{Window: window.New(link)}, 75-link.silent.Count()
	var senders sync.WaitGroup
	for range 8 {
		senders.Go(func() {
			for t.Context().Err() == nil {
				c.sendFlight(t.Context(), min(c.GetEstimate().CallSize, len(zeros)), answerCount, false)
			}
		})
	}
	t.Cleanup(senders.Wait)
	return c
}

// measureShares returns each client's part of the link's bandwidth during duration, and the mean queueing delay.
func measureShares(link *bottleneck, duration time.Duration, clients ...*client) (shares []float64, queueDelay time.Duration) {
	const sampleCount = 200
	for _, c := range clients {
		c.deliveredBytes.Store(0)
	}
	for range sampleCount {
		time.Sleep(duration / sampleCount)
		queueDelay += link.getQueueDelay() / sampleCount
	}
	for _, c := range clients {
		shares = append(shares, float64(c.deliveredBytes.Load())/link.bytesPerSecond/duration.Seconds())
	}
	return shares, queueDelay
}

func TestWindowFillsLinkWithShortQueue(t *testing.T) {
	for _, bytesPerSecond := range []float64{1.25e6, 12.5e6, 125e6} {
		for _, roundTrip := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 150 * time.Millisecond} {
			t.Run(fmt.Sprint(bytesPerSecond, "-", roundTrip), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					link := &bottleneck{bytesPerSecond: bytesPerSecond, roundTrip: roundTrip}
					c := startClient(t, link)
					time.Sleep(10 * time.Second)
					shares, queueDelay := measureShares(link, 30*time.Second, c)
					t.Log(shares, queueDelay, c.GetEstimate())
					require.Greater(t, shares[0], 0.95)
					require.Less(t, queueDelay, 120*time.Millisecond+roundTrip/2)
					require.InEpsilon(t, bytesPerSecond, c.GetEstimate().BytesPerSecond, 0.25)
					require.InDelta(t, roundTrip, c.GetEstimate().RoundTrip, float64(30*time.Millisecond))
				})
			})
		}
	}
}

func TestClientsOnOneLinkConverge(t *testing.T) {
	for _, bytesPerSecond := range []float64{1.25e6, 12.5e6, 125e6} {
		// A share may differ from an equal one by a factor of 2^maxLogRatio. 32 clients on the slowest link have less than
		// one call each, which makes their shares coarse.
		for clientCount, maxLogRatio := range map[int]float64{2: 1.5, 8: 1.5, 32: 3} {
			t.Run(fmt.Sprint(bytesPerSecond, "-", clientCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					link := &bottleneck{bytesPerSecond: bytesPerSecond, roundTrip: 20 * time.Millisecond}
					var clients []*client
					for range clientCount {
						clients = append(clients, startClient(t, link))
						time.Sleep(24 * time.Second / time.Duration(clientCount))
					}
					time.Sleep(20 * time.Second)
					shares, queueDelay := measureShares(link, 30*time.Second, clients...)
					t.Logf("%.2f %v", shares, queueDelay)
					for _, share := range shares {
						require.InDelta(t, 0, math.Log2(share*float64(clientCount)), maxLogRatio)
					}
					require.Less(t, queueDelay, 600*time.Millisecond)
				})
			})
		}
	}
}

func TestDelayThatIsNotTheLinksDoesNotCloseWindow(t *testing.T) {
	for name, change := range map[string]func(*bottleneck){
		"slow disks":      func(link *bottleneck) { link.serviceTime = 300 * time.Millisecond },
		"foreign traffic": func(link *bottleneck) { link.roundTrip = 150 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := &bottleneck{bytesPerSecond: 12.5e6, roundTrip: time.Millisecond, silent: mrlrc.NewShareSet(0, 16, 32, 48, 64)}
				c := startClient(t, link)
				time.Sleep(3 * time.Second)
				link.update(func() { change(link) })
				time.Sleep(8 * time.Second)
				shares, _ := measureShares(link, 10*time.Second, c)
				require.Greater(t, shares[0], 0.9)
			})
		})
	}
}

func TestQueueOnOnePathLimitsWindow(t *testing.T) {
	for _, bytesPerSecond := range []float64{2.5e6, 25e6} {
		synctest.Test(t, func(t *testing.T) {
			unlimited := shape.GetAllShares().Subtract(shape.GetZoneShares(1))
			link := &bottleneck{bytesPerSecond: bytesPerSecond, roundTrip: 20 * time.Millisecond, unlimited: unlimited}
			c := startClient(t, link)
			// The calls of the first flights are sized for the other paths.
			time.Sleep(30 * time.Second)
			shares, queueDelay := measureShares(link, 10*time.Second, c)
			t.Log(shares[0]/5, queueDelay)
			require.Greater(t, shares[0]/5, 0.9)
			require.Less(t, queueDelay, 25*time.Millisecond)
		})
	}
}

func TestPausesOfOneMachineDoNotCloseWindow(t *testing.T) {
	for _, pauseInterval := range []time.Duration{37 * time.Millisecond, 103 * time.Millisecond, 311 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			link := &bottleneck{
				bytesPerSecond: 500e6, roundTrip: 20 * time.Millisecond,
				paused: shape.GetZoneShares(1), pauseDuration: pauseInterval * 3 / 5, pauseInterval: pauseInterval,
			}
			c := startClient(t, link)
			time.Sleep(5 * time.Second)
			shares, _ := measureShares(link, 10*time.Second, c)
			require.Greater(t, shares[0], 0.9, "pauseInterval %v", pauseInterval)
		})
	}
}

func TestWindowFillsSatelliteLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &bottleneck{bytesPerSecond: 2.5e6, roundTrip: 600 * time.Millisecond}
		c := startClient(t, link)
		time.Sleep(30 * time.Second)
		shares, _ := measureShares(link, 30*time.Second, c)
		require.Greater(t, shares[0], 0.75, "each drain costs two round trips")
	})
}

func TestWindowFollowsLossOfBandwidth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &bottleneck{bytesPerSecond: 125e6, roundTrip: 20 * time.Millisecond}
		c := startClient(t, link)
		time.Sleep(3 * time.Second)
		link.update(func() { link.bytesPerSecond = 12.5e6 })
		time.Sleep(15 * time.Second)
		shares, queueDelay := measureShares(link, 10*time.Second, c)
		require.Greater(t, shares[0], 0.95)
		require.Less(t, queueDelay, 130*time.Millisecond)
	})
}

func TestSmallFlightPassesLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, &bottleneck{bytesPerSecond: 1.25e6, roundTrip: 20 * time.Millisecond})
		time.Sleep(10 * time.Second)
		startTime := time.Now()
		c.sendFlight(t.Context(), 100, 75, false)
		require.Less(t, time.Since(startTime), 300*time.Millisecond, "the queued flights take 8 s")
	})
}

func TestUrgentFlightPassesDrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, &bottleneck{bytesPerSecond: 125e6, roundTrip: 20 * time.Millisecond})
		time.Sleep(10*time.Second + 10*time.Millisecond)
		startTime := time.Now()
		c.sendFlight(t.Context(), 20_000, 75, true)
		require.Less(t, time.Since(startTime), 40*time.Millisecond, "a round trip, and 12 ms for the bytes")
	})
}

func TestCancellationEndsQueuedCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &client{Window: window.New(&bottleneck{silent: shape.GetAllShares()})}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startTime := time.Now()
		c.sendFlight(ctx, len(zeros), 75, false)
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
