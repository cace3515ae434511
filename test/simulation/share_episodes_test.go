package simulation

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/clustertest/memdisk"
	"github.com/tinmoor/coset/internal/topology"
)

// phasePollInterval is the resolution at which an episode waits for a phase of a protocol.
const phasePollInterval = 20 * time.Millisecond

// waitForPhase returns once isReached returns true, or after timeout: the earlier faults may have made the phase impossible.
func (s *simulation) waitForPhase(name string, timeout time.Duration, isReached func() bool) {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(phasePollInterval) {
		if isReached() {
			s.recordCoverage("phase reached: " + name)
			return
		}
	}
	s.recordCoverage("phase missed: " + name)
}

// writeWithFewestAcknowledgements writes archive objects while one server of many groups is absent, and sometimes every
// voter beyond a quorum. The absent servers stay unavailable or are destroyed.
func (s *simulation) writeWithFewestAcknowledgements() {
	var absent []topology.ServerID
	if s.drawChance(30) {
		absent = s.drawSpareVoters(nil)
	}
	voters := s.countVoters().listServers()
	groupCount := drawElement(s.random, []int{1, len(s.config.Groups) / 2, len(s.config.Groups)})
	for _, group := range drawSubset(s.random, s.config.Groups, groupCount) {
		if !slices.ContainsFunc(absent, func(id topology.ServerID) bool { return id.Group == group.ID }) {
			absent = append(absent, drawElement(s.random, excludeServers(s.config.ListGroupServers(group.ID), voters)))
		}
	}
	if s.drawChance(60) {
		s.planLoss(func(plan *lossPlan) { plan.addEach(absent) }, s.destroyServers)
	} else {
		s.stopServers(absent)
	}
	s.sleepBetween(10*time.Millisecond, 6*time.Second)
	s.writeArchive(s.getBatchSize())
}

// destroyToRankBoundary destroys servers, often a whole group among them, until a segment has exactly rank k.
func (s *simulation) destroyToRankBoundary() {
	s.planLoss(func(plan *lossPlan) {
		if s.drawChance(70) {
			plan.tryAdd(s.drawGroupServers()...)
		}
		plan.extendToRankBoundary()
		if s.drawChance(25) {
			plan.extendToQuorumBoundary()
		}
	}, s.destroyServers)
}

// destroyToRankBoundaryOfMove leaves rank k with the first or the last slot of every group running. If no server is replaced, only
// a move can raise the rank, and that slot's index is then both a target of the move and an indispensable helper.
func (s *simulation) destroyToRankBoundaryOfMove() {
	sparedSlot := drawElement(s.random, []uint8{0, uint8(s.config.Shape.GroupSize - 1)})
	s.planLoss(func(plan *lossPlan) { plan.extendToRankBoundary(sparedSlot) }, s.destroyServers)
	s.recordCoverage("only a move can raise the rank")
}

// replaceSomeServers lets none, some or all of the destroyed servers return with empty disks.
func (s *simulation) replaceSomeServers() {
	destroyed := s.listDestroyedServers()
	if count := drawElement(s.random, []int{0, 0, s.random.IntN(len(destroyed) + 1), len(destroyed)}); count > 0 {
		s.sleepBetween(time.Millisecond, 20*time.Second)
		s.replaceServers(drawSubset(s.random, destroyed, count))
	}
}

// runRankLoss leaves exactly rank k, and sometimes does so again during the repair.
func (s *simulation) runRankLoss() {
	if s.drawChance(15) {
		s.limitLinks()
	}
	if s.drawChance(75) {
		s.writeWithFewestAcknowledgements()
	}
	if len(s.config.Groups) > s.config.Shape.ZoneCount && s.drawChance(40) {
		s.destroyToRankBoundaryOfMove()
		return
	}
	s.destroyToRankBoundary()
	s.replaceSomeServers()
	if s.drawChance(30) {
		s.sleepBetween(10*time.Millisecond, 10*time.Second)
		s.injectSecondFault(s.listCoordinator(s.drawGroup()))
	}
}

// injectSecondFault hits the servers on which the protocol in progress depends, the leader, or a boundary.
func (s *simulation) injectSecondFault(participants []topology.ServerID) {
	if s.drawChance(25) {
		participants = s.listLeader()
	}
	switch s.random.IntN(10) {
	case 0, 1:
		s.planLoss(func(plan *lossPlan) { plan.addEach(participants) }, s.destroyServers)
	case 2:
		s.destroyToRankBoundary()
	case 3:
		s.planLoss((*lossPlan).extendToQuorumBoundary, s.destroyServers)
	case 4:
		s.stopServers(s.drawAnySet())
	case 5, 6:
		s.planLoss(func(plan *lossPlan) { plan.addEach(participants) }, func(servers []topology.ServerID) {
			s.setDiskFault(servers, s.drawDiskFault())
		})
	case 7:
		s.rollBackGroup(participants)
	default:
		s.makeUnavailable(participants)
	}
	s.replaceSomeServers()
	s.sleepBetween(10*time.Millisecond, 90*time.Second)
}

// rollBackGroup restarts the group of one of participants from its disks at the start of the episode.
func (s *simulation) rollBackGroup(participants []topology.ServerID) {
	if len(participants) == 0 || s.episodeImages == nil {
		return
	}
	group := s.config.ListGroupServers(drawElement(s.random, participants).Group)
	s.planLoss(func(plan *lossPlan) { plan.addEach(excludeServers(group, s.listDestroyedServers())) }, func(servers []topology.ServerID) {
		images := map[topology.ServerID]memdisk.Image{}
		for _, id := range servers {
			images[id] = s.episodeImages[id]
		}
		s.rollBackDisks(images)
		s.startServers(servers)
	})
}
