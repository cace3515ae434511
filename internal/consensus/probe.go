package consensus

import (
	"context"
	"slices"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// maxMemberCount bounds the members of a membership that another server reports.
const maxMemberCount = 64

type probeRequest struct {
	// Restart is set by a member behind the restart gate.
	Restart *restartNotice
}

type restartNotice struct {
	ClusterID uint64
	Member    quorum.MemberID
	BootID    uint64
	Last      quorum.LogPosition
	FenceTerm uint64
}

func (h *Host) handleProbe(ctx context.Context, peer *identity.Peer, request *probeRequest) (*gate.MemberState, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	n := h.current.Load()
	if n == nil {
		return new(gate.MemberState), h.checkNotSuspended()
	}
	restart := request.Restart
	recordsRestart := restart != nil && n.isMember(peer, restart.ClusterID, restart.Member)
	if recordsRestart {
		if err := n.recordRestart(ctx, restart); err != nil {
			return nil, err
		}
	}
	response := new(gate.MemberState)
	return response, n.withLock(func() error {
		*response = n.describeStateLocked()
		response.IsRestartRecorded = recordsRestart
		return nil
	})
}

func (n *node) describeStateLocked() gate.MemberState {
	if !n.hasStateLocked() {
		return gate.MemberState{}
	}
	return gate.MemberState{
		Answer: n.getGateAnswerLocked(), ClusterID: n.identity.ClusterID, IsRolledBack: n.isRolledBackLocked(),
		Membership: n.log.Applied.Membership,
	}
}

// isMember reports whether peer holds the certificate of member, and member is known in this cluster.
func (n *node) isMember(peer *identity.Peer, clusterID uint64, member quorum.MemberID) bool {
	return peer.Server == member.GetServer() && clusterID == n.identity.ClusterID && n.getKnownMembership().HasMember(member)
}

// hasStateLocked is false for a member that has joined and not yet installed its first snapshot.
func (n *node) hasStateLocked() bool { return n.log.Applied.Position.Index > 0 }

// probeServers passes the answers that arrive within two election timeouts to visit, until it returns false.
func (n *node) probeServers(servers []topology.ServerID, request *probeRequest, visit func(topology.ServerID, *gate.MemberState) bool) {
	ctx, cancel := context.WithTimeout(n.ctx, 2*n.getElectionTimeout())
	defer cancel()
	probeEndpoint.CallServers(ctx, n.options.Client, servers, request, func(server topology.ServerID, answer *gate.MemberState, err error) bool {
		return err != nil || visit(server, answer)
	})
}

// probeMembers adds the answers of the known members to answers and learns newer memberships from them. It returns
// errRemoved once as many servers as form a quorum have applied this member's removal; until then the others may still
// need its vote. Unless a leader has invited it to rejoin, the member also keeps its state for a recovery while its
// successors would not survive the loss of a group plus 2 servers.
// With stopsEarly it returns as soon as the answers include an open quorum and the leader's.
func (n *node) probeMembers(answers gateAnswers, stopsEarly bool) error {
	var known, own quorum.Membership
	var trusted, servers []topology.ServerID
	var isInvited bool
	request := new(probeRequest)
	if err := n.withLock(func() error {
		known, own, isInvited = n.knownMembership, n.log.Applied.Membership, len(n.inviters) > 0
		trusted = n.listTrustedServersLocked()
		servers, n.inviters = slices.Concat(trusted, n.inviters), nil
		answers[n.identity.Member] = n.getGateAnswerLocked()
		if n.gate.GetPhase() != gate.Open {
			request.Restart = &restartNotice{
				ClusterID: n.identity.ClusterID, Member: n.identity.Member, BootID: n.bootID, Last: n.log.Last, FenceTerm: n.gate.GetFenceTerm(),
			}
		}
		return nil
	}); err != nil {
		return err
	}
	servers = slices.DeleteFunc(servers, func(server topology.ServerID) bool { return server == n.options.Self })
	removalReporters := map[topology.ServerID]bool{}
	n.probeServers(servers, request, func(server topology.ServerID, answer *gate.MemberState) bool {
		// The lineage tells a voter that has lost its disk from one that has deleted its state after its removal.
		if answer.Member == 0 {
			answers.addEmptyServer(known, server)
		}
		if !n.isValidAnswer(server, answer) {
			return true
		}
		if answer.IsRestartRecorded {
			answers[answer.Member] = answer.Answer
		}
		if answer.Membership.Index >= own.Index && !answer.Membership.HasMember(n.identity.Member) {
			removalReporters[server] = true
		}
		n.mutex.Lock()
		defer n.mutex.Unlock()
		// A member's server stays trusted after it has rejoined under a new ID. Inviters are not trusted.
		if slices.Contains(trusted, server) {
			n.learnMembershipLocked(answer.Membership)
			n.gate.ObserveApplied(answer.Applied)
		}
		isComplete := gate.HasOpenQuorum(n.knownMembership, answers.list()) && gate.HasLeader(n.knownMembership, answers.list())
		return !stopsEarly || len(removalReporters) > 0 || !isComplete
	})
	switch known = n.getKnownMembership(); {
	case len(removalReporters) < quorum.GetSize(len(own.Voters)):
		return nil
	case topology.CountRecoveries(known.Index) > topology.CountRecoveries(own.Index):
		return errFenced
	case isInvited || known.SurvivesGroupLoss(quorum.AssumeLive):
		return errRemoved
	default:
		return nil
	}
}

// isValidAnswer reports whether answer describes a member of this cluster on server.
func (n *node) isValidAnswer(server topology.ServerID, answer *gate.MemberState) bool {
	return answer.ClusterID == n.identity.ClusterID && answer.Member.GetServer() == server && len(answer.Membership.ListMembers()) <= maxMemberCount
}

// listTrustedServersLocked returns the servers of the known members, and the voters of the lineage if that is later.
func (n *node) listTrustedServersLocked() []topology.ServerID {
	servers := quorum.ListServers(n.knownMembership.ListMembers())
	if current := n.options.Lineage.GetState().Current; current.GetIndex() > n.knownMembership.Index && !n.isReplacedLocked() {
		servers = append(slices.DeleteFunc(servers, current.HasVoter), current.Voters...)
	}
	return servers
}

func (n *node) learnMembershipLocked(membership quorum.Membership) {
	if membership.Index <= n.knownMembership.Index {
		return
	}
	n.knownMembership = membership
	n.contacts.ForgetOtherMembers(membership)
	quorum.ForgetOtherMembers(n.learners, membership)
	quorum.ForgetOtherMembers(n.tokens.Peers, membership)
	quorum.ForgetOtherMembers(n.peers.states, membership)
	quorum.ForgetOtherMembers(n.peers.slowSince, membership)
}

func (n *node) getKnownMembership() quorum.Membership {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.knownMembership
}
