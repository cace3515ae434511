package consensus

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

var errFenced = errors.New("the catalog has been recovered without this member")

// signResponse is a member's signature of the membership that it has applied.
type signResponse struct {
	Lineage   topology.Lineage
	Signature identity.Signature
}

func (n *node) getAppliedLineageLocked() *topology.Lineage {
	applied := &n.log.Applied
	return topology.NewLineage(n.getCatalogIDLocked(), applied.Membership.Index, quorum.ListServers(applied.Membership.Voters))
}

func (n *node) getCatalogIDLocked() uint64 {
	return cmp.Or(n.log.Applied.CatalogID, n.identity.ClusterID)
}

// isReplacedLocked reports whether the member's state belongs to another catalog than the cluster's.
func (n *node) isReplacedLocked() bool {
	state := n.options.Lineage.GetState()
	return topology.CountRecoveries(n.knownMembership.Index) > topology.CountRecoveries(n.log.Applied.Membership.Index) ||
		state.HasConflict() || state.Current.CatalogID != n.getCatalogIDLocked() || n.isSupersededByLocked(state.Current)
}

// isSupersededByLocked reports whether other is of a catalog that replaces or conflicts with the member's. A recovery by
// release 0.2.0 kept the catalog ID.
func (n *node) isSupersededByLocked(other *topology.Lineage) bool {
	otherCount, ownCount := topology.CountRecoveries(other.Index), topology.CountRecoveries(n.log.Applied.Membership.Index)
	return otherCount > ownCount || otherCount == ownCount && other.CatalogID != n.getCatalogIDLocked()
}

// IsSupersededBy reports whether claimed, which may be nil, is of a catalog that replaces or conflicts with that of this server's
// member. The claim is not verified, so it may decide only what its own sender gets.
func (h *Host) IsSupersededBy(claimed *topology.Lineage) (isSuperseded bool) {
	if n := h.current.Load(); n != nil && claimed != nil {
		_ = n.withLock(func() error { // A member that has stopped serves nothing.
			isSuperseded = n.isSupersededByLocked(claimed)
			return nil
		})
	}
	return isSuperseded
}

// isAwaitingRecoveryLocked reports whether the member knows the membership of the current catalog, but lacks its state.
func (n *node) isAwaitingRecoveryLocked() bool {
	count := topology.CountRecoveries(n.knownMembership.Index)
	return (count > topology.CountRecoveries(n.log.Applied.Membership.Index) || !n.hasStateLocked()) &&
		count >= topology.CountRecoveries(n.options.Lineage.GetState().Current.GetIndex())
}

// checkNotFencedLocked returns errFenced once another catalog has changed its voters without this server. Until then the
// recovery may have to be repeated with this member's state.
func (n *node) checkNotFencedLocked() error {
	state := n.options.Lineage.GetState()
	if current := state.Current; n.hasStateLocked() && n.isSupersededByLocked(current) && !state.HasConflict() &&
		!current.IsRecovery() && !current.HasVoter(n.options.Self) {
		return errFenced
	}
	return nil
}

// runLineageMonitor signs the changes of the voters, and finds out whether this catalog has been replaced.
func (n *node) runLineageMonitor() error {
	for wasReplaced := false; wait.SleepUntilSignal(n.ctx, n.getElectionTimeout()/2, n.wakeLineageMonitor) == nil; {
		var isReplaced bool
		var servers []topology.ServerID
		if err := n.withLock(func() error {
			isReplaced, servers = n.hasStateLocked() && n.isReplacedLocked(), quorum.ListServers(n.knownMembership.Voters)
			return n.checkNotFencedLocked()
		}); err != nil {
			return err
		}
		if state := n.options.Lineage.GetState(); isReplaced && !wasReplaced {
			n.logger.Warn("a recovery or restore has replaced this member's catalog", "lineage", state.Current, "has_conflict", state.HasConflict())
		}
		wasReplaced = isReplaced
		// The servers that follow another catalog do not report to this one.
		if n.options.ListDownServers != nil {
			servers = append(servers, n.options.ListDownServers()...)
		}
		if server := servers[rand.IntN(len(servers))]; server != n.options.Self {
			go n.options.Lineage.AskServers(n.ctx, n.options.Client, []topology.ServerID{server}, 1)
		}
		_ = n.extendLineage(n.ctx) // The next round tries again.
	}
	return nil
}

// extendLineage returns nil once the lineage names the voters of the applied membership.
func (n *node) extendLineage(ctx context.Context) error {
	applied, err := n.getStableLineage()
	if err != nil {
		return err
	}
	current := n.options.Lineage.GetState().Current
	if current.Index >= applied.Index || slices.Equal(current.Voters, applied.Voters) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*n.getElectionTimeout())
	defer cancel()
	signatures := map[topology.ServerID]identity.Signature{}
	// Each signer beyond two may shorten the chain, but a silent one must not delay it.
	signEndpoint.CallServers(ctx, n.options.Client, applied.Voters, &applied.Index, func(server topology.ServerID, response *signResponse, err error) bool {
		if err == nil && response.Lineage.IsEqual(applied) {
			if signatures[server] = response.Signature; len(signatures) == 2 {
				time.AfterFunc(n.options.TickInterval, cancel)
			}
		}
		return true
	})
	return n.options.Lineage.ExtendChain(applied, signatures)
}

func (n *node) getStableLineage() (applied *topology.Lineage, err error) {
	err = n.withLock(func() error {
		if !n.hasStateLocked() || n.log.Applied.Membership.IsJoint() || n.isReplacedLocked() {
			return errcode.New(errcode.Unavailable, "%s has no stable membership of the cluster's catalog", n.options.Self)
		}
		applied = n.getAppliedLineageLocked()
		return nil
	})
	return applied, err
}

// handleSign first waits for the membership at index. It refuses on a former voter, whose member may still accept the
// Raft messages of other former voters.
func (h *Host) handleSign(ctx context.Context, peer *identity.Peer, index *uint64) (*signResponse, error) {
	n, err := h.getNode()
	if err = cmp.Or(peer.RequireServer(), err); err != nil {
		return nil, err
	}
	if !h.options.Lineage.GetState().Current.HasVoter(h.options.Self) {
		return nil, errcode.New(errcode.Unavailable, "%s is not a voter of the catalog's lineage", h.options.Self)
	}
	if err := n.waitUntil(ctx, func() (bool, error) { return n.log.Applied.Membership.Index >= *index, nil }); err != nil {
		return nil, err
	}
	applied, err := n.getStableLineage()
	if err != nil {
		return nil, err
	}
	return &signResponse{Lineage: *applied, Signature: h.options.Lineage.SignLineage(applied)}, nil
}

// CheckConfig returns an error if a process that starts from config could not find this catalog.
func (h *Host) CheckConfig(config *topology.Config) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	applied, err := n.getStableLineage()
	if err != nil {
		return err
	}
	return CheckAnchor(h.options.Lineage.GetState(), applied, config)
}

// CheckAnchor returns an error if the chains of state do not lead from the anchor of config to the catalog of applied.
func CheckAnchor(state *lineage.State, applied *topology.Lineage, config *topology.Config) error {
	next := state.ApplyConfig(config).Current
	if next != nil && next.CatalogID == applied.CatalogID && next.Index <= applied.Index && !next.ConflictsWith(applied) &&
		quorum.CountSurvivableLosses(next.Voters, applied.HasVoter) >= 0 {
		return nil
	}
	return errcode.New(errcode.Invalid, "configuration %d cannot verify the catalog's current voters; "+
		"run 'coset admin fetch-lineage FILE' and 'coset cluster set-lineage FILE', and apply the result", config.Serial)
}
