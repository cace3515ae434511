package scheduler

import (
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

const (
	// Two crashes within crashMemory limit the running jobs for that long. Failures within minCrashInterval are one crash.
	crashMemory, minCrashInterval = 30 * time.Second, 700 * time.Millisecond
	// The running jobs then have the bytes that were rebuilt between the two over crashWindowDivisor.
	crashWindowDivisor = 3
	// Those bytes are divided into crashJobCount jobs, each of at least minCrashJobBytes per share index.
	crashJobCount, minCrashJobBytes = 3, 256 << 10
)

// crashWindow limits the work that the next crash destroys. Nearly every participant is in all running jobs of a placement, so where
// those take longer than the time between two crashes, none would ever end. All bytes are per share index.
type crashWindow struct {
	lastServer topology.ServerID
	lastTime   time.Time
	// rebuiltBytes counts from lastTime. limitBytes is 0 after a single crash.
	rebuiltBytes, limitBytes int64
}

// recordFailure takes a failed attempt that named server.
func (w *crashWindow) recordFailure(now time.Time, server topology.ServerID) {
	switch interval := now.Sub(w.lastTime); {
	case interval > crashMemory:
		*w = crashWindow{lastServer: server, lastTime: now}
	case interval >= minCrashInterval && (server != w.lastServer || w.rebuiltBytes > 0):
		*w = crashWindow{lastServer: server, lastTime: now, limitBytes: max(crashJobCount*minCrashJobBytes, w.rebuiltBytes/crashWindowDivisor)}
	}
}

// getLimitBytes returns the bytes that the running jobs may have, or 0 for no limit.
func (w *crashWindow) getLimitBytes(now time.Time) int64 {
	if now.Sub(w.lastTime) > crashMemory {
		return 0
	}
	return w.limitBytes
}
