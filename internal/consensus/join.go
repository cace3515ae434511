package consensus

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// joinRequest invites a server to become a learner.
type joinRequest struct {
	ClusterID  uint64
	Membership quorum.Membership
}

type joinResponse struct {
	// Member is chosen at random by the server, so no ID is ever used with two histories.
	Member quorum.MemberID
}

// handleJoin starts an empty member. An invitation alone never makes a server discard usable state.
func (h *Host) handleJoin(ctx context.Context, peer *identity.Peer, request *joinRequest) (*joinResponse, error) {
	if err := peer.RequireServer(); err != nil {
		return nil, err
	}
	members := request.Membership.ListMembers()
	if len(members) > maxMemberCount || !slices.Contains(quorum.ListServers(request.Membership.Voters), peer.Server) {
		return nil, errcode.New(errcode.Invalid, "%s is not a voter of the catalog membership that it sent", peer.Server)
	}
	// A member signs the membership that its leader gives it, so no other server may lead it.
	if err := h.options.Lineage.ConfirmVoter(ctx, h.options.Client, peer.Server); err != nil {
		return nil, err
	}
	if state := h.options.Lineage.GetState(); state.HasConflict() ||
		topology.CountRecoveries(request.Membership.Index) < topology.CountRecoveries(state.Current.GetIndex()) {
		return nil, errcode.New(errcode.Stale, "a recovery or restore has replaced the catalog of %s", peer.Server)
	}
	// A removed member that has kept its state needs one probe to give it up.
	timeout := electionTickCount * h.options.TickInterval
	for deadline := time.Now().Add(4 * timeout); ; {
		hadMember := h.current.Load() != nil
		response, err := h.startEmptyMember(peer, request)
		if err == nil || !hadMember || time.Now().After(deadline) || wait.Sleep(ctx, timeout/4) != nil {
			return response, err
		}
	}
}

func (h *Host) startEmptyMember(peer *identity.Peer, request *joinRequest) (*joinResponse, error) {
	// A disk that blocks can keep the lock held, and a handler that waited for it would keep the server from stopping.
	if !h.lifecycleLock.TryLock() {
		return nil, errcode.New(errcode.Unavailable, "%s is starting or stopping a catalog member", h.options.Self)
	}
	defer h.lifecycleLock.Unlock()
	if err := cmp.Or(h.terminalError, h.checkNotSuspended()); err != nil {
		return nil, errcode.New(errcode.Unavailable, "%s cannot join the catalog: %v", h.options.Self, err)
	}
	if n := h.current.Load(); n != nil {
		cause := n.withLock(func() error { return n.yieldToInvitationLocked(peer, request) })
		if !errors.Is(cause, errRemoved) && !errors.Is(cause, errFenced) {
			return nil, cause
		}
		if err := cmp.Or(h.retireNodeLocked(n, cause), h.checkNotSuspended()); err != nil {
			return nil, err
		}
	}
	n, err := h.openNode(nil)
	if err == nil && n.hasStateLocked() {
		err = errors.Join(errors.New("the data directory holds a catalog database that the server did not start with"), n.close(errClosed))
	}
	if err != nil {
		return nil, errcode.New(errcode.Unavailable, "%s cannot join the catalog: %w", h.options.Self, err)
	}
	// The identity becomes durable with the first snapshot. Before that, a restart leaves an empty server.
	n.identity = storage.Identity{FormatVersion: storage.FormatVersion, ClusterID: request.ClusterID,
		Member: quorum.NewMemberID(h.options.Self, rand.Uint64())}
	// The wait for the leader excludes the time that the disk took to create the database.
	n.knownMembership, n.leaderContactTime = request.Membership, time.Now()
	n.gate.RequirePosition(quorum.LogPosition{Term: 1, Index: 1})
	if err := h.startNodeLocked(n); err != nil {
		return nil, err
	}
	return &joinResponse{n.identity.Member}, nil
}

// yieldToInvitationLocked returns errRemoved or errFenced if the member may be retired in favor of a new one.
func (n *node) yieldToInvitationLocked(peer *identity.Peer, request *joinRequest) error {
	isMember := slices.Contains(quorum.ListServers(n.knownMembership.ListMembers()), peer.Server)
	if !n.hasStateLocked() && n.restoredIndex == 0 || n.isRolledBackLocked() && isMember && request.ClusterID == n.identity.ClusterID {
		return errRemoved
	}
	if n.isReplacedLocked() {
		return errFenced
	}
	n.inviters = quorum.ListServers(request.Membership.Voters)
	n.wakeMonitor.notify()
	return errcode.New(errcode.Unavailable, "%s still holds the state of catalog member %s", n.options.Self, n.identity.Member)
}
