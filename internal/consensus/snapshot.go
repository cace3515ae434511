package consensus

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport"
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

// acquireSnapshot returns the state to send to member, and the ID of its transfer. A learner gets the snapshot that every
// member has pinned for it, so that any leader can resume the transfer. The state includes every membership change that
// Raft had applied at its index.
func (n *node) acquireSnapshot(member quorum.MemberID) (_ *storage.PinnedSnapshot, transferID uint64, _ error) {
	n.applyLock.Lock()
	defer n.applyLock.Unlock()
	var applied storage.Applied
	var isPinned bool
	err := n.withLock(func() error {
		applied = n.log.Applied
		isPinned = n.hasLearnerSnapshotLocked(member)
		return nil
	})
	switch {
	case err != nil:
		return nil, 0, err
	case isPinned:
		snapshot := n.learnerSnapshots.AcquireSnapshot(member)
		return snapshot, snapshot.Index, nil
	case slices.Contains(applied.Membership.Learners, member):
		return nil, 0, errcode.New(errcode.Unavailable, "no snapshot is pinned for catalog learner %s yet", member)
	default:
		return storage.NewPinnedSnapshot(n.database.DB, applied.Position.Index), max(rand.Uint64(), 1), nil
	}
}

// errTransferMoved ends the chunks of a transfer that the receiver expects at another position.
var errTransferMoved = errors.New("the receiver has a part of this catalog snapshot already")

func (n *node) sendSnapshot(member quorum.MemberID, term uint64) error {
	snapshot, transferID, err := n.acquireSnapshot(member)
	if err != nil {
		return err
	}
	defer snapshot.Release()
	request := &snapshotRequest{ClusterID: n.identity.ClusterID, From: n.identity.Member, To: member, Term: term}
	request.TransferID = transferID
	if request.Applied, err = storage.ReadApplied(snapshot); err != nil {
		return err
	}
	progress, err := n.sendChunks(snapshot, request, nil)
	if !errors.Is(err, errTransferMoved) {
		return err
	}
	if progress.IsComplete {
		return nil
	}
	n.logger.Info("resuming a catalog snapshot transfer", "member", member, "chunk_count", progress.NextSequence)
	request.Sequence = progress.NextSequence
	_, err = n.sendChunks(snapshot, request, progress.LastKey)
	return err
}

// sendChunks sends the keys above lastKey. With errTransferMoved it returns the receiver's progress.
func (n *node) sendChunks(snapshot pebble.Reader, request *snapshotRequest, lastKey []byte) (*storage.SnapshotProgress, error) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	sender := &chunkSender{node: n, request: request, windowLength: 1}
	err := n.database.ScanChunksWithReadahead(ctx, snapshot, lastKey, func(chunk []byte) error { return sender.sendChunk(ctx, chunk) })
	if err == nil {
		err = sender.finishTransfer(ctx)
	}
	return sender.progress, err
}

// chunkSender keeps several chunks of one transfer in transit, so that the round trip does not limit its rate.
type chunkSender struct {
	node *node
	// request.Sequence is that of the oldest chunk without an acknowledgement.
	request *snapshotRequest
	// inTransit has the completion channel of each such chunk, in order.
	inTransit []chan *transport.Call
	// windowLength limits inTransit. It is 1 until the receiver has offered more.
	windowLength int
	// progress is the receiver's last answer.
	progress *storage.SnapshotProgress
}

// sendChunk waits for room in the window, and starts the request for chunk.
func (s *chunkSender) sendChunk(ctx context.Context, chunk []byte) error {
	if err := s.waitForAcknowledgements(s.windowLength - 1); err != nil {
		return err
	}
	request := *s.request
	request.Sequence += len(s.inTransit)
	request.Chunk = chunk
	done := make(chan *transport.Call, 1)
	s.node.options.Client.Go(ctx, request.To.GetServer(), &transport.Call{Request: snapshotEndpoint.NewMessage(&request, nil)}, done)
	s.inTransit = append(s.inTransit, done)
	return nil
}

// finishTransfer sends the empty chunk once all others are acknowledged, and waits for its answer.
func (s *chunkSender) finishTransfer(ctx context.Context) error {
	if err := s.waitForAcknowledgements(0); err != nil {
		return err
	}
	if err := s.sendChunk(ctx, nil); err != nil {
		return err
	}
	return s.waitForAcknowledgements(0)
}

// waitForAcknowledgements returns once at most maxInTransitCount chunks are in transit.
func (s *chunkSender) waitForAcknowledgements(maxInTransitCount int) (err error) {
	for len(s.inTransit) > maxInTransitCount {
		if s.progress, err = s.waitForOldestAnswer(); err != nil {
			return err
		}
		if s.progress.IsComplete || s.progress.NextSequence > 0 {
			return errTransferMoved
		}
		s.inTransit = s.inTransit[1:]
		s.request.Sequence++
		s.windowLength = min(max(s.progress.WindowLength, 1), storage.SnapshotWindowLength)
		if err := s.node.withLock(func() error { return s.node.recordChunkLocked(s.request) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *chunkSender) waitForOldestAnswer() (*storage.SnapshotProgress, error) {
	timeout := snapshotTimeoutFactor * s.node.getElectionTimeout()
	select {
	case call := <-s.inTransit[0]:
		if call.Err != nil {
			return nil, call.Err
		}
		call.Response.Body.Release()
		return snapshotEndpoint.DecodeResponse(call.Response.Header)
	case <-time.After(timeout):
		return nil, errcode.New(errcode.Unavailable, "chunk %d of the catalog snapshot has no answer after %s", s.request.Sequence, timeout)
	}
}

// recordChunkLocked counts the acknowledged chunks of request. It fails if the transfer is no longer this member's job.
func (n *node) recordChunkLocked(request *snapshotRequest) error {
	if _, isMember := n.getProgressLocked(request.To); !isMember || !n.isLeader || n.term != request.Term {
		return errcode.New(errcode.Stale, "%s no longer leads catalog member %s in term %d", n.options.Self, request.To, request.Term)
	}
	if slices.Contains(n.log.Applied.Membership.Learners, request.To) {
		record := n.observeLearnerLocked(request.To)
		record.sentChunkCount++
		record.chunkCount = max(record.chunkCount, uint64(request.Sequence))
	}
	return nil
}

func (h *Host) handleSnapshot(ctx context.Context, peer *identity.Peer, request *snapshotRequest) (*storage.SnapshotProgress, error) {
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
	progress := new(storage.SnapshotProgress)
	install := func(transfer *storage.IncomingSnapshot) error { return n.offerSnapshot(transfer, message) }
	return progress, n.useDatabase(func() (err error) {
		if err := n.receiver.WaitForEarlierChunks(ctx, n.ctx, &request.SnapshotChunk); err != nil {
			return err
		}
		*progress, err = n.receiver.ReceiveChunk(n.ctx, &request.SnapshotChunk, install)
		progress.WindowLength = storage.SnapshotWindowLength
		return err
	})
}

// offerSnapshot passes a complete snapshot to Raft and, if Raft accepts it, waits until the appender has installed it.
func (n *node) offerSnapshot(transfer *storage.IncomingSnapshot, message *raftpb.Message) error {
	var outgoing []*raftpb.Message
	var isAccepted bool
	message.Snapshot = transfer.Applied.MakeSnapshot()
	err := n.withLock(func() error {
		if message.GetTerm() < n.raw.BasicStatus().GetTerm() {
			return errcode.New(errcode.Stale, "term %d has ended during the catalog snapshot", message.GetTerm())
		}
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
	n.learnerSnapshots.RetainSnapshots(nil)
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
