package window

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// callOverhead approximates the bytes of a call's headers on the link.
const callOverhead = 200

// Flight is a set of calls of equal size, at most one for each share index: one batch of a write or one fetch of a read.
// It may be reset for another use once all its calls are done.
type Flight struct {
	window   *Window
	ctx      context.Context
	servers  []topology.ServerID
	calls    []transport.Call
	size     int64
	charges  []charge // by share index
	isUrgent bool
	// finishTag is 0, or the position in the queue that Sequence.Add has given to all calls.
	finishTag int64

	queuedCount atomic.Int32
	// releaseTime is when a call that had waited for the window was last sent.
	releaseTime atomic.Int64
}

// charge records where a call in flight is counted.
type charge struct {
	generation *generation // nil if the call is not counted
	sendTime   time.Duration
	// load and deliveredBytes are the window's at sendTime. load is 0 unless the call is measured.
	load, deliveredBytes int64
	wasQueued            bool
}

// Reset prepares f for calls that each move bodySize bytes, in either direction. servers and calls are indexed by share
// index. Each call's Tag must be its index, and its OnDone must call Complete. isUrgent says that a caller waits
// for these calls alone. They then pass the queue and a drain, unless other urgent flights already wait.
func (f *Flight) Reset(ctx context.Context, window *Window, servers []topology.ServerID, calls []transport.Call, bodySize int, isUrgent bool) {
	f.window, f.ctx, f.servers, f.calls, f.size = window, ctx, servers, calls, int64(bodySize+callOverhead)
	f.charges = slices.Grow(f.charges[:0], len(calls))[:len(calls)]
	f.isUrgent, f.finishTag = isUrgent, 0
	f.releaseTime.Store(0)
}

// Sequence keeps flights in order, for calls that a server answers only after the earlier ones. They would otherwise fill the window
// while those wait for it. The zero value is empty.
type Sequence struct{ lastTag int64 }

// Add follows the Reset of f. Its calls, also repeated ones, then leave the queue after those of the earlier flights.
func (s *Sequence) Add(f *Flight) {
	f.window.mutex.Lock()
	defer f.window.mutex.Unlock()
	s.lastTag = max(s.lastTag+1, f.window.queue.virtualTime+int64(len(f.calls))*f.size)
	f.finishTag = s.lastTag
}

// Send starts the calls at indexes, at once if the window has room and otherwise later. It does not block.
// Every call is done exactly once, at the latest when the context ends.
func (f *Flight) Send(indexes mrlrc.ShareSet) {
	count := indexes.Count()
	if count == 0 {
		return
	}
	w, ctx, servers, calls := f.window, f.ctx, f.servers, f.calls
	w.mutex.Lock()
	if !f.hasRoomLocked(count) {
		isUnmeasured := w.GetEstimate().TransitTime == 0
		f.enqueueLocked(indexes)
		if w.releaseCallsAndUnlock(false); isUnmeasured {
			// Otherwise each of the first rounds would wait for handshakes of its own.
			for index := range indexes.All() {
				w.sender.StartDialUnlessBusy(servers[index])
			}
		}
		return
	}
	now := wait.GetMonotonicTime()
	for index := range indexes.All() {
		w.chargeLocked(f, index, now, false)
	}
	w.mutex.Unlock()
	for index := range indexes.All() {
		w.sender.Go(ctx, servers[index], &calls[index], nil)
	}
}

// HasRoom reports whether callCount calls would start at once.
func (f *Flight) HasRoom(callCount int) bool {
	f.window.mutex.Lock()
	defer f.window.mutex.Unlock()
	return f.hasRoomLocked(callCount)
}

func (f *Flight) hasRoomLocked(callCount int) bool {
	w := f.window
	byteCount := w.countBytesInFlight() + int64(callCount)*f.size
	if f.isUrgent && w.queue.urgentCount == 0 {
		return byteCount <= w.GetEstimate().Limit
	}
	return w.queue.Len() == 0 && byteCount <= w.link.getLimitAt(time.Now())
}

func (f *Flight) enqueueLocked(indexes mrlrc.ShareSet) {
	w, entry := f.window, &queuedCalls{flight: f, indexes: indexes.ListIndexes()}
	// Consecutive calls go to different zones, so that a short window loads all their links and no silent group fills it.
	slices.SortStableFunc(entry.indexes, func(a, b int) int { return int(f.servers[a].Slot) - int(f.servers[b].Slot) })
	f.queuedCount.Add(int32(len(entry.indexes)))
	w.queue.add(entry)
	entry.stopWatch = context.AfterFunc(f.ctx, func() {
		w.mutex.Lock()
		remaining := w.queue.remove(entry)
		w.mutex.Unlock()
		for _, index := range remaining {
			// The transport fails the call with the context's error.
			f.charges[index] = charge{}
			f.queuedCount.Add(-1)
			w.sender.Go(f.ctx, f.servers[index], &f.calls[index], nil)
		}
	})
}

// Complete returns the bytes of a call that is done to the window. The call may then be sent again.
// latency excludes the wait for the window.
func (f *Flight) Complete(call *transport.Call) (latency time.Duration) {
	w, charge := f.window, f.charges[call.Tag]
	if charge.generation == nil {
		return 0
	}
	charge.generation.byteCount.Add(-f.size)
	now := wait.GetMonotonicTime()
	if call.Err == nil {
		w.deliveredBytes.Add(f.size)
		// Most calls only read the shared time, which keeps its cache line from moving between the cores.
		if now-time.Duration(w.deliveryTime.Load()) > time.Millisecond {
			w.deliveryTime.Store(int64(now))
		}
	}
	if charge.load != 0 || w.isBlocked.Load() {
		if w.mutex.Lock(); call.TransitTime != 0 {
			w.recordDeliveryLocked(f, call, charge, now)
		}
		w.releaseCallsAndUnlock(false)
	}
	return now - charge.sendTime
}

// IsQueued reports whether calls still wait for the window. No server can be blamed for that time.
func (f *Flight) IsQueued() bool { return f.queuedCount.Load() > 0 }

// GetReleaseTime returns when the window last sent a call of f that had waited, or 0 if none had to.
func (f *Flight) GetReleaseTime() time.Duration { return time.Duration(f.releaseTime.Load()) }
