// Package maintenance runs a server's background work on its own shares: garbage collection and scrubbing.
package maintenance

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// classifyBatchSize is the number of shares in one classification.
	classifyBatchSize = catalog.ClassifyBatchSize
	// idleInterval is the longest time between two steps of the Collector.
	idleInterval  = time.Second
	retryInterval = 2 * time.Second
	callTimeout   = 10 * time.Second
)

// Catalog is the part of catalogclient.Client that a Collector uses. Two voters agree on each of its statements.
type Catalog interface {
	GetCachedMap() *topology.Map
	ListDeadSegments(ctx context.Context, group topology.GroupID, cursor uint64) (*catalog.DeadLogPage, error)
	ClassifyShares(ctx context.Context, group topology.GroupID, shares []catalog.ShareReference) ([]catalog.Statement, error)
	AbandonSegments(ctx context.Context, request catalog.AbandonRequest) error
}

// Options configures a Collector.
type Options struct {
	Credentials *identity.Credentials
	Store       *store.Store
	Catalog     Catalog
	Logger      *slog.Logger
	// ProbeServer asks another server which shares it holds.
	ProbeServer func(context.Context, topology.ServerID, *shareapi.ProbeRequest) (*shareapi.ProbeResponse, error)
	// IsFull reports whether the disk needs the space of the quarantined shares.
	IsFull func() bool
	// IsStandby, if set, reports whether another machine holds this server's slot.
	IsStandby func() bool
	// MayHoldForeignShares, if set, reports whether the store may hold shares of another catalog than the one that answers.
	MayHoldForeignShares func() bool
	// CompareShares returns the keys of lengths whose shares are equal up to those lengths on this server and on successor, a server of placement.
	CompareShares func(ctx context.Context, placement topology.PlacementID, successor topology.ServerID, lengths map[segment.ID]int64) []segment.ID
	// SelectErasable, if set, returns those of ids, which have moved, whose generations this server may erase.
	SelectErasable func(ctx context.Context, placement topology.PlacementID, successor topology.ServerID, ids []segment.ID) []segment.ID
}

// Collector is the only code that erases shares. New shares, the dead log, sweeps and the quarantine all feed one queue, and one
// goroutine asks for the statements on the shares that are due and applies them.
type Collector struct {
	Options
	signal, compactionSignal, comparisonSignal chan struct{}

	// Only the goroutine of Run uses these, except where they say otherwise.
	deadLog deadLog
	sweep   sweep
	// catalogFailedAt is the time of the last classification that failed.
	catalogFailedAt    time.Time
	quarantineReviewAt time.Time
	// hasBacklog means that the last batch left due shares. Others wait for the next step, so that they share a classification.
	hasBacklog bool

	// mutex guards the fields below. It is never held during I/O.
	mutex   sync.Mutex
	queue   shareQueue
	barrier barrier
	// leaving holds the moved shares whose last statement is in transit. It is replaced, never modified.
	leaving map[segment.ID]bool
	// uncompared holds the moved shares that wait for CompareShares.
	uncompared map[segment.ID]comparison
	// retained holds the sweep's startCount at the last classification of a share of each class.
	retained map[retainedClass]uint64
}

// NewCollector returns a Collector, which does nothing until Run.
func NewCollector(options Options) *Collector {
	return &Collector{
		Options: options, sweep: sweep{quota: sweepQuota}, queue: shareQueue{capacity: maxQueueLength}, uncompared: map[segment.ID]comparison{},
		signal: make(chan struct{}, 1), compactionSignal: make(chan struct{}, 1), comparisonSignal: make(chan struct{}, 1),
		retained: map[retainedClass]uint64{},
	}
}

// Run collects and maintains the store until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { c.runCheckpoints(ctx) })
	tasks.Go(func() { c.runCompactions(ctx) })
	tasks.Go(func() { c.Store.CacheKeyBlocks(ctx, c.Store.ListIndexedFileIDs()) })
	tasks.Go(func() { c.cacheAddedKeyBlocks(ctx) })
	tasks.Go(func() { c.runComparisons(ctx) })
	c.loadDeadLogState()
	c.sweep.saved = store.LoadState[sweepState](c.Store, sweepStateName)
	defer c.stopSweep()
	for ctx.Err() == nil {
		c.runStep(ctx)
		_ = wait.SleepUntilSignal(ctx, c.getSleepDuration(), c.signal)
	}
}

// runStep does a bounded amount of each kind of work that is due.
func (c *Collector) runStep(ctx context.Context) {
	c.withLock(c.queueNewSharesLocked)
	c.startBarrier()
	c.followDeadLog(ctx)
	c.advanceSweep()
	c.reviewQuarantine()
	c.advanceBarrier()
	if err := c.collectDueShares(ctx); err != nil {
		c.Logger.Debug("collect shares", "error", err)
		c.withLock(c.barrier.cancelPass)
	}
	c.advanceBarrier()
	c.saveDeadLogState()
}

func (c *Collector) getSleepDuration() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	duration := min(idleInterval, time.Until(c.sweep.dueAt), time.Until(c.getDeadLogDueTime()))
	if c.barrier.isRequested() {
		duration = min(duration, time.Until(c.barrier.nextStartAt))
	}
	if c.hasBacklog {
		return 0
	}
	return duration
}

func (c *Collector) withLock(run func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	run()
}

// queueSharesLocked makes ids due after delay at the latest, and calls update, if that is set, with each entry.
func (c *Collector) queueSharesLocked(ids []segment.ID, delay time.Duration, update func(*queuedShare)) (isComplete bool) {
	now := time.Now()
	for _, id := range ids {
		share, wasQueued := c.queue.addShare(id, now.Add(delay))
		if share == nil {
			return false
		}
		if share.isNew = false; !wasQueued {
			share.abandonAt = now.Add(c.getAbandonTimeout())
		}
		if update != nil {
			update(share)
		}
	}
	return true
}

func (c *Collector) getAbandonTimeout() time.Duration {
	return c.Credentials.GetConfig().Timing.GetAbandonTimeout()
}

// queueNewSharesLocked queues the shares that were stored, or renewed by their writer. The group's survey probes each registered
// segment within seconds, so a successful write costs the catalog no classification.
func (c *Collector) queueNewSharesLocked() {
	now, timeout := time.Now(), c.getAbandonTimeout()
	for _, id := range c.Store.TakeNewIDs() {
		share, wasQueued := c.queue.addShare(id, now.Add(timeout/2))
		if share == nil {
			return
		}
		share.writtenAt = now
		share.abandonAt, share.unknownAt, share.isNew = now.Add(timeout), time.Time{}, share.isNew || !wasQueued
	}
}

// ObserveProbe is called before a probe of ids is answered. It returns the shares that the answer must omit.
//
// A moved-away statement can become false, because the segment can move back. A move is recorded before its probes, and commits
// only for shares that they have found. So a share is hidden from probes before its last statement is requested: a probe that
// found it earlier implies that this statement says "live".
func (c *Collector) ObserveProbe(ids []segment.ID) (isHidden map[segment.ID]bool) {
	var quarantined []segment.ID
	if c.Store.GetUsage().QuarantinedCount > 0 {
		for _, id := range ids {
			if c.Store.IsQuarantined(id) && !c.isStored(id) {
				quarantined = append(quarantined, id)
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queueNewSharesLocked()
	for _, id := range ids {
		if share := c.queue.byID[id]; share != nil && share.isNew {
			c.queue.removeShare(share)
		}
	}
	c.queueSharesLocked(quarantined, 0, nil)
	return c.leaving
}

func (c *Collector) isStored(id segment.ID) bool {
	_, isStored := c.Store.Stat(id)
	return isStored
}

// EraseObsoleteShares erases stored shares whose generation a quorum has rejected. Repair can write them again.
func (c *Collector) EraseObsoleteShares(ids []segment.ID) error {
	return c.eraseShares(store.Erasure{Moved: ids})
}

// eraseShares is the only caller of store.Store.Erase.
func (c *Collector) eraseShares(erasure store.Erasure) error {
	if len(erasure.Dead)+len(erasure.Moved)+len(erasure.Released) == 0 {
		return nil
	}
	defer wait.SendSignal(c.compactionSignal)
	return c.Store.Erase(erasure)
}

// saveState only logs a failure, whose cost is work that a restart repeats.
func saveState(shares *store.Store, logger *slog.Logger, name string, value any) {
	if err := shares.SaveState(name, value); err != nil {
		logger.Debug("save a task's state", "name", name, "error", err)
	}
}
