package scheduler

import (
	"context"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/topology"
)

// openConnections connects the participants of a global batch's jobs, which are the same for all of them.
func (s *Scheduler) openConnections(ctx context.Context, task *task, batch *batch) {
	ranges := &repair.Ranges{Items: []repair.Item{{Length: segment.KeyBlockSize + divideRoundingUp(batch.getJobBytes(), segment.BlockSize)*segment.BlockSize}}}
	// The jobs report a lack of dealers.
	if job, err := s.newJobPlanner(task, batch, s.getRetryState(task, batch)).buildJob(batch, ranges, 0); err == nil {
		s.connectingCount.Add(1)
		defer s.connectingCount.Add(-1)
		s.newCoordinator().OpenConnections(ctx, &job.Plan)
	}
}

// anticipateMoves opens the connections for each move to this group that the catalog expects at the end of a grace
// period. started holds the cancellation of that work by source placement, until the move begins or is no longer expected.
func (s *Scheduler) anticipateMoves(ctx context.Context, started map[topology.PlacementID]context.CancelFunc, workers *sync.WaitGroup) {
	s.mutex.Lock()
	moves := s.expectedMoves
	s.mutex.Unlock()
	if s.getLimits().Paused {
		moves = nil
	}
	for source, cancel := range started {
		if !slices.ContainsFunc(moves, func(move catalog.ExpectedMove) bool { return move.Source == source }) {
			cancel()
			delete(started, source)
		}
	}
	for _, move := range moves {
		if started[move.Source] != nil {
			continue
		}
		if task, batch := s.predictBatch(move); batch != nil {
			moveContext, cancel := context.WithCancel(ctx)
			started[move.Source] = cancel
			workers.Go(func() { s.openConnections(moveContext, task, batch) })
		}
	}
}

// predictBatch returns the first batch of move if every live server holds its shares, or nil if these do not suffice.
func (s *Scheduler) predictBatch(move catalog.ExpectedMove) (*task, *batch) {
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.Catalog.GetCachedMap()
	destination := topology.Placement{Groups: move.Groups}
	source := clusterMap.FindPlacement(move.Source)
	code, err := config.GetCode(config.Dimension)
	if err != nil || source == nil || source.Validate(config) != nil || destination.Validate(config) != nil || source.HasGroup(s.group) {
		return nil, nil
	}
	targets := clusterMap.GetLiveShares(config, &destination).Intersect(config.Shape.GetZoneShares(s.zone))
	all := remoteHolders{atSource: clusterMap.GetLiveShares(config, source)}
	others := all.Subtract(targets)
	if targets.IsEmpty() || !code.CanDetermine(others.atSource, targets) {
		return nil, nil
	}
	return &task{source: *source, destination: destination, ordinal: s.getOrdinal(clusterMap, source)},
		&batch{config: config, code: code, targets: targets, others: others, allOthers: all,
			shareBytes: min(max(0, move.ShareBytes), maxBatchBytes)}
}
