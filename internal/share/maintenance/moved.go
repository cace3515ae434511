package maintenance

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
)

// successorProbeTimeout is the time after which a silent server verifies nothing.
const successorProbeTimeout = 2 * time.Second

// eraseMovedShares erases those of shares whose move this server has verified, and returns the others. Such a share may be the
// only right one of its index, and lets the scrub verify or correct its successor.
func (c *Collector) eraseMovedShares(ctx context.Context, shares []*dueShare) (retained []*dueShare, err error) {
	isDisputed := func(share *dueShare) bool { return c.IsDisputed != nil && c.IsDisputed(share.id) }
	isVerified := c.verifyMoves(ctx, slices.DeleteFunc(slices.Clone(shares), isDisputed))
	if verified := slices.DeleteFunc(slices.Clone(shares), func(share *dueShare) bool { return !isVerified[share.id] }); len(verified) > 0 {
		c.withLock(func() { c.leaving = isVerified })
		defer c.withLock(func() { c.leaving = nil })
		if err := c.classifyShares(ctx, verified); err != nil {
			return nil, err
		}
	}
	var erasure store.Erasure
	for _, share := range shares {
		if isVerified[share.id] && share.statement.State == catalog.ShareMovedAway {
			erasure.Moved = append(erasure.Moved, share.id)
		} else {
			retained = append(retained, share)
		}
	}
	return retained, c.eraseShares(erasure)
}

// verifyMoves returns the segments of which the successor group has a verified share of this server's index, or all the other
// shares, from which it can rebuild that one. So no single server of that group keeps a share from being erased. One that claims
// a share falsely loses that of its own index and, if exactly one other member lacks a verified share, that one.
func (c *Collector) verifyMoves(ctx context.Context, shares []*dueShare) map[segment.ID]bool {
	config, self, clusterMap := c.Credentials.GetConfig(), c.Credentials.GetSelf(), c.Catalog.GetCachedMap()
	moved := map[topology.GroupID][]segment.ID{}
	for _, share := range shares {
		if clusterMap == nil {
			break
		}
		placement := clusterMap.FindPlacement(share.statement.Placement)
		if placement != nil && placement.Validate(config) == nil && placement.Groups[self.Zone] != self.Server.Group {
			moved[placement.Groups[self.Zone]] = append(moved[placement.Groups[self.Zone]], share.id)
		}
	}
	isVerified := map[segment.ID]bool{}
	for group, ids := range moved {
		successor := topology.ServerID{Group: group, Slot: self.Server.Slot}
		others := slices.DeleteFunc(config.ListGroupServers(group), func(server topology.ServerID) bool { return server == successor })
		for _, holders := range [][]topology.ServerID{{successor}, others} {
			for _, id := range c.listVerifiedShares(ctx, holders, ids) {
				isVerified[id] = true
			}
			ids = slices.DeleteFunc(ids, func(id segment.ID) bool { return isVerified[id] })
		}
	}
	return isVerified
}

// listVerifiedShares returns those of ids of which each of servers says that it holds a verified share.
func (c *Collector) listVerifiedShares(ctx context.Context, servers []topology.ServerID, ids []segment.ID) (verified []segment.ID) {
	if len(ids) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, successorProbeTimeout)
	defer cancel()
	responses := make([]*shareapi.ProbeResponse, len(servers))
	var probes sync.WaitGroup
	for index, server := range servers {
		probes.Go(func() {
			var err error
			if responses[index], err = c.ProbeServer(ctx, server, &shareapi.ProbeRequest{Segments: ids}); err != nil {
				responses[index] = new(shareapi.ProbeResponse)
				cancel()
			}
		})
	}
	probes.Wait()
	for position, id := range ids {
		isLacking := func(response *shareapi.ProbeResponse) bool {
			return !response.IsStored(position) || response.IsUnverified(position)
		}
		if !slices.ContainsFunc(responses, isLacking) {
			verified = append(verified, id)
		}
	}
	return verified
}
