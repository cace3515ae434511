package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
)

func (s *simulation) setGroupState(group topology.GroupID, state topology.GroupState) {
	s.recordStep("set the state of %s to %s", group, state)
	s.callCatalog(func(ctx context.Context) error { return s.Session.Catalog.SetGroupState(ctx, group, state) })
}

// startMove makes the placements of source move, by a drain or, after the grace period, by an outage or a loss.
func (s *simulation) startMove(source topology.GroupID) {
	switch servers := drawSubset(s.random, s.config.ListGroupServers(source), drawElement(s.random, []int{2, 15, 15})); s.random.IntN(3) {
	case 0:
		s.setGroupState(source, topology.GroupDraining)
	case 1:
		s.makeUnavailable(servers)
	default:
		s.planLoss(func(plan *lossPlan) { plan.addEach(servers) }, s.destroyServers)
	}
}

// fetchLeaderMap returns the catalog leader's map, or an empty one if there is no answer.
func (s *simulation) fetchLeaderMap() *topology.Map {
	ctx, cancel := context.WithTimeout(s.test.Context(), snapshotTimeout)
	defer cancel()
	status, err := s.Session.Catalog.GetStatus(ctx)
	if err != nil {
		return new(topology.Map)
	}
	return status.Map
}

// waitForMoveStart returns a group to which a placement of source moves.
func (s *simulation) waitForMoveStart(source topology.GroupID) (target topology.GroupID) {
	zone := s.config.FindGroup(source).Zone
	target = drawElement(s.random, slices.DeleteFunc(s.config.ListZoneGroups(zone), func(group topology.GroupID) bool {
		return group == source
	}))
	if status := s.fetchLeaderMap().FindGroup(source); status != nil && status.State == topology.GroupActive {
		time.Sleep(s.config.Timing.GracePeriod - 5*time.Second)
	}
	s.waitForPhase("the move is recorded", time.Minute, func() bool {
		clusterMap := s.fetchLeaderMap()
		for _, placement := range clusterMap.Placements {
			if successor := clusterMap.FindPlacement(placement.Successor); successor != nil && placement.HasGroup(source) {
				target = successor.Groups[zone]
				return true
			}
		}
		return false
	})
	return target
}

func (s *simulation) waitForMoveEnd(source topology.GroupID) {
	s.waitForPhase("the move has ended", 2*time.Minute, func() bool {
		placements := s.fetchLeaderMap().Placements
		return placements != nil && !slices.ContainsFunc(placements, func(placement topology.Placement) bool {
			return placement.HasGroup(source)
		})
	})
}

// waitForErasure waits until a group without placements has deleted the shares that have moved away.
func (s *simulation) waitForErasure(source topology.GroupID) {
	s.startScrub()
	s.waitForPhase("the source has deleted its shares", 40*time.Second, func() bool {
		return !slices.ContainsFunc(s.config.ListGroupServers(source), func(id topology.ServerID) bool {
			running := s.GetServer(id)
			return running != nil && slices.ContainsFunc(running.Store.ListIDs(), func(share segment.ID) bool {
				return s.isHeldInZone(share, source)
			})
		})
	})
}

// isHeldInZone reports whether the coordinator of another group in the zone of source holds a share of id.
func (s *simulation) isHeldInZone(id segment.ID, source topology.GroupID) bool {
	for _, group := range s.config.ListZoneGroups(s.config.FindGroup(source).Zone) {
		for _, coordinator := range s.listCoordinator(group) {
			if running := s.GetServer(coordinator); running != nil && group != source && slices.Contains(running.Store.ListIDs(), id) {
				return true
			}
		}
	}
	return false
}

// countReceiverShares returns the number of shares in the groups to which the placements of source can move.
func (s *simulation) countReceiverShares(source topology.GroupID) (count int64) {
	for _, id := range s.listZoneServers(s.config.FindGroup(source).Zone) {
		if running := s.GetServer(id); running != nil && id.Group != source {
			count += running.Store.GetUsage().ShareCount
		}
	}
	return count
}

// waitForMovePhase waits for a random phase of the move from source. It returns the target, or source if there is none yet.
func (s *simulation) waitForMovePhase(source topology.GroupID) topology.GroupID {
	if s.drawChance(15) {
		s.sleepBetween(time.Second, s.config.Timing.GracePeriod)
		return source
	}
	target := s.waitForMoveStart(source)
	shareCount := s.countReceiverShares(source)
	switch phase := s.random.IntN(5); phase {
	case 1, 2:
		s.waitForPhase("the target stores shares", 20*time.Second, func() bool { return s.countReceiverShares(source) > shareCount })
		if phase == 2 {
			s.sleepBetween(time.Millisecond, time.Second)
		}
	case 3:
		s.waitForMoveEnd(source)
	case 4:
		s.waitForMoveEnd(source)
		s.waitForErasure(source)
	}
	return target
}

// runLossDuringMove injects a second fault in a random phase of a move.
func (s *simulation) runLossDuringMove() {
	if s.drawChance(30) {
		s.limitLinks()
	}
	if s.drawChance(40) {
		s.writeWithFewestAcknowledgements()
	}
	source := s.drawGroup()
	s.startMove(source)
	target := s.waitForMovePhase(source)
	if s.drawChance(25) {
		s.startServers(s.config.ListGroupServers(source))
	}
	targetServers := s.config.ListGroupServers(target)
	choices := [][]topology.ServerID{targetServers, s.listCoordinator(target), drawSubset(s.random, targetServers, 2)}
	s.injectSecondFault(drawElement(s.random, choices))
}
