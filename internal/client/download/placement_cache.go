package download

import (
	"context"
	"errors"
	"sync"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// placementCache holds each placement as a read last saw it. When a move ends, its source leaves the map while cached
// versions still name it. Asking the catalog for the new placement would cost each of their parts three round trips.
type placementCache struct {
	placements sync.Map // topology.PlacementID to *topology.Placement
}

func (c *placementCache) store(placement *topology.Placement) {
	if known := c.find(placement.ID); known == nil || known.Successor != placement.Successor {
		c.placements.Store(placement.ID, new(*placement))
	}
}

func (c *placementCache) find(id topology.PlacementID) *topology.Placement {
	known, _ := c.placements.Load(id)
	placement, _ := known.(*topology.Placement)
	return placement
}

// getPlacement returns a validated placement. With mayGuess, one that has left the map yields its last known successor, or
// else its last known groups, of which a move keeps all but one.
func (d *Downloader) getPlacement(ctx context.Context, id topology.PlacementID, mayGuess bool) (*topology.Placement, error) {
	placement, err := d.catalog.GetPlacement(ctx, id)
	if err == nil {
		d.placements.store(placement)
		return placement, nil
	}
	known := d.placements.find(id)
	if !mayGuess || known == nil || !errors.Is(err, errcode.ErrStale) {
		return nil, err
	}
	if known.Successor > id {
		if successor, err := d.getPlacement(ctx, known.Successor, true); err == nil {
			return successor, nil
		}
	}
	return known, known.Validate(d.credentials.GetConfig())
}

// getDepartingShares returns the shares of the groups that the segment's placement is moving away from. Such a group
// is lost, has returned empty or is being drained, and the map says so before the first wasted request.
func (s *openSegment) getDepartingShares() (departing mrlrc.ShareSet) {
	placementID, _ := s.holders.GetLocation()
	clusterMap := s.downloader.catalog.GetCachedMap()
	if clusterMap == nil {
		return departing
	}
	placement := clusterMap.FindPlacement(placementID)
	if placement == nil || placement.Successor == 0 {
		return departing
	}
	s.downloader.placements.store(placement)
	if successor := clusterMap.FindPlacement(placement.Successor); successor != nil {
		for zone, group := range placement.Groups[:min(len(placement.Groups), s.code.GetShape().ZoneCount)] {
			if !successor.HasGroup(group) {
				departing = departing.Union(s.code.GetShape().GetZoneShares(zone))
			}
		}
	}
	return departing
}
