package consensus

import (
	"context"

	"github.com/tinmoor/coset/internal/consensus/pending"
	"github.com/tinmoor/coset/internal/consensus/raftadapter"
	"github.com/tinmoor/coset/internal/errcode"
)

// Propose replicates command and returns the result of applying it. Only the leader accepts proposals.
// After errcode.ErrOutcomeUnknown the command may still take effect; after any other error it never does.
func (h *Host) Propose(ctx context.Context, command []byte) (any, error) {
	return h.ProposeIf(ctx, command, nil)
}

// ProposeIf is Propose that fails with errcode.ErrPrecondition unless admit is nil or returns true. Commands enter the log in the
// order of the calls of admit, and only during the leadership with the random ID leadershipID. admit must not block.
func (h *Host) ProposeIf(ctx context.Context, command []byte, admit func(leadershipID uint64) bool) (any, error) {
	if len(command) > MaxCommandSize {
		return nil, errcode.New(errcode.Invalid, "catalog command of %d bytes exceeds the limit of %d", len(command), MaxCommandSize)
	}
	n, err := h.getNode()
	if err != nil {
		return nil, err
	}
	data := append(make([]byte, pending.ProposalIDSize, pending.ProposalIDSize+len(command)), command...)
	var proposal *pending.Proposal
	err = n.withLock(func() (err error) {
		if err = n.checkLeaderLocked(); err == nil {
			proposal, err = n.proposals.AddProposal(data, admit)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	n.wakeReadyLoop.notify()
	if err := n.waitForChannel(ctx, proposal.Done); err != nil {
		return nil, errcode.New(errcode.OutcomeUnknown, "the outcome of the catalog command is unknown: %w", err)
	}
	return proposal.Result, proposal.Err
}

func (n *node) newNotLeaderError() error {
	return errcode.New(errcode.NotLeader, "%s is not the catalog leader", n.options.Self)
}

// flushProposalsLocked hands the queued entries to Raft as one batch, which takes one message per follower. While
// earlier entries still wait for the appender, the batch keeps growing instead.
func (n *node) flushProposalsLocked() {
	if len(n.proposals.Queued) == 0 || len(n.appendQueue.messages) > 0 {
		return
	}
	if raftadapter.ProposeBatch(n.raw, uint64(n.identity.Member), n.proposals.Queued) != nil {
		n.proposals.RefuseQueued(n.newNotLeaderError())
	}
	n.proposals.Queued = nil
}
