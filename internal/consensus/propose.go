package consensus

import (
	"context"
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/errcode"
)

// Propose refuses commands while this many, or this many bytes, await their results.
const (
	maxProposalCount = 16384
	maxProposalBytes = 64 << 20
)

// proposalIDSize is the length of the prefix that links an entry to the Propose call that waits for it.
const proposalIDSize = 8

type proposal struct {
	size   int
	done   chan struct{}
	result any
	err    error
}

type proposalResult struct {
	id    uint64
	value any
}

// proposalTable tracks the proposals of the current leadership.
type proposalTable struct {
	// nextID starts at a random value, so that entries of other members and earlier runs do not match.
	nextID    uint64
	inFlight  map[uint64]*proposal
	byteCount int
	// queued holds the entries that Raft has not seen yet.
	queued []*raftpb.Entry
}

func (t *proposalTable) complete(id uint64, result any, err error) {
	if pending := t.inFlight[id]; pending != nil {
		delete(t.inFlight, id)
		t.byteCount -= pending.size
		pending.result, pending.err = result, err
		close(pending.done)
	}
}

func (t *proposalTable) refuseQueued(err error) {
	for _, entry := range t.queued {
		id, _, _ := decodeProposal(entry)
		t.complete(id, nil, err)
	}
	t.queued = nil
}

func decodeProposal(entry *raftpb.Entry) (id uint64, command []byte, ok bool) {
	data := entry.GetData()
	if entry.GetType() != raftpb.EntryNormal || len(data) < proposalIDSize {
		return 0, nil, false
	}
	return binary.BigEndian.Uint64(data), data[proposalIDSize:], true
}

// Propose replicates command and returns the result of applying it. Only the leader accepts proposals.
// After errcode.ErrOutcomeUnknown the command may still take effect; after any other error it never does.
func (h *Host) Propose(ctx context.Context, command []byte) (any, error) {
	if len(command) > MaxCommandSize {
		return nil, errcode.New(errcode.Invalid, "catalog command of %d bytes exceeds the limit of %d", len(command), MaxCommandSize)
	}
	n, err := h.getNode()
	if err != nil {
		return nil, err
	}
	data := append(make([]byte, proposalIDSize, proposalIDSize+len(command)), command...)
	pending := &proposal{size: len(data), done: make(chan struct{})}
	err = n.withLock(func() error {
		table := &n.proposals
		if !n.isLeader {
			return n.newNotLeaderError()
		}
		if len(table.inFlight) >= maxProposalCount || table.byteCount+len(data) > maxProposalBytes {
			return errcode.New(errcode.Overloaded, "the catalog leader has %d commands of %d bytes in progress", len(table.inFlight),
				table.byteCount)
		}
		table.nextID++
		binary.BigEndian.PutUint64(data, table.nextID)
		table.inFlight[table.nextID] = pending
		table.byteCount += len(data)
		table.queued = append(table.queued, &raftpb.Entry{Data: data})
		return nil
	})
	if err != nil {
		return nil, err
	}
	n.wakeReadyLoop.notify()
	if err := n.waitForChannel(ctx, pending.done); err != nil {
		return nil, errcode.New(errcode.OutcomeUnknown, "the outcome of the catalog command is unknown: %w", err)
	}
	return pending.result, pending.err
}

func (n *node) newNotLeaderError() error {
	return errcode.New(errcode.NotLeader, "%s is not the catalog leader", n.options.Self)
}

// flushProposalsLocked hands the queued entries to Raft as one batch, which takes one message per follower. While
// earlier entries still wait for the appender, the batch keeps growing instead.
func (n *node) flushProposalsLocked() {
	if len(n.proposals.queued) == 0 || len(n.appendQueue) > 0 {
		return
	}
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(n.identity.Member)), Entries: n.proposals.queued}
	if n.raw.Step(message) != nil {
		n.proposals.refuseQueued(n.newNotLeaderError())
	}
	n.proposals.queued = nil
}

func (n *node) completeProposalsLocked(results []proposalResult) {
	for _, result := range results {
		n.proposals.complete(result.id, result.value, nil)
	}
}

// abandonProposalsLocked ends every proposal after a change of leadership.
func (n *node) abandonProposalsLocked() {
	n.proposals.refuseQueued(n.newNotLeaderError())
	for id := range n.proposals.inFlight {
		n.proposals.complete(id, nil, errcode.New(errcode.OutcomeUnknown,
			"%s lost the catalog leadership, so the outcome of the command is unknown", n.options.Self))
	}
}
