package scheduler

import (
	"context"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A window holds at least minRunningJobCount jobs, so that disks and links work at once, and at most maxRunningJobCount.
	minRunningJobCount, maxRunningJobCount = 3, 64
	// The first use of memory costs its page faults, which only a long rebuild earns back. So a window starts at its capacity over
	// initialWindowDivisor, and grows by the bytes of each job that leaves it over windowGrowthDivisor.
	initialWindowDivisor, windowGrowthDivisor = 4, 8
	// After windowIdleTimeout without a job, the participants have freed their buffers, and the window starts again.
	windowIdleTimeout = time.Minute
)

// memoryCharge is the bytes that a job holds on each server. Those of allServers count for every one.
type memoryCharge map[topology.ServerID]int64

// allServers is no server's ID.
var allServers = topology.ServerID{Slot: math.MaxUint8}

// newUniformCharge is for a job whose busiest participant may be that of all others.
func newUniformCharge(byteCount int64) memoryCharge { return memoryCharge{allServers: byteCount} }

// getLargest returns the bytes on the server that has the most.
func (c memoryCharge) getLargest() (largestBytes int64) {
	for server, byteCount := range c {
		if server != allServers {
			largestBytes = max(largestBytes, byteCount)
		}
	}
	return largestBytes + c[allServers]
}

func (c memoryCharge) addCharge(other memoryCharge, factor int64) {
	for server, byteCount := range other {
		c[server] += factor * byteCount
	}
}

// window limits the running jobs by the memory that they hold on any one server. It admits them in the order of their arrival.
type window struct {
	capacity int64
	// turn is held by the first job that waits, which released wakes.
	turn, released chan struct{}

	mutex     sync.Mutex
	usedBytes memoryCharge
	jobCount  int
	// grownBytes is the part of the limit above its initial value.
	grownBytes    int64
	lastReleaseAt time.Time
}

func newWindow(memoryLimit int, fraction float64) *window {
	return &window{
		capacity: int64(fraction * float64(repair.GetJobMemoryLimit(memoryLimit))),
		turn:     make(chan struct{}, 1), released: make(chan struct{}, 1), usedBytes: memoryCharge{},
	}
}

// isIdle reports whether the window has had no job for windowIdleTimeout.
func (w *window) isIdle() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isIdleLocked()
}

func (w *window) isIdleLocked() bool {
	return w.jobCount == 0 && time.Since(w.lastReleaseAt) > windowIdleTimeout
}

// getLimit returns the bytes that the running jobs may now hold on a server.
func (w *window) getLimit() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.getLimitLocked()
}

func (w *window) getLimitLocked() int64 {
	if w.isIdleLocked() {
		w.grownBytes = 0
	}
	return min(w.capacity, w.capacity/initialWindowDivisor+w.grownBytes)
}

// acquireLease waits until charge fits, or the window is empty.
func (w *window) acquireLease(ctx context.Context, charge memoryCharge) (*windowLease, error) {
	select {
	case w.turn <- struct{}{}:
		defer func() { <-w.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for {
		if lease := w.tryLease(charge); lease != nil {
			return lease, nil
		}
		select {
		case <-w.released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// tryLease returns nil if charge has to wait.
func (w *window) tryLease(charge memoryCharge) *windowLease {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	limit := w.getLimitLocked()
	w.usedBytes.addCharge(charge, 1)
	if w.jobCount >= maxRunningJobCount || w.jobCount > 0 && w.usedBytes.getLargest() > limit {
		w.usedBytes.addCharge(charge, -1)
		return nil
	}
	w.jobCount++
	return &windowLease{window: w, initial: charge, current: maps.Clone(charge)}
}

// windowLease is one job's part of a window. The window's mutex guards current, which is nil after release.
type windowLease struct {
	window           *window
	initial, current memoryCharge
}

// updateCharge lets change modify the current charge, unless the lease has ended.
func (l *windowLease) updateCharge(change func()) {
	w := l.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if l.current == nil {
		return
	}
	w.usedBytes.addCharge(l.current, -1)
	change()
	w.usedBytes.addCharge(l.current, 1)
	wait.SendSignal(w.released)
}

// reduceCharge lowers the charge to at most byteCount on each server that satisfies isSelected.
func (l *windowLease) reduceCharge(byteCount int64, isSelected func(topology.ServerID) bool) {
	l.updateCharge(func() {
		for server, chargedBytes := range l.current {
			if isSelected(server) {
				l.current[server] = min(chargedBytes, byteCount)
			}
		}
	})
}

// restoreCharge undoes reduceCharge, even if the window then exceeds its limit.
func (l *windowLease) restoreCharge() {
	l.updateCharge(func() { maps.Copy(l.current, l.initial) })
}

// release may be called again.
func (l *windowLease) release() {
	w := l.window
	l.updateCharge(func() {
		l.current = nil
		w.jobCount--
		w.grownBytes = min(w.capacity, w.grownBytes+l.initial.getLargest()/windowGrowthDivisor)
		w.lastReleaseAt = time.Now()
	})
}
