package scheduler

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/mrlrc"
	"github.com/tinmoor/coset/internal/shareapi"
	"github.com/tinmoor/coset/internal/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// probeTimeout is the time after which a silent server counts as holding nothing.
const probeTimeout = 5 * time.Second

// loss is a segment that needs work: shares to rebuild, a move, or a member's answer.
type loss struct {
	entry *catalog.IndexEntry
	// targets are the members that answered and lack the share.
	targets mrlrc.ShareSet
	// members and others are the holders in this group and in the source placement's other groups.
	// others is empty if the group can repair the loss alone.
	members, others mrlrc.ShareSet
	margin          int
}

type assessment struct {
	losses []loss
	// failure is set if a member that is up did not answer. Every entry is then a loss.
	failure error
}

// assessEntries probes this group for entries, and other groups only for those that it cannot repair alone,
// or for all losses if avoidsLocalRepair is set.
func (s *Scheduler) assessEntries(ctx context.Context, task *task, entries []catalog.IndexEntry, avoidsLocalRepair bool) assessment {
	if len(entries) == 0 {
		return assessment{}
	}
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.Catalog.GetCachedMap()
	all := make([]*catalog.IndexEntry, len(entries))
	for position := range entries {
		all[position] = &entries[position]
	}
	members := s.probeEntries(ctx, s.listLiveMembers(), task.destination.ID, all)
	var result assessment
	for server, err := range members.Failures {
		result.failure = fmt.Errorf("%s does not answer probes: %w", server, err)
	}
	liveOthers := clusterMap.GetLiveShares(config, &task.source).Subtract(config.Shape.GetZoneShares(s.zone))
	var globalEntries []*catalog.IndexEntry
	var globalPositions []int
	for position, entry := range all {
		holders := members.Holders[position]
		targets := members.Answered.Subtract(holders)
		if targets.IsEmpty() && !task.isMove() && result.failure == nil {
			continue
		}
		if !targets.IsEmpty() && (avoidsLocalRepair || holders.Count() < config.Shape.GroupSize-1) {
			globalEntries, globalPositions = append(globalEntries, entry), append(globalPositions, len(result.losses))
		}
		margin := config.Shape.GetRank(holders.Union(liveOthers)) - entry.Descriptor.Dimension
		result.losses = append(result.losses, loss{entry: entry, targets: targets, members: holders, margin: margin})
	}
	if len(globalEntries) == 0 {
		return result
	}
	others := s.probeEntries(ctx, s.listLiveOthers(&task.source), task.source.ID, globalEntries)
	for position, holders := range others.Holders {
		loss := &result.losses[globalPositions[position]]
		loss.others = holders
		loss.margin = config.Shape.GetRank(loss.members.Union(holders)) - loss.entry.Descriptor.Dimension
	}
	return result
}

// listLiveOthers returns the servers of placement outside this group that are up according to the map.
func (s *Scheduler) listLiveOthers(placement *topology.Placement) []topology.ServerID {
	clusterMap := s.options.Catalog.GetCachedMap()
	return slices.DeleteFunc(placement.ListServers(s.options.Credentials.GetConfig()), func(server topology.ServerID) bool {
		return server.Group == s.group || !clusterMap.GetServer(server).Up
	})
}

func (s *Scheduler) probeEntries(ctx context.Context, servers []topology.ServerID, placement topology.PlacementID, entries []*catalog.IndexEntry) *survey.Result {
	request := &shareapi.ProbeRequest{Placement: placement}
	for _, entry := range entries {
		request.Segments = append(request.Segments, entry.ID)
	}
	return s.probeServers(ctx, servers, request)
}

func (s *Scheduler) probeServers(ctx context.Context, servers []topology.ServerID, request *shareapi.ProbeRequest) *survey.Result {
	return survey.ProbeServers(ctx, s.options.Client, s.options.Credentials.GetConfig(), servers, request, probeTimeout)
}
