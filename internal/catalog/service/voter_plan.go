package service

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
)

// voterRetryDelay is the pause after a failed replacement.
const voterRetryDelay = time.Second

type voterReplacement struct{ oldServer, newServer topology.ServerID }

// planVoterReplacement returns the most urgent replacement, or nil: first of a dead voter, then of one
// in a draining group, then of one that shares its group with another. A voter stays in its zone.
func planVoterReplacement(summary *state.Summary, status *consensus.Status, health healthTracker, now time.Duration) *voterReplacement {
	voters := quorum.ListServers(status.Membership.Voters)
	// selectCandidate prefers a group without another voter. It draws among equals, so that a server
	// that cannot join is not chosen again and again.
	selectCandidate := func(voter topology.ServerID, isEligible func(group topology.GroupID, hasVoter bool) bool) *voterReplacement {
		var preferred, others []topology.ServerID
		for _, server := range listVoterCandidates(summary, voter, voters) {
			hasVoter := hasOtherVoter(voters, server.Group, voter)
			switch {
			case !isEligible(server.Group, hasVoter):
			case hasVoter:
				others = append(others, server)
			default:
				preferred = append(preferred, server)
			}
		}
		if len(preferred) == 0 {
			preferred = others
		}
		if len(preferred) == 0 {
			return nil
		}
		return &voterReplacement{oldServer: voter, newServer: preferred[rand.IntN(len(preferred))]}
	}
	timing := &summary.Config.Timing
	// A server that has only just returned is no evidence that the rest of its zone will stay away.
	hasBeenUp := func(group topology.GroupID, _ bool) bool {
		return now-health[group].lastDownAt > getSettlingTime(timing)
	}
	for _, progress := range status.Progress {
		if slices.Contains(status.Membership.Voters, progress.Member) && progress.UnresponsiveDuration > getSettlingTime(timing) {
			if replacement := selectCandidate(progress.Member.GetServer(), hasBeenUp); replacement != nil {
				return replacement
			}
		}
	}
	for _, voter := range voters {
		var replacement *voterReplacement
		if group := summary.Map.FindGroup(voter.Group); group != nil && group.State == topology.GroupDraining {
			replacement = selectCandidate(voter, func(topology.GroupID, bool) bool { return true })
		} else if hasOtherVoter(voters, voter.Group, voter) && voter != status.Member.GetServer() {
			replacement = selectCandidate(voter, func(group topology.GroupID, hasVoter bool) bool {
				return !hasVoter && health.isSettled(group, now, timing)
			})
		}
		if replacement != nil {
			return replacement
		}
	}
	return nil
}

func hasOtherVoter(voters []topology.ServerID, group topology.GroupID, except topology.ServerID) bool {
	return slices.ContainsFunc(voters, func(voter topology.ServerID) bool { return voter.Group == group && voter != except })
}

// listVoterCandidates returns the live servers of voter's zone that could take its seat. It leaves out
// each group's lowest live slot, which coordinates the group.
func listVoterCandidates(summary *state.Summary, voter topology.ServerID, voters []topology.ServerID) []topology.ServerID {
	voterGroup := summary.Config.FindGroup(voter.Group)
	if voterGroup == nil {
		return nil
	}
	var candidates []topology.ServerID
	for _, id := range summary.Config.ListZoneGroups(voterGroup.Zone) {
		group := summary.Map.FindGroup(id)
		coordinatorSlot := slices.IndexFunc(group.Servers, func(server topology.ServerStatus) bool { return server.Up })
		for slot, server := range group.Servers {
			candidate := topology.ServerID{Group: id, Slot: uint8(slot)}
			if group.State == topology.GroupActive && server.Up && !server.Full && slot != coordinatorSlot && !slices.Contains(voters, candidate) {
				candidates = append(candidates, candidate)
			}
		}
	}
	return candidates
}
