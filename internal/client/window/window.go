// Package window limits the share bytes that one client has in flight, over all its connections and transfers and in
// both directions.
//
// A transfer uses 75 TCP connections. Each runs its own congestion control and none can send less than a packet per
// round trip, so together they overflow a lab's link. The window is one congestion controller above all of them. It
// measures the transit time of calls, which excludes the servers' own time, and keeps a short queue at the bottleneck.
package window

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// A call should be at most 1/minCallCount of the window and occupy the link for at most maxCallDuration.
	// Below minCallSize, its headers would waste more than 2% of the link.
	minCallCount    = 8
	maxCallDuration = 4 * time.Millisecond
	minCallSize     = 16 << 10
	// maxProbeDelay bounds the backoff between the single calls that a full window sends while nothing completes.
	// Before the first measurement, the delay is at least initialProbeDelay.
	initialProbeDelay = 500 * time.Millisecond
	maxProbeDelay     = 4 * time.Second
	// A round is given up after maxTimeoutCount timeouts, because most of its calls may have gone to silent servers.
	maxTimeoutCount = 3
)

// Sender starts calls as transport.Client does.
type Sender interface {
	Go(ctx context.Context, server topology.ServerID, call *transport.Call, done chan<- *transport.Call)
	StartDialUnlessBusy(server topology.ServerID)
}

// Estimate is what a Window has measured. All but Limit are zero before the first measurement.
type Estimate struct {
	// Limit is the size of the window, in bytes.
	Limit int64
	// BytesPerSecond counts share bytes. It is a lower bound unless transfers have filled the window.
	BytesPerSecond float64
	// RoundTrip is the transit time of a call without queues, and TransitTime the latest one with them.
	RoundTrip, TransitTime time.Duration
}

// GetLateDelay returns the time after which the link no longer explains an unanswered call.
func (e Estimate) GetLateDelay() time.Duration { return max(minLateDelay, lateFactor*e.TransitTime) }

// IsCongested reports whether the link has a queue.
func (e Estimate) IsCongested() bool { return e.TransitTime > e.RoundTrip+queueTarget/2 }

// GetCallSize returns the largest body with which calls still share the window finely.
func (e Estimate) GetCallSize() int {
	return int(max(minCallSize, min(e.Limit/minCallCount, int64(e.BytesPerSecond*maxCallDuration.Seconds()))))
}

// generation counts the bytes in flight of the calls that were sent during one period.
type generation struct{ byteCount atomic.Int64 }

// Window is safe for concurrent use. It has no goroutine, and a timer only while calls wait.
type Window struct {
	sender   Sender
	estimate atomic.Pointer[Estimate]
	// deliveryTime is when a call last succeeded. roundID is round.id, and isBlocked says that queue has calls.
	deliveryTime atomic.Int64
	roundID      atomic.Uint32
	isBlocked    atomic.Bool

	mutex      sync.Mutex
	controller controller
	round      round
	queue      fairQueue
	sentBytes  int64
	// The calls of previous were sent before rotationTime. Once later calls have overtaken them, they
	// are waiting for their servers and not for the link, and stop counting.
	current, previous *generation
	rotationTime      time.Duration
	// No queued call leaves before sendTime, at which sendTimer fires unless it is nil.
	sendTime     time.Duration
	sendTimer    *time.Timer
	probeTimer   *time.Timer
	probeBackoff wait.Backoff
}

// New returns a Window whose calls go to sender.
func New(sender Sender) *Window {
	w := &Window{sender: sender, controller: newController(), current: new(generation), previous: new(generation)}
	w.startRoundLocked(wait.GetMonotonicTime())
	return w
}

// GetEstimate returns the latest measurements.
func (w *Window) GetEstimate() Estimate { return *w.estimate.Load() }

// GetDeliveryTime returns when a call of any flight last succeeded, or 0; see wait.GetMonotonicTime.
func (w *Window) GetDeliveryTime() time.Duration { return time.Duration(w.deliveryTime.Load()) }

func (w *Window) countBytesInFlight() int64 {
	return w.current.byteCount.Load() + w.previous.byteCount.Load()
}

func (w *Window) startRoundLocked(now time.Duration) {
	w.round = round{
		id: max(w.round.id+1, 1), startTime: now, startDeliveredBytes: w.sentBytes - w.countBytesInFlight(),
		transitTimes: w.round.transitTimes[:0], serviceTimes: w.round.serviceTimes[:0],
	}
	w.roundID.Store(w.round.id)
	w.publishEstimateLocked()
}

func (w *Window) publishEstimateLocked() {
	c := &w.controller
	w.estimate.Store(&Estimate{Limit: int64(c.limit), BytesPerSecond: c.bytesPerSecond, RoundTrip: c.minDelay, TransitTime: c.delay})
}

func (w *Window) chargeLocked(flight *Flight, index int, now time.Duration) {
	w.current.byteCount.Add(flight.size)
	w.sentBytes += flight.size
	flight.charges[index] = charge{generation: w.current, sendTime: now}
	if w.round.selectCall(flight.size, w.controller.getLimit()) {
		w.round.selectionTime, flight.charges[index].roundID = now, w.round.id
	}
	w.round.peakBytes = max(w.round.peakBytes, w.countBytesInFlight())
}

func (w *Window) recordCompletionLocked(charge charge, transitTime, now time.Duration) {
	if round := &w.round; charge.roundID == round.id && round.recordSample(transitTime, now-charge.sendTime) {
		median, deliveredBytes := round.getMedian(round.transitTimes), w.sentBytes-w.countBytesInFlight()-round.startDeliveredBytes
		bytesPerSecond := float64(deliveredBytes) / max(now-round.startTime, median).Seconds()
		if w.controller.minDelay == 0 {
			// The first round includes the handshakes, but half of its bytes have crossed the link within the median.
			bytesPerSecond = max(bytesPerSecond, float64(round.peakBytes/2)/median.Seconds())
		}
		w.controller.recordRound(measurement{
			endTime: now, transitTime: median, serviceTime: round.getMedian(round.serviceTimes),
			minTransitTime: slices.Min(round.transitTimes), bytesPerSecond: bytesPerSecond,
			peakBytes: round.peakBytes, isLimited: round.isLimited,
		})
		w.startRoundLocked(now)
	}
	if transitTime == 0 {
		return
	}
	w.probeBackoff.Reset()
	overtakeDelay := max(minLateDelay, overtakeFactor*max(w.controller.minDelay, transitTime))
	if charge.generation == w.current && now-w.rotationTime > overtakeDelay && w.previous.byteCount.Load() > 0 {
		w.previous = new(generation)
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
	if w.queue.Len() > 0 {
		w.superviseRoundLocked(now)
	}
	for ; w.queue.Len() > 0 && w.hasRoomLocked(now, isProbe); isProbe = false {
		flight, index := w.queue.takeCall()
		w.sendTime = now + w.controller.getSendInterval(flight.size)
		w.chargeLocked(flight, index, now)
		flight.releaseTime.Store(int64(now))
		flight.queuedCount.Add(-1)
		released = append(released, releasedCall{flight.ctx, flight.servers[index], &flight.calls[index]})
	}
	w.isBlocked.Store(w.queue.Len() > 0)
	if w.queue.Len() > 0 && w.previous.byteCount.Load() == 0 {
		w.previous, w.current, w.rotationTime = w.current, w.previous, now
	}
	if w.queue.Len() > 0 && w.probeTimer == nil {
		w.probeTimer = time.AfterFunc(w.getProbeDelayLocked(), w.sendProbe)
	}
	w.mutex.Unlock()
	for _, call := range released {
		w.sender.Go(call.ctx, call.server, call.call, nil)
	}
}

// superviseRoundLocked runs while calls wait.
func (w *Window) superviseRoundLocked(now time.Duration) {
	round := &w.round
	waitTime := now - round.selectionTime
	if round.isSelectionClosed && waitTime > time.Duration(round.timeoutCount+1)*w.controller.getRoundTimeout() {
		round.timeoutCount++
		w.controller.recordTimeout(waitTime)
		w.publishEstimateLocked()
	}
	if round.timeoutCount == maxTimeoutCount || w.controller.startDrainIfDue(time.Now()) {
		w.startRoundLocked(now)
	}
	round.isLimited = true
}

// hasRoomLocked reports whether the first queued call may leave. If only the time prevents it, it starts sendTimer.
func (w *Window) hasRoomLocked(now time.Duration, isProbe bool) bool {
	if byteCount := w.countBytesInFlight(); !isProbe && byteCount > 0 && byteCount+w.queue.getNextSize()/2 > w.controller.getLimit() {
		return false
	}
	if now < w.sendTime && w.sendTimer == nil {
		w.sendTimer = time.AfterFunc(w.sendTime-now, func() {
			w.mutex.Lock()
			w.sendTimer = nil
			w.releaseCallsAndUnlock(false)
		})
	}
	return now >= w.sendTime
}

func (w *Window) getProbeDelayLocked() time.Duration {
	if w.controller.minDelay == 0 {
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
	if w.queue.Len() == 0 {
		w.probeTimer = nil
	} else {
		w.probeTimer.Reset(delay)
	}
	w.releaseCallsAndUnlock(isStalled)
}
