package service

import (
	"cmp"
	"maps"
	"math"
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
	// maxGroupFailureCount is the number of servers of one group whose failed joins make the planner avoid the whole group.
	maxGroupFailureCount = 3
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
	// isReachable tells whether the leader's own calls reach a server. Its group's report does not show that.
	isReachable func(topology.ServerID) bool
	// joinFailures holds the time of each server's recent failure to join.
	joinFailures map[topology.ServerID]time.Time
	// latestChange is the change that runs, if isChangeRunning, and otherwise that which has just ended, or nil.
	latestChange    *voterChange
	isChangeRunning bool
	hasWaitingWrite bool
}

// voterChange is a change of the voters.
type voterChange struct {
	removed, added []topology.ServerID
	// isUrgent means that the responsive voters would not survive the loss of a group plus 2 servers.
	isUrgent bool
}

// supersedes reports whether the running change should give way to c: a further voter has died, or other servers will join sooner.
func (c *voterChange) supersedes(running *voterChange) bool {
	if len(subtractServers(c.removed, running.removed)) > 0 && c.isUrgent {
		return true
	}
	return len(subtractServers(running.removed, c.removed)) == 0 && len(subtractServers(running.added, c.added)) > 0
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

// isLive also holds for a voter that has never started, unless a write waits for it, so that the first start of a cluster keeps
// its initial voters.
func (p *voterPlanner) isLive(voter topology.ServerID) bool {
	duration := p.getUnresponsiveDuration(voter)
	mayBeStarting := p.summary.Map.GetServer(voter).Disk == 0 && duration <= moveplan.GetSettlingTime(&p.summary.Config.Timing)
	return duration == 0 || mayBeStarting && !p.hasWaitingWrite
}

// survivesGroupLoss reports whether the catalog would keep its quorum after the loss of any group plus 2 servers.
func (p *voterPlanner) survivesGroupLoss() bool {
	return p.status.Membership.SurvivesGroupLoss(p.isLive)
}

// canRestoreMargin reports whether the cluster has servers for voters that survive the loss of a group plus 2 servers.
func (p *voterPlanner) canRestoreMargin() bool {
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
		isRejoining := slices.Contains(p.status.JoiningServers, voter)
		return (p.isLive(voter) || isRejoining || p.getUnresponsiveDuration(voter) <= delay) && group != nil && group.State != topology.GroupDraining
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

// selectSubstitutes returns the servers that the running change would need if those in slow had failed.
func (p *voterPlanner) selectSubstitutes(slow []topology.ServerID) []topology.ServerID {
	status := *p.status
	status.JoiningServers = subtractServers(status.JoiningServers, slow)
	alternative := *p
	alternative.status = &status
	alternative.joinFailures = map[topology.ServerID]time.Time{}
	maps.Copy(alternative.joinFailures, p.joinFailures)
	for _, server := range slow {
		alternative.joinFailures[server] = time.Now()
	}
	change := alternative.planChange()
	if change == nil {
		return nil
	}
	return subtractServers(change.added, p.latestChange.added)
}

func (p *voterPlanner) compareUnresponsiveDurations(a, b topology.ServerID) int {
	return cmp.Compare(p.getUnresponsiveDuration(a), p.getUnresponsiveDuration(b))
}

// selectVoters returns the next voters. Unless required is nil, exactly those of the present ones stay.
// Among equals it prefers the leader, then other retained voters, then servers that have begun to join, and otherwise draws.
// Where a zone's limit leaves no other choice, it takes servers of groups that are not active, then full servers, then those
// that are unlikely to join, and at last keeps dead voters.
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
	candidates := p.classifyCandidates(acceptsNewVoters)
	pool := voterPool{
		config: p.summary.Config, required: required, avoided: candidates.avoided, dead: dead,
		preferred: append(retained, candidates.active...),
		fallback:  slices.Concat(draining, candidates.inactive, candidates.fullActive, candidates.fullInactive),
	}
	return pool.selectVoters()
}

// voterCandidates holds the servers that could become voters, by the state of their group and their space. Each list is in
// descending order of preference.
type voterCandidates struct {
	active, inactive, fullActive, fullInactive []topology.ServerID
	// avoided servers are unreachable from the leader, or have failed to join, or are in a group in which several have.
	avoided []topology.ServerID
}

func (p *voterPlanner) classifyCandidates(acceptsNewVoters func(topology.GroupID) bool) (candidates voterCandidates) {
	failureCounts := map[topology.GroupID]int{}
	for server := range p.joinFailures {
		failureCounts[server.Group]++
	}
	for _, server := range p.listCandidates(acceptsNewVoters) {
		isActive := p.summary.Map.FindGroup(server.Group).State == topology.GroupActive
		// Progress outweighs an earlier failure, and the catalog's own copy may be what fills the server.
		isJoining := slices.Contains(p.status.JoiningServers, server)
		isFull := !isJoining && p.summary.Map.GetServer(server).Full
		_, hasFailed := p.joinFailures[server]
		switch {
		case isFull && !p.hasRoom(server):
		case !isJoining && (hasFailed || failureCounts[server.Group] >= maxGroupFailureCount || !p.isReachable(server)):
			candidates.avoided = append(candidates.avoided, server)
		case isFull && isActive:
			candidates.fullActive = append(candidates.fullActive, server)
		case isFull:
			candidates.fullInactive = append(candidates.fullInactive, server)
		case isActive:
			candidates.active = append(candidates.active, server)
		default:
			candidates.inactive = append(candidates.inactive, server)
		}
	}
	slices.SortStableFunc(candidates.avoided, func(a, b topology.ServerID) int { return cmp.Compare(p.rankAvoided(a), p.rankAvoided(b)) })
	return candidates
}

// rankAvoided puts the running change's own servers first, then reachable ones without a failure, then those whose failure is oldest.
func (p *voterPlanner) rankAvoided(server topology.ServerID) int64 {
	failureTime, hasFailed := p.joinFailures[server]
	switch {
	case p.isChangeRunning && slices.Contains(p.latestChange.added, server):
		return 0
	case !p.isReachable(server):
		return math.MaxInt64
	case !hasFailed:
		return 1
	default:
		return failureTime.UnixNano()
	}
}

// listCandidates returns the servers that are joining, then those that the latest change has invited, and then the others in
// random order. It leaves out each group's lowest live slot, which coordinates the group, and the spares.
func (p *voterPlanner) listCandidates(acceptsNewVoters func(topology.GroupID) bool) []topology.ServerID {
	clusterMap := p.summary.Map
	var invited, others []topology.ServerID
	for _, group := range clusterMap.Groups {
		coordinatorSlot := slices.IndexFunc(group.Servers, func(server topology.ServerStatus) bool { return server.Up })
		isAccepting := acceptsNewVoters(group.ID)
		for slot, server := range group.Servers {
			switch id := (topology.ServerID{Group: group.ID, Slot: uint8(slot)}); {
			case !server.Up:
			case p.latestChange != nil && slices.Contains(p.latestChange.added, id):
				invited = append(invited, id)
			case isAccepting && slot != coordinatorSlot:
				others = append(others, id)
			}
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	joining := p.status.JoiningServers
	candidates := slices.Concat(joining, subtractServers(invited, joining), subtractServers(others, joining))
	return slices.DeleteFunc(subtractServers(candidates, p.listVoters()), func(server topology.ServerID) bool {
		return clusterMap.FindGroup(server.Group) == nil || clusterMap.GetHolder(server) != server
	})
}

func subtractServers(servers, excluded []topology.ServerID) []topology.ServerID {
	return slices.DeleteFunc(slices.Clone(servers), func(server topology.ServerID) bool { return slices.Contains(excluded, server) })
}
