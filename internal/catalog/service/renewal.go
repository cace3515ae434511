package service

import (
	"cmp"
	"context"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

func (s *Service) registerRenewalQueries() {
	registerQuery(s, catalog.DecisionsEndpoint,
		func(peer *identity.Peer, ids *[]segment.ID) error {
			return cmp.Or(peer.RequireServer(), catalog.CheckBatchSize(len(*ids)))
		},
		func(view *queries.View, _ *identity.Peer, ids *[]segment.ID) (*[]keyrenewal.Statement, error) {
			statements, _ := view.GetDecisions(*ids)
			return &statements, nil
		})
	registerQuery(s, catalog.RenewalBatchEndpoint,
		func(peer *identity.Peer, _ *topology.PlacementID) error { return peer.RequireServer() },
		func(view *queries.View, _ *identity.Peer, placement *topology.PlacementID) (*keyrenewal.Batch, error) {
			return view.GetRenewalBatch(*placement), nil
		})
}

// prepareRenewal keeps a mutation of renewal out of a log of format 4. It replaces the choices of a decision by this server's own,
// because a lying coordinator could otherwise name a generation that nobody has, and so stop the repair of the segments.
func (s *Service) prepareRenewal(ctx context.Context, peer *identity.Peer, mutation *catalog.Mutation) error {
	config, clusterMap, request := s.options.Credentials.GetConfig(), s.getMap(), mutation.DecideGenerations
	if clusterMap == nil {
		return errNotServing
	}
	if request == nil {
		return nil
	}
	placement := clusterMap.FindPlacement(request.Placement)
	if placement == nil || !placement.HasGroup(peer.Server.Group) {
		return errcode.New(errcode.Stale, "placement %d is not in the map, or lacks the group of server %s", request.Placement, peer.Server)
	}
	var sequences []uint64
	statements, err := readLocal(s, func(view *queries.View) (statements []keyrenewal.Statement) {
		statements, sequences = view.GetDecisions(request.Segments)
		return statements
	})
	if err != nil {
		return err
	}
	servers := selectLiveServers(clusterMap, survey.ListHolderServers(config, clusterMap, placement))
	holdings, _ := survey.FindGenerations(ctx, s.options.Client, servers, statements, moveProbeTimeout)
	request.Choices = make([]keyrenewal.Choice, len(statements))
	for position := range statements {
		statement := &statements[position]
		selected, isRecovery := holdings[position].SelectGeneration(config, statement)
		// Without rank k the choice stays zero. After a restore the shares may be in other groups, and a decision for an erased
		// generation would supersede the holders' own, so that no probe finds them.
		if !isRecovery || selected != statement.Decision.Generation {
			request.Choices[position] = keyrenewal.Choice{Sequence: sequences[position], DecisionNumber: statement.Decision.Number, Generation: selected, IsRecovery: isRecovery}
		}
	}
	return nil
}
