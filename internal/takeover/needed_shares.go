package takeover

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/survey"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// Reads and repair reach only holders. So a standby asks for its slot if it stores a needed share: one that raises the rank of an
// unreadable segment, whose dimension the standbys together could reach.

// searchTimeout limits one listing or probe of a search for a needed share.
const searchTimeout = 5 * time.Second

// errNeededShare ends a search at the first needed share.
var errNeededShare = errors.New("this standby stores a share that an unreadable segment needs")

// shareSearch searches this machine's store for a needed share in the background. One goroutine calls start and stop.
type shareSearch struct {
	*Service
	hasNeededShare atomic.Bool
	// cancel is nil while no search runs.
	cancel context.CancelFunc
	task   sync.WaitGroup
}

// start does nothing if the search runs.
func (s *shareSearch) start(ctx context.Context) {
	if s.cancel == nil {
		ctx, s.cancel = context.WithCancel(ctx)
		s.task.Go(func() { s.repeatSearch(ctx) })
	}
}

// stop ends the search, and discards its result.
func (s *shareSearch) stop() {
	if s.cancel != nil {
		s.cancel()
		s.task.Wait()
		s.cancel = nil
		s.hasNeededShare.Store(false)
	}
}

// repeatSearch searches after each change of the map, and once per grace period.
func (s *shareSearch) repeatSearch(ctx context.Context) {
	var searchedVersion uint64
	var searchedAt time.Time
	for isDone := false; !isDone; isDone = wait.Sleep(ctx, getInterval(&s.options.Options)) != nil {
		config, clusterMap := s.options.Credentials.GetConfig(), s.options.Catalog.GetCachedMap()
		if clusterMap == nil || clusterMap.Version == searchedVersion && time.Since(searchedAt) < config.Timing.GracePeriod {
			continue
		}
		err := s.searchPlacements(ctx, config, clusterMap)
		if err != nil && !errors.Is(err, errNeededShare) {
			s.options.Logger.Debug("search for shares that unreadable segments need", "error", err)
			continue
		}
		s.hasNeededShare.Store(err != nil)
		searchedVersion, searchedAt = clusterMap.Version, time.Now()
	}
}

// searchPlacements returns errNeededShare or the catalog's error, or nil if no share is needed.
func (s *shareSearch) searchPlacements(ctx context.Context, config *topology.Config, clusterMap *topology.Map) error {
	for _, placement := range clusterMap.Placements {
		groups := slices.Clone(placement.Groups)
		if successor := clusterMap.FindPlacement(placement.Successor); successor != nil && !placement.HasGroup(s.self.Group) && successor.HasGroup(s.self.Group) {
			groups = append(groups, s.self.Group)
		}
		if !slices.Contains(groups, s.self.Group) || placement.Validate(config) != nil {
			continue
		}
		err := survey.VisitIndexPages(ctx, s.options.Catalog, placement.ID, 0, searchTimeout, func(entries []catalog.IndexEntry, request *shareapi.ProbeRequest) error {
			if s.hasNeededEntry(ctx, config, clusterMap, groups, s.selectEntriesMissingOnHolder(ctx, config, entries, request)) {
				return errNeededShare
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// selectEntriesMissingOnHolder returns the entries whose share this machine stores, and the holder of its slot does not confirm.
func (s *shareSearch) selectEntriesMissingOnHolder(ctx context.Context, config *topology.Config, entries []catalog.IndexEntry,
	request *shareapi.ProbeRequest) (selected []*catalog.IndexEntry) {
	stored := s.options.ProbeOwnStore(request)
	holder := survey.ProbeServers(ctx, s.options.Client, config, []topology.ServerID{s.self}, request, searchTimeout)
	for position := range entries {
		if stored.IsStored(position) && holder.Holders[position].IsEmpty() {
			selected = append(selected, &entries[position])
		}
	}
	return selected
}

// hasNeededEntry probes the holders of groups, and reports whether this machine's share of one of entries is needed.
func (s *shareSearch) hasNeededEntry(ctx context.Context, config *topology.Config, clusterMap *topology.Map, groups []topology.GroupID,
	entries []*catalog.IndexEntry) bool {
	ownIndex, exists := config.GetShareIndex(s.self)
	if len(entries) == 0 || !exists {
		return false
	}
	var servers []topology.ServerID
	// standbyIndexes has the slots with several machines. Each may add its share.
	var standbyIndexes mrlrc.ShareSet
	for _, group := range groups {
		servers = append(servers, config.ListGroupServers(group)...)
		for _, spare := range clusterMap.FindGroup(group).Spares {
			if index, exists := config.GetShareIndex(topology.ServerID{Group: group, Slot: spare.Slot}); exists {
				standbyIndexes.Add(index)
			}
		}
	}
	servers = slices.DeleteFunc(servers, func(server topology.ServerID) bool { return !clusterMap.GetServer(server).Up })
	result := survey.ProbeServers(ctx, s.options.Client, config, servers, survey.NewRequest(0, entries), searchTimeout)
	for position, holders := range result.Holders {
		rank, dimension := config.Shape.GetRank(holders), entries[position].Descriptor.Dimension
		if holders.Add(ownIndex); rank < dimension && config.Shape.GetRank(holders) > rank && config.Shape.GetRank(holders.Union(standbyIndexes)) >= dimension {
			return true
		}
	}
	return false
}
