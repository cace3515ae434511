package transfer

import (
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// A server that lacks one share has usually missed a write. One that lacks another soon after its penalty has ended is
// being rebuilt, so each such penalty is missPenaltyFactor times as long, up to maxMissPenalty.
const (
	missPenaltyFactor = 8
	maxMissPenalty    = time.Minute
)

// missingShares makes reads avoid the servers that answered that they have no share. Each such answer costs a read
// another round trip.
type missingShares struct {
	penalties
	mutex sync.Mutex
	last  map[topology.ServerID]missPenalty
}

type missPenalty struct{ endTime, duration time.Duration }

func (m *missingShares) recordMiss(server topology.ServerID) {
	now := wait.GetMonotonicTime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	last, exists := m.last[server]
	duration := refusalPenalty
	switch {
	case exists && now < last.endTime:
		return
	case exists && now < last.endTime+missPenaltyFactor*last.duration:
		duration = min(missPenaltyFactor*last.duration, maxMissPenalty)
	case m.last == nil:
		m.last = map[topology.ServerID]missPenalty{}
	}
	m.last[server] = missPenalty{now + duration, duration}
	m.add(server, duration)
}

// getDepartingShares returns the shares of the groups that the segment's placement is moving away from. Such a group
// is lost, has returned empty or is being drained, and the map says so before the first wasted request.
func (s *openSegment) getDepartingShares() (departing mrlrc.ShareSet) {
	s.mutex.Lock()
	placementID := s.placement
	s.mutex.Unlock()
	clusterMap := s.engine.Catalog.GetCachedMap()
	if clusterMap == nil {
		return departing
	}
	placement := clusterMap.FindPlacement(placementID)
	if placement == nil || placement.Successor == 0 {
		return departing
	}
	if successor := clusterMap.FindPlacement(placement.Successor); successor != nil {
		for zone, group := range placement.Groups[:min(len(placement.Groups), s.code.GetShape().ZoneCount)] {
			if !successor.HasGroup(group) {
				departing = departing.Union(s.code.GetShape().GetZoneShares(zone))
			}
		}
	}
	return departing
}
