package repair

import (
	"context"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/generation"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// placementQueryTimeout limits the catalog requests of one job.
	placementQueryTimeout = 10 * time.Second
	// placementCacheLength covers the batches that a group rebuilds at once.
	placementCacheLength = 2 * topology.PlacementsPerGroup * MaxItemCount
)

// Catalog is the part of *catalogclient.Client that says where segments belong. No single voter can forge its answers.
type Catalog interface {
	generation.Catalog
	GetSegments(ctx context.Context, ids []segment.ID) ([]topology.PlacementID, error)
	GetCachedMap() *topology.Map
	RefreshMap(ctx context.Context) (*topology.Map, error)
}

// ListHolderGroups returns the groups that must store the segments of a placement: its own by zone, and then the further ones
// of its successor. It returns nil if clusterMap, which may be nil, lacks the placement.
func ListHolderGroups(config *topology.Config, clusterMap *topology.Map, id topology.PlacementID) []topology.GroupID {
	if clusterMap == nil {
		return nil
	}
	placement := clusterMap.FindPlacement(id)
	if placement == nil || placement.Validate(config) != nil {
		return nil
	}
	successor := clusterMap.FindPlacement(placement.Successor)
	if successor == nil || successor.Validate(config) != nil {
		return slices.Clone(placement.Groups)
	}
	return slices.Concat(placement.Groups, slices.DeleteFunc(slices.Clone(successor.Groups), placement.HasGroup))
}

// placementCache spares a target one catalog request for each job of a batch.
type placementCache = lru.Cache[segment.ID, topology.PlacementID]

func newPlacementCache() *placementCache {
	cache, _ := lru.New[segment.ID, topology.PlacementID](placementCacheLength) // It fails only for a length below 1.
	return cache
}

// fetchHolderGroups returns ListHolderGroups for each item, or nil for one that this server's group need not store.
// The plan is no evidence of that: its author can name any servers, and those can claim any share.
func (a *attempt) fetchHolderGroups(ctx context.Context) ([][]topology.GroupID, error) {
	catalog, cache := a.participant.options.Catalog, a.participant.placements
	groups, byPlacement := make([][]topology.GroupID, len(a.items)), map[topology.PlacementID][]topology.GroupID{}
	findGroups := func(clusterMap *topology.Map, placement topology.PlacementID) []topology.GroupID {
		if byPlacement[placement] == nil {
			if listed := ListHolderGroups(a.plan.config, clusterMap, placement); slices.Contains(listed, a.self.Group) {
				byPlacement[placement] = listed
			}
		}
		return byPlacement[placement]
	}
	var positions []int
	var ids []segment.ID
	clusterMap := catalog.GetCachedMap()
	for position, item := range a.items {
		// A cached placement may be the one that the segment has just left, which does not suffice for isAcceptedByAge.
		if placement, isCached := cache.Get(item.ID); isCached && a.isTarget {
			groups[position] = findGroups(clusterMap, placement)
		}
		if groups[position] == nil {
			positions, ids = append(positions, position), append(ids, item.ID)
		}
	}
	if len(ids) == 0 {
		return groups, nil
	}
	ctx, cancel := context.WithTimeout(ctx, placementQueryTimeout)
	defer cancel()
	placements, err := catalog.GetSegments(ctx, ids)
	if err == nil && slices.ContainsFunc(placements, func(id topology.PlacementID) bool { return id != 0 && findGroups(clusterMap, id) == nil }) {
		clusterMap, err = catalog.RefreshMap(ctx)
	}
	if err != nil {
		return nil, errcode.New(errcode.Unavailable, "ask the catalog for the placements of %d segments: %v", len(ids), err)
	}
	for index, position := range positions {
		groups[position] = findGroups(clusterMap, placements[index])
		cache.Add(ids[index], placements[index])
	}
	return groups, nil
}
