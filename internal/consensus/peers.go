package consensus

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/timing"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/wait"
)

// peerReport is what members tell each other periodically, outside Raft.
type peerReport struct {
	ClusterID  uint64
	Member     quorum.MemberID
	VoteToken  uint64
	Digest     stateDigest
	IsGateOpen bool
	DiskDelay  time.Duration
	SlowPeers  []quorum.MemberID
	Handovers  handoverReport
	// LeaseDuration is what remains of the lease. It is zero unless IsGateOpen.
	LeaseDuration time.Duration
	// RenewalTurn is 0 until a renewal of the lease has failed on the member, and from release 0.5.0.
	RenewalTurn uint64 `cbor:",omitempty"`
}

func (h *Host) handlePoll(_ context.Context, peer *identity.Peer, _ *struct{}) (*peerReport, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	n, err := h.getNode()
	if err != nil {
		return nil, err
	}
	report := &peerReport{ClusterID: n.identity.ClusterID, Member: n.identity.Member, DiskDelay: n.getDiskDelay()}
	return report, n.withLock(func() error {
		report.VoteToken, report.Digest = n.tokens.Own, n.digests.own
		report.RenewalTurn = n.renewalTurn
		report.Handovers = n.handovers.getReport()
		report.IsGateOpen, report.SlowPeers = n.checkGateLocked() == nil, n.peers.listSlowPeers()
		if report.IsGateOpen {
			report.LeaseDuration = n.getLeaseDurationLocked()
		}
		return nil
	})
}

// runPeerPolls asks each other voter for its report twice per election timeout. The pauses are random, so that the
// polls do not fall into step with a periodic stall.
func (n *node) runPeerPolls() error {
	for {
		interval := n.getElectionTimeout() / 2
		if wait.Sleep(n.ctx, interval/2+rand.N(interval)) != nil {
			return nil
		}
		if err := n.withLock(func() error {
			n.startPollsLocked()
			n.proposeCheckpointLocked()
			return n.compareDigestsLocked()
		}); err != nil {
			return err
		}
	}
}

func (n *node) startPollsLocked() {
	for _, voter := range slices.Concat(n.knownMembership.Voters, n.knownMembership.OutgoingVoters) {
		if voter == n.identity.Member {
			continue
		}
		if n.peers.states[voter] == nil {
			n.peers.states[voter] = &peerState{answerTime: time.Now()}
		}
		if peer := n.peers.states[voter]; !peer.isInFlight {
			peer.isInFlight = true
			n.spawnLocked(func() error { return n.pollPeer(voter, peer) })
		}
	}
}

func (n *node) pollPeer(voter quorum.MemberID, peer *peerState) error {
	ctx, cancel := context.WithTimeout(n.ctx, timing.MaxSlowdown*n.getElectionTimeout())
	defer cancel()
	startTime, leaseStartTime := time.Now(), n.options.getLeaseTime()
	report, err := pollEndpoint.Call(ctx, n.options.Client, voter.GetServer(), &struct{}{})
	roundTrip := time.Since(startTime)
	return n.withLock(func() error {
		peer.isInFlight = false
		if err != nil || report.ClusterID != n.identity.ClusterID || report.Member != voter || n.peers.states[voter] != peer {
			*peer = peerState{answerTime: peer.answerTime}
			return nil
		}
		n.tokens.Peers[voter] = report.VoteToken
		n.extendLeaseLocked(leaseStartTime, report.LeaseDuration)
		n.peers.recordReport(peer, report, roundTrip, n.knownMembership.Voters)
		n.handovers.mergeReport(report.Handovers)
		n.handOverIfSlowLocked()
		return nil
	})
}

func (n *node) getDiskDelay() time.Duration {
	return max(n.appendMeter.GetDelay(), n.applyMeter.GetDelay())
}
