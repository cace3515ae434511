package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/admin/health"
	"github.com/tinmoor/coset/internal/topology"
)

// recoveryTimeout bounds every recovery that waits for no grace period.
const recoveryTimeout = 8 * time.Minute

// getRecoveryTimeout allows for two grace periods, because a new leader starts them afresh.
func (s *simulation) getRecoveryTimeout() time.Duration {
	return 2*s.config.Timing.GracePeriod + recoveryTimeout
}

// requireRecovery requires everything that the running servers allow: a catalog with its full tolerance, every share,
// every move, every archive key, and a write.
func (s *simulation) requireRecovery() {
	s.requireCatalog()
	var last *clusterSnapshot
	s.requireWithin(s.getRecoveryTimeout(), func() (err error) {
		if last, err = s.takeSnapshot(); err != nil {
			return err
		}
		if err := s.checkServersRun(last); err != nil {
			return err
		}
		last.removeServers(func(id topology.ServerID) bool { return s.getDiskFault(id).hasFailed() })
		return errors.Join(last.checkShares(), last.checkMoves(), last.checkVoters(), last.checkVoterZones())
	})
	for _, group := range last.clusterMap.Groups {
		if group.State != topology.GroupActive {
			s.setGroupState(group.ID, topology.GroupActive)
		}
	}
	s.requireWithin(failoverTimeout, s.workload.readArchive)
	if last.canWrite() {
		s.requireWithin(failoverTimeout, s.workload.putArchiveObject)
	}
	s.logger.Warn("STEP recovered")
}

// checkServersRun returns an error if a server with a sound disk is down, as one is that fails at every start.
func (s *simulation) checkServersRun(c *clusterSnapshot) error {
	for _, id := range s.config.ListServers() {
		if c.shares[id] == nil && !s.destroyed[id] && !s.getDiskFault(id).isSet() {
			return fmt.Errorf("server %s does not run; its last failure: %w", id, s.GetFailure(id))
		}
	}
	return nil
}

// checkVoters returns an error unless every voter runs, and the voters keep a quorum after the loss of any group plus
// 2 servers. With servers in fewer than 4 zones no file survives that loss, so the voters need not either.
func (c *clusterSnapshot) checkVoters() error {
	voters, liveZones := c.voters, map[int]bool{}
	for _, group := range c.config.Groups {
		if len(c.listRunningServers(group.ID)) > c.config.Shape.GroupSize/2 {
			liveZones[group.Zone] = true
		}
	}
	voting := slices.Sorted(slices.Values(voters.withOpenGate))
	if len(voters.membership.OutgoingVoters) > 0 || !slices.Equal(voters.membership.Voters, voting) {
		return fmt.Errorf("of the membership %+v, %v vote", voters.membership, voters.withOpenGate)
	}
	spareCount := voters.countSpareVoters(voters.withOpenGate, excludeNone)
	if len(liveZones) >= c.config.Shape.ZoneCount-1 && spareCount < voters.getMostVotersInGroup()+topology.ExtraLossCount {
		return fmt.Errorf("the voters %v do not survive a group plus 2", voters.membership.Voters)
	}
	return nil
}

// checkVoterZones returns an error if every server runs but the voters have not returned to their zones.
func (c *clusterSnapshot) checkVoterZones() error {
	counts := make([]int, c.config.Shape.ZoneCount)
	for _, id := range c.voters.listServers() {
		counts[c.config.FindGroup(id.Group).Zone]++
	}
	isBalanced := slices.Min(counts) == topology.VotersPerZone && slices.Max(counts) == topology.VotersPerZone
	if len(c.shares) == c.config.CountServers() && !isBalanced {
		return fmt.Errorf("the zones have %v of the voters %v", counts, c.voters.membership.Voters)
	}
	return nil
}

// checkShares returns an error if a running server lacks a share of a placement that stays in its group.
func (c *clusterSnapshot) checkShares() error {
	for id, live := range c.segments {
		successor := c.clusterMap.FindPlacement(live.placement.Successor)
		for _, group := range live.placement.Groups {
			lacking := excludeServers(c.listRunningServers(group), c.listGenerationHolders(id, live.decision.Generation, group))
			if len(lacking) > 0 && (successor == nil || successor.HasGroup(group)) {
				return fmt.Errorf("%v lack segment %s of placement %+v, which has dimension %d and the share counts %v",
					lacking, id, *live.placement, live.dimension, countByGroup(c.listHolders(id, live.placement.Groups...), excludeNone))
			}
		}
	}
	return nil
}

func (c *clusterSnapshot) canHoldPlacements(group topology.GroupID) bool {
	return len(c.listRunningServers(group)) >= groupRank && c.clusterMap.FindGroup(group).State == topology.GroupActive
}

// checkMoves returns an error if every zone has an intact group, and a placement is moving or has yet to.
func (c *clusterSnapshot) checkMoves() error {
	for zone := range c.config.Shape.ZoneCount {
		if !slices.ContainsFunc(c.config.ListZoneGroups(zone), c.canHoldPlacements) {
			return nil
		}
	}
	mustMove := func(group topology.GroupID) bool { return !c.canHoldPlacements(group) }
	for _, placement := range c.clusterMap.Placements {
		if placement.Successor != 0 || slices.ContainsFunc(placement.Groups, mustMove) {
			return fmt.Errorf("the move of placement %+v has not ended", placement)
		}
	}
	return nil
}

// canWrite reports whether the running servers of a placement keep the lowest dimension after a further group plus 2.
func (c *clusterSnapshot) canWrite() bool {
	return slices.ContainsFunc(c.clusterMap.Placements, func(placement topology.Placement) bool {
		var ranks []int
		for _, group := range placement.Groups {
			ranks = append(ranks, min(groupRank, len(c.listRunningServers(group))))
		}
		return placement.Successor == 0 && computeRank(ranks)-slices.Max(ranks)-topology.ExtraLossCount >= slices.Min(c.config.ListDimensions())
	})
}

// requireHealthyReport requires coset status to agree that the cluster has recovered.
func (s *simulation) requireHealthyReport() {
	defer suspend(s.workload.writePermits)()
	s.requireWithin(recoveryTimeout, func() error {
		report, err := health.FetchReport(s.test.Context(), s.Session)
		if err == nil && !report.Healthy {
			return fmt.Errorf("status is not healthy: %+v", health.Diagnose(report, s.Session.Credentials, time.Now()))
		}
		return err
	})
}

// requireReadsWithoutZone reads the archive from four zones, which needs nearly all their shares to be right.
func (s *simulation) requireReadsWithoutZone() {
	zone := s.listZoneServers(s.random.IntN(s.config.Shape.ZoneCount))
	s.recordStep("partition the first client from %v", zone)
	s.DropTraffic(formatTargets(zone), []string{s.workload.labs[0].Name})
	s.requireWithin(failoverTimeout, s.workload.readArchive)
}
