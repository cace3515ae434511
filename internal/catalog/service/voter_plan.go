package service

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/service/moveplan"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// urgentReplacementDelay is how long a voter must be unresponsive before it is replaced, if the others would not
	// survive the loss of a group plus 2 servers. Otherwise the settling time applies.
	urgentReplacementDelay = 2 * time.Second
	// maxRecoverableDelay bounds the delay of writes if the loss of a group plus 2 servers would still leave voters from
	// which a recovery provably loses nothing. A large catalog needs minutes to reach its new voters.
	maxRecoverableDelay = 15 * time.Second
)

// voterPlanner decides which servers should be the voters. It does no I/O.
type voterPlanner struct {
	summary *state.Summary
	status  *consensus.Status
	health  *moveplan.Tracker
	now     time.Duration
	// isReporting tells whether a group's report is recent. The map has a lost group up for some seconds more.
	isReporting func(topology.GroupID) bool
	// hasRoom tells whether the catalog fits into the reserve of a full server.
	hasRoom func(topology.ServerID) bool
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
	return duration == 0 || p.summary.Map.GetServer(voter).Disk == 0 && duration <= moveplan.GetSettlingTime(&p.summary.Config.Timing)
}

// survivesGroupLoss reports whether the catalog would keep its quorum after the loss of any group plus 2 servers.
func (p *voterPlanner) survivesGroupLoss() bool {
	return p.status.Membership.SurvivesGroupLoss(p.isLive)
}

// mustDelayWrites reports whether the catalog would not survive the loss of a group plus 2 servers, and a change of
// the voters can restore that. riskDuration is the time for which it has lacked that margin.
func (p *voterPlanner) mustDelayWrites(riskDuration time.Duration) bool {
	isRecoverable := quorum.CountMarginAfterGroupLoss(p.listVoters(), p.isLive) >= -1
	// riskDuration starts again with each leader, but a voter's silence does not.
	membership := p.status.Membership
	isOverdue := membership.SurvivesGroupLoss(quorum.AssumeLive) && !membership.SurvivesGroupLoss(func(voter topology.ServerID) bool {
		return p.isLive(voter) || p.getUnresponsiveDuration(voter) <= maxRecoverableDelay
	})
	if p.survivesGroupLoss() || isRecoverable && (riskDuration > maxRecoverableDelay || isOverdue) {
		return false
	}
	return quorum.SurvivesGroupLoss(p.selectVoters(nil, p.isLive, func(topology.GroupID) bool { return true }), p.isLive)
}

// planChange returns nil if the voters should stay. Dead voters and those of draining groups are replaced from any
// live group. Moves that only spread the voters, as after the return of a zone, wait until the group has settled.
func (p *voterPlanner) planChange() *voterChange {
	timing, voters := &p.summary.Config.Timing, p.listVoters()
	change := &voterChange{isUrgent: !p.survivesGroupLoss()}
	delay := moveplan.GetSettlingTime(timing)
	if change.isUrgent {
		delay = urgentReplacementDelay
	}
	isRetained := func(voter topology.ServerID) bool {
		group := p.summary.Map.FindGroup(voter.Group)
		return (p.isLive(voter) || p.getUnresponsiveDuration(voter) <= delay) && group != nil && group.State != topology.GroupDraining
	}
	needsRepair := change.isUrgent || slices.ContainsFunc(voters, func(voter topology.ServerID) bool { return !isRetained(voter) })
	acceptsNewVoters := func(group topology.GroupID) bool {
		return p.isReporting(group) && (needsRepair || p.health.IsSettled(group, p.now, timing))
	}
	selected := p.selectVoters(nil, isRetained, acceptsNewVoters)
	// A quorum stays, so that two of the voters can sign the change after the loss of a group plus 2 servers.
	if removed, maxRemovedCount := subtractServers(voters, selected), len(voters)-quorum.GetSize(len(voters)); len(removed) > maxRemovedCount {
		slices.SortStableFunc(removed, func(a, b topology.ServerID) int { return p.compareUnresponsiveDurations(b, a) })
		selected = p.selectVoters(subtractServers(voters, removed[:maxRemovedCount]), isRetained, acceptsNewVoters)
	}
	change.removed, change.added = subtractServers(voters, selected), subtractServers(selected, voters)
	if len(change.removed) == 0 && len(change.added) == 0 || !quorum.IsSafeVoterChange(voters, selected) {
		return nil
	}
	return change
}

func (p *voterPlanner) compareUnresponsiveDurations(a, b topology.ServerID) int {
	return cmp.Compare(p.getUnresponsiveDuration(a), p.getUnresponsiveDuration(b))
}

// selectVoters returns the next voters. Unless required is nil, exactly those of the present ones stay.
// Among equals it prefers the leader, then other retained
// voters, and otherwise draws, so that a server that cannot join is not chosen every time. Where a zone's limit leaves no
// other choice, it takes servers of groups that are not active, then full servers, and at last keeps dead voters.
func (p *voterPlanner) selectVoters(required []topology.ServerID, isRetained func(topology.ServerID) bool,
	acceptsNewVoters func(topology.GroupID) bool) []topology.ServerID {
	var retained, draining, dead []topology.ServerID
	for _, voter := range p.listVoters() {
		switch isConfigured := p.summary.Config.FindGroup(voter.Group) != nil; {
		case required != nil:
		case isConfigured && isRetained(voter) && voter == p.status.Member.GetServer():
			retained = slices.Insert(retained, 0, voter)
		case isConfigured && isRetained(voter):
			retained = append(retained, voter)
		case isConfigured && p.isLive(voter):
			draining = append(draining, voter)
		default:
			dead = append(dead, voter)
		}
	}
	slices.SortStableFunc(dead, p.compareUnresponsiveDurations)
	active, fullActive := p.listCandidates(true, acceptsNewVoters)
	inactive, fullInactive := p.listCandidates(false, acceptsNewVoters)
	pool := voterPool{
		config: p.summary.Config, required: required, dead: dead,
		preferred: append(retained, active...),
		fallback:  slices.Concat(draining, inactive, fullActive, fullInactive),
	}
	return pool.selectVoters()
}

// listCandidates returns, in random order, the servers that could become voters, from the active groups if isActive and
// otherwise from the rest. It leaves out each group's lowest live slot, which coordinates the group, and the spares.
func (p *voterPlanner) listCandidates(isActive bool, acceptsNewVoters func(topology.GroupID) bool) (notFull, full []topology.ServerID) {
	var candidates []topology.ServerID
	for _, group := range p.summary.Map.Groups {
		if (group.State == topology.GroupActive) != isActive || !acceptsNewVoters(group.ID) {
			continue
		}
		coordinatorSlot := slices.IndexFunc(group.Servers, func(server topology.ServerStatus) bool { return server.Up })
		for slot, server := range group.Servers {
			if id := (topology.ServerID{Group: group.ID, Slot: uint8(slot)}); server.Up && slot != coordinatorSlot && p.summary.Map.GetHolder(id) == id {
				candidates = append(candidates, id)
			}
		}
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for _, server := range subtractServers(candidates, p.listVoters()) {
		if !p.summary.Map.GetServer(server).Full {
			notFull = append(notFull, server)
		} else if p.hasRoom(server) {
			full = append(full, server)
		}
	}
	return notFull, full
}

func subtractServers(servers, excluded []topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return slices.Contains(excluded, server) })
}
