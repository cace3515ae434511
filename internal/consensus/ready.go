package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/pending"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/raftadapter"
	"github.com/tinmoor/coset/internal/consensus/storage"
)

// startRaftLocked creates the RawNode from the stored state and starts the goroutines that serve it.
func (n *node) startRaftLocked() (err error) {
	n.raw, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(n.identity.Member),
		ElectionTick:              electionTickCount,
		HeartbeatTick:             1,
		Storage:                   n.log,
		Applied:                   n.log.Applied.Position.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             512 << 10,
		MaxCommittedSizePerReady:  4 << 20,
		MaxUncommittedEntriesSize: pending.MaxProposalBytes,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          4 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftadapter.NewLogger(n.logger),
	})
	if err != nil {
		return err
	}
	n.term = n.log.HardState.Term
	tasks := []func() error{n.runReadyLoop, n.runAppender, n.runApplier, n.runMonitor, n.runPeerPolls, n.runReserveMonitor, n.runLineageMonitor,
		n.runLeaseRenewal, func() error { return n.database.RunScrubber(n.ctx) },
		func() error { return n.database.RunPreloader(n.ctx, n.options.SequentialPrefixes) }}
	for _, task := range tasks {
		n.spawnLocked(task)
	}
	return nil
}

func (n *node) runReadyLoop() error {
	ticker := time.NewTicker(n.options.TickInterval)
	defer ticker.Stop()
	for {
		isTick := false
		select {
		case <-n.ctx.Done():
			return nil
		case <-ticker.C:
			isTick = true
		case <-n.wakeReadyLoop:
		}
		var outgoing []*raftpb.Message
		err := n.withLock(func() error {
			if isTick && n.gate.GetPhase() != gate.Probing {
				n.tickLocked()
				n.reads.AdvanceTick()
				n.backgroundReads.AdvanceTick()
			}
			n.flushProposalsLocked()
			n.reads.FlushBatch()
			if isTick || !n.isLeader {
				n.flushBackgroundReadsLocked()
			}
			outgoing = n.processReadyLocked()
			return nil
		})
		if err != nil {
			return err
		}
		n.sendMessages(outgoing)
	}
}

// tickLocked keeps the heartbeats at their full rate while the election timers run slowly.
func (n *node) tickLocked() {
	if n.contacts.Advance() {
		n.raw.Tick()
	} else if n.isLeader {
		raftadapter.QueueHeartbeats(n.raw)
	}
}

// processReadyLocked queues Raft's output for the appender and the applier, and returns the messages for other members.
func (n *node) processReadyLocked() (outgoing []*raftpb.Message) {
	if !n.raw.HasReady() {
		return nil
	}
	ready := n.raw.Ready()
	if ready.SoftState != nil || ready.HardState != nil && ready.GetTerm() != n.term {
		n.updateLeaderLocked()
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		n.restoredIndex = ready.Snapshot.GetMetadata().GetIndex()
	}
	if len(ready.Entries) > 0 {
		n.lastQueued = storage.GetEntryPosition(ready.Entries[len(ready.Entries)-1])
	}
	n.reads.CompleteBatches(ready.ReadStates)
	n.backgroundReads.CompleteBatches(ready.ReadStates)
	for _, message := range raftadapter.DropEarlierHeartbeats(ready.Messages) {
		switch {
		case message.GetTo() == raft.LocalAppendThread:
			n.appendQueue.addMessageLocked(message)
		case message.GetTo() == raft.LocalApplyThread:
			n.applyQueue.addMessageLocked(message)
		case message.GetType() == raftpb.MsgSnap:
			n.startSnapshotLocked(message)
		case message.GetType() == raftpb.MsgPreVote && n.gate.GetPhase() != gate.Open:
			// Without pre-votes, a member behind the restart gate never becomes a candidate.
		default:
			outgoing = append(outgoing, n.tokens.AddToken(message))
		}
	}
	return outgoing
}

func (n *node) updateLeaderLocked() {
	status := n.raw.BasicStatus()
	if leader := quorum.MemberID(status.Lead); leader != n.leader && leader != 0 {
		n.logger.Info("catalog leader changed", "leader", leader, "term", status.GetTerm())
	}
	n.leader, n.term = quorum.MemberID(status.Lead), status.GetTerm()
	n.isLeader = status.RaftState == raft.StateLeader
	n.leaderChangeTime = time.Now()
	n.proposals.AbandonProposals(n.options.Self, n.newNotLeaderError())
	clear(n.retention.SnapshotIndexes)
	clear(n.learners)
	clear(n.invitations)
	n.reads.RepeatRequests()
	n.backgroundReads.RepeatRequests()
	n.broadcastChangeLocked()
}

// deliverResponsesLocked steps the local responses of completed storage messages, and returns the others.
func (n *node) deliverResponsesLocked(messages []*raftpb.Message) (outgoing []*raftpb.Message) {
	for _, message := range messages {
		for _, response := range message.GetResponses() {
			if response.GetTo() == uint64(n.identity.Member) {
				_ = n.raw.Step(response) // Fails only for a member that has since been removed.
			} else {
				outgoing = append(outgoing, n.tokens.AddToken(response))
			}
		}
	}
	n.wakeReadyLoop.notify()
	return outgoing
}
