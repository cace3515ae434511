package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tinmoor/coset/internal/consensus/pending"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
)

var errSuperseded = errors.New("a snapshot has superseded the entries")

// runApplier applies committed entries. Its writes need no fsync: they follow the entries in the same write-ahead
// log, and after a crash the entries are applied again.
func (n *node) runApplier() error {
	for {
		messages := n.applyQueue.takeMessages(n.lifetime)
		if messages == nil {
			return nil
		}
		if err := n.applyMessages(messages); err != nil {
			return err
		}
	}
}

func (n *node) applyMessages(messages []*raftpb.Message) error {
	n.applyLock.Lock()
	defer n.applyLock.Unlock()
	var applied storage.Applied
	var restoredIndex uint64
	if err := n.withLock(func() error {
		applied, restoredIndex = n.log.Applied, n.restoredIndex
		return nil
	}); err != nil {
		return err
	}
	var entries []*raftpb.Entry
	for _, message := range messages {
		if message.GetEntries()[0].GetIndex() > restoredIndex {
			entries = append(entries, message.GetEntries()...)
		}
	}
	applied, results, err := n.applyThroughCheckpoints(applied, entries)
	if err != nil && !errors.Is(err, errSuperseded) {
		return err
	}
	var truncation quorum.LogPosition
	err = n.withLock(func() error {
		if !slices.Equal(applied.Membership.Voters, n.log.Applied.Membership.Voters) || n.log.Applied.Membership.IsJoint() {
			n.wakeLineageMonitor.notify()
		}
		n.log.Applied = applied
		n.conflicts.RemoveThrough(applied.Position.Index)
		n.proposals.CompleteProposals(results)
		n.deliverResponsesLocked(messages)
		n.broadcastChangeLocked()
		truncation = n.planTruncationLocked()
		return nil
	})
	if err != nil || truncation.Index == 0 {
		return err
	}
	return storage.DeleteEntries(n.database.DB, truncation)
}

// applyThroughCheckpoints applies entries, and ends a batch at each checkpoint, backup marker and change of the membership in order
// to read the state there.
func (n *node) applyThroughCheckpoints(applied storage.Applied, entries []*raftpb.Entry) (_ storage.Applied, results []pending.Result,
	err error) {
	endsBatch := func(entry *raftpb.Entry) bool {
		return isCheckpoint(entry) || n.digests.backups.isAwaited(entry) || entry.GetType() == raftpb.EntryConfChangeV2
	}
	for len(entries) > 0 && err == nil {
		count := cmp.Or(slices.IndexFunc(entries, endsBatch)+1, len(entries))
		var batchResults []pending.Result
		if applied, batchResults, err = n.applyEntries(applied, entries[:count]); err == nil && isCheckpoint(entries[count-1]) {
			err = n.startHashing(applied.Position.Index)
		}
		if err == nil {
			n.digests.backups.takeSnapshots(entries[count-1], n.database.DB)
			err = n.pinLearnerSnapshots(entries[count-1], applied.Membership)
		}
		entries, results = entries[count:], append(results, batchResults...)
	}
	return applied, results, err
}

// pinLearnerSnapshots runs after entry has been applied. It pins the state for a learner that entry adds, and releases the
// snapshots of former learners.
func (n *node) pinLearnerSnapshots(entry *raftpb.Entry, membership quorum.Membership) error {
	if entry.GetType() != raftpb.EntryConfChangeV2 {
		return nil
	}
	change, err := decodeMembershipChange(entry)
	if err != nil {
		return err
	}
	var added, others []quorum.MemberID
	for _, learner := range membership.Learners {
		if slices.ContainsFunc(change.GetChanges(), func(single *raftpb.ConfChangeSingle) bool { return single.GetNodeId() == uint64(learner) }) {
			added = append(added, learner)
		} else {
			others = append(others, learner)
		}
	}
	n.learnerSnapshots.RetainSnapshots(others)
	for _, learner := range added {
		n.learnerSnapshots.AddSnapshot(learner, storage.NewPinnedSnapshot(n.database.DB, entry.GetIndex()))
	}
	return nil
}

// applyEntries applies entries in one batch. After an error it returns previous.
func (n *node) applyEntries(previous storage.Applied, entries []*raftpb.Entry) (storage.Applied, []pending.Result, error) {
	defer n.applyMeter.StartOperation()()
	batch := n.database.NewIndexedBatch()
	applied := previous
	var results []pending.Result
	for _, entry := range entries {
		if entry.GetIndex() != applied.Position.Index+1 {
			panic(fmt.Sprintf("consensus: entry %d follows applied index %d", entry.GetIndex(), applied.Position.Index))
		}
		applied.Position = storage.GetEntryPosition(entry)
		if id, command, ok := pending.DecodeProposal(entry); ok {
			value, err := n.options.StateMachine.Apply(batch, entry.GetIndex(), command)
			if err != nil {
				return previous, nil, n.classifyApplyError(entry.GetIndex(), fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err))
			}
			results = append(results, pending.Result{ID: id, Value: value})
		} else if entry.GetType() == raftpb.EntryConfChangeV2 {
			if err := n.applyMembershipChange(entry, &applied); err != nil {
				return previous, nil, err
			}
		}
	}
	if err := storage.CommitApplied(batch, applied, len(entries)); err != nil {
		return previous, nil, err
	}
	n.options.StateMachine.Publish()
	return applied, results, nil
}

func decodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChangeV2, error) {
	change := new(raftpb.ConfChangeV2)
	if err := proto.Unmarshal(entry.GetData(), change); err != nil {
		return nil, fmt.Errorf("decode membership change at index %d: %w", entry.GetIndex(), err)
	}
	return change, nil
}

func (n *node) applyMembershipChange(entry *raftpb.Entry, applied *storage.Applied) error {
	change, err := decodeMembershipChange(entry)
	if err != nil {
		return err
	}
	return n.withLock(func() error {
		if entry.GetIndex() <= n.restoredIndex {
			return errSuperseded
		}
		applied.Membership = storage.MakeMembership(entry.GetIndex(), n.raw.ApplyConfChange(change))
		n.learnMembershipLocked(applied.Membership)
		return nil
	})
}

// planTruncationLocked advances the start of the log, and returns it. It returns the zero position if nothing is to be deleted.
func (n *node) planTruncationLocked() quorum.LogPosition {
	appliedIndex := n.log.Applied.Position.Index
	if n.restoredIndex > appliedIndex {
		return quorum.LogPosition{}
	}
	n.retention.PinnedIndexes = n.learnerSnapshots.ListIndexes()
	index := n.retention.PlanTruncation(n.log.Truncated.Index, appliedIndex, n.getProgressLocked)
	if index == 0 {
		return quorum.LogPosition{}
	}
	term, err := n.log.Term(index)
	if err != nil {
		panic(fmt.Sprintf("consensus: term of applied entry %d: %v", index, err))
	}
	n.log.Truncated = quorum.LogPosition{Term: term, Index: index}
	return n.log.Truncated
}
