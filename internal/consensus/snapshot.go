package consensus

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/wait"
)

// snapshotTimeoutFactor is the timeout of one snapshot request, in election timeouts.
const snapshotTimeoutFactor = 120

// snapshotRequest carries one chunk of a snapshot.
type snapshotRequest struct {
	ClusterID uint64
	From, To  quorum.MemberID
	Term      uint64
	storage.SnapshotChunk
}

// startSnapshotLocked streams the state in the background, in place of Raft's MsgSnap.
func (n *node) startSnapshotLocked(message *raftpb.Message) {
	member := quorum.MemberID(message.GetTo())
	n.retention.SnapshotIndexes[member] = message.GetSnapshot().GetMetadata().GetIndex()
	n.spawnLocked(func() error {
		status := raft.SnapshotFinish
		if err := n.sendSnapshot(member, message.GetTerm()); err != nil {
			n.logger.Warn("catalog snapshot transfer failed", "member", member, "error", err)
			status = raft.SnapshotFailure
			_ = wait.Sleep(n.ctx, n.getElectionTimeout()) // Raft retries as soon as it has the report.
		}
		return n.withLock(func() error {
			if n.term == message.GetTerm() {
				n.raw.ReportSnapshot(uint64(member), status)
			}
			if status == raft.SnapshotFailure {
				delete(n.retention.SnapshotIndexes, member)
			}
			return nil
		})
	})
}

// takeSnapshot returns a view of the database that includes every membership change that Raft has applied.
func (n *node) takeSnapshot() *pebble.Snapshot {
	n.applyLock.Lock()
	defer n.applyLock.Unlock()
	return n.database.NewSnapshot()
}

// sendSnapshot reads the next chunk while the previous one is in transit, so it holds three chunks at most.
func (n *node) sendSnapshot(member quorum.MemberID, term uint64) error {
	snapshot := n.takeSnapshot()
	defer snapshot.Close()
	request := snapshotRequest{ClusterID: n.identity.ClusterID, From: n.identity.Member, To: member, Term: term}
	request.TransferID = rand.Uint64()
	var err error
	if request.Applied, err = storage.ReadApplied(snapshot); err != nil {
		return err
	}
	sendChunk := func(chunk []byte) error {
		ctx, cancel := context.WithTimeout(n.ctx, snapshotTimeoutFactor*n.getElectionTimeout())
		defer cancel()
		request.Chunk = chunk
		if _, err := snapshotEndpoint.Call(ctx, n.options.Client, member.GetServer(), &request); err != nil {
			return err
		}
		request.Sequence++
		return n.withLock(func() error {
			n.sentChunkCounts[member] = max(n.sentChunkCounts[member], uint64(request.Sequence))
			return nil
		})
	}
	var inTransit errgroup.Group
	err = storage.ScanChunks(snapshot, func(chunk []byte) error {
		if err := inTransit.Wait(); err != nil {
			return err
		}
		inTransit.Go(func() error { return sendChunk(chunk) })
		return nil
	})
	if sendErr := inTransit.Wait(); sendErr != nil {
		return sendErr
	}
	if err != nil {
		return err
	}
	return sendChunk(nil)
}

func (h *Host) handleSnapshot(_ context.Context, peer *identity.Peer, request *snapshotRequest) (*struct{}, error) {
	n, err := h.getNode()
	if err != nil {
		return nil, err
	}
	message := &raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(request.From)), To: new(uint64(request.To)), Term: new(request.Term),
		Snapshot: request.Applied.MakeSnapshot(),
	}
	err = n.withLock(func() error {
		if err := n.checkSenderLocked(peer, request.ClusterID, message); err != nil {
			return err
		}
		if request.Term < max(n.term, 1) || !n.admitMessageLocked(message) {
			return errcode.New(errcode.Stale, "%s refuses a catalog snapshot of term %d", n.options.Self, request.Term)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &struct{}{}, n.useDatabase(func() error {
		return n.receiver.ReceiveChunk(n.ctx, &request.SnapshotChunk, func(transfer *storage.IncomingSnapshot) error { return n.offerSnapshot(transfer, message) })
	})
}

// offerSnapshot passes a complete snapshot to Raft and, if Raft accepts it, waits until the appender has installed it.
func (n *node) offerSnapshot(transfer *storage.IncomingSnapshot, message *raftpb.Message) error {
	var outgoing []*raftpb.Message
	var isAccepted bool
	message.Snapshot = transfer.Applied.MakeSnapshot()
	err := n.withLock(func() error {
		previousIndex := n.restoredIndex
		if err := n.raw.Step(message); err != nil {
			return err
		}
		// The applier must see restoredIndex change together with Raft's membership.
		outgoing = n.processReadyLocked()
		if isAccepted = n.restoredIndex != previousIndex; isAccepted {
			n.staged = transfer
		}
		return nil
	})
	n.sendMessages(outgoing)
	if err != nil || !isAccepted {
		return err
	}
	return n.waitForChannel(n.ctx, transfer.Installed)
}

// installSnapshot runs on the appender.
func (n *node) installSnapshot(hardState storage.HardState) error {
	n.applyLock.Lock()
	defer n.applyLock.Unlock()
	var transfer *storage.IncomingSnapshot
	if err := n.withLock(func() error { transfer, n.staged = n.staged, nil; return nil }); err != nil {
		return err
	}
	position := transfer.Applied.Position
	hardState.Commit = position.Index // Later entries of the same message are not durable yet.
	state := storage.State{Applied: transfer.Applied, HardState: hardState, Identity: n.identity, Truncated: position}
	if err := transfer.Builder.Ingest(n.database.DB, state); err != nil {
		return err
	}
	if err := n.options.StateMachine.Load(n.database.DB); err != nil {
		return errors.Join(errors.New("load the state of a snapshot"), err)
	}
	n.logger.Info("catalog snapshot installed", "member", n.identity.Member, "index", position.Index)
	return n.withLock(func() error {
		n.log.RecordSnapshot(state)
		n.conflicts.RemoveThrough(position.Index)
		n.learnMembershipLocked(state.Applied.Membership)
		n.broadcastChangeLocked()
		close(transfer.Installed)
		return nil
	})
}
