package scrub

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// probeTimeout is the time after which a silent server counts as holding nothing.
	probeTimeout = 5 * time.Second
	// maxChunkBytes ends the segments that follow one probe, per share index. One segment may exceed it.
	maxChunkBytes = 256 << 20
)

// holding lists the servers that store a segment.
type holding struct {
	entry *catalog.IndexEntry
	// unverified is a part of holders.
	holders, unverified []topology.ServerID
}

func newHoldings(entries []*catalog.IndexEntry) []*holding {
	holdings := make([]*holding, len(entries))
	for position, entry := range entries {
		holdings[position] = &holding{entry: entry}
	}
	return holdings
}

func (h *holding) canVerify(config *topology.Config) bool {
	return repair.CanVerify(config, config.GetShareIndexes(removeServers(h.holders, h.unverified)), h.entry.Descriptor.Dimension)
}

func removeServers(servers, removed []topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return slices.Contains(removed, server) })
}

// takeChunk returns the first of entries, few enough to be checked within seconds of a probe.
func takeChunk(entries []*catalog.IndexEntry) []*catalog.IndexEntry {
	count, shareBytes := 0, int64(0)
	for ; count < min(len(entries), repair.MaxItemCount) && shareBytes < maxChunkBytes; count++ {
		shareBytes += entries[count].ShareLength
	}
	return entries[:count]
}

// probeGroups adds to holdings what the live servers of groups store, and returns holdings.
func (s *Scrubber) probeGroups(ctx context.Context, groups []topology.GroupID, holdings []*holding) []*holding {
	if len(holdings) == 0 {
		return nil
	}
	config, request := s.options.Credentials.GetConfig(), &shareapi.ProbeRequest{}
	for _, held := range holdings {
		request.Segments = append(request.Segments, held.entry.ID)
	}
	results := make([]*survey.Result, len(groups))
	var probes sync.WaitGroup
	for position, group := range groups {
		servers := s.selectLiveServers(config.ListGroupServers(group))
		probes.Go(func() {
			results[position] = survey.ProbeServers(ctx, s.options.Client, config, servers, request, probeTimeout)
		})
	}
	probes.Wait()
	for groupPosition, result := range results {
		for position, held := range holdings {
			for index := range result.Holders[position].All() {
				server := topology.ServerID{Group: groups[groupPosition], Slot: uint8(config.Shape.GetSlot(index))}
				if held.holders = append(held.holders, server); result.Unverified[position].Has(index) {
					held.unverified = append(held.unverified, server)
				}
			}
		}
	}
	return holdings
}

func (s *Scrubber) selectLiveServers(servers []topology.ServerID) []topology.ServerID {
	clusterMap := s.options.Catalog.GetCachedMap()
	return slices.DeleteFunc(servers, func(server topology.ServerID) bool { return !clusterMap.GetServer(server).Up })
}

// findHoldings probes groups for entries. If those cannot verify a segment's shares, it also probes the other groups of their
// zones: the source of a move keeps its shares until the new ones are verified, and may have returned since.
func (s *Scrubber) findHoldings(ctx context.Context, groups []topology.GroupID, entries []*catalog.IndexEntry) []*holding {
	config := s.options.Credentials.GetConfig()
	holdings := s.probeGroups(ctx, groups, newHoldings(entries))
	var unverifiable []*holding
	isZoneUnverified := make([]bool, config.Shape.ZoneCount)
	for _, held := range holdings {
		if len(held.unverified) > 0 && !held.canVerify(config) {
			unverifiable = append(unverifiable, held)
			for _, server := range held.unverified {
				isZoneUnverified[config.FindGroup(server.Group).Zone] = true
			}
		}
	}
	var otherGroups []topology.GroupID
	for _, group := range config.Groups {
		if isZoneUnverified[group.Zone] && !slices.Contains(groups, group.ID) {
			otherGroups = append(otherGroups, group.ID)
		}
	}
	s.probeGroups(ctx, otherGroups, unverifiable)
	return holdings
}

// groupHoldings returns one batch for each dimension and set of holders, in the order of their first entries.
func groupHoldings(config *topology.Config, holdings []*holding) (batches []*batch) {
	byKey := map[string]*batch{}
	for _, held := range holdings {
		code, err := config.GetCode(held.entry.Descriptor.Dimension)
		// Fewer holders have no equation to check. Repair adds the others.
		if err != nil || len(held.holders) <= code.GetDimension() ||
			code.GetColumnRank(config.GetShareIndexes(held.holders)) < code.GetDimension() {
			continue
		}
		key := fmt.Sprint(code.GetDimension(), held.holders)
		if byKey[key] == nil {
			byKey[key] = &batch{code: code, holders: held.holders}
			batches = append(batches, byKey[key])
		}
		current := byKey[key]
		current.entries = append(current.entries, held.entry)
		current.unverified = append(current.unverified, removeServers(held.unverified, current.unverified)...)
	}
	return batches
}
