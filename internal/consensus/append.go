package consensus

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tinmoor/coset/internal/codec"
)

// runAppender makes entries, votes and snapshots durable, and only then releases the responses that depend on them.
// After the start of Raft it is the only writer of log.last and log.hardState, so it reads them without mutex.
func (n *node) runAppender() error {
	for {
		messages := n.takeQueue(&n.appendQueue, n.wakeAppender)
		if messages == nil {
			return nil
		}
		n.wakeReadyLoop.notify() // Proposals wait while the queue is not empty.
		for len(messages) > 0 {
			if messages[0].GetSnapshot() != nil {
				if err := n.installSnapshot(updateHardState(n.log.hardState, messages[0])); err != nil {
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
func updateHardState(state hardStateRecord, message *raftpb.Message) hardStateRecord {
	if message.GetTerm() == 0 {
		return state
	}
	return hardStateRecord{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
}

// appendMessages writes the entries and the hard state of messages with at most one fsync.
func (n *node) appendMessages(messages []*raftpb.Message) error {
	batch := n.database.NewBatch()
	hardState, lastIndex := n.log.hardState, n.log.last.Index
	var conflicts []entryConflicts
	for _, message := range messages {
		hardState = updateHardState(hardState, message)
		entries := message.GetEntries()
		if len(entries) == 0 {
			continue
		}
		if first := entries[0].GetIndex(); first <= lastIndex {
			if err := batch.DeleteRange(makeLogKey(first), makeLogKey(lastIndex+1), nil); err != nil {
				return err
			}
		}
		for _, entry := range entries {
			value, err := proto.Marshal(entry)
			if err != nil {
				return err
			}
			if err := batch.Set(makeLogKey(entry.GetIndex()), value, nil); err != nil {
				return err
			}
			conflicts = append(conflicts, n.findConflicts(entry))
			lastIndex = entry.GetIndex()
		}
	}
	if !batch.Empty() || hardState.Term != n.log.hardState.Term || hardState.Vote != n.log.hardState.Vote {
		if err := batch.Set(hardStateKey, codec.Marshal(hardState), nil); err != nil {
			return err
		}
		finishMeasurement := n.appendMeter.startOperation()
		err := batch.Commit(pebble.Sync)
		finishMeasurement()
		if err != nil {
			return err
		}
	}
	if err := batch.Close(); err != nil {
		return err
	}
	var outgoing []*raftpb.Message
	err := n.withLock(func() error {
		if hardState.Term != n.log.hardState.Term {
			n.broadcastChangeLocked()
		}
		n.log.hardState = hardState
		for _, message := range messages {
			n.log.recordAppend(message.GetEntries())
		}
		// Leaderless reads rely on an entry being registered before this member acknowledges it.
		n.conflicts.addEntries(conflicts...)
		n.updateGateLocked()
		outgoing = n.deliverResponsesLocked(messages)
		return nil
	})
	n.sendMessages(outgoing)
	return err
}
