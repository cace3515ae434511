package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/pending"
	"github.com/tinmoor/coset/internal/consensus/storage"
)

// runAppender makes entries, votes and snapshots durable, and only then releases the responses that depend on them.
// After the start of Raft it is the only writer of log.Last and log.HardState, so it reads them without mutex.
func (n *node) runAppender() error {
	for {
		messages := n.appendQueue.takeMessages(n.lifetime)
		if messages == nil {
			return nil
		}
		n.wakeReadyLoop.notify() // Proposals wait while the queue is not empty.
		for len(messages) > 0 {
			if messages[0].GetSnapshot() != nil {
				if err := n.installSnapshot(updateHardState(n.log.HardState, messages[0])); err != nil {
					return err
				}
			}
			count := 1 + slices.IndexFunc(messages[1:], func(message *raftpb.Message) bool { return message.GetSnapshot() != nil })
			if count == 0 {
				count = len(messages)
			}
			if err := n.appendMessages(messages[:count]); err != nil {
				return err
			}
			messages = messages[count:]
		}
	}
}

// updateHardState returns the hard state after a MsgStorageAppend, whose term is zero if the state is unchanged.
func updateHardState(state storage.HardState, message *raftpb.Message) storage.HardState {
	if message.GetTerm() == 0 {
		return state
	}
	return storage.HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
}

// appendMessages writes the entries and the hard state of messages with at most one fsync.
func (n *node) appendMessages(messages []*raftpb.Message) error {
	hardState := n.log.HardState
	var runs [][]*raftpb.Entry
	var conflicts []pending.EntryConflicts
	for _, message := range messages {
		hardState = updateHardState(hardState, message)
		if entries := message.GetEntries(); len(entries) > 0 {
			runs = append(runs, entries)
		}
		for _, entry := range message.GetEntries() {
			conflicts = append(conflicts, n.findConflicts(entry))
		}
	}
	if len(runs) > 0 || hardState.Term != n.log.HardState.Term || hardState.Vote != n.log.HardState.Vote {
		finishMeasurement := n.appendMeter.StartOperation()
		err := n.log.WriteEntries(runs, hardState)
		finishMeasurement()
		if err != nil {
			return err
		}
	}
	var outgoing []*raftpb.Message
	err := n.withLock(func() error {
		if hardState.Term != n.log.HardState.Term {
			n.broadcastChangeLocked()
		}
		n.log.HardState = hardState
		for _, message := range messages {
			n.log.RecordAppend(message.GetEntries())
		}
		// Leaderless reads rely on an entry being registered before this member acknowledges it.
		n.conflicts.AddEntries(conflicts...)
		n.updateGateLocked()
		outgoing = n.deliverResponsesLocked(messages)
		return nil
	})
	n.sendMessages(outgoing)
	return err
}
