package service

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// locatorProbeTimeout is the time after which a silent server counts as holding nothing.
const locatorProbeTimeout = 10 * time.Second

// groupHolders holds, by group and then by position in a page, the share indexes that the group stores.
type groupHolders map[topology.GroupID][]mrlrc.ShareSet

// locateEntries probes placement for entries, and then all groups of the zones in which some entry lacks rank.
func (s *Service) locateEntries(ctx context.Context, placement *topology.Placement, entries []catalog.IndexEntry) []state.SegmentLocation {
	locations := make([]state.SegmentLocation, len(entries))
	for position, entry := range entries {
		locations[position].Sequence = entry.Sequence
	}
	summary := s.machine.GetSummary()
	if summary == nil || len(entries) == 0 {
		return locations
	}
	// The highest placement ID cancels every moved-away statement that is still in transit.
	request := &shareapi.ProbeRequest{Placement: summary.Map.LastPlacementID}
	for _, entry := range entries {
		request.Segments = append(request.Segments, entry.ID)
	}
	config, holders := summary.Config, groupHolders{}
	s.probeGroups(ctx, summary, placement.Groups, request, holders)
	var otherGroups []topology.GroupID
	for zone, group := range placement.Groups {
		if slices.ContainsFunc(holders[group], func(shares mrlrc.ShareSet) bool { return shares.Count() < config.Shape.GroupSize-1 }) {
			otherGroups = append(otherGroups, config.ListZoneGroups(zone)...)
		}
	}
	s.probeGroups(ctx, summary, slices.DeleteFunc(otherGroups, placement.HasGroup), request, holders)
	for position, entry := range entries {
		locations[position].Groups, locations[position].IsConfirmed = selectGroups(config, placement.Groups, entry.Descriptor.Dimension,
			func(group topology.GroupID) (shares mrlrc.ShareSet) {
				if probed := holders[group]; probed != nil {
					return probed[position]
				}
				return shares
			})
	}
	return locations
}

// probeGroups adds the answers of the live servers of groups to holders.
func (s *Service) probeGroups(ctx context.Context, summary *state.Summary, groups []topology.GroupID,
	request *shareapi.ProbeRequest, holders groupHolders) {
	results := make([]*survey.Result, len(groups))
	var probes sync.WaitGroup
	for position, group := range groups {
		servers := slices.DeleteFunc(summary.Config.ListGroupServers(group), func(server topology.ServerID) bool {
			return !summary.Map.GetServer(server).Up
		})
		probes.Go(func() {
			results[position] = survey.ProbeServers(ctx, s.options.Client, summary.Config, servers, request, locatorProbeTimeout)
		})
	}
	probes.Wait()
	for position, group := range groups {
		holders[group] = results[position].Holders
	}
}

// selectGroups returns the groups at which a segment should be, or nil for current, and whether its shares there
// satisfy the write rule. It leaves a readable segment to repair unless other groups satisfy that rule, so that
// unfinished moves and outages create no placements.
func selectGroups(config *topology.Config, current []topology.GroupID, dimension int,
	getShares func(topology.GroupID) mrlrc.ShareSet) (groups []topology.GroupID, isConfirmed bool) {
	shape, best := config.Shape, slices.Clone(current)
	var currentShares, bestShares mrlrc.ShareSet
	for zone := range best {
		for _, group := range config.ListZoneGroups(zone) {
			if shape.GetRank(getShares(group)) > shape.GetRank(getShares(best[zone])) {
				best[zone] = group
			}
		}
		currentShares, bestShares = currentShares.Union(getShares(current[zone])), bestShares.Union(getShares(best[zone]))
	}
	switch {
	case config.SatisfiesWriteRule(currentShares, dimension):
		return nil, true
	case config.SatisfiesWriteRule(bestShares, dimension):
		return best, true
	case shape.GetRank(currentShares) < dimension && shape.GetRank(bestShares) >= dimension:
		return best, false
	default:
		return nil, false
	}
}
