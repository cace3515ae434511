// Package window limits the share bytes that one client has in flight, over all its connections and transfers and in
// both directions.
//
// A transfer uses 75 TCP connections. Each runs its own congestion control and none can send less than a packet per
// round trip, so together they overflow a lab's link. The window has one congestion.Controller above all of them. It
// measures the transit time of calls, which excludes the servers' own time, and keeps a short queue at the bottleneck.
package window

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/congestion"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A call is late after lateFactor times the link's transit time, and at least minLateDelay.
	lateFactor   = 4
	minLateDelay = 20 * time.Millisecond
	// A call that later ones have overtaken by overtakeFactor times the transit time is not in the link's queue.
	overtakeFactor = 2
	// A link is congested if its queue exceeds congestedDelay.
	congestedDelay = 20 * time.Millisecond
	// Every call of minSampledSize is measured, and one in samplePeriod of the smaller ones.
	minSampledSize = 8 << 10
	samplePeriod   = 13
	// estimateLifetime bounds the work of publishing estimates.
	estimateLifetime = time.Millisecond
	maxSendInterval  = 3 * time.Second
	// maxProbeDelay bounds the backoff between the single calls that a full window sends while nothing completes.
	// Before the first measurement, the delay is at least initialProbeDelay.
	initialProbeDelay = 500 * time.Millisecond
	maxProbeDelay     = 4 * time.Second
	// A full window halves after each stallTimeout in which nothing completes.
	stallTimeout = time.Second
)

// Sender starts calls as transport.Client does.
type Sender interface {
	Go(ctx context.Context, server topology.ServerID, call *transport.Call, done chan<- *transport.Call)
	StartDialUnlessBusy(server topology.ServerID)
}

// Estimate is what a Window has measured. All but Limit and CallSize are zero before the first measurement.
type Estimate struct {
	// Limit is the most bytes in flight, with urgent flights.
	Limit int64
	// CallSize is the largest body with which calls still share the window finely.
	CallSize int
	// BytesPerSecond counts share bytes. It is a lower bound unless transfers have filled the window.
	BytesPerSecond float64
	// RoundTrip is the transit time of a call without queues, and TransitTime the latest one with them.
	RoundTrip, TransitTime time.Duration
}

// GetLateDelay returns the time after which the link no longer explains an unanswered call.
func (e Estimate) GetLateDelay() time.Duration { return max(minLateDelay, lateFactor*e.TransitTime) }

// IsCongested reports whether the link has a queue.
func (e Estimate) IsCongested() bool { return e.TransitTime > e.RoundTrip+congestedDelay }

// generation counts the bytes in flight of the calls that were sent during one period.
type generation struct{ byteCount atomic.Int64 }

// Window is safe for concurrent use. It has no goroutine, and a timer only while calls wait.
type Window struct {
	sender   Sender
	estimate atomic.Pointer[Estimate]
	// deliveryTime is when a call last succeeded, and isBlocked says that queue has calls.
	deliveryTime   atomic.Int64
	deliveredBytes atomic.Int64
	isBlocked      atomic.Bool

	mutex        sync.Mutex
	link         link
	estimateTime time.Duration
	queue        fairQueue
	callCount    int
	// The calls of previous were sent before rotationTime. Once later calls have overtaken them, they
	// are waiting for their servers and not for the link, and stop counting.
	current, previous *generation
	rotationTime      time.Duration
	// sendTime is when a queued call last left. sendTimer, unless nil, paces the next one.
	sendTime     time.Duration
	sendTimer    *time.Timer
	probeTimer   *time.Timer
	probeBackoff wait.Backoff
	// timeoutTime is when stallTimeout last passed.
	timeoutTime   time.Duration
	isProbingHost bool
}

// New returns a Window whose calls go to sender.
func New(sender Sender) *Window {
	w := &Window{sender: sender, link: newLink(), current: new(generation), previous: new(generation)}
	w.estimate.Store(new(w.link.getEstimate()))
	return w
}

// GetEstimate returns the latest measurements.
func (w *Window) GetEstimate() Estimate { return *w.estimate.Load() }

// GetDeliveryTime returns when a call of any flight last succeeded, or 0; see wait.GetMonotonicTime.
func (w *Window) GetDeliveryTime() time.Duration { return time.Duration(w.deliveryTime.Load()) }

func (w *Window) countBytesInFlight() int64 {
	return w.current.byteCount.Load() + w.previous.byteCount.Load()
}

func (w *Window) chargeLocked(flight *Flight, index int, now time.Duration, wasQueued bool) {
	w.current.byteCount.Add(flight.size)
	flight.charges[index] = charge{generation: w.current, sendTime: now, wasQueued: wasQueued}
	if w.callCount++; flight.size >= minSampledSize || w.callCount%samplePeriod == 0 {
		flight.charges[index].load, flight.charges[index].deliveredBytes = w.countBytesInFlight(), w.deliveredBytes.Load()
	}
}

func (w *Window) recordDeliveryLocked(flight *Flight, call *transport.Call, charge charge, now time.Duration) {
	if charge.load != 0 {
		wallTime, latency := time.Now(), now-charge.sendTime
		sample := congestion.Sample{StartTime: wallTime.Add(-latency), Delay: call.TransitTime, ServiceTime: max(0, latency-call.TransitTime)}
		// The first call of a burst meets no queue on any link. In the startup, that would multiply the window by its largest step.
		sample.Load = float64(charge.load)
		sample.IsAlone = charge.load == flight.size && (w.link.controller.HasQueued() || w.countBytesInFlight() == 0)
		w.link.recordCall(wallTime, measurement{
			Sample: sample, firstIndex: call.Tag - int(flight.servers[call.Tag].Slot),
			deliveredBytes: w.deliveredBytes.Load() - charge.deliveredBytes, wasQueued: charge.wasQueued,
		})
		if now-w.estimateTime >= estimateLifetime || w.countBytesInFlight() == 0 {
			w.estimateTime = now
			w.estimate.Store(new(w.link.getEstimate()))
		}
	}
	w.probeBackoff.Reset()
	if charge.generation == w.current && w.previous.byteCount.Load() > 0 {
		transitTime := max(call.TransitTime, w.GetEstimate().RoundTrip+w.link.getLongestQueue(time.Now()))
		if now-w.rotationTime > max(minLateDelay, overtakeFactor*transitTime) {
			w.previous = new(generation)
		}
	}
}

// releaseCallsAndUnlock sends the queued calls for which the window has room. With isProbe, it sends at least one.
func (w *Window) releaseCallsAndUnlock(isProbe bool) {
	type releasedCall struct {
		ctx    context.Context
		server topology.ServerID
		call   *transport.Call
	}
	released, now := make([]releasedCall, 0, 8), wait.GetMonotonicTime()
	// This precedes the count of the bytes in flight, so a concurrent Complete either sees it or is counted.
	w.isBlocked.Store(w.queue.Len() > 0)
	for limit := w.link.getLimitAt(time.Now()); w.queue.Len() > 0 && w.hasRoomLocked(now, limit, isProbe); isProbe = false {
		flight, index := w.queue.takeCall()
		w.sendTime = now
		w.chargeLocked(flight, index, now, true)
		flight.releaseTime.Store(int64(now))
		flight.queuedCount.Add(-1)
		released = append(released, releasedCall{flight.ctx, flight.servers[index], &flight.calls[index]})
	}
	w.isBlocked.Store(w.queue.Len() > 0)
	if w.queue.Len() > 0 && w.previous.byteCount.Load() == 0 {
		w.previous, w.current, w.rotationTime = w.current, w.previous, now
		// The window grows only once all of it has been delivered, so that the slowest path sets the pace.
		w.link.controller.MarkLimited()
	}
	if w.queue.Len() > 0 {
		w.startHostProbeLocked(now)
	}
	if w.queue.Len() > 0 && w.probeTimer == nil {
		w.probeTimer = time.AfterFunc(w.getProbeDelayLocked(), w.sendProbe)
	}
	w.mutex.Unlock()
	for _, call := range released {
		w.sender.Go(call.ctx, call.server, call.call, nil)
	}
}

// hasRoomLocked reports whether the first queued call may leave. If time alone will change that, it starts sendTimer.
func (w *Window) hasRoomLocked(now time.Duration, limit int64, isProbe bool) bool {
	size, byteCount := w.queue.getNextSize(), w.countBytesInFlight()
	delay := time.Duration(math.MaxInt64)
	if isProbe || byteCount == 0 || byteCount+size/2 <= limit {
		// A call that exceeds the window is sent less often than once per round trip.
		delay = w.sendTime + min(w.GetEstimate().TransitTime*time.Duration(size)/time.Duration(limit), maxSendInterval) - now
		if size <= limit || delay <= 0 {
			return true
		}
	}
	if _, remainder := w.link.controller.GetLimitStep(time.Now()); remainder > 0 {
		delay = min(delay, remainder)
	}
	if w.sendTimer == nil && delay != math.MaxInt64 {
		w.sendTimer = time.AfterFunc(delay, func() {
			w.mutex.Lock()
			w.sendTimer = nil
			w.releaseCallsAndUnlock(false)
		})
	}
	return false
}

func (w *Window) getProbeDelayLocked() time.Duration {
	if w.GetEstimate().TransitTime == 0 {
		return initialProbeDelay
	}
	return min(w.GetEstimate().GetLateDelay(), maxProbeDelay)
}

// sendProbe exceeds the window by one call if nothing completes, because all calls in flight may be to silent servers.
func (w *Window) sendProbe() {
	w.mutex.Lock()
	delay := w.getProbeDelayLocked()
	isStalled := wait.GetMonotonicTime()-w.GetDeliveryTime() >= delay
	if isStalled {
		delay = max(delay, w.probeBackoff.GetNextDelay(maxProbeDelay))
	}
	if now := wait.GetMonotonicTime(); isStalled && w.queue.Len() > 0 && now-max(w.GetDeliveryTime(), w.rotationTime, w.timeoutTime) > stallTimeout {
		w.timeoutTime = now
		w.link.controller.RecordTimeout()
	}
	if w.queue.Len() == 0 {
		w.probeTimer = nil
	} else {
		w.probeTimer.Reset(delay)
	}
	w.releaseCallsAndUnlock(isStalled)
}
