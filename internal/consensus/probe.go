package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// maxMemberCount bounds the members of a membership that another server reports.
const maxMemberCount = 64

type probeRequest struct{}

// probeResponse describes a server's Raft state. It is the zero value if the server has none.
type probeResponse struct {
	ClusterID     uint64
	Member        quorum.MemberID
	IsGateOpen    bool
	IsRolledBack  bool
	Term          uint64
	Last, Applied logPosition
	// Membership is the applied membership.
	Membership quorum.Membership
}

func (h *Host) handleProbe(_ context.Context, peer *identity.Peer, _ *probeRequest) (*probeResponse, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	response := new(probeResponse)
	n := h.current.Load()
	if n == nil {
		return response, nil
	}
	return response, n.withLock(func() error {
		if n.hasStateLocked() {
			*response = probeResponse{
				ClusterID: n.identity.ClusterID, Member: n.identity.Member,
				IsGateOpen: n.checkGateLocked() == nil, IsRolledBack: n.isRolledBackLocked(),
				Term: max(n.term, n.log.hardState.Term), Last: n.log.last,
				Applied: n.log.applied.Position, Membership: n.log.applied.Membership,
			}
		}
		return nil
	})
}

// hasStateLocked is false for a member that has joined and not yet installed its first snapshot.
func (n *node) hasStateLocked() bool { return n.log.applied.Position.Index > 0 }

// probeAnswers holds the answers of the members of this cluster that have state.
type probeAnswers map[quorum.MemberID]*probeResponse

// hasQuorum reports whether self and the members that answered form a quorum.
func (a probeAnswers) hasQuorum(self identityRecord, membership quorum.Membership, requireOpenGate bool) bool {
	members := []quorum.MemberID{self.Member}
	for member, answer := range a {
		if answer.IsGateOpen || !requireOpenGate {
			members = append(members, member)
		}
	}
	return membership.HasQuorum(members)
}

func (a probeAnswers) hasAllVoters(self identityRecord, membership quorum.Membership) bool {
	return !slices.ContainsFunc(slices.Concat(membership.Voters, membership.OutgoingVoters), func(voter quorum.MemberID) bool {
		return voter != self.Member && a[voter] == nil
	})
}

// findNewest returns the highest term and the highest log position of the voters that answered. Learners do not count,
// because a log that only a learner holds can win no election.
func (a probeAnswers) findNewest(membership quorum.Membership) (term uint64, last logPosition) {
	for _, voter := range slices.Concat(membership.Voters, membership.OutgoingVoters) {
		if answer := a[voter]; answer != nil {
			term, last = max(term, answer.Term), selectLater(last, answer.Last)
		}
	}
	return term, last
}

// probeServers asks servers concurrently and passes each answer to visit until it returns false.
func (n *node) probeServers(servers []topology.ServerID, visit func(topology.ServerID, *probeResponse) bool) {
	ctx, cancel := context.WithTimeout(n.ctx, 2*n.getElectionTimeout())
	defer cancel()
	type result struct {
		server topology.ServerID
		answer *probeResponse
		err    error
	}
	results := make(chan result, len(servers))
	for _, server := range servers {
		go func() {
			answer, err := probeEndpoint.Call(ctx, n.options.Client, server, &probeRequest{})
			results <- result{server, answer, err}
		}()
	}
	for range servers {
		if result := <-results; result.err == nil && !visit(result.server, result.answer) {
			return
		}
	}
}

// probeMembers adds the answers of the known members to answers, until isEnough, and learns newer memberships from
// them. It returns errRemoved once as many servers as form a quorum have applied this member's removal; until then
// the others may still need its vote.
func (n *node) probeMembers(answers probeAnswers, isEnough func() bool) error {
	var known, own quorum.Membership
	var servers []topology.ServerID
	if err := n.withLock(func() error {
		known, own = n.gate.membership, n.log.applied.Membership
		servers = slices.Concat(quorum.ListServers(known.ListMembers()), n.gate.inviters)
		n.gate.inviters = nil
		return nil
	}); err != nil {
		return err
	}
	servers = slices.DeleteFunc(servers, func(server topology.ServerID) bool { return server == n.options.Self })
	removalWitnesses := map[topology.ServerID]bool{}
	n.probeServers(servers, func(server topology.ServerID, answer *probeResponse) bool {
		if answer.ClusterID != n.identity.ClusterID || answer.Member.GetServer() != server || len(answer.Membership.ListMembers()) > maxMemberCount {
			return true
		}
		answers[answer.Member] = answer
		if answer.Membership.Index >= own.Index && !answer.Membership.HasMember(n.identity.Member) {
			removalWitnesses[server] = true
		}
		// A member's server stays trusted after it has rejoined under a new ID. Inviters are not trusted.
		if slices.Contains(quorum.ListServers(known.ListMembers()), server) {
			n.mutex.Lock()
			n.learnMembershipLocked(answer.Membership)
			n.gate.committed = selectLater(n.gate.committed, answer.Applied)
			n.mutex.Unlock()
		}
		return len(removalWitnesses) > 0 || !isEnough()
	})
	if len(removalWitnesses) > len(own.Voters)/2 {
		return errRemoved
	}
	return nil
}

// runMonitor passes the gate and then does the periodic work of a member.
func (n *node) runMonitor(needsGate bool) error {
	if needsGate {
		if err := n.passGate(); err != nil {
			return err
		}
	}
	ticker := time.NewTicker(n.getElectionTimeout() / 2)
	defer ticker.Stop()
	for {
		select {
		case <-n.ctx.Done():
			return nil
		case <-ticker.C:
		case <-n.wakeMonitor:
		}
		var isLeader, hasState, hasInviters bool
		var leaderSilence time.Duration
		if err := n.withLock(func() error {
			if isLeader = n.isLeader; isLeader {
				n.leaderContactTime = time.Now()
			}
			hasState, hasInviters, leaderSilence = n.hasStateLocked(), len(n.gate.inviters) > 0, time.Since(n.leaderContactTime)
			return nil
		}); err != nil {
			return err
		}
		switch {
		case isLeader:
			n.repairMembership()
		case !hasState:
			if leaderSilence > joinTimeoutFactor*n.getElectionTimeout() {
				return errRemoved
			}
		case hasInviters || leaderSilence > 4*n.getElectionTimeout():
			if err := n.probeWithoutLeader(); err != nil {
				return err
			}
		}
	}
}

// probeWithoutLeader finds out whether this member has been removed or has missed a membership change. Behind the
// gate it also renews the floor, which may be an uncommitted entry of a voter that has died since.
func (n *node) probeWithoutLeader() error {
	answers := probeAnswers{}
	if err := n.probeMembers(answers, func() bool { return false }); err != nil {
		return err
	}
	return n.withLock(func() error {
		if !n.gate.isOpen && answers.hasQuorum(n.identity, n.gate.membership, false) {
			_, last := answers.findNewest(n.gate.membership)
			n.setFloorLocked(last)
		}
		return nil
	})
}
