package pending

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/topology"
)

// Raft confirms each ReadIndex request with a heartbeat to every follower. The leader holds the request of a background read
// until its next tick, whose heartbeat then confirms all of them. Raft tolerates any delay, so the read is still linearizable.
const (
	// readIDSize is the size of the ID at the start of a request's context.
	readIDSize = 8
	// backgroundSuffix marks the request of a background read. A leader of release 0.5.0 confirms it at once.
	backgroundSuffix = "b"
	// maxHeldReadCount is far above what correct members send in one tick.
	maxHeldReadCount = 1024
)

// BackgroundReads is the Reads of the callers that can wait for a tick. On a leader, it also holds the requests of other members.
type BackgroundReads struct {
	Reads
	held []*raftpb.Message
}

// NewBackgroundReads takes the arguments of NewReads.
func NewBackgroundReads(self topology.ServerID, requestIndex func([]byte), wake chan struct{}) BackgroundReads {
	reads := NewReads(self, requestIndex, wake)
	reads.contextSuffix = backgroundSuffix
	return BackgroundReads{Reads: reads}
}

// HoldRequest reports whether it has taken message, which it does if that is the request of a background read.
func (t *BackgroundReads) HoldRequest(message *raftpb.Message) bool {
	entries := message.GetEntries()
	isBackground := message.GetType() == raftpb.MsgReadIndex && len(entries) == 1 && hasSuffix(entries[0].GetData(), backgroundSuffix)
	if !isBackground || len(t.held) == maxHeldReadCount {
		return false
	}
	t.held = append(t.held, message)
	return true
}

// TakeHeldRequests removes and returns the messages of HoldRequest.
func (t *BackgroundReads) TakeHeldRequests() []*raftpb.Message {
	held := t.held
	t.held = nil
	return held
}

// hasSuffix reports whether requestContext consists of an ID and suffix.
func hasSuffix(requestContext []byte, suffix string) bool {
	return len(requestContext) >= readIDSize && string(requestContext[readIDSize:]) == suffix
}
