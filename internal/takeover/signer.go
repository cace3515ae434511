package takeover

import (
	"context"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// probeTimeout is how long a signer waits for the server that it is asked to replace.
	probeTimeout = 2 * time.Second
	// probeLifetime lets a signature use the failed probe of the check before it.
	probeLifetime = roundTimeout
)

// signRequest asks a primary to sign the caller's takeover of Slot. Without Claim, it only asks whether that slot is overdue.
type signRequest struct {
	Slot  uint8
	Claim *identity.SpareClaim `cbor:",omitempty"`
}

// probe is a probe of server on behalf of spare.
type probe struct {
	server, spare topology.ServerID
	time          time.Time
}

var (
	signEndpoint = transport.Endpoint[signRequest, identity.Signature]{Method: transport.MembershipMethods + 0x11, Priority: transport.Interactive}
	// probeEndpoint fails unless the server's disk works. It also fails on a spare without room, which another may replace.
	probeEndpoint = transport.Endpoint[struct{}, struct{}]{Method: transport.MembershipMethods + 0x12, Priority: transport.Interactive}
)

func (s *Service) handleProbe(_ context.Context, peer *identity.Peer, _ *struct{}) (*struct{}, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	if !s.options.IsDiskWorking() {
		return nil, errcode.New(errcode.Unavailable, "the disk of %s has failed", s.self)
	}
	if s.machine.IsSpare() && !s.options.GetSpace().HasRoomFor(catalog.PlacementTotals{}) {
		return nil, errcode.New(errcode.NoSpace, "the disk of %s is full", s.machine)
	}
	return new(struct{}), nil
}

func (s *Service) handleSign(ctx context.Context, peer *identity.Peer, request *signRequest) (*identity.Signature, error) {
	spare, config, claim := peer.GetMachine(), s.options.Credentials.GetConfig(), request.Claim
	server := topology.ServerID{Group: s.self.Group, Slot: request.Slot}
	if peer.Kind != identity.Server || spare.Group != s.self.Group || config.FindSpare(spare) == nil {
		return nil, errcode.New(errcode.Permission, "%s is not a spare of group %s", peer.GetSubject(), s.self.Group)
	}
	if s.machine.IsSpare() || server == s.self || claim != nil && (claim.Spare != spare || claim.Slot != request.Slot || claim.Verify(config) != nil) {
		return nil, errcode.New(errcode.Invalid, "%s cannot sign this takeover of %s", s.machine, server)
	}
	// One round at a time bounds the load that a lying spare causes.
	s.signLock.Lock()
	defer s.signLock.Unlock()
	// A spare that has the slot's index already only renews its signatures.
	if peer.Server != server {
		if err := s.checkOverdue(ctx, server, spare); err != nil {
			return nil, err
		}
	}
	if claim == nil {
		return new(identity.Signature), nil
	}
	claims, err := s.registry.runRound(ctx, spare, claim)
	if err != nil {
		return nil, err
	}
	if len(claims) != 1 || !containsClaim(claims, claim) {
		s.options.Logger.Error("a spare has claimed two slots; revoke it", "spare", spare)
		return nil, newConflictError(spare)
	}
	return new(s.options.Credentials.SignTakeover(claim)), nil
}

func newConflictError(spare topology.ServerID) error {
	return errcode.New(errcode.Precondition, "spare %s has claimed two slots, and can serve neither; revoke it", spare)
}

// checkOverdue relies on the map for the duration of an outage, and on a probe for its existence. The caller holds signLock.
func (s *Service) checkOverdue(ctx context.Context, server, spare topology.ServerID) error {
	if !slices.Contains(s.outages.listOverdueSlots(s.options.Credentials.GetConfig().Timing.GracePeriod, true), server.Slot) {
		return errcode.New(errcode.Unavailable, "%s has not yet seen %s down for the grace period", s.self, server)
	}
	if last := s.failedProbe; last.server == server && last.spare == spare && time.Since(last.time) < probeLifetime {
		return nil
	}
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err := probeEndpoint.Call(probeContext, s.options.Client, server, new(struct{})); err == nil {
		return errcode.New(errcode.Precondition, "%s answers %s, and its disk works", server, s.self)
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	s.failedProbe = probe{server, spare, time.Now()}
	return nil
}

// collectSignatures sends request to the other slots of this spare's group, and returns the answers of enough primaries.
func collectSignatures(ctx context.Context, options *Options, config *topology.Config, request *signRequest) ([]identity.Signature, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+2*roundTimeout)
	defer cancel()
	servers := slices.Delete(config.ListGroupServers(options.Credentials.GetSelf().Server.Group), int(request.Slot), int(request.Slot)+1)
	var signatures []identity.Signature
	var refusal error
	refusalCount := 0
	signEndpoint.CallServers(ctx, options.Client, servers, request, func(server topology.ServerID, signature *identity.Signature, err error) bool {
		if err == nil && request.Claim != nil {
			var signer topology.ServerID
			if signer, err = request.Claim.VerifySigner(config, *signature); err == nil && signer != server {
				err = errcode.New(errcode.Permission, "%s sent the signature of %s", server, signer)
			}
		}
		if err == nil {
			signatures = append(signatures, *signature)
		} else if refusalCount++; refusal == nil || errcode.GetCode(err) != errcode.Invalid {
			refusal = err
		}
		return len(signatures) < config.CountTakeoverSigners() && len(servers)-refusalCount >= config.CountTakeoverSigners()
	})
	if len(signatures) < config.CountTakeoverSigners() {
		return nil, errcode.New(errcode.Unavailable, "the takeover of slot %d needs the signatures of %d servers that are not spares: %v",
			request.Slot, config.CountTakeoverSigners(), refusal)
	}
	return signatures, nil
}
