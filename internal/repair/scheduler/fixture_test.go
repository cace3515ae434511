package scheduler_test

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/repair/repairtest"
	"github.com/tinmoor/coset/internal/repair/scheduler"
	"github.com/tinmoor/coset/internal/topology"
)

const waitTimeout = time.Minute

// fixture is a fleet with placement 1 on groups 0 to 4, an in-memory catalog, and one group's scheduler.
type fixture struct {
	*repairtest.Fleet
	t         *testing.T
	scheduler *scheduler.Scheduler
	// fullSurveyInterval and the fields up to placementIDs are set before startScheduler.
	fullSurveyInterval time.Duration
	memoryLimit        int
	hasGrownWindows    bool
	logger             *slog.Logger
	scrubber           scheduler.Scrubber
	beforeList         func(afterSequence uint64)
	beforeMove         func(context.Context)
	// placementIDs holds the segments that are at another placement than 1.
	placementIDs map[segment.ID]topology.PlacementID

	mutex         sync.Mutex
	clusterMap    *topology.Map
	members       []membership.Member
	entries       []catalog.IndexEntry
	lastSequence  uint64
	nextListErr   error
	pageLength    int
	moves         []catalog.MoveRequest
	expectedMoves []catalog.ExpectedMove
}

func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	clustertest.RunBubble(t, test)
}

func newFixture(t *testing.T, groupCount int, options repairtest.Options) *fixture {
	return newFixtureWithConfig(t, repairtest.NewSmallConfig(groupCount), options)
}

func newFixtureWithConfig(t *testing.T, config *topology.Config, options repairtest.Options) *fixture {
	f := &fixture{Fleet: repairtest.NewFleet(t, config, options), t: t, pageLength: 3}
	f.clusterMap = &topology.Map{Placements: []topology.Placement{{ID: 1, Groups: []topology.GroupID{0, 1, 2, 3, 4}}}}
	for _, group := range f.Config.Groups {
		servers := slices.Repeat([]topology.ServerStatus{{Up: true}}, f.Config.Shape.GroupSize)
		f.clusterMap.Groups = append(f.clusterMap.Groups, topology.GroupStatus{ID: group.ID, Servers: servers})
	}
	f.members = slices.Repeat([]membership.Member{{Up: true}}, f.Config.Shape.GroupSize)
	return f
}

func (f *fixture) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *fixture) updateMap(change func(*topology.Map)) {
	f.update(func() {
		changed := *f.clusterMap
		change(&changed)
		f.clusterMap = &changed
	})
}

func (f *fixture) GetCachedMap() (clusterMap *topology.Map) {
	f.update(func() { clusterMap = f.clusterMap })
	return clusterMap
}

func (f *fixture) ListPlacementSegments(_ context.Context, placement topology.PlacementID, afterSequence uint64, limit int) (*catalog.IndexPage, error) {
	if f.beforeList != nil {
		f.beforeList(afterSequence)
	}
	page := &catalog.IndexPage{}
	var err error
	f.update(func() {
		err, f.nextListErr = f.nextListErr, nil
		page.Entries = slices.DeleteFunc(slices.Clone(f.entries), func(entry catalog.IndexEntry) bool {
			return entry.Sequence <= afterSequence || cmp.Or(f.placementIDs[entry.ID], 1) != placement
		})
	})
	if err != nil {
		return nil, err
	}
	// Short pages make spans cover several of them.
	limit = min(limit, f.pageLength)
	page.IsTruncated = len(page.Entries) > limit
	page.Entries = page.Entries[:min(limit, len(page.Entries))]
	return page, nil
}

func (f *fixture) MoveSegments(ctx context.Context, request catalog.MoveRequest) (*catalog.MoveResponse, error) {
	if f.beforeMove != nil {
		f.beforeMove(ctx)
	}
	f.update(func() {
		f.moves = append(f.moves, request)
		f.entries = slices.DeleteFunc(f.entries, func(entry catalog.IndexEntry) bool { return slices.Contains(request.Segments, entry.ID) })
	})
	return &catalog.MoveResponse{MovedCount: len(request.Segments)}, nil
}

// writeSegment registers a segment at placement 1 whose shares are on all its servers but lost.
func (f *fixture) writeSegment(dimension, shareLength int, lost ...topology.ServerID) *repairtest.Segment {
	holders := slices.DeleteFunc(f.GetCachedMap().Placements[0].ListServers(f.Config), func(server topology.ServerID) bool { return slices.Contains(lost, server) })
	written := f.WriteSegment(dimension, shareLength, holders)
	f.update(func() {
		// All placements draw from one counter.
		f.lastSequence += 5000
		f.entries = append(f.entries, catalog.IndexEntry{Sequence: f.lastSequence, ID: written.ID, Descriptor: written.Descriptor, ShareLength: int64(shareLength)})
	})
	return written
}

func (f *fixture) startScheduler(group topology.GroupID) {
	node := f.Nodes[topology.ServerID{Group: group}]
	f.scheduler = scheduler.New(scheduler.Options{Credentials: node.Credentials, Client: node.Client, Catalog: f, GetGroupView: func() (view membership.View) {
		f.update(func() { view = membership.View{IsCoordinator: true, Members: slices.Clone(f.members)} })
		return view
	}, FullSurveyInterval: f.fullSurveyInterval, Logger: f.logger, Scrubber: f.scrubber, MemoryLimit: f.memoryLimit})
	if f.hasGrownWindows {
		f.scheduler.GrowWindows(1)
	}
	ctx := f.t.Context()
	var goroutines sync.WaitGroup
	f.t.Cleanup(goroutines.Wait)
	goroutines.Go(func() { f.scheduler.Run(ctx) })
	goroutines.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			update := &catalog.GroupUpdate{}
			f.update(func() {
				update.Placements = map[topology.PlacementID]catalog.PlacementTotals{1: {SegmentCount: int64(len(f.entries)), LastSequence: f.lastSequence}}
				for _, placement := range f.placementIDs {
					update.Placements[placement] = update.Placements[1]
				}
				update.ExpectedMoves = f.expectedMoves
			})
			f.scheduler.ObserveGroupUpdate(update)
		}
	})
}

func (f *fixture) waitForProgress(isReached func(catalog.RepairProgress) bool) (progress catalog.RepairProgress) {
	f.t.Helper()
	for start := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		if progress = f.scheduler.GetProgress(); progress.IsSurveyComplete && isReached(progress) {
			return progress
		}
		require.Less(f.t, time.Since(start), waitTimeout, "progress is %+v", progress)
	}
}

// waitForShares waits until group holds the exact shares of segments, and the scheduler reports no work.
func (f *fixture) waitForShares(group topology.GroupID, segments ...*repairtest.Segment) catalog.RepairProgress {
	f.t.Helper()
	return f.waitForProgress(func(progress catalog.RepairProgress) bool {
		return progress.DegradedSegmentCount == 0 && f.CheckShares(f.Config.ListGroupServers(group), segments...) == nil
	})
}

func getServer(group topology.GroupID, slot uint8) topology.ServerID {
	return topology.ServerID{Group: group, Slot: slot}
}
