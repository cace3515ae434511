package scrub

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

// holding lists the servers that store a segment.
type holding struct {
	entry *catalog.IndexEntry
	// unverified is a part of holders.
	holders, unverified []topology.ServerID
	// verifiedLengths has an element for each of unverified.
	verifiedLengths []int64
	// position is that on the first holder's disk.
	position uint64
}

func newHoldings(entries []*catalog.IndexEntry) []*holding {
	holdings := make([]*holding, len(entries))
	for position, entry := range entries {
		holdings[position] = &holding{entry: entry}
	}
	return holdings
}

// lacksVerifiedHolders reports whether the segment has unverified shares, and too few others to verify them.
func (h *holding) lacksVerifiedHolders(config *topology.Config) bool {
	return len(h.unverified) > 0 &&
		!repair.CanVerify(config, config.GetShareIndexes(planner.RemoveServers(h.holders, h.unverified)), h.entry.Descriptor.Dimension)
}

func intersectServers(a, b []topology.ServerID) []topology.ServerID {
	return planner.RemoveServers(a, planner.RemoveServers(a, b))
}

// probeGroups adds to holdings what the live servers of groups store, and returns the servers that answered.
func (c *CodewordChecker) probeGroups(ctx context.Context, groups []topology.GroupID, holdings []*holding) (answered []topology.ServerID) {
	if len(holdings) == 0 {
		return nil
	}
	config, request := c.getConfig(), &shareapi.ProbeRequest{}
	for _, held := range holdings {
		survey.AddSegment(request, held.entry.ID, &held.entry.Descriptor, held.entry.ShareLength, held.entry.Decision)
	}
	results := make([]*survey.Result, len(groups))
	var probes sync.WaitGroup
	for position, group := range groups {
		groupRequest := *request
		groupRequest.IncludesDetails = group == c.self.Group || len(request.Lengths) > 0
		probes.Go(func() {
			results[position] = survey.ProbeServers(ctx, c.options.Client, config, c.listLiveServers(group), &groupRequest, requestTimeout)
		})
	}
	probes.Wait()
	for groupPosition, result := range results {
		for index := range result.Answered.All() {
			server := topology.ServerID{Group: groups[groupPosition], Slot: uint8(config.Shape.GetSlot(index))}
			answered = append(answered, server)
			for position, held := range holdings {
				if result.Holders[position].Has(index) {
					held.holders, held.position = append(held.holders, server), cmp.Or(held.position, result.GetDetails(index, position).Position)
				}
				if result.Unverified[position].Has(index) {
					held.unverified = append(held.unverified, server)
					held.verifiedLengths = append(held.verifiedLengths, result.GetDetails(index, position).VerifiedLength)
				}
			}
		}
	}
	return answered
}

// findHoldings probes the run's groups for entries. If those cannot verify a segment's shares, it also probes the other groups
// of their zones: the source of a move keeps its shares until the new ones are verified, and may have returned since.
func (r *checkRun) findHoldings(ctx context.Context, entries []*catalog.IndexEntry) []*holding {
	holdings, groups := newHoldings(entries), r.listProbedGroups()
	r.isComplete = len(planner.RemoveServers(r.requiredServers, r.probeGroups(ctx, groups, holdings))) == 0 && r.isComplete
	var unverifiable []*holding
	isZoneUnverified := make([]bool, r.config.Shape.ZoneCount)
	for _, held := range holdings {
		if held.lacksVerifiedHolders(r.config) {
			unverifiable = append(unverifiable, held)
			for _, server := range held.unverified {
				if group := r.config.FindGroup(server.Group); group != nil {
					isZoneUnverified[group.Zone] = true
				}
			}
		}
	}
	var otherGroups []topology.GroupID
	for _, group := range r.config.Groups {
		if isZoneUnverified[group.Zone] && !slices.Contains(groups, group.ID) {
			otherGroups = append(otherGroups, group.ID)
		}
	}
	r.probeGroups(ctx, otherGroups, unverifiable)
	return holdings
}

// findBatches returns one batch for each dimension and set of holders, in the order of their first entries. It leaves out
// the servers that failures excludes.
func (r *checkRun) findBatches(ctx context.Context, entries []*catalog.IndexEntry, failures planner.FailureCounts) (batches []*batch) {
	if r.comparedServers != nil {
		return r.listComparisonBatches(entries)
	}
	byKey := map[string]*batch{}
	for _, held := range r.findHoldings(ctx, entries) {
		r.isComplete = r.isComplete && !slices.ContainsFunc(held.holders, failures.IsExcluded)
		held.holders = slices.DeleteFunc(held.holders, failures.IsExcluded)
		held.unverified = intersectServers(held.unverified, held.holders)
		isAcceptable := r.includesFullPlacements && len(planner.RemoveServers(r.requiredServers, held.holders)) == 0
		if r.isLimitedToVerifiable && (len(held.unverified) == 0 || held.lacksVerifiedHolders(r.config) && !isAcceptable) {
			continue
		}
		// A share takes part in an equation only if the others determine it.
		code, err := r.config.GetCode(held.entry.Descriptor.Dimension)
		lossCount := r.config.CountSurvivableLosses(r.config.GetShareIndexes(held.holders), held.entry.Descriptor.Dimension)
		if lossCount < 1 {
			r.uncheckable = append(r.uncheckable, held.entry.ID)
		}
		if err != nil || lossCount < 0 || len(held.holders) <= code.GetDimension() {
			continue
		}
		key := fmt.Sprint(code.GetDimension(), held.holders)
		if byKey[key] == nil {
			byKey[key] = &batch{code: code, holders: held.holders, replaceable: held.unverified}
			batches = append(batches, byKey[key])
		}
		current := byKey[key]
		unverifiedPart := planner.Segment{IndexEntry: held.entry, Position: held.position}
		unverifiedPart.SetOffset(held.verifiedLengths)
		current.entries, current.unverifiedParts = append(current.entries, held.entry), append(current.unverifiedParts, unverifiedPart)
		current.unverified = append(current.unverified, planner.RemoveServers(held.unverified, current.unverified)...)
		current.replaceable = intersectServers(current.replaceable, held.unverified)
	}
	return batches
}
