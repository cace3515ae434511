package pending

import (
	"encoding/binary"
	"math/rand/v2"

	"go.etcd.io/raft/v3"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// maxReadBatchCount bounds the ReadIndex requests in flight. Later reads share the next request.
	maxReadBatchCount  = 2
	readRetryTickCount = 4
	// readTimeoutTickCount outlasts two elections of at most 20 ticks each.
	readTimeoutTickCount = 40
)

// ReadBatch is one ReadIndex request. It is sent only after all of its readers have arrived.
type ReadBatch struct {
	Done chan struct{}
	// Index and Err are valid once Done is closed.
	Index     uint64
	Err       error
	tickCount int
}

// Reads groups linearizable reads into ReadIndex requests.
type Reads struct {
	self topology.ServerID
	// requestIndex is RawNode.ReadIndex, and wake asks for a call of FlushBatch.
	requestIndex func(requestContext []byte)
	wake         chan struct{}
	// contextSuffix follows the ID in the context of each request.
	contextSuffix string
	// nextID starts at a random value, so that a response to an earlier run does not match.
	nextID   uint64
	next     *ReadBatch
	inFlight map[uint64]*ReadBatch
}

// NewReads returns an empty table.
func NewReads(self topology.ServerID, requestIndex func([]byte), wake chan struct{}) Reads {
	return Reads{self: self, requestIndex: requestIndex, wake: wake, nextID: rand.Uint64(), inFlight: map[uint64]*ReadBatch{}}
}

// JoinBatch returns a batch whose request has not been sent yet.
func (t *Reads) JoinBatch() *ReadBatch {
	if t.next == nil {
		t.next = &ReadBatch{Done: make(chan struct{})}
		wait.SendSignal(t.wake)
	}
	return t.next
}

// FlushBatch sends the next request, unless too many are in flight.
func (t *Reads) FlushBatch() {
	if t.next == nil || len(t.inFlight) >= maxReadBatchCount {
		return
	}
	t.nextID++
	t.inFlight[t.nextID], t.next = t.next, nil
	t.sendRequest(t.nextID)
}

func (t *Reads) sendRequest(id uint64) {
	t.requestIndex(append(binary.BigEndian.AppendUint64(nil, id), t.contextSuffix...))
}

// RepeatRequests runs after a change of the leader.
func (t *Reads) RepeatRequests() {
	for id := range t.inFlight {
		t.sendRequest(id)
	}
}

// AdvanceTick repeats or ends old requests. Raft drops one silently if there is no leader or a message is lost.
func (t *Reads) AdvanceTick() {
	for id, batch := range t.inFlight {
		batch.tickCount++
		if batch.tickCount >= readTimeoutTickCount {
			t.finishBatch(id, 0, errcode.New(errcode.Unavailable, "%s cannot reach a quorum of catalog voters", t.self))
		} else if batch.tickCount%readRetryTickCount == 0 {
			t.sendRequest(id)
		}
	}
}

// CompleteBatches ends the batches that Raft has confirmed.
func (t *Reads) CompleteBatches(states []raft.ReadState) {
	for _, state := range states {
		if hasSuffix(state.RequestCtx, t.contextSuffix) {
			t.finishBatch(binary.BigEndian.Uint64(state.RequestCtx), state.Index, nil)
		}
	}
}

func (t *Reads) finishBatch(id, index uint64, err error) {
	batch := t.inFlight[id]
	if batch == nil {
		return
	}
	delete(t.inFlight, id)
	batch.Index, batch.Err = index, err
	close(batch.Done)
	if t.next != nil {
		wait.SendSignal(t.wake)
	}
}
