package consensus

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
)

// ReadStamped serves this voter's part of a leaderless read; quorum.ReadQuorum combines the parts. It first waits, for at
// most half an election timeout, until every entry in the local log that has one of conflictKeys or changes the
// membership is applied. It sends no message and needs no leader. The reader is as in ReadLinearizable.
func (h *Host) ReadStamped(ctx context.Context, conflictKeys []string, read func(pebble.Reader) error) (quorum.Stamp, error) {
	n, err := h.getNode()
	if err != nil {
		return quorum.Stamp{}, err
	}
	var requiredIndex uint64
	var applied storage.Applied
	err = n.withLock(func() error {
		requiredIndex, applied = n.conflicts.getLastIndex(conflictKeys), n.log.Applied
		return n.checkGateLocked()
	})
	if err == nil && applied.Position.Index < requiredIndex {
		ctx, cancel := context.WithTimeout(ctx, n.getElectionTimeout()/2)
		defer cancel()
		err = n.waitUntil(ctx, func() (bool, error) {
			applied = n.log.Applied
			return applied.Position.Index >= requiredIndex, nil
		})
	}
	if err != nil {
		return quorum.Stamp{}, err
	}
	if applied.Membership.IsJoint() || !slices.Contains(applied.Membership.Voters, n.identity.Member) {
		return quorum.Stamp{}, errcode.New(errcode.Unavailable, "%s is not a voter of a stable catalog membership", n.options.Self)
	}
	// The snapshot is taken later than applied was read, so it is at least as new as the stamp says.
	stamp := quorum.Stamp{Member: n.identity.Member, AppliedIndex: applied.Position.Index, Voters: applied.Membership.Voters}
	return stamp, n.readSnapshot(read)
}

// entryConflicts says which leaderless reads must wait for one entry.
type entryConflicts struct {
	index             uint64
	keys              []string
	changesMembership bool
}

func (n *node) findConflicts(entry *raftpb.Entry) entryConflicts {
	conflicts := entryConflicts{index: entry.GetIndex(), changesMembership: entry.GetType() != raftpb.EntryNormal}
	if _, command, ok := decodeProposal(entry); ok {
		conflicts.keys = n.options.StateMachine.GetConflictKeys(command)
	}
	return conflicts
}

// conflictTable indexes the unapplied entries by conflict key. An overwritten entry stays in it until its index is
// applied, which only makes reads wait longer.
type conflictTable struct {
	indexes         map[string]uint64
	membershipIndex uint64
	entries         []entryConflicts
}

func (t *conflictTable) addEntries(entries ...entryConflicts) {
	for _, entry := range entries {
		if entry.changesMembership {
			t.membershipIndex = max(t.membershipIndex, entry.index)
		}
		for _, key := range entry.keys {
			t.indexes[key] = max(t.indexes[key], entry.index)
		}
		if len(entry.keys) > 0 {
			t.entries = append(t.entries, entry)
		}
	}
}

func (t *conflictTable) removeThrough(appliedIndex uint64) {
	for len(t.entries) > 0 && t.entries[0].index <= appliedIndex {
		for _, key := range t.entries[0].keys {
			if t.indexes[key] <= appliedIndex {
				delete(t.indexes, key)
			}
		}
		t.entries = t.entries[1:]
	}
}

// getLastIndex returns an index that covers every unapplied entry that has one of keys or changes the membership.
func (t *conflictTable) getLastIndex(keys []string) uint64 {
	index := t.membershipIndex
	for _, key := range keys {
		index = max(index, t.indexes[key])
	}
	return index
}
