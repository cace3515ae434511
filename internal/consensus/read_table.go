package consensus

import (
	"encoding/binary"
	"math/rand/v2"

	"go.etcd.io/raft/v3"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// maxReadBatchCount bounds the ReadIndex requests in flight. Later reads share the next request.
	maxReadBatchCount  = 2
	readRetryTickCount = 4
	// readTimeoutTickCount outlasts two elections.
	readTimeoutTickCount = 4 * electionTickCount
)

// readBatch is one ReadIndex request. It is sent only after all of its readers have arrived.
type readBatch struct {
	done      chan struct{}
	index     uint64
	err       error
	tickCount int
}

// readTable groups linearizable reads into ReadIndex requests.
type readTable struct {
	self topology.ServerID
	// requestIndex is RawNode.ReadIndex, and wake asks for a call of flushBatch.
	requestIndex func(requestContext []byte)
	wake         signal
	// nextID starts at a random value, so that a response to an earlier run does not match.
	nextID   uint64
	next     *readBatch
	inFlight map[uint64]*readBatch
}

func newReadTable(self topology.ServerID, requestIndex func([]byte), wake signal) readTable {
	return readTable{self: self, requestIndex: requestIndex, wake: wake, nextID: rand.Uint64(), inFlight: map[uint64]*readBatch{}}
}

// joinBatch returns a batch whose request has not been sent yet.
func (t *readTable) joinBatch() *readBatch {
	if t.next == nil {
		t.next = &readBatch{done: make(chan struct{})}
		t.wake.notify()
	}
	return t.next
}

func (t *readTable) flushBatch() {
	if t.next == nil || len(t.inFlight) >= maxReadBatchCount {
		return
	}
	t.nextID++
	t.inFlight[t.nextID], t.next = t.next, nil
	t.sendRequest(t.nextID)
}

func (t *readTable) sendRequest(id uint64) { t.requestIndex(binary.BigEndian.AppendUint64(nil, id)) }

// repeatRequests runs after a change of the leader.
func (t *readTable) repeatRequests() {
	for id := range t.inFlight {
		t.sendRequest(id)
	}
}

// advanceTick repeats or ends old requests. Raft drops one silently if there is no leader or a message is lost.
func (t *readTable) advanceTick() {
	for id, batch := range t.inFlight {
		batch.tickCount++
		if batch.tickCount >= readTimeoutTickCount {
			t.finishBatch(id, 0, errcode.New(errcode.Unavailable, "%s cannot reach a quorum of catalog voters", t.self))
		} else if batch.tickCount%readRetryTickCount == 0 {
			t.sendRequest(id)
		}
	}
}

func (t *readTable) completeBatches(states []raft.ReadState) {
	for _, state := range states {
		if len(state.RequestCtx) == 8 {
			t.finishBatch(binary.BigEndian.Uint64(state.RequestCtx), state.Index, nil)
		}
	}
}

func (t *readTable) finishBatch(id, index uint64, err error) {
	batch := t.inFlight[id]
	if batch == nil {
		return
	}
	delete(t.inFlight, id)
	batch.index, batch.err = index, err
	close(batch.done)
	if t.next != nil {
		t.wake.notify()
	}
}
