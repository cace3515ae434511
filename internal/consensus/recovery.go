package consensus

import (
	"cmp"
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/pending"
	"github.com/tinmoor/coset/internal/consensus/recoveryplan"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

// maxSurveyedEntryCount bounds the search for the last command in the log.
const maxSurveyedEntryCount = 64

func (h *Host) handleSurvey(_ context.Context, peer *identity.Peer, _ *struct{}) (*recoveryplan.Survey, error) {
	if err := peer.RequireAdministrator(); err != nil {
		return nil, err
	}
	if n := h.current.Load(); n != nil {
		return n.surveyState()
	}
	return new(recoveryplan.Survey), h.checkNotSuspended()
}

func (n *node) surveyState() (*recoveryplan.Survey, error) {
	response := new(recoveryplan.Survey)
	return response, n.withLock(func() error {
		response.MemberState, response.KnownIndex = n.describeStateLocked(), n.knownMembership.Index
		response.CatalogID, response.HistoryID = n.getCatalogIDLocked(), n.log.Applied.HistoryID
		// A stored or fenced recovery closes the gate, but does not make the member's disk old.
		response.IsOpen = response.IsOpen || n.isReplacedLocked() && n.gate.HasOpened() && !n.isRolledBackLocked() && !n.digests.isOutvoted
		if n.isLeader || time.Since(n.leaderContactTime) < 4*n.getElectionTimeout() {
			response.Leader = n.leader
		}
		lastIndex := n.log.Last.Index
		for index := lastIndex; index > n.log.Truncated.Index && lastIndex-index < maxSurveyedEntryCount; index-- {
			entries, err := n.log.Entries(index, index+1, 0)
			if err != nil {
				return err
			}
			if _, command, ok := pending.DecodeProposal(entries[0]); ok && n.options.GetCommandTime != nil {
				response.LastCommandTime = n.options.GetCommandTime(command)
				break
			}
		}
		return nil
	})
}

func (h *Host) getSurvivor(peer *identity.Peer, request *recoveryplan.Request) (*node, error) {
	n, err := h.getNode()
	if err = cmp.Or(peer.RequireAdministrator(), err); err != nil {
		return nil, err
	}
	membership := request.Applied.Membership
	if request.ClusterID != n.identity.ClusterID || !membership.HasVoter(n.identity.Member) ||
		len(membership.ListMembers()) > maxMemberCount ||
		membership.Index < n.getKnownMembership().Index {
		return nil, errcode.New(errcode.Stale, "the catalog member on %s has changed since the survey; run the command again", h.options.Self)
	}
	if h.options.Lineage.GetState().Current.CatalogID != request.Applied.CatalogID {
		return nil, errcode.New(errcode.Stale, "%s has not stored the lineage of this recovery; run the command again, with this release", h.options.Self)
	}
	return n, nil
}

// handleFence is the first step of a recovery. The member stops serving and ignores the missing voters, so that they
// can commit nothing with it. The response has the final end of its log.
func (h *Host) handleFence(ctx context.Context, peer *identity.Peer, request *recoveryplan.Request) (*recoveryplan.Survey, error) {
	n, err := h.getSurvivor(peer, request)
	if err != nil {
		return nil, err
	}
	position := request.Applied.Position
	err = n.withLock(func() error {
		n.learnMembershipLocked(request.Applied.Membership)
		n.gate.RequirePosition(position)
		n.adoptTermLocked(position.Term)
		return nil
	})
	if err == nil {
		err = n.waitUntil(ctx, func() (bool, error) { return n.log.HardState.Term >= position.Term, nil })
	}
	if err != nil {
		return nil, err
	}
	return n.surveyState()
}

// handleRebuild is the second step, on the survivor with the most up-to-date log. It applies that whole log and adopts
// the new membership. Only it can then win an election, and the others get its state as a snapshot.
func (h *Host) handleRebuild(_ context.Context, peer *identity.Peer, request *recoveryplan.Request) (*struct{}, error) {
	h.lifecycleLock.Lock()
	defer h.lifecycleLock.Unlock()
	n, err := h.getSurvivor(peer, request)
	if err = cmp.Or(err, h.terminalError); err != nil {
		return nil, err
	}
	if err = n.close(errClosed); err == nil {
		n, err = h.openNode(func(n *node) error { return n.rebuildState(request.Applied, peer.Name) })
	}
	if err == nil {
		n.gate.RequirePosition(request.Applied.Position)
		err = h.startNodeLocked(n)
	}
	if isResourceExhausted(err) {
		h.suspendLocked(err)
	} else if err != nil {
		err = h.failLocked(err)
	}
	return &struct{}{}, err
}

// rebuildState runs before Raft starts. It writes one batch, so a crash leaves the old state or the new one.
func (n *node) rebuildState(target storage.Applied, caller string) error {
	if err := n.loadState(); err != nil {
		return err
	}
	batch := n.database.NewIndexedBatch()
	var applyErr error
	err := n.log.ScanEntries(n.log.Applied.Position.Index+1, n.log.Last.Index+1, func(entry *raftpb.Entry) bool {
		if _, command, ok := pending.DecodeProposal(entry); ok {
			_, applyErr = n.options.StateMachine.Apply(batch, entry.GetIndex(), command)
		}
		return applyErr == nil
	})
	if err = cmp.Or(err, applyErr); err == nil && n.options.NewRecoveryCommand != nil {
		_, err = n.options.StateMachine.Apply(batch, target.Position.Index, n.options.NewRecoveryCommand(caller, target.HistoryID == 0))
	}
	if err != nil {
		return err
	}
	target.HistoryID = cmp.Or(target.HistoryID, n.log.Applied.HistoryID)
	position := target.Position
	state := storage.State{
		Applied: target, Identity: n.identity, Truncated: position,
		HardState: storage.HardState{Term: max(position.Term, n.log.HardState.Term), Vote: uint64(n.identity.Member), Commit: position.Index},
	}
	n.logger.Warn("catalog recovered from this member's log", "last_index", n.log.Last.Index, "voters", target.Membership.Voters)
	return storage.CommitWithoutLog(batch, state)
}
