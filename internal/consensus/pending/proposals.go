// Package pending tracks what waits for Raft on one member: proposals, linearizable reads, and the unapplied entries that
// leaderless reads depend on. It does no I/O, and the member's mutex guards every value.
package pending

import (
	"encoding/binary"
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// Propose refuses commands while this many, or this many bytes, await their results.
const (
	maxProposalCount = 16384
	MaxProposalBytes = 64 << 20
)

// ProposalIDSize is the length of the prefix that links an entry to the Propose call that waits for it.
const ProposalIDSize = 8

// Proposal is one command that awaits its result.
type Proposal struct {
	size int
	Done chan struct{}
	// Result and Err are valid once Done is closed.
	Result any
	Err    error
}

// Result is what the state machine returned for the proposal with ID.
type Result struct {
	ID    uint64
	Value any
}

// Proposals tracks the proposals of the current leadership.
type Proposals struct {
	// leadershipID is drawn at each change of leadership.
	leadershipID uint64
	// nextID starts at a random value, so that entries of other members and earlier runs do not match.
	nextID    uint64
	inFlight  map[uint64]*Proposal
	byteCount int
	// Queued holds the entries that Raft has not seen yet.
	Queued []*raftpb.Entry
}

// NewProposals returns an empty table.
func NewProposals() Proposals {
	return Proposals{leadershipID: rand.Uint64(), nextID: rand.Uint64(), inFlight: map[uint64]*Proposal{}}
}

// AddProposal queues data, and stores the proposal's ID in its first ProposalIDSize bytes.
func (t *Proposals) AddProposal(data []byte, admit func(leadershipID uint64) bool) (*Proposal, error) {
	if len(t.inFlight) >= maxProposalCount || t.byteCount+len(data) > MaxProposalBytes {
		return nil, errcode.New(errcode.Overloaded, "the catalog leader has %d commands of %d bytes in progress", len(t.inFlight), t.byteCount)
	}
	if admit != nil && !admit(t.leadershipID) {
		return nil, errcode.ErrPrecondition
	}
	t.nextID++
	binary.BigEndian.PutUint64(data, t.nextID)
	t.inFlight[t.nextID] = &Proposal{size: len(data), Done: make(chan struct{})}
	t.byteCount += len(data)
	t.Queued = append(t.Queued, &raftpb.Entry{Data: data})
	return t.inFlight[t.nextID], nil
}

// CompleteProposals ends the proposals of results, and ignores those of other members.
func (t *Proposals) CompleteProposals(results []Result) {
	for _, result := range results {
		t.complete(result.ID, result.Value, nil)
	}
}

func (t *Proposals) complete(id uint64, result any, err error) {
	if proposal := t.inFlight[id]; proposal != nil {
		delete(t.inFlight, id)
		t.byteCount -= proposal.size
		proposal.Result, proposal.Err = result, err
		close(proposal.Done)
	}
}

// RefuseQueued ends the proposals that Raft has not seen.
func (t *Proposals) RefuseQueued(err error) {
	for _, entry := range t.Queued {
		id, _, _ := DecodeProposal(entry)
		t.complete(id, nil, err)
	}
	t.Queued = nil
}

// AbandonProposals ends every proposal after a change of leadership. Those that Raft has not seen get refusal.
func (t *Proposals) AbandonProposals(self topology.ServerID, refusal error) {
	t.leadershipID = rand.Uint64()
	t.RefuseQueued(refusal)
	for id := range t.inFlight {
		t.complete(id, nil, errcode.New(errcode.OutcomeUnknown,
			"%s lost the catalog leadership, so the outcome of the command is unknown", self))
	}
}

// DecodeProposal returns the proposal ID and the command of entry, if it has them.
func DecodeProposal(entry *raftpb.Entry) (id uint64, command []byte, ok bool) {
	data := entry.GetData()
	if entry.GetType() != raftpb.EntryNormal || len(data) < ProposalIDSize {
		return 0, nil, false
	}
	return binary.BigEndian.Uint64(data), data[ProposalIDSize:], true
}
