package service

import (
	"cmp"
	"slices"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
)

// extraVoterCount is added while a zone has no voters. Four zones of one group each survive the loss of a group
// plus 2 servers with 12 voters, and not with 10.
const extraVoterCount = 2

// voterPool holds the servers that can be the next voters. Each list is in descending order of preference.
type voterPool struct {
	config                                       *topology.Config
	required, preferred, fallback, avoided, dead []topology.ServerID
}

// selectVoters returns voters that survive the loss of a zone plus 2 servers: at most 2 of 10 or 3 of 12 in each zone.
// If the pool has no such set, as after a recovery, it returns the most even one.
func (p *voterPool) selectVoters() []topology.ServerID {
	normalCount := topology.VotersPerZone * p.config.Shape.ZoneCount
	voterCounts, preferredCounts := []int{normalCount, normalCount + extraVoterCount}, p.countByZone(p.preferred)
	for zone := range p.config.Shape.ZoneCount {
		if preferredCounts[zone] < topology.VotersPerZone {
			slices.Reverse(voterCounts)
			break
		}
	}
	for _, voterCount := range voterCounts {
		zoneLimit := voterCount - quorum.GetSize(voterCount) - topology.ExtraLossCount
		if selected := p.spreadVoters(voterCount, zoneLimit); len(selected) == voterCount && quorum.SurvivesGroupLoss(selected, quorum.AssumeLive) {
			return selected
		}
	}
	if selected := p.spreadVoters(voterCounts[0], voterCounts[0]); len(selected) == voterCounts[0] {
		return selected
	}
	return p.spreadVoters(normalCount, normalCount)
}

// spreadVoters adds servers to required, evenly over the zones and within a zone over its groups, until there are
// voterCount. It adds none to a zone that has zoneLimit.
func (p *voterPool) spreadVoters(voterCount, zoneLimit int) []topology.ServerID {
	selected, zoneCounts, groupCounts := slices.Clone(p.required), p.countByZone(p.required), map[topology.GroupID]int{}
	for _, server := range selected {
		groupCounts[server.Group]++
	}
	for _, servers := range [][]topology.ServerID{p.preferred, p.fallback, p.avoided, p.dead} {
		for servers = subtractServers(servers, selected); len(selected) < voterCount && len(servers) > 0; {
			best := slices.MinFunc(servers, func(a, b topology.ServerID) int {
				return cmp.Or(cmp.Compare(zoneCounts[p.getZone(a)], zoneCounts[p.getZone(b)]), cmp.Compare(groupCounts[a.Group], groupCounts[b.Group]))
			})
			if zoneCounts[p.getZone(best)] >= zoneLimit {
				break
			}
			zoneCounts[p.getZone(best)]++
			groupCounts[best.Group]++
			selected, servers = append(selected, best), subtractServers(servers, []topology.ServerID{best})
		}
	}
	return selected
}

func (p *voterPool) countByZone(servers []topology.ServerID) map[int]int {
	counts := map[int]int{}
	for _, server := range servers {
		counts[p.getZone(server)]++
	}
	return counts
}

// getZone returns -1 for a voter whose group has left the configuration.
func (p *voterPool) getZone(server topology.ServerID) int {
	if group := p.config.FindGroup(server.Group); group != nil {
		return group.Zone
	}
	return -1
}
