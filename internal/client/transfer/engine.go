// Package transfer holds what the uploads and downloads of one client share: the window, the memory budget, the health of
// the servers, the retry policy and the format of the trailer. Packages upload and download move the shares.
package transfer

import (
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/client/memory"
	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/transport"
)

// Options configures an Engine. Every field is required.
type Options struct {
	Transport *transport.Client
	// Timeout is how long a transfer retries without progress.
	Timeout time.Duration
	// MemoryLimit bounds the buffers of all transfers together, in bytes.
	MemoryLimit int64
}

// Engine holds what the transfers of one client share. It is safe for concurrent use.
type Engine struct {
	Options
	Window *window.Window
	Budget *memory.Budget
	Health HealthTable
	// The limiters admit the steps that wait for no caller: catalog requests, urgent fetches, and writes of one segment.
	// Budget and Window bound read-ahead and streams.
	CatalogLimiter, FetchLimiter, WriteLimiter *Limiter
	// OvercommitLimiter admits the fetches for which Budget has no room. No slot waits for a caller.
	OvercommitLimiter *Limiter
	backlog           backlogState

	// backgroundCount counts the batches and reports that a server has yet to answer. idleSignal is sent when it reaches 0.
	backgroundCount atomic.Int64
	idleSignal      chan struct{}
}

// NewEngine returns an Engine. It does no I/O.
func NewEngine(options Options) *Engine {
	engine := &Engine{
		Options: options, Window: window.New(options.Transport), idleSignal: make(chan struct{}, 1),
		CatalogLimiter: NewLimiter("catalog requests", maxSlotCount, options.Timeout),
		FetchLimiter:   NewLimiter("reads", maxSlotCount, options.Timeout),
		WriteLimiter:   NewLimiter("writes", maxSlotCount, options.Timeout),
	}
	engine.Budget = memory.NewBudget(options.MemoryLimit, engine.Window)
	engine.OvercommitLimiter = NewLimiter("reads", int(engine.Budget.GetOvercommitSlotCount()), options.Timeout)
	return engine
}
