package consensus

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
	// leadershipID is drawn at each change of leadership.
	leadershipID uint64
	// nextID starts at a random value, so that entries of other members and earlier runs do not match.
	nextID    uint64
	inFlight  map[uint64]*proposal
	byteCount int
	// queued holds the entries that Raft has not seen yet.
	queued []*raftpb.Entry
}

func newProposalTable() proposalTable {
	return proposalTable{leadershipID: rand.Uint64(), nextID: rand.Uint64(), inFlight: map[uint64]*proposal{}}
}

// addProposal queues data, and stores the proposal's ID in its first proposalIDSize bytes.
func (t *proposalTable) addProposal(data []byte, admit func(leadershipID uint64) bool) (*proposal, error) {
	if len(t.inFlight) >= maxProposalCount || t.byteCount+len(data) > maxProposalBytes {
		return nil, errcode.New(errcode.Overloaded, "the catalog leader has %d commands of %d bytes in progress", len(t.inFlight), t.byteCount)
	}
	if admit != nil && !admit(t.leadershipID) {
		return nil, errcode.ErrPrecondition
	}
	t.nextID++
	binary.BigEndian.PutUint64(data, t.nextID)
	t.inFlight[t.nextID] = &proposal{size: len(data), done: make(chan struct{})}
	t.byteCount += len(data)
	t.queued = append(t.queued, &raftpb.Entry{Data: data})
	return t.inFlight[t.nextID], nil
}

func (t *proposalTable) completeProposals(results []proposalResult) {
	for _, result := range results {
		t.complete(result.id, result.value, nil)
	}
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

// abandonProposals ends every proposal after a change of leadership. Those that Raft has not seen get refusal.
func (t *proposalTable) abandonProposals(self topology.ServerID, refusal error) {
	t.leadershipID = rand.Uint64()
	t.refuseQueued(refusal)
	for id := range t.inFlight {
		t.complete(id, nil, errcode.New(errcode.OutcomeUnknown,
			"%s lost the catalog leadership, so the outcome of the command is unknown", self))
	}
}

func decodeProposal(entry *raftpb.Entry) (id uint64, command []byte, ok bool) {
	data := entry.GetData()
	if entry.GetType() != raftpb.EntryNormal || len(data) < proposalIDSize {
		return 0, nil, false
	}
	return binary.BigEndian.Uint64(data), data[proposalIDSize:], true
}
