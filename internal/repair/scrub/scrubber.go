// Package scrub checks that the shares of each segment form a codeword. It finds what fingerprints cannot: wrong shares that
// a lying server made. It replaces those that are unverified, and reports the others. See docs/scrub.md.
//
// The package selects what to check. The repair scheduler plans and runs the jobs.
package scrub

import (
	"cmp"
	"context"
	"encoding/binary"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// delay is a time that is a fraction of the configuration's ScrubInterval, which is 14 days by default.
type delay struct {
	divisor time.Duration
	// minimum applies to a short interval, but never exceeds it.
	minimum time.Duration
}

var (
	// verificationDelay is the time for which unverified shares wait, so that many share the handshakes of one check: 39 minutes.
	verificationDelay = delay{512, 5 * time.Minute}
	// idleDelay is the time from a server's start to its first pass, and between two attempts that cannot succeed yet: 5 hours.
	idleDelay = delay{64, 10 * time.Minute}
)

const (
	// pollInterval is the time between two searches for due work, which send nothing.
	pollInterval = 2 * time.Second
	// mergeInterval is the longest time between two merges of a group's progress stores.
	mergeInterval = time.Minute
	// requestTimeout limits a catalog request, a probe and the exchange of progress stores.
	requestTimeout = 5 * time.Second
)

// Options configures a CodewordChecker.
type Options struct {
	Credentials *identity.Credentials
	Server      *transport.Server
	Client      *transport.Client
	Catalog     *catalogclient.Client
	Store       *store.Store
	Logger      *slog.Logger
	// DataDirectory, on FS, holds the progress store.
	FS            vfs.FS
	DataDirectory string
	IsCoordinator func() bool
	// RunBatch is that of scheduler.Scheduler.
	RunBatch func(context.Context, *planner.Batch) error
}

// CodewordChecker runs on every server. On a group's coordinator it does that group's part of the cluster's scrub. On the
// others it keeps a copy of the progress store.
type CodewordChecker struct {
	options            Options
	self               topology.ServerID
	startDelay         startDelay
	findingWakeup      chan struct{}
	passWakeup         chan struct{}
	progressStore      *progressStore
	replacedShareCount atomic.Int64
	isMergeRequested   atomic.Bool
	// isMerged means that this server has merged the progress stores since it became the coordinator, and so knows the passes' cursors.
	isMerged atomic.Bool
	// passUpdateMutex is held while passes are published, so that a merge cannot undo a later step.
	passUpdateMutex wait.Mutex
	// recheckRequestCount counts the calls of setFindingsDue.
	recheckRequestCount atomic.Uint64

	// mutex guards the fields below and those of each placementState.
	mutex      sync.Mutex
	placements map[topology.PlacementID]*placementState
	// dueTimes holds when each finding is checked again. One without an entry is due.
	dueTimes map[segment.ID]time.Time
}

// placementState is the part of the work for one placement that need not survive a restart.
type placementState struct {
	// pending covers the segments with unverified shares in this group, or is nil.
	pending         *pendingSpan
	isPassRequested bool
	// retryAt delays the pass after it has failed, or has ended with skipped segments. retryDelay doubles each time.
	retryAt    time.Time
	retryDelay time.Duration
}

// New loads the progress store and registers the methods with options.Server.
func New(options Options) *CodewordChecker {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	c := &CodewordChecker{
		options: options, self: options.Credentials.GetSelf().Server, startDelay: loadStartDelay(options.Store),
		progressStore: loadProgressStore(options.FS, options.DataDirectory, options.Logger), placements: map[topology.PlacementID]*placementState{},
		dueTimes: map[segment.ID]time.Time{}, findingWakeup: make(chan struct{}, 1), passWakeup: make(chan struct{}, 1),
	}
	startEndpoint.Handle(options.Server, c.handleStart)
	updateEndpoint.Handle(options.Server, c.handleUpdate)
	progressEndpoint.Handle(options.Server, c.handleProgressStore)
	return c
}

// Run scrubs until ctx ends. Findings have their own goroutine, because one step of a pass can take thousands of jobs.
func (c *CodewordChecker) Run(ctx context.Context) {
	var findingLoop sync.WaitGroup
	findingLoop.Go(func() { c.runFindingLoop(ctx) })
	c.runPassLoop(ctx)
	findingLoop.Wait()
}

// runFindingLoop merges the group's progress stores and rechecks findings. A merge that overlapped a recheck could restore its finding.
func (c *CodewordChecker) runFindingLoop(ctx context.Context) {
	var mergedMembers []topology.ServerID
	var mergedAt time.Time
	for ctx.Err() == nil {
		isCoordinator := c.options.IsCoordinator()
		if !isCoordinator {
			c.isMerged.Store(false)
		} else if members := c.listLiveServers(c.self.Group); len(members) > 0 {
			// A member that has missed an update without counting as down would keep a cleared finding, or lack a new one.
			isMergeDue := c.isMergeRequested.Swap(false) || time.Since(mergedAt) >= min(mergeInterval, c.getDelay(idleDelay))
			if isMergeDue || !c.isMerged.Load() || !slices.Equal(members, mergedMembers) {
				c.mergeProgressStores(ctx, members)
				mergedMembers, mergedAt = members, time.Now()
				c.isMerged.Store(true)
				wait.SendSignal(c.passWakeup)
			}
		}
		if c.isPaused() || !c.recheckFinding(ctx, isCoordinator) {
			_ = wait.SleepUntilSignal(ctx, pollInterval, c.findingWakeup)
		}
	}
}

// runPassLoop checks unverified shares before every step of a pass.
func (c *CodewordChecker) runPassLoop(ctx context.Context) {
	for ctx.Err() == nil {
		c.startDelay.resetAfter(c.getDelay(idleDelay), c.options.Store)
		var placements []topology.Placement
		if !c.options.IsCoordinator() {
			c.isMerged.Store(false)
		} else if c.isMerged.Load() && !c.isPaused() {
			placements = c.listPlacements()
		}
		runStep := func(step func(context.Context, topology.PlacementID) bool) bool {
			return slices.ContainsFunc(placements, func(placement topology.Placement) bool { return step(ctx, placement.ID) })
		}
		if !runStep(c.checkPendingSpan) && !runStep(c.advancePass) {
			_ = wait.SleepUntilSignal(ctx, pollInterval, c.passWakeup)
		}
	}
}

func (c *CodewordChecker) getConfig() *topology.Config { return c.options.Credentials.GetConfig() }

func (c *CodewordChecker) getInterval() time.Duration {
	return max(time.Second, c.getConfig().Timing.ScrubInterval)
}

func (c *CodewordChecker) getDelay(d delay) time.Duration {
	return max(c.getInterval()/d.divisor, min(d.minimum, c.getInterval()))
}

func (c *CodewordChecker) isPaused() bool {
	clusterMap := c.options.Catalog.GetCachedMap()
	return clusterMap == nil || clusterMap.Repair.Paused
}

// listLiveServers returns the servers of groups that are up according to the map.
func (c *CodewordChecker) listLiveServers(groups ...topology.GroupID) (servers []topology.ServerID) {
	config, clusterMap := c.getConfig(), c.options.Catalog.GetCachedMap()
	for _, group := range groups {
		if config.FindGroup(group) != nil && clusterMap != nil {
			servers = append(servers, config.ListGroupServers(group)...)
		}
	}
	return slices.DeleteFunc(servers, func(server topology.ServerID) bool { return !clusterMap.GetServer(server).Up })
}

// listPlacements returns the placements that contain this group, and forgets the state of all others. A map must be cached.
func (c *CodewordChecker) listPlacements() []topology.Placement {
	placements := slices.DeleteFunc(slices.Clone(c.options.Catalog.GetCachedMap().Placements), func(placement topology.Placement) bool {
		return !placement.HasGroup(c.self.Group) || placement.Validate(c.getConfig()) != nil
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.placements, func(id topology.PlacementID, _ *placementState) bool {
		return !slices.ContainsFunc(placements, func(placement topology.Placement) bool { return placement.ID == id })
	})
	return placements
}

// updateState calls update with the mutex held.
func (c *CodewordChecker) updateState(placement topology.PlacementID, update func(*placementState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.placements[placement] == nil {
		c.placements[placement] = &placementState{}
	}
	update(c.placements[placement])
}

// GetProgress returns the results so far, for the group's report to the catalog.
func (c *CodewordChecker) GetProgress() catalog.ScrubProgress {
	contents := c.progressStore.getContents()
	progress := catalog.ScrubProgress{ReplacedShareCount: c.replacedShareCount.Load(), InconsistentSegmentCount: int64(len(contents.Findings))}
	for _, finding := range contents.Findings {
		progress.InconsistentPrefixes = append(progress.InconsistentPrefixes, binary.BigEndian.Uint64(finding.Segment[:]))
	}
	for _, pass := range contents.Passes {
		if pass.CheckedAt != 0 {
			progress.Passes = append(progress.Passes, catalog.ScrubPass{Placement: pass.Placement, StartedAt: pass.CheckedAt})
		}
	}
	return progress
}

// listEntries returns one page of the entries of placement in (afterSequence, lastSequence], which is empty at the end of that
// range, and the highest sequence that the placement has assigned.
func (c *CodewordChecker) listEntries(ctx context.Context, placement topology.PlacementID,
	afterSequence, lastSequence uint64) (entries []*catalog.IndexEntry, indexEnd uint64, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	page, err := c.options.Catalog.ListPlacementSegments(ctx, placement, afterSequence, int(min(repair.MaxItemCount, lastSequence-afterSequence)))
	if err != nil {
		return nil, 0, err
	}
	for position := range page.Entries {
		if entry := &page.Entries[position]; entry.Sequence > afterSequence && entry.Sequence <= lastSequence {
			entries = append(entries, entry)
		}
	}
	return entries, page.Totals.LastSequence, nil
}
