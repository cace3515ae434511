package service

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// checkVersionLockable refuses a lock on a version that cannot be read, because nobody could delete it if it is lost. It asks the
// servers only for a segment that a restore has not confirmed, or one of whose groups reports an unreadable segment.
func (s *Service) checkVersionLockable(ctx context.Context, request *catalog.SetLockRequest) error {
	config := s.options.Credentials.GetConfig()
	clusterMap := s.getMap()
	leader := s.controller.Load()
	if clusterMap == nil || leader == nil {
		return errNotServing
	}
	var unconfirmed map[topology.PlacementID]bool
	statements, err := readLocal(s, func(view *queries.View) (statements []keyrenewal.Statement) {
		statements, unconfirmed = view.ListSegmentsToLock(request)
		return statements
	})
	if err != nil {
		return err
	}
	for _, placement := range clusterMap.Placements {
		placed := slices.DeleteFunc(slices.Clone(statements), func(statement keyrenewal.Statement) bool { return statement.Placement != placement.ID })
		if len(placed) == 0 || !unconfirmed[placement.ID] && !slices.ContainsFunc(placement.Groups, leader.hasUnreadableSegment) {
			continue
		}
		servers := selectLiveServers(clusterMap, survey.ListHolderServers(config, clusterMap, &placement))
		for batch := range slices.Chunk(placed, keyrenewal.MaxBatchLength) {
			holdings, _ := survey.FindGenerations(ctx, s.options.Client, servers, batch, moveProbeTimeout)
			for position, statement := range batch {
				isReadable := func(holding survey.Holding) bool { return config.Shape.GetRank(holding.Holders) >= statement.Dimension }
				if !slices.ContainsFunc(holdings[position].Generations, isReadable) {
					return errcode.New(errcode.Unavailable, "key %q cannot be read now, and a lock would keep it from being deleted if it is lost; "+
						"see coset admin list-unreadable, and repeat the command once it is readable", request.Key)
				}
			}
		}
	}
	return nil
}
