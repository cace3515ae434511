package scheduler

import (
	"context"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/topology"
)

// openConnections connects the participants of a batch's jobs, which are the same for all of them.
func (s *Scheduler) openConnections(ctx context.Context, run *batchRun) {
	if run.samplePlan != nil {
		s.connectingCount.Add(1)
		defer s.connectingCount.Add(-1)
		repair.Coordinator{Client: s.options.Client}.OpenConnections(ctx, run.samplePlan)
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
		if batch := s.predictBatch(move); batch != nil {
			moveContext, cancel := context.WithCancel(ctx)
			started[move.Source] = cancel
			workers.Go(func() { s.openConnections(moveContext, s.newBatchRun(moveContext, batch, nil)) })
		}
	}
}

// predictBatch returns the first batch of move if every live server holds its shares, or nil if these do not suffice.
func (s *Scheduler) predictBatch(move catalog.ExpectedMove) *planner.Batch {
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.Catalog.GetCachedMap()
	source, destination := clusterMap.FindPlacement(move.Source), topology.Placement{Groups: move.Groups}
	if source == nil || source.Validate(config) != nil || destination.Validate(config) != nil || source.HasGroup(s.group) {
		return nil
	}
	entry := &catalog.IndexEntry{
		Descriptor:  segment.Descriptor{Dimension: config.Dimension},
		ShareLength: segment.KeyBlockSize + (min(max(0, move.ShareBytes), planner.MaxBatchBytes)/segment.BlockSize+1)*segment.BlockSize,
	}
	route := planner.Route{Source: *source, Destination: destination, Ordinal: planner.GetOrdinal(clusterMap, source, s.zone)}
	batches, _ := route.BuildBatches(config, []planner.Loss{{
		Segment: planner.Segment{IndexEntry: entry}, Others: planner.RemoteHolders{AtSource: clusterMap.GetLiveShares(config, source)},
		Targets: clusterMap.GetLiveShares(config, &destination).Intersect(config.Shape.GetZoneShares(s.zone)),
	}}, false)
	if len(batches) == 0 {
		return nil
	}
	return batches[0]
}
