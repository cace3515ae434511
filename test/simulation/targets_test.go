package simulation

import (
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

func (s *simulation) drawGroup() topology.GroupID { return drawElement(s.random, s.config.Groups).ID }

func (s *simulation) drawGroupServers() []topology.ServerID {
	return s.config.ListGroupServers(s.drawGroup())
}

func (s *simulation) listZoneServers(zone int) (servers []topology.ServerID) {
	for _, group := range s.config.ListZoneGroups(zone) {
		servers = append(servers, s.config.ListGroupServers(group)...)
	}
	return servers
}

// listLeader returns the catalog leader, or no server during an election.
func (s *simulation) listLeader() []topology.ServerID {
	if leader, exists := s.FindLeader(); exists {
		return []topology.ServerID{leader}
	}
	return nil
}

// listCoordinator returns the lowest running slot of group, or no server if the group is down.
func (s *simulation) listCoordinator(group topology.GroupID) []topology.ServerID {
	running := slices.DeleteFunc(s.config.ListGroupServers(group), func(id topology.ServerID) bool { return s.GetServer(id) == nil })
	return running[:min(1, len(running))]
}

func excludeServers(servers []topology.ServerID, excluded ...[]topology.ServerID) []topology.ServerID {
	all := slices.Concat(excluded...)
	return slices.DeleteFunc(slices.Clone(servers), func(id topology.ServerID) bool { return slices.Contains(all, id) })
}

// drawVoterGroup returns the servers of a group with the most voters, among the groups without a server in excluded.
func (s *simulation) drawVoterGroup(excluded []topology.ServerID) []topology.ServerID {
	voters, best := s.countVoters().listServers(), []topology.ServerID(nil)
	for _, group := range drawSubset(s.random, s.config.Groups, len(s.config.Groups)) {
		servers := s.config.ListGroupServers(group.ID)
		isEligible := len(excludeServers(servers, excluded)) == len(servers)
		if isEligible && (best == nil || len(excludeServers(voters, servers)) < len(excludeServers(voters, best))) {
			best = servers
		}
	}
	return best
}

// drawGroupPlusTwoVoters returns the group plus 2 servers, outside excluded, that have the most voters.
func (s *simulation) drawGroupPlusTwoVoters(excluded []topology.ServerID) []topology.ServerID {
	group := s.drawVoterGroup(excluded)
	return append(group, drawSubset(s.random, excludeServers(s.countVoters().listServers(), group, excluded), topology.ExtraLossCount)...)
}

// drawSpareVoters returns voters outside excluded whose absence leaves exactly a quorum.
func (s *simulation) drawSpareVoters(excluded []topology.ServerID) []topology.ServerID {
	voters := s.countVoters()
	return drawSubset(s.random, excludeServers(voters.listServers(), excluded), voters.countSpareVoters(voters.withOpenGate, excludeNone))
}

// drawToleratedSet returns at most a group plus 2 servers, without which reads and writes must work.
func (s *simulation) drawToleratedSet() []topology.ServerID {
	switch s.random.IntN(6) {
	case 0:
		return s.listLeader()
	case 1:
		return s.listCoordinator(s.drawGroup())
	case 2:
		return drawSubset(s.random, s.config.ListServers(), 2)
	case 3:
		return s.drawGroupServers()
	case 4:
		return s.drawGroupPlusTwoVoters(nil)
	default:
		group := s.drawGroupServers()
		return append(group, drawSubset(s.random, excludeServers(s.drawGroupServers(), group), 2)...)
	}
}

// drawAnySet returns a set of any size. Without it the cluster may refuse everything.
func (s *simulation) drawAnySet() []topology.ServerID {
	voters := s.countVoters().listServers()
	switch s.random.IntN(8) {
	case 0:
		return s.config.ListServers()
	case 1:
		return s.listZoneServers(s.random.IntN(s.config.Shape.ZoneCount))
	case 2:
		return s.drawSpareVoters(nil)
	case 3:
		return append(s.listLeader(), drawSubset(s.random, excludeServers(voters, s.listLeader()), len(voters)/2-1)...)
	case 4:
		return drawSubset(s.random, s.config.ListServers(), s.random.IntN(s.config.CountServers()/2))
	default:
		return s.drawToleratedSet()
	}
}
