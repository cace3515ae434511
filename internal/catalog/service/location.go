package service

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// locatorProbeTimeout is the time after which a silent server counts as holding nothing.
const locatorProbeTimeout = 10 * time.Second

// groupHolders holds, by group and then by position in a page, the share indexes that the group stores.
type groupHolders map[topology.GroupID][]mrlrc.ShareSet

// locateEntries selects the groups of each of entries from the holders of one generation.
func (s *Service) locateEntries(ctx context.Context, placement *topology.Placement,
	entries []catalog.IndexEntry) (locations []commands.SegmentLocation, merges []commands.SegmentMerge) {
	locations = make([]commands.SegmentLocation, len(entries))
	for position, entry := range entries {
		locations[position].Sequence = entry.Sequence
	}
	summary := s.machine.GetSummary()
	if summary == nil || len(entries) == 0 {
		return locations, nil
	}
	config := summary.Config
	holders, hasOtherDecision := s.findHolders(ctx, summary, placement, entries)
	if hasOtherDecision {
		holders, _ = s.findHolders(ctx, summary, placement, s.selectProbedGenerations(ctx, summary, placement, entries))
	}
	for position, entry := range entries {
		getShares := func(group topology.GroupID) (shares mrlrc.ShareSet) {
			if probed := holders[group]; probed != nil {
				return probed[position]
			}
			return shares
		}
		locations[position].Groups, locations[position].IsConfirmed = selectGroups(config, placement.Groups, entry.Descriptor.Dimension, getShares)
		merge := selectMerge(summary, placement.Groups, entry.Descriptor.Dimension, getShares)
		if merge != nil && summary.Map.RestoreEpoch != 0 && !merge.MatchesMove(summary.Map, placement) {
			merge.Sequence = entry.Sequence
			merges = append(merges, *merge)
		}
	}
	return locations, merges
}

// findHolders probes placement for entries, and then all groups of the zones in which some entry lacks rank. hasOtherDecision is that of survey.Result.
func (s *Service) findHolders(ctx context.Context, summary *state.Summary, placement *topology.Placement,
	entries []catalog.IndexEntry) (_ groupHolders, hasOtherDecision bool) {
	// The highest placement ID cancels every moved-away statement that is still in transit.
	request := survey.NewRequest(summary.Map.LastPlacementID, survey.ListPointers(entries))
	config, holders := summary.Config, groupHolders{}
	hasOtherDecision = s.probeGroups(ctx, summary, placement.Groups, request, holders)
	var otherGroups []topology.GroupID
	for zone, group := range placement.Groups {
		if slices.ContainsFunc(holders[group], func(shares mrlrc.ShareSet) bool { return shares.Count() < config.Shape.GroupSize-1 }) {
			otherGroups = append(otherGroups, config.ListZoneGroups(zone)...)
		}
	}
	return holders, s.probeGroups(ctx, summary, slices.DeleteFunc(otherGroups, placement.HasGroup), request, holders) || hasOtherDecision
}

// selectProbedGenerations returns a copy of entries whose decisions make every server answer for the generation that an adoption
// would select. A group that the lost history has left may still store an older one. It asks all servers if placement lacks a quorum.
func (s *Service) selectProbedGenerations(ctx context.Context, summary *state.Summary, placement *topology.Placement, entries []catalog.IndexEntry) []catalog.IndexEntry {
	config, probed, statements := summary.Config, slices.Clone(entries), make([]keyrenewal.Statement, len(entries))
	for position := range entries {
		statements[position] = entries[position].MakeStatement(placement.ID)
	}
	for _, servers := range [][]topology.ServerID{placement.ListServers(config), config.ListServers()} {
		holdings, _ := survey.FindGenerations(ctx, s.options.Client, selectLiveServers(summary.Map, servers), statements, locatorProbeTimeout)
		hasQuorums := true
		for position := range holdings {
			selected, _ := holdings[position].SelectGeneration(config, &statements[position])
			probed[position].Decision = segment.Decision{Number: math.MaxUint64, Generation: selected}
			hasQuorums = hasQuorums && config.SatisfiesWriteRule(holdings[position].Find(selected).Holders, statements[position].Dimension)
		}
		if hasQuorums {
			break
		}
	}
	return probed
}

func selectLiveServers(clusterMap *topology.Map, servers []topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return !clusterMap.GetServer(server).Up })
}

// probeGroups adds the answers of the live servers of groups to holders.
func (s *Service) probeGroups(ctx context.Context, summary *state.Summary, groups []topology.GroupID,
	request *shareapi.ProbeRequest, holders groupHolders) (hasOtherDecision bool) {
	results := make([]*survey.Result, len(groups))
	var probes sync.WaitGroup
	for position, group := range groups {
		servers := selectLiveServers(summary.Map, summary.Config.ListGroupServers(group))
		probes.Go(func() {
			results[position] = survey.ProbeServers(ctx, s.options.Client, summary.Config, servers, request, locatorProbeTimeout)
		})
	}
	probes.Wait()
	for position, group := range groups {
		holders[group], hasOtherDecision = results[position].Holders, hasOtherDecision || results[position].HasOtherDecision
	}
	return hasOtherDecision
}

// selectGroups returns the groups at which a segment should be, or nil for current, and whether its shares there
// satisfy the write rule. It leaves a readable segment to repair unless other groups satisfy that rule, so that
// unfinished moves and outages create no placements.
func selectGroups(config *topology.Config, current []topology.GroupID, dimension int,
	getShares func(topology.GroupID) mrlrc.ShareSet) (groups []topology.GroupID, isConfirmed bool) {
	var currentShares mrlrc.ShareSet
	for _, group := range current {
		currentShares = currentShares.Union(getShares(group))
	}
	shape := config.Shape
	best, bestShares := maximizeRank(config, current, mrlrc.ShareSet{}, getShares)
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

// maximizeRank returns, by zone, the group that adds the most rank to base, and the union of their shares with base.
// A tie goes to the group in preferred.
func maximizeRank(config *topology.Config, preferred []topology.GroupID, base mrlrc.ShareSet,
	getShares func(topology.GroupID) mrlrc.ShareSet) (best []topology.GroupID, shares mrlrc.ShareSet) {
	best, shares = slices.Clone(preferred), base
	for zone := range best {
		for _, group := range config.ListZoneGroups(zone) {
			if config.Shape.GetRank(base.Union(getShares(group))) > config.Shape.GetRank(base.Union(getShares(best[zone]))) {
				best[zone] = group
			}
		}
		shares = shares.Union(getShares(best[zone]))
	}
	return best, shares
}

// selectMerge returns nil unless the segment is unreadable in every placement, and readable in the union of all groups.
// If a zone's shares are in more than two groups, the next merge starts when this one has filled its target.
func selectMerge(summary *state.Summary, current []topology.GroupID, dimension int, getShares func(topology.GroupID) mrlrc.ShareSet) *commands.SegmentMerge {
	config := summary.Config
	target, targetShares := maximizeRank(config, current, mrlrc.ShareSet{}, getShares)
	if config.Shape.GetRank(targetShares) >= dimension {
		return nil
	}
	var allShares mrlrc.ShareSet
	for _, group := range config.Groups {
		allShares = allShares.Union(getShares(group.ID))
	}
	if config.Shape.GetRank(allShares) < dimension {
		return nil
	}
	source, _ := maximizeRank(config, target, targetShares, getShares)
	// A draining target would have to move the segment again.
	isDraining := func(group topology.GroupID) bool { return summary.Map.FindGroup(group).State == topology.GroupDraining }
	for zone := range target {
		if isDraining(target[zone]) && !isDraining(source[zone]) {
			source[zone], target[zone] = target[zone], source[zone]
		}
	}
	return &commands.SegmentMerge{Source: source, Target: target}
}
