// Package scrub checks that the shares of each segment form a codeword, and rebuilds those that do not belong to it. It finds
// what fingerprints cannot: wrong shares that a lying server made. See docs/scrub.md.
//
// Every server has a Scrubber, which works only while the server is its group's coordinator.
package scrub

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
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
	// tickDelay is the time between two looks for due work: by default 10 minutes.
	tickDelay = delay{2048, 2 * time.Second}
	// verificationDelay is the time for which unverified shares wait, so that many share the handshakes of one check: 39 minutes.
	verificationDelay = delay{512, 5 * time.Minute}
	// idleDelay is the time from a server's start to its first pass, and between two attempts that cannot succeed yet: 5 hours.
	idleDelay = delay{64, 10 * time.Minute}
)

// catalogTimeout limits one catalog request.
const catalogTimeout = 10 * time.Second

// Catalog is the part of *catalog.Client that a Scrubber uses.
type Catalog interface {
	GetCachedMap() *topology.Map
	ListPlacementSegments(ctx context.Context, placement topology.PlacementID, afterSequence uint64, limit int) (*catalog.IndexPage, error)
}

// Options configures a Scrubber.
type Options struct {
	Credentials   *identity.Credentials
	Server        *transport.Server
	Client        *transport.Client
	Catalog       Catalog
	Logger        *slog.Logger
	IsCoordinator func() bool
}

// Scrubber runs one group's part of the cluster's scrub.
type Scrubber struct {
	options   Options
	group     topology.GroupID
	zone      int
	startedAt time.Time
	wakeup    chan struct{}

	// mutex guards the fields below and those of every placementState.
	mutex              sync.Mutex
	placements         map[topology.PlacementID]*placementState
	replacedShareCount int64
}

// placementState is the work for one placement.
type placementState struct {
	// pending covers the segments that are checked before any pass, or is nil.
	pending *pendingSpan
	// inconsistent holds the sequences of up to maxInconsistentCount segments whose wrong shares could not be replaced.
	inconsistent map[uint64]bool
	// pass is the running pass, or nil.
	pass *pass
	// period is the number of the scrub interval in which the last pass started, and isPassRequested overrides it.
	period          int64
	isPassRequested bool
	// checkedAt is the start of the last complete pass.
	checkedAt time.Time
}

// New returns a Scrubber, which does nothing until Run, and registers its method with options.Server.
func New(options Options) *Scrubber {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	self := options.Credentials.GetSelf()
	s := &Scrubber{
		options: options, group: self.Server.Group, zone: self.Zone, startedAt: time.Now(),
		wakeup: make(chan struct{}, 1), placements: map[topology.PlacementID]*placementState{},
	}
	startEndpoint.Handle(options.Server, s.handleStart)
	return s
}

// Run scrubs until ctx ends. Pending spans go before every step of a pass.
func (s *Scrubber) Run(ctx context.Context) {
	for ctx.Err() == nil {
		placements := s.refreshPlacements()
		isDone := func(step func(context.Context, *topology.Placement) bool) bool {
			return slices.ContainsFunc(placements, func(placement topology.Placement) bool { return step(ctx, &placement) })
		}
		if !isDone(s.checkPendingSpan) && !isDone(s.advancePass) {
			_ = wait.SleepUntilSignal(ctx, s.getDelay(tickDelay), s.wakeup)
		}
	}
}

func (s *Scrubber) getInterval() time.Duration {
	return max(time.Second, s.options.Credentials.GetConfig().Timing.ScrubInterval)
}

func (s *Scrubber) getDelay(d delay) time.Duration {
	interval := s.getInterval()
	return max(interval/d.divisor, min(d.minimum, interval))
}

// checkActive fails unless this server may start a job.
func (s *Scrubber) checkActive() error {
	if clusterMap := s.options.Catalog.GetCachedMap(); clusterMap == nil || clusterMap.Repair.Paused || !s.options.IsCoordinator() {
		return errcode.New(errcode.Unavailable, "repair is paused, or this server is not its group's coordinator")
	}
	return nil
}

// listPlacements returns the placements that contain this group.
func (s *Scrubber) listPlacements() []topology.Placement {
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.Catalog.GetCachedMap()
	if clusterMap == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(clusterMap.Placements), func(placement topology.Placement) bool {
		return placement.Validate(config) != nil || !placement.HasGroup(s.group)
	})
}

// refreshPlacements forgets the placements that this group has left, and returns those on which it may work now.
func (s *Scrubber) refreshPlacements() []topology.Placement {
	if s.checkActive() != nil {
		return nil
	}
	placements := s.listPlacements()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.placements, func(id topology.PlacementID, _ *placementState) bool {
		return !slices.ContainsFunc(placements, func(placement topology.Placement) bool { return placement.ID == id })
	})
	return placements
}

// updateState calls update with the mutex held.
func (s *Scrubber) updateState(placement topology.PlacementID, update func(*placementState)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.placements[placement] == nil {
		s.placements[placement] = &placementState{inconsistent: map[uint64]bool{}, period: -1}
	}
	update(s.placements[placement])
}

// GetProgress returns the results so far, for the group's report to the catalog.
func (s *Scrubber) GetProgress() catalog.ScrubProgress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	progress := catalog.ScrubProgress{ReplacedShareCount: s.replacedShareCount}
	for id, state := range s.placements {
		progress.InconsistentSegmentCount += int64(len(state.inconsistent))
		if !state.checkedAt.IsZero() {
			progress.Passes = append(progress.Passes, catalog.ScrubPass{Placement: id, StartedAt: catalog.NewTimestamp(state.checkedAt)})
		}
	}
	return progress
}

// listEntries returns one page of the entries of placement in (afterSequence, lastSequence], and none at the end of that range.
func (s *Scrubber) listEntries(ctx context.Context, placement topology.PlacementID,
	afterSequence, lastSequence uint64) ([]*catalog.IndexEntry, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	page, err := s.options.Catalog.ListPlacementSegments(ctx, placement, afterSequence, catalog.MaxSegmentBatchSize)
	if err != nil {
		return nil, err
	}
	var entries []*catalog.IndexEntry
	for position := range page.Entries {
		if entry := &page.Entries[position]; entry.Sequence > afterSequence && entry.Sequence <= lastSequence {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}
