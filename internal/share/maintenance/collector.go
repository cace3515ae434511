// Package maintenance runs a server's background work on its own shares: garbage collection and scrubbing.
package maintenance

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// classifyBatchSize is the number of shares in one classification.
	classifyBatchSize = 1024
	retryInterval     = 2 * time.Second
	callTimeout       = 10 * time.Second
)

// Catalog is the part of catalog.Client that a Collector uses.
type Catalog interface {
	GetCachedMap() *topology.Map
	ListDeadSegments(ctx context.Context, group topology.GroupID, cursor uint64) (*catalog.DeadLogPage, error)
	ClassifyShares(ctx context.Context, group topology.GroupID, shares []catalog.ShareReference) ([]catalog.Statement, error)
	AbandonSegments(ctx context.Context, request catalog.AbandonRequest) error
}

// Collector deletes the shares that the catalog states to be dead on this server. One that has moved away stays until
// its successor is verified.
//
// A moved-away statement can become false, because the segment can move back. A move commits only after a probe has
// found the share, so it is enough to order deletions and probes: the Collector registers a share before it asks for a
// statement, and a probe from then on raises the share's origin above the statement's placement.
type Collector struct {
	// ObserveDeadSegments, if it is set before Run, receives the dead segments of the dead log before their shares are deleted.
	ObserveDeadSegments func([]segment.ID)

	credentials *identity.Credentials
	store       *store.Store
	catalog     Catalog
	probeServer ProbeFunc
	logger      *slog.Logger

	deadLogEnd atomic.Uint64
	// trimCount counts the pages of the dead log that followed a gap or left a share retained, each of which makes the next
	// sweep a full one. It is saved with the cursor.
	trimCount                                    atomic.Uint64
	deadLogSignal, sweepSignal, compactionSignal chan struct{}
	unconfirmed                                  unconfirmedShares
	retained                                     retainedShares

	// classifyMutex allows one classification at a time.
	classifyMutex wait.Mutex
	// originMutex guards origins, and is held while the moved shares in it are deleted.
	originMutex wait.Mutex
	// origins has a key for each share whose statement is in transit.
	origins map[segment.ID]topology.PlacementID
}

// NewCollector returns a Collector, which does nothing until Run.
func NewCollector(credentials *identity.Credentials, store *store.Store, catalog Catalog, probeServer ProbeFunc, logger *slog.Logger) *Collector {
	return &Collector{
		credentials: credentials, store: store, catalog: catalog, probeServer: probeServer, logger: logger,
		deadLogSignal: make(chan struct{}, 1), sweepSignal: make(chan struct{}, 1), compactionSignal: make(chan struct{}, 1),
		unconfirmed: unconfirmedShares{checks: map[segment.ID]registrationCheck{}},
		retained:    retainedShares{ids: map[segment.ID]struct{}{}, signal: make(chan struct{}, 1)},
	}
}

// Run collects and maintains the store until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	saved := store.LoadState[deadLogState](c.store, deadLogStateName)
	c.trimCount.Store(saved.TrimCount)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, run := range []func(context.Context){c.runSweeps, c.runRegistrationChecks, c.runRetainedChecks, c.runCheckpoints, c.runCompactions} {
		tasks.Go(func() { run(ctx) })
	}
	c.followDeadLog(ctx, saved.Cursor)
}

// ClaimShares protects the shares of ids from statements that precede placement. After it returns, each share either is
// deleted already or stays until a newer statement. A probe names only registered segments, so it also confirms them.
func (c *Collector) ClaimShares(placement topology.PlacementID, ids []segment.ID) {
	c.unconfirmed.addShares(c.store.TakeNewIDs(), true, time.Now())
	c.unconfirmed.removeShares(ids)
	c.originMutex.Lock()
	defer c.originMutex.Unlock()
	for _, id := range ids {
		if origin, isInTransit := c.origins[id]; isInTransit {
			c.origins[id] = max(origin, placement)
		}
	}
}

// collectShares asks for the statements on the stored shares among ids, and deletes what they permit. It returns the
// shares that the catalog neither lists nor excludes.
func (c *Collector) collectShares(ctx context.Context, ids []segment.ID) (unknown []segment.ID, err error) {
	var references []catalog.ShareReference
	asked := map[segment.ID]topology.PlacementID{}
	for _, id := range ids {
		if info, isStored := c.store.Stat(id); isStored {
			references = append(references, catalog.ShareReference{ID: id, UploadEpoch: info.Descriptor.UploadEpoch})
			asked[id] = 0
		}
	}
	if len(references) == 0 {
		return nil, nil
	}
	c.classifyMutex.Lock()
	defer c.classifyMutex.Unlock()
	c.originMutex.Lock()
	c.origins = maps.Clone(asked)
	c.originMutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	statements, err := c.catalog.ClassifyShares(ctx, c.credentials.GetSelf().Server.Group, references)
	hasVerifiedSuccessor := c.findVerifiedSuccessors(ctx, statements)

	if err != nil {
		statements = nil
	}
	var dead, retained []segment.ID
	var moved []catalog.Statement
	for _, statement := range statements {
		switch _, wasAsked := asked[statement.ID]; {
		case !wasAsked:
		case statement.State == catalog.ShareDead:
			dead = append(dead, statement.ID)
		case statement.State == catalog.ShareMovedAway && hasVerifiedSuccessor[statement.ID]:
			moved = append(moved, statement)
		case statement.State == catalog.ShareMovedAway:
			retained = append(retained, statement.ID)
		case statement.State == catalog.ShareUnknown:
			unknown = append(unknown, statement.ID)
		}
	}
	c.retained.addShares(retained)
	// No probe can revive a dead share, so its deletion delays none.
	return unknown, cmp.Or(err, c.deleteMovedShares(moved), c.deleteShares(dead))
}

// deleteMovedShares ends a classification. It deletes the shares that no probe has claimed since that began.
func (c *Collector) deleteMovedShares(statements []catalog.Statement) error {
	c.originMutex.Lock()
	defer c.originMutex.Unlock()
	var deleted []segment.ID
	for _, statement := range statements {
		if statement.PermitsDeletion(c.origins[statement.ID]) {
			deleted = append(deleted, statement.ID)
		}
	}
	c.origins = nil
	return c.deleteShares(deleted)
}

func (c *Collector) deleteShares(ids []segment.ID) error {
	if len(ids) == 0 {
		return nil
	}
	defer wait.SendSignal(c.compactionSignal)
	return c.store.Delete(ids...)
}

// saveState only logs a failure, whose cost is work that a restart repeats.
func saveState(shares *store.Store, logger *slog.Logger, name string, value any) {
	if err := shares.SaveState(name, value); err != nil {
		logger.Debug("save a task's state", "name", name, "error", err)
	}
}
