package service

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// urgentReplacementDelay is how long a voter must be unresponsive before it is replaced, if the others would not
	// survive the loss of a group plus 2 servers. Otherwise the settling time applies.
	urgentReplacementDelay = 2 * time.Second
	// extraVoterCount is added while a zone has no voters. Four zones of one group each survive the loss of a group
	// plus 2 servers with 12 voters, and not with 10.
	extraVoterCount = 2
	// maxRecoverableDelay bounds the delay of writes if the loss of a group plus 2 servers would still leave voters from
	// which a recovery provably loses nothing. A large catalog needs minutes to reach its new voters.
	maxRecoverableDelay = 15 * time.Second
)

// voterPlanner decides which servers should be the voters. It does no I/O.
type voterPlanner struct {
	summary *state.Summary
	status  *consensus.Status
	health  healthTracker
	now     time.Duration
	// isReporting tells whether a group's report is recent. The map has a lost group up for some seconds more.
	isReporting func(topology.GroupID) bool
}

// voterChange is a change of the voters.
type voterChange struct {
	removed, added []topology.ServerID
	// isUrgent means that the responsive voters would not survive the loss of a group plus 2 servers.
	isUrgent bool
}

func (p *voterPlanner) listVoters() []topology.ServerID {
	return quorum.ListServers(p.status.Membership.Voters)
}

// getUnresponsiveDuration returns 0 for a responsive voter.
func (p *voterPlanner) getUnresponsiveDuration(voter topology.ServerID) time.Duration {
	for _, progress := range p.status.Progress {
		if progress.Member.GetServer() == voter && p.status.Membership.HasVoter(progress.Member) && !progress.IsResponsive {
			return max(progress.UnresponsiveDuration, time.Nanosecond)
		}
	}
	return 0
}

// isLive also holds for a voter that has never started, so that the first start of a cluster keeps its initial voters.
func (p *voterPlanner) isLive(voter topology.ServerID) bool {
	duration := p.getUnresponsiveDuration(voter)
	return duration == 0 || p.summary.Map.GetServer(voter).Disk == 0 && duration <= getSettlingTime(&p.summary.Config.Timing)
}

// survivesGroupLoss reports whether the catalog would keep its quorum after the loss of any group plus 2 servers.
func (p *voterPlanner) survivesGroupLoss() bool {
	membership := p.status.Membership
	return quorum.SurvivesGroupLoss(p.listVoters(), p.isLive) &&
		(!membership.IsJoint() || quorum.SurvivesGroupLoss(quorum.ListServers(membership.OutgoingVoters), p.isLive))
}

// mustDelayWrites reports whether the catalog would not survive the loss of a group plus 2 servers, and a change of
// the voters can restore that. riskDuration is the time for which it has lacked that margin.
func (p *voterPlanner) mustDelayWrites(riskDuration time.Duration) bool {
	isRecoverable := quorum.CountMarginAfterGroupLoss(p.listVoters(), p.isLive) >= -1
	if p.survivesGroupLoss() || isRecoverable && riskDuration > maxRecoverableDelay {
		return false
	}
	return quorum.SurvivesGroupLoss(p.selectVoters(p.isLive, func(topology.GroupID) bool { return true }), p.isLive)
}

// planChange returns nil if the voters should stay. Dead voters and those of draining groups are replaced from any
// live group. Moves that only spread the voters, as after the return of a zone, wait until the group has settled.
func (p *voterPlanner) planChange() *voterChange {
	timing, voters := &p.summary.Config.Timing, p.listVoters()
	change := &voterChange{isUrgent: !p.survivesGroupLoss()}
	delay := getSettlingTime(timing)
	if change.isUrgent {
		delay = urgentReplacementDelay
	}
	isRetained := func(voter topology.ServerID) bool {
		group := p.summary.Map.FindGroup(voter.Group)
		return (p.isLive(voter) || p.getUnresponsiveDuration(voter) <= delay) && group != nil && group.State != topology.GroupDraining
	}
	needsRepair := change.isUrgent || slices.ContainsFunc(voters, func(voter topology.ServerID) bool { return !isRetained(voter) })
	selected := p.selectVoters(isRetained, func(group topology.GroupID) bool {
		return p.isReporting(group) && (needsRepair || p.health.isSettled(group, p.now, timing))
	})
	change.removed, change.added = subtractServers(voters, selected), subtractServers(selected, voters)
	// A quorum stays, so that two of the voters can sign the change after the loss of a group plus 2 servers.
	if excess := len(change.removed) - len(voters) + quorum.GetSize(len(voters)); excess > 0 {
		slices.SortStableFunc(change.removed, func(a, b topology.ServerID) int {
			return cmp.Compare(p.getUnresponsiveDuration(b), p.getUnresponsiveDuration(a))
		})
		change.removed, change.added = change.removed[:len(change.removed)-excess], change.added[:max(len(change.added)-excess, 0)]
	}
	if len(change.removed) == 0 && len(change.added) == 0 {
		return nil
	}
	return change
}

// selectVoters spreads the voters evenly over the zones, and within a zone over its groups. Among equals it prefers the
// leader, then other retained voters, and otherwise draws, so that a server that cannot join is not chosen every time.
func (p *voterPlanner) selectVoters(isRetained func(topology.ServerID) bool,
	acceptsNewVoters func(topology.GroupID) bool) []topology.ServerID {
	config, voters := p.summary.Config, p.listVoters()
	var retained []topology.ServerID
	for _, voter := range voters {
		if !isRetained(voter) || config.FindGroup(voter.Group) == nil {
			continue
		}
		if retained = append(retained, voter); voter == p.status.Member.GetServer() {
			retained[0], retained[len(retained)-1] = voter, retained[0]
		}
	}
	pool := append(retained, p.listCandidates(acceptsNewVoters)...)
	getZone := func(server topology.ServerID) int { return config.FindGroup(server.Group).Zone }
	poolCounts := make([]int, config.Shape.ZoneCount)
	for _, server := range pool {
		poolCounts[getZone(server)]++
	}
	voterCount := topology.VotersPerZone * config.Shape.ZoneCount
	if slices.Min(poolCounts) < topology.VotersPerZone && len(pool) >= voterCount+extraVoterCount {
		voterCount += extraVoterCount
	}
	var selected []topology.ServerID
	zoneCounts, groupCounts := make([]int, config.Shape.ZoneCount), map[topology.GroupID]int{}
	for len(selected) < voterCount && len(pool) > 0 {
		best := slices.MinFunc(pool, func(a, b topology.ServerID) int {
			return cmp.Or(cmp.Compare(zoneCounts[getZone(a)], zoneCounts[getZone(b)]), cmp.Compare(groupCounts[a.Group], groupCounts[b.Group]))
		})
		zoneCounts[getZone(best)]++
		groupCounts[best.Group]++
		selected, pool = append(selected, best), subtractServers(pool, []topology.ServerID{best})
	}
	// Without enough servers, voters that should go stay: fewer voters would lose the overlap of two between quorums.
	others := subtractServers(voters, selected)
	return append(selected, others[:min(len(others), voterCount-len(selected))]...)
}

// listCandidates returns, in random order, the servers that could become voters. It leaves out each group's lowest live
// slot, which coordinates the group.
func (p *voterPlanner) listCandidates(acceptsNewVoters func(topology.GroupID) bool) (candidates []topology.ServerID) {
	for _, group := range p.summary.Map.Groups {
		if group.State != topology.GroupActive || !acceptsNewVoters(group.ID) {
			continue
		}
		coordinatorSlot := slices.IndexFunc(group.Servers, func(server topology.ServerStatus) bool { return server.Up })
		for slot, server := range group.Servers {
			if server.Up && !server.Full && slot != coordinatorSlot {
				candidates = append(candidates, topology.ServerID{Group: group.ID, Slot: uint8(slot)})
			}
		}
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	return subtractServers(candidates, p.listVoters())
}

func subtractServers(servers, excluded []topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return slices.Contains(excluded, server) })
}
