// Package scheduler drives the repair of one group from its coordinator.
//
// A survey follows the index of each of the group's placements and queues the spans of sequence numbers that need work.
// Meanwhile, workers take the span with the lowest margin, probe its first page again, run the jobs that its losses
// call for, and queue what remains.
// The scrub's batches take the same path from their jobs on.
// The queue holds no segment IDs, so memory does not grow with the number of degraded segments.
package scheduler

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// workerCount is the number of placements that a group repairs at once.
	workerCount = topology.PlacementsPerGroup
	// roleCheckInterval is the longest time for which a coordinator works on without checking that it still is one.
	roleCheckInterval = 2 * time.Second
	// pollInterval is the time between two checks of a condition that delays queued work.
	pollInterval = 100 * time.Millisecond
	// defaultFullSurveyInterval bounds the time for which a loss that no member has reported stays unrepaired.
	defaultFullSurveyInterval = 24 * time.Hour
)

// Catalog is the part of *catalogclient.Client that a Scheduler uses.
type Catalog interface {
	GetCachedMap() *topology.Map
	ListPlacementSegments(ctx context.Context, placement topology.PlacementID, afterSequence uint64, limit int) (*catalog.IndexPage, error)
	MoveSegments(ctx context.Context, request catalog.MoveRequest) (*catalog.MoveResponse, error)
}

// Options configures a Scheduler.
type Options struct {
	Credentials  *identity.Credentials
	Client       *transport.Client
	Catalog      Catalog
	Logger       *slog.Logger
	GetGroupView func() membership.View
	// Throttle admits the probes, and the calls of jobs. Nil means no limit.
	Throttle repair.Throttle
	// Scrubber verifies the shares that repair could not. Nil leaves them unverified.
	Scrubber Scrubber
	// MemoryLimit is that of the participants, which the coordinator assumes to equal its own. Zero selects the default.
	MemoryLimit int
	// FullSurveyInterval is the time between two surveys of all of a placement's segments. Zero selects the default.
	FullSurveyInterval time.Duration
	// Deadline is the time in which a rebuild should end at a margin of 3 or more. Zero selects the default.
	Deadline time.Duration
}

// Scheduler runs on every server, and works only while the server is its group's coordinator.
type Scheduler struct {
	options Options
	group   topology.GroupID
	zone    int
	updates chan struct{}
	// rebuildWindow holds the rebuild jobs of all placements, and verificationWindow the checks that follow them.
	rebuildWindow, verificationWindow *window
	// localTurn is held while one local job is built and admitted, so that they start in the order of the disks.
	localTurn chan struct{}
	// lagStartTimes holds, by sequence, when an extent was first found with an open share that is too short.
	lagStartTimes *lru.Cache[uint64, time.Time]
	suspects      suspects
	slowServers   slowServers
	relayBackoff  relayBackoff
	// connectingCount counts the running calls of openConnections.
	connectingCount atomic.Int32
	// rateLimiter applies the operator's limit.
	rateLimiter wait.Limiter

	// mutex guards the fields below and the mutable fields of every task.
	mutex         sync.Mutex
	totals        map[topology.PlacementID]catalog.PlacementTotals
	expectedMoves []catalog.ExpectedMove
	members       []membership.Member
	// memberChangeTime is when a member last started or lost shares.
	memberChangeTime time.Time
	streams          map[streamKey]*stream
	// localRuns holds the local batches that have ranges without a job. lastLocalJobTime is when the last job took some.
	localRuns            []*batchRun
	lastLocalJobTime     time.Time
	lastStartNanoseconds int64
	// lastReplacementTime is when the scrub last found a wrong unverified share in this group.
	lastReplacementTime time.Time
	// lastFullTimes holds, by slot, when a member was last full.
	lastFullTimes map[int]time.Time
	// unsurveyedSlots holds the members that may have lost shares since all surveys were last complete.
	unsurveyedSlots []int
	tasks           map[taskKey]*task
	restoreEpoch    uint64 // of the map for which tasks was built
	// No job starts before holdEnd, so that servers that return together are rebuilt together.
	holdStart, holdEnd time.Time
	activeWorkerCount  int
	counters           counters
	deadline           deadlineTracker
	bottlenecks        bottleneckTally
}

// New returns a Scheduler. The caller runs Run and passes it the catalog's replies with ObserveGroupUpdate.
func New(options Options) *Scheduler {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.FullSurveyInterval = cmp.Or(options.FullSurveyInterval, defaultFullSurveyInterval)
	options.Deadline = cmp.Or(options.Deadline, DefaultDeadline)
	options.MemoryLimit = cmp.Or(options.MemoryLimit, repair.DefaultMemoryLimit)
	self := options.Credentials.GetSelf()
	lagStartTimes, _ := lru.New[uint64, time.Time](maxLaggingExtentCount) // It fails only for a length below 1.
	return &Scheduler{
		options: options, group: self.Server.Group, zone: self.Zone, updates: make(chan struct{}, 1),
		rebuildWindow:      newWindow(options.MemoryLimit, rebuildFraction),
		verificationWindow: newWindow(options.MemoryLimit, checkFraction),
		localTurn:          make(chan struct{}, 1), lagStartTimes: lagStartTimes, streams: map[streamKey]*stream{},
	}
}

// ObserveGroupUpdate passes on the catalog's reply to a group report, after the cached map has reached its version.
// It does not block. These calls are the scheduler's clock: an idle one sends nothing.
func (s *Scheduler) ObserveGroupUpdate(update *catalog.GroupUpdate) {
	s.mutex.Lock()
	s.totals, s.expectedMoves = update.Placements, update.ExpectedMoves
	s.deadline.resumeRebuild(update.Rebuild)
	s.mutex.Unlock()
	wait.SendSignal(s.updates)
}

// Run schedules repairs until ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	for {
		select {
		case <-s.updates:
			s.coordinateGroup(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// coordinateGroup works until the server stops being the coordinator, and then forgets its state.
func (s *Scheduler) coordinateGroup(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer func() {
		cancel()
		workers.Wait()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.tasks, s.members, s.deadline = nil, nil, deadlineTracker{}
	}()
	anticipated := map[topology.PlacementID]context.CancelFunc{}
	for view := s.options.GetGroupView(); view.IsCoordinator; view = s.options.GetGroupView() {
		s.refreshTasks(view)
		s.startSurveys(ctx, &workers)
		s.anticipateMoves(ctx, anticipated, &workers)
		s.startWorkers(ctx, &workers)
		if wait.SleepUntilSignal(ctx, roleCheckInterval, s.updates) != nil {
			return
		}
	}
}

func (s *Scheduler) startWorkers(ctx context.Context, workers *sync.WaitGroup) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ; s.activeWorkerCount < min(workerCount, s.countQueuedTasks()); s.activeWorkerCount++ {
		workers.Go(func() { s.runWorker(ctx, workers) })
	}
}

// runWorker repairs spans until none is queued.
func (s *Scheduler) runWorker(ctx context.Context, workers *sync.WaitGroup) {
	for {
		s.mutex.Lock()
		if ctx.Err() != nil || s.activeWorkerCount > s.countQueuedTasks() {
			s.activeWorkerCount--
			s.mutex.Unlock()
			return
		}
		claimed := s.claimSpan()
		s.mutex.Unlock()
		if claimed == nil || !s.runRound(ctx, claimed, workers) {
			_ = wait.Sleep(ctx, pollInterval)
		}
	}
}

func (s *Scheduler) getLimits() topology.RepairLimits {
	if clusterMap := s.options.Catalog.GetCachedMap(); clusterMap != nil {
		return clusterMap.Repair
	}
	return topology.RepairLimits{}
}

func (s *Scheduler) withLock(update func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update()
}
