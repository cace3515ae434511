package consensus

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tinmoor/coset/internal/consensus/pending"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"go.etcd.io/raft/v3/raftpb"
)

// ReadLinearizable calls read on a state that includes every command committed before the call. Any member that has
// passed the restart gate serves it. The reader is a consistent snapshot and is valid until read returns.
func (h *Host) ReadLinearizable(ctx context.Context, read func(pebble.Reader) error) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	if err := n.waitForReadIndex(ctx); err != nil {
		return err
	}
	return n.readSnapshot(read)
}

type backgroundKey struct{}

// WithBackgroundRead makes ReadLinearizable wait for the leader's next periodic heartbeat, at most Options.TickInterval.
// The read then causes no heartbeat of its own.
func WithBackgroundRead(ctx context.Context) context.Context {
	return context.WithValue(ctx, backgroundKey{}, true)
}

// flushBackgroundReadsLocked passes this member's next background read to Raft, and those that it has held as the leader.
func (n *node) flushBackgroundReadsLocked() {
	n.backgroundReads.FlushBatch()
	for _, message := range n.backgroundReads.TakeHeldRequests() {
		// The senders repeat their requests to a new leader.
		if n.isLeader {
			_ = n.raw.Step(message) // Fails only for a response or a local message.
		}
	}
}

// ReadLocal calls read on this member's state, which may be arbitrarily old.
func (h *Host) ReadLocal(read func(pebble.Reader) error) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	return n.readSnapshot(read)
}

// CompactRange drops the deleted and overwritten records from start to end, inclusive, from this member's files.
// The state does not change.
func (h *Host) CompactRange(start, end []byte) error {
	n, err := h.getNode()
	if err != nil {
		return err
	}
	return n.useDatabase(func() error {
		return <-storage.StartGuarded(func() error { return n.database.Compact(n.ctx, start, end, false) })
	})
}

func (n *node) readSnapshot(read func(pebble.Reader) error) error {
	return n.useDatabase(func() error {
		snapshot := n.database.NewSnapshot()
		defer snapshot.Close()
		err := read(snapshot)
		if err != nil && n.ctx.Err() != nil {
			return n.getStopError() // A corrupt block stops the member; another member can serve the read.
		}
		return err
	})
}

func (n *node) waitForReadIndex(ctx context.Context) error {
	var batch *pending.ReadBatch
	err := n.withLock(func() error {
		if err := n.checkGateLocked(); err != nil {
			return err
		}
		if ctx.Value(backgroundKey{}) != nil {
			batch = n.backgroundReads.JoinBatch()
		} else {
			batch = n.reads.JoinBatch()
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := n.waitForChannel(ctx, batch.Done); err != nil {
		return err
	}
	if batch.Err != nil {
		return batch.Err
	}
	return n.waitUntil(ctx, func() (bool, error) { return n.log.Applied.Position.Index >= batch.Index, nil })
}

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
		requiredIndex, applied = n.conflicts.GetLastIndex(conflictKeys), n.log.Applied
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

func (n *node) findConflicts(entry *raftpb.Entry) pending.EntryConflicts {
	conflicts := pending.EntryConflicts{Index: entry.GetIndex(), ChangesMembership: entry.GetType() != raftpb.EntryNormal}
	if _, command, ok := pending.DecodeProposal(entry); ok {
		conflicts.Keys = n.options.StateMachine.GetConflictKeys(command)
	}
	return conflicts
}
