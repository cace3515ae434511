package service

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// moveProbeTimeout is the time after which a silent server confirms nothing.
const moveProbeTimeout = 3 * time.Second

// confirmMove reduces request to what the servers of the new groups tell this server themselves, because a lying coordinator
// can state any acknowledgement. It returns the segments that it has removed, of which those groups confirm no share.
//
// An unverified share counts only if the segment has too few verified ones to verify it. Its source then keeps its copy.
func (s *Service) confirmMove(ctx context.Context, request *catalog.MoveRequest) (refused []segment.ID, err error) {
	config, clusterMap := s.options.Credentials.GetConfig(), s.getMap()
	if clusterMap == nil {
		return nil, errNotServing
	}
	from, to := clusterMap.FindPlacement(request.From), clusterMap.FindPlacement(request.To)
	if from == nil || to == nil || from.Successor != to.ID {
		return nil, errcode.New(errcode.Stale, "placement %d is not the successor of placement %d", request.To, request.From)
	}
	// No extent grows at a placement that has a successor, so these lengths are final.
	probe, err := readLocal(s, func(view *queries.View) *shareapi.ProbeRequest {
		probe := &shareapi.ProbeRequest{}
		statements, _ := view.GetDecisions(request.Segments)
		for position, id := range request.Segments {
			probe.Decisions.Add(position, statements[position].Decision)
			probe.AddSegment(id, view.FindSegment(id).GetExtentLength())
		}
		return probe
	})
	if err != nil {
		return nil, err
	}
	probeServers := func(placement *topology.Placement, isProbed func(index int, server topology.ServerID) bool) *survey.Result {
		var servers []topology.ServerID
		for index, server := range placement.ListServers(config) {
			if isProbed(index, server) {
				servers = append(servers, server)
			}
		}
		return survey.ProbeServers(ctx, s.options.Client, config, servers, probe, moveProbeTimeout)
	}
	var claimed mrlrc.ShareSet
	added := probeServers(to, func(index int, server topology.ServerID) bool {
		if !from.HasGroup(server.Group) && index < len(request.Acknowledgements) && request.Acknowledgements[index] != 0 {
			claimed.Add(index)
		}
		return claimed.Has(index)
	})
	if slices.ContainsFunc(added.Unverified, func(indexes mrlrc.ShareSet) bool { return !indexes.IsEmpty() }) {
		source := probeServers(from, func(_ int, server topology.ServerID) bool { return clusterMap.GetServer(server).Up })
		for position := range request.Segments {
			if repair.CanVerify(config, added.GetVerified(position).Union(source.GetVerified(position)), config.Dimension) {
				added.Holders[position] = added.GetVerified(position)
			}
		}
	}
	confirmed, segments := claimed, request.Segments
	request.Segments = nil
	for position, id := range segments {
		if holders := added.Holders[position]; holders.IsEmpty() && !claimed.IsEmpty() {
			refused = append(refused, id)
		} else {
			confirmed, request.Segments = confirmed.Intersect(holders), append(request.Segments, id)
		}
	}
	for index := range claimed.All() {
		if !confirmed.Has(index) || added.Disks[index] != request.Acknowledgements[index] {
			request.Acknowledgements[index] = 0
		}
	}
	return refused, nil
}
