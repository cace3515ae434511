package backup

import (
	"slices"

	"github.com/tinmoor/coset/internal/topology"
)

// selectVoters returns topology.VotersPerZone servers of each zone: live ones where there are any, then arbiters, then in
// different groups, then of the highest slots, because the lowest coordinate their groups. arbiters may be nil.
func selectVoters(config *topology.Config, arbiters *topology.Arbiters, live []topology.ServerID) (voters []topology.ServerID) {
	for zone := range config.Shape.ZoneCount {
		var candidates []topology.ServerID
		for slot := config.Shape.GroupSize - 1; slot >= 0; slot-- {
			for _, group := range config.ListZoneGroups(zone) {
				candidates = append(candidates, topology.ServerID{Group: group, Slot: uint8(slot)})
			}
		}
		getPenalty := func(server topology.ServerID) (penalty int) {
			if !slices.Contains(live, server) {
				penalty += 4
			}
			if arbiters != nil && !slices.Contains(arbiters.Groups, server.Group) {
				penalty += 2
			}
			if slices.ContainsFunc(voters, func(voter topology.ServerID) bool { return voter.Group == server.Group }) {
				penalty++
			}
			return penalty
		}
		for range topology.VotersPerZone {
			best := slices.MinFunc(candidates, func(a, b topology.ServerID) int { return getPenalty(a) - getPenalty(b) })
			voters, candidates = append(voters, best), slices.DeleteFunc(candidates, func(server topology.ServerID) bool { return server == best })
		}
	}
	return voters
}
