// Package transfer streams segments to and from the servers of a placement.
//
// A write encodes batches of rows on all cores and is ready to commit as soon as the write rule
// holds. A read fetches shares of rank k for each batch, replaces those that fail or are late, and
// yields only authenticated bytes. Neither uses a goroutine per server.
package transfer

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tinmoor/coset/internal/client/session"
	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// bulkMessageSize is the share length above which a message yields to small requests and can
	// be withdrawn. Smaller messages cost less than their cancellation.
	bulkMessageSize = 8 << 10

	maxRetryDelay = 500 * time.Millisecond

	// Drain waits at most drainTimeout, and not for a server that is silent for drainResponseTimeout.
	drainTimeout         = 3 * time.Second
	drainResponseTimeout = 200 * time.Millisecond
	drainPingDelay       = drainResponseTimeout / 8
)

// ErrTimeout is the cause of a context that ends because Options.Timeout has passed. Unlike
// context.DeadlineExceeded, it cannot be mistaken for the end of the caller's context.
var ErrTimeout = errors.New("timed out")

// Options configures an Engine. Every field is required.
type Options struct {
	*session.Session
	Entropy entropy.Source
	// Zone is where the client runs, or negative if that is unknown.
	Zone int
	// Timeout is how long a transfer retries without progress.
	Timeout time.Duration
	// MemoryLimit bounds the buffers of all transfers together, in bytes.
	MemoryLimit int64
}

// Statistics counts the work of an Engine. Package coset documents the fields.
type Statistics struct {
	FetchedBytes, SentBytes          int64
	HedgeCount                       int64
	RecoveryCount, UnverifiedCount   int64
	RetryCount                       int64
	DegradedCount                    int64
	BufferedBytes, PeakBufferedBytes int64
}

// Engine holds what the transfers of one client share. It is safe for concurrent use.
type Engine struct {
	Options
	// CatalogAdmission admits the catalog requests that start an operation.
	CatalogAdmission Admission
	readAdmission    Admission
	// overcommitAdmission admits the fetches for which the budget has no room. No slot waits for a caller.
	overcommitAdmission Admission

	window       *window.Window
	budget       budget
	health       healthTable
	placements   placementCache
	rangeHistory rangeHistory
	writeGroups  writeGroups
	// mapRefreshTime is when mapRefresh last succeeded.
	mapRefresh     singleflight.Group
	mapRefreshTime atomic.Int64
	// confirmedMap is the last result of mapRefresh, which also owns unwritableUntil.
	confirmedMap    atomic.Pointer[topology.Map]
	unwritableUntil map[topology.ServerID]time.Duration
	// backgroundCount counts the batches and reports that a server has yet to answer. idleSignal is sent when it reaches 0.
	backgroundCount atomic.Int64
	idleSignal      chan struct{}
	// fetchCount counts the fetches in progress.
	fetchCount atomic.Int64

	fetchedBytes, sentBytes, unverifiedCount             atomic.Int64
	hedgeCount, recoveryCount, retryCount, degradedCount atomic.Int64
}

// NewEngine returns an Engine. It does no I/O.
func NewEngine(options Options) *Engine {
	engine := &Engine{
		Options: options, CatalogAdmission: newAdmission(admissionSlotCount, options.Timeout),
		readAdmission:       newAdmission(admissionSlotCount, options.Timeout),
		overcommitAdmission: newAdmission(max(minOverlappingCount, options.MemoryLimit/guaranteedDivisor/maxOvercommitBytes), options.Timeout),
		idleSignal:          make(chan struct{}, 1), unwritableUntil: map[topology.ServerID]time.Duration{},
	}
	engine.window = window.New(options.Transport)
	engine.budget.limitBytes, engine.budget.window = options.MemoryLimit, engine.window
	return engine
}

// GetStatistics returns the current counters.
func (e *Engine) GetStatistics() Statistics {
	return Statistics{
		FetchedBytes: e.fetchedBytes.Load(), SentBytes: e.sentBytes.Load(),
		HedgeCount: e.hedgeCount.Load(), RecoveryCount: e.recoveryCount.Load(), UnverifiedCount: e.unverifiedCount.Load(),
		RetryCount: e.retryCount.Load(), DegradedCount: e.degradedCount.Load(),
		BufferedBytes: e.budget.usedBytes.Load(), PeakBufferedBytes: e.budget.peakBytes.Load(),
	}
}

// Drain waits briefly for the shares of finished writes that are still in flight, each of which
// would otherwise need a repair. It does not wait for a server that the map lists as down, such as a very slow one.
func (e *Engine) Drain() {
	lateDelay := e.window.GetEstimate().GetLateDelay()
	deadline := wait.GetMonotonicTime() + drainTimeout
	for e.backgroundCount.Load() > 0 && wait.GetMonotonicTime() < deadline {
		isAnyResponsive, clusterMap := false, e.Catalog.GetCachedMap()
		for _, server := range e.Credentials.GetConfig().ListServers() {
			if clusterMap != nil && !clusterMap.GetServer(server).Up {
				continue
			}
			if load := e.Transport.GetLoad(server); load.PendingCallCount > 0 && load.UnresponsiveDuration < max(drainResponseTimeout, lateDelay) {
				isAnyResponsive = true
				if load.UnresponsiveDuration > drainPingDelay {
					e.Transport.Ping(server)
				}
			}
		}
		if !isAnyResponsive {
			return
		}
		select {
		case <-e.idleSignal:
		case <-time.After(drainPingDelay):
		}
	}
}

func (e *Engine) finishBackgroundWork() {
	if e.backgroundCount.Add(-1) == 0 {
		wait.SendSignal(e.idleSignal)
	}
}

// waitBeforeRetry waits for the backoff after retryCount earlier retries. The first retry is immediate.
func waitBeforeRetry(ctx context.Context, backoff *wait.Backoff, retryCount int) error {
	if retryCount == 0 {
		return ctx.Err()
	}
	return wait.Sleep(ctx, backoff.GetNextDelay(maxRetryDelay))
}
