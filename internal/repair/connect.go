package repair

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// The handshakes of a global repair cost more than a batch of small files does. They precede the jobs, so that
// no pad or reservation waits for them and no failure undoes them.

// stragglerDivisor gives the part of the participants that OpenConnections does not wait for. A server that has
// restarted, or replaces another, lacks all its connections and would alone take as long as all did together.
const stragglerDivisor = 12

// lostGroupMargin is the margin of a complete segment that has lost a group, and gives connections their priority.
const lostGroupMargin = 2

var errStragglersRemain = errors.New("only stragglers are still connecting")

// OpenConnections makes the participants of plan connect to the servers to which they send symbols, as their
// throttles allow. It ignores failures: a job dials whatever is still missing, and reports whom it cannot reach.
func (c Coordinator) OpenConnections(ctx context.Context, plan *Plan) {
	ctx, cancel := context.WithTimeout(ctx, MaxJobDuration)
	defer cancel()
	message := ConnectEndpoint.NewMessage(plan, nil)
	getMessage := func(topology.ServerID) transport.Message { return message }
	participants := plan.ListParticipants()
	pendingCount := len(participants)
	_ = c.callParticipants(ctx, participants, getMessage, func(*transport.Call) error {
		if pendingCount--; pendingCount <= len(participants)/stragglerDivisor {
			return errStragglersRemain
		}
		return nil
	})
}

// listPeers returns the servers to which server sends symbols, each once.
func (p *validPlan) listPeers(server topology.ServerID) (peers []topology.ServerID) {
	switch {
	case slices.Contains(p.maskDealers, server):
		peers = p.members
	case slices.Contains(p.Dealers, server):
		peers = p.receivers
	}
	if slices.Contains(p.keyDealers, server) {
		padReceivers, maskReceivers := p.listKeyReceivers(server)
		peers = slices.Concat(peers, padReceivers, maskReceivers)
	}
	if slices.Contains(p.Helpers, server) {
		peers = slices.Concat(peers, listGroupMembers(p.Processors, server.Group))
	}
	if lane := p.getProcessorLane(server); lane >= 0 && len(p.Collectors) > 0 {
		peers = slices.Concat(peers, p.Collectors[lane:][:1])
	}
	if slices.Contains(p.listLaneSenders(), server) {
		peers = slices.Concat(peers, p.targets)
	}
	peers = slices.Concat(peers, p.listRelayedMembers(server))
	if slices.Contains(p.holders, server) {
		peers = slices.Concat(peers, p.verifiers)
	}
	return slices.Compact(slices.SortedFunc(slices.Values(peers), topology.ServerID.Compare))
}

func (p *Participant) handleConnect(ctx context.Context, peer *identity.Peer, request *Plan) (*empty, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	plan, err := validatePlan(p.options.Credentials.GetConfig(), request)
	if err != nil {
		return nil, err
	}
	self := p.options.Credentials.GetSelf().Server
	receivers := plan.listPeers(self)
	pacer := p.newPacer(throttle.Priority{RiskLevel: throttle.GetRiskLevel(lostGroupMargin)})
	var dials sync.WaitGroup
	for _, receiver := range rotateRandomly(receivers) {
		if receiver != self {
			dials.Go(func() { _ = pacer.openConnection(ctx, receiver) })
		}
	}
	dials.Wait()
	return &empty{}, nil
}
