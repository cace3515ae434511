// Package maintenance runs a server's background work on its own shares: garbage collection and scrubbing.
package maintenance

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/segment"
	"github.com/tinmoor/coset/internal/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A sweep classifies sweepBatchSize shares every sweepBatchInterval.
	sweepBatchSize     = 1024
	sweepBatchInterval = 250 * time.Millisecond
	// deadLogInterval is the least time between two reads of the dead log, so that deletions share their fsync.
	deadLogInterval = time.Second
	retryInterval   = 2 * time.Second
	callTimeout     = 10 * time.Second
)

// Catalog is the part of catalog.Client that a Collector uses.
type Catalog interface {
	ListDeadSegments(ctx context.Context, group topology.GroupID, cursor uint64) (*catalog.DeadLogPage, error)
	ClassifyShares(ctx context.Context, group topology.GroupID, shares []catalog.ShareReference) ([]catalog.Statement, error)
}

// Collector deletes the shares that the catalog states to be dead on this server.
//
// A moved-away statement can become false, because the segment can move back. A move commits only after a probe has
// found the share, so it is enough to order deletions and probes: the Collector registers a share before it asks for a
// statement, and a probe from then on raises the share's origin above the statement's placement.
type Collector struct {
	credentials *identity.Credentials
	store       *store.Store
	catalog     Catalog
	logger      *slog.Logger

	deadLogEnd    atomic.Uint64
	deadLogSignal chan struct{}
	sweepSignal   chan struct{}

	// classifyMutex allows one classification at a time.
	classifyMutex sync.Mutex
	// originMutex guards origins, and is held while the shares in it are deleted.
	originMutex sync.Mutex
	// origins has a key for each share whose statement is in transit.
	origins map[segment.ID]topology.PlacementID
}

// NewCollector returns a Collector, which does nothing until FollowDeadLog, RunSweeps and RunSummaries run.
func NewCollector(credentials *identity.Credentials, store *store.Store, catalog Catalog, logger *slog.Logger) *Collector {
	return &Collector{
		credentials: credentials, store: store, catalog: catalog, logger: logger,
		deadLogSignal: make(chan struct{}, 1), sweepSignal: make(chan struct{}, 1),
	}
}

// ClaimShares protects the shares of ids from statements that precede placement. After it returns, each share either is
// deleted already or stays until a newer statement.
func (c *Collector) ClaimShares(placement topology.PlacementID, ids []segment.ID) {
	c.originMutex.Lock()
	defer c.originMutex.Unlock()
	for _, id := range ids {
		if origin, isInTransit := c.origins[id]; isInTransit {
			c.origins[id] = max(origin, placement)
		}
	}
}

// SetDeadLogEnd tells the Collector the cursor at the end of its group's dead log.
func (c *Collector) SetDeadLogEnd(cursor uint64) {
	if c.deadLogEnd.Swap(cursor) != cursor {
		wait.SendSignal(c.deadLogSignal)
	}
}

// FollowDeadLog applies the group's dead log until ctx ends.
func (c *Collector) FollowDeadLog(ctx context.Context) {
	for cursor := uint64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-c.deadLogSignal:
		}
		if cursor > c.deadLogEnd.Load() {
			cursor = 0 // The catalog was restored from a backup, or the end is stale. Statements may be applied twice.
		}
		for cursor < c.deadLogEnd.Load() && ctx.Err() == nil {
			nextCursor, err := c.applyDeadLogPage(ctx, cursor)
			if err != nil || nextCursor == cursor {
				c.logger.Debug("the dead log did not advance", "cursor", cursor, "error", err)
				_ = wait.Sleep(ctx, retryInterval)
				continue
			}
			cursor = nextCursor
		}
		c.compactStore()
		_ = wait.Sleep(ctx, deadLogInterval)
	}
}

func (c *Collector) applyDeadLogPage(ctx context.Context, cursor uint64) (nextCursor uint64, err error) {
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	page, err := c.catalog.ListDeadSegments(callContext, c.credentials.GetSelf().Server.Group, cursor)
	if err != nil {
		return 0, err
	}
	if page.WasTrimmed {
		wait.SendSignal(c.sweepSignal)
	}
	var dead, moved []segment.ID
	for _, statement := range page.Statements {
		if statement.Fate == catalog.FateDead {
			dead = append(dead, statement.ID)
		} else {
			moved = append(moved, statement.ID)
		}
	}
	if err := c.store.Delete(dead...); err != nil {
		return 0, err
	}
	return page.NextCursor, c.collectShares(ctx, moved)
}

// RunSweeps classifies every share at the start and then every SweepInterval, until ctx ends. A sweep finds what the dead
// log cannot name: shares that were never registered, and those that died while the server was away.
func (c *Collector) RunSweeps(ctx context.Context) {
	for {
		for ids := range slices.Chunk(c.store.ListIDs(), sweepBatchSize) {
			for err := c.collectShares(ctx, ids); err != nil; err = c.collectShares(ctx, ids) {
				c.logger.Debug("classify shares", "error", err)
				if wait.Sleep(ctx, retryInterval) != nil {
					return
				}
			}
			if wait.Sleep(ctx, sweepBatchInterval) != nil {
				return
			}
		}
		timing := c.credentials.GetConfig().Timing
		c.store.ExpireIncomplete(timing.UploadWindow)
		c.compactStore()
		// The random part keeps servers that started together from sweeping together.
		if wait.SleepUntilSignal(ctx, timing.SweepInterval-rand.N(timing.SweepInterval/2+1), c.sweepSignal) != nil {
			return
		}
	}
}

// collectShares asks for the statements on the stored shares among ids, and deletes what they permit.
func (c *Collector) collectShares(ctx context.Context, ids []segment.ID) error {
	var references []catalog.ShareReference
	origins := map[segment.ID]topology.PlacementID{}
	for _, id := range ids {
		if info, isStored := c.store.Stat(id); isStored {
			references = append(references, catalog.ShareReference{ID: id, UploadEpoch: info.Descriptor.UploadEpoch})
			origins[id] = 0
		}
	}
	if len(references) == 0 {
		return nil
	}
	c.classifyMutex.Lock()
	defer c.classifyMutex.Unlock()
	c.originMutex.Lock()
	c.origins = origins
	c.originMutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	statements, err := c.catalog.ClassifyShares(ctx, c.credentials.GetSelf().Server.Group, references)

	c.originMutex.Lock()
	defer c.originMutex.Unlock()
	c.origins = nil
	if err != nil {
		return err
	}
	var deleted []segment.ID
	for _, statement := range statements {
		if origin, wasAsked := origins[statement.ID]; wasAsked && statement.PermitsDeletion(origin) {
			deleted = append(deleted, statement.ID)
		}
	}
	return c.store.Delete(deleted...)
}

func (c *Collector) compactStore() {
	if err := c.store.Compact(); err != nil {
		c.logger.Warn("compact the share logs", "error", err)
	}
}
