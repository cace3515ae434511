package consensus

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/wait"
)

// electionTickCount is the shortest election timeout, in ticks. The other timeouts of the package are multiples of it.
const electionTickCount = 10

// node is one incarnation of a member. Four goroutines share its RawNode under mutex:
//
//	runPump      ticks, batches proposals and reads, and distributes Raft's output
//	runAppender  writes the log, with one fsync for everything that queued up during the previous one
//	runApplier   applies committed entries
//	runMonitor   passes the restart gate, detects removal, and makes wiped members rejoin
//
// No goroutine waits for the disk or the network while it holds mutex, except to read old log entries.
type node struct {
	options   *Options
	logger    *slog.Logger
	identity  identityRecord
	directory string

	database        *pebble.DB
	databaseOptions *pebble.Options

	// ctx ends when the node stops. Its cause says why.
	ctx  context.Context
	stop context.CancelCauseFunc
	// users counts the goroutines that may use the database.
	users sync.WaitGroup
	// hasDiskFailure is set once Pebble has reported an error that it may not recover from.
	hasDiskFailure atomic.Bool
	isDatabaseOpen atomic.Bool
	// halted is closed once databaseFS has blocked a goroutine permanently.
	halted   chan struct{}
	haltOnce sync.Once

	wakePump, wakeAppender, wakeApplier, wakeMonitor signal

	// applyMutex serializes changes of the state machine. It is taken before mutex.
	applyMutex sync.Mutex
	// transferMutex guards transfer. It is taken before applyMutex.
	transferMutex sync.Mutex
	transfer      *incomingSnapshot
	// replacementSlot holds a value while this leader changes the membership.
	replacementSlot chan struct{}

	mutex sync.Mutex
	// raw is nil until the restart gate has learned the newest term.
	raw  *raft.RawNode
	log  *logStore
	gate gateState
	// changed is closed and replaced when the applied index, the leader or the gate changes.
	changed     chan struct{}
	leader      quorum.MemberID
	isLeader    bool
	term        uint64
	appendQueue []*raftpb.Message
	applyQueue  []*raftpb.Message
	proposals   proposalTable
	reads       readTable
	conflicts   conflictTable
	// staged is the received snapshot that the appender is about to install.
	staged *incomingSnapshot
	// restoredIndex is the index of the last snapshot that Raft accepted.
	restoredIndex uint64
	// snapshotIndexes maps each member that is receiving a snapshot, or catching up after one, to its index.
	snapshotIndexes map[quorum.MemberID]uint64
	// lastContact describes the last message of each member.
	lastContact map[quorum.MemberID]contact
	// probeTimes holds, for each member, when a heartbeat response was last allowed to cause a probe.
	probeTimes map[quorum.MemberID]time.Time
	clock      electionClock
	// leaderChangeTime and leaderContactTime start at the creation of the node.
	leaderChangeTime, leaderContactTime time.Time
}

// signal wakes one goroutine. Notifications that arrive while it is busy are merged.
type signal chan struct{}

func (s signal) notify() { wait.SendSignal(s) }

var (
	errClosed  = errors.New("the member has been closed")
	errRemoved = errors.New("the member has been removed from the cluster")
)

func newNode(options *Options, directory string) *node {
	n := &node{
		options: options, logger: options.Logger, directory: directory,
		wakePump: make(signal, 1), wakeAppender: make(signal, 1), wakeApplier: make(signal, 1), wakeMonitor: make(signal, 1),
		halted:           make(chan struct{}),
		replacementSlot:  make(chan struct{}, 1),
		changed:          make(chan struct{}),
		proposals:        proposalTable{nextID: rand.Uint64(), inFlight: map[uint64]*proposal{}},
		reads:            readTable{nextID: rand.Uint64(), inFlight: map[uint64]*readBatch{}},
		conflicts:        conflictTable{indexes: map[string]uint64{}},
		snapshotIndexes:  map[quorum.MemberID]uint64{},
		lastContact:      map[quorum.MemberID]contact{},
		probeTimes:       map[quorum.MemberID]time.Time{},
		leaderChangeTime: time.Now(), leaderContactTime: time.Now(),
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.databaseOptions = NewPebbleOptions(databaseFS{options.FS, n}, options.Logger, n.fail)
	return n
}

// fail stops the node after an error of its database.
func (n *node) fail(err error) {
	if !errors.Is(err, errcode.ErrCorrupt) {
		n.hasDiskFailure.Store(true)
	}
	n.stop(err)
}

func (n *node) getElectionTimeout() time.Duration { return electionTickCount * n.options.TickInterval }

// spawnLocked runs task in the background unless the node has stopped. An error of task stops the node.
func (n *node) spawnLocked(task func() error) {
	if n.ctx.Err() != nil {
		return
	}
	n.users.Go(func() {
		if err := <-startGuarded(task); isDiskError(err) {
			n.fail(err)
		} else if err != nil {
			n.stop(err)
		}
	})
}

// useDatabase runs operation unless the node has stopped, and keeps the database open meanwhile.
func (n *node) useDatabase(operation func() error) error {
	if err := n.withLock(func() error { n.users.Add(1); return nil }); err != nil {
		return err
	}
	defer n.users.Done()
	return operation()
}

// withLock runs operation under mutex unless the node has stopped.
func (n *node) withLock(operation func() error) (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.ctx.Err() != nil {
		return n.getStopError()
	}
	defer func() {
		if value := recover(); value != nil {
			readError, ok := value.(logReadError)
			if !ok {
				panic(value)
			}
			n.stop(readError.error)
			err = n.getStopError()
		}
	}()
	return operation()
}

func (n *node) getStopError() error {
	return errcode.New(errcode.Unavailable, "catalog member on %s has stopped: %v", n.options.Self, context.Cause(n.ctx))
}

// waitUntil evaluates condition under mutex after every change until it returns true or an error.
func (n *node) waitUntil(ctx context.Context, condition func() (bool, error)) error {
	for {
		var done bool
		var changed chan struct{}
		err := n.withLock(func() (err error) {
			changed = n.changed
			done, err = condition()
			return err
		})
		if done || err != nil {
			return err
		}
		if err := n.waitForChannel(ctx, changed); err != nil {
			return err
		}
	}
}

func (n *node) waitForChannel(ctx context.Context, channel <-chan struct{}) error {
	select {
	case <-channel:
		return nil
	case <-n.ctx.Done():
		return n.getStopError()
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "wait for the catalog on %s: %w", n.options.Self, ctx.Err())
	}
}

func (n *node) broadcastChangeLocked() {
	close(n.changed)
	n.changed = make(chan struct{})
}

// startRaftLocked creates the RawNode from the stored state and starts the goroutines that serve it.
func (n *node) startRaftLocked() (err error) {
	n.raw, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(n.identity.Member),
		ElectionTick:              electionTickCount,
		HeartbeatTick:             1,
		Storage:                   n.log,
		Applied:                   n.log.applied.Position.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             512 << 10,
		MaxCommittedSizePerReady:  4 << 20,
		MaxUncommittedEntriesSize: maxProposalBytes,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          4 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(n.logger),
	})
	if err != nil {
		return err
	}
	n.term = n.log.hardState.Term
	n.spawnLocked(n.runPump)
	n.spawnLocked(n.runAppender)
	n.spawnLocked(n.runApplier)
	return nil
}

func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
}

func (n *node) runPump() error {
	ticker := time.NewTicker(n.options.TickInterval)
	defer ticker.Stop()
	for {
		isTick := false
		select {
		case <-n.ctx.Done():
			return nil
		case <-ticker.C:
			isTick = true
		case <-n.wakePump:
		}
		var outgoing []*raftpb.Message
		err := n.withLock(func() error {
			if isTick {
				n.tickLocked()
				n.retryReadsLocked()
			}
			n.flushProposalsLocked()
			n.flushReadsLocked()
			outgoing = n.processReadyLocked()
			return nil
		})
		if err != nil {
			return err
		}
		n.sendMessages(outgoing)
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
	n.completeReadsLocked(ready.ReadStates)
	for _, message := range ready.Messages {
		switch {
		case message.GetTo() == raft.LocalAppendThread:
			n.appendQueue = append(n.appendQueue, message)
			n.wakeAppender.notify()
		case message.GetTo() == raft.LocalApplyThread:
			n.applyQueue = append(n.applyQueue, message)
			n.wakeApplier.notify()
		case message.GetType() == raftpb.MsgSnap:
			n.startSnapshotLocked(message)
		case message.GetType() == raftpb.MsgPreVote && !n.gate.isOpen:
			// Without pre-votes, a member behind the restart gate never becomes a candidate.
		default:
			outgoing = append(outgoing, message)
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
	n.abandonProposalsLocked()
	clear(n.snapshotIndexes)
	for id := range n.reads.inFlight {
		n.requestReadIndexLocked(id)
	}
	n.broadcastChangeLocked()
}

// takeQueue waits for messages in queue, which mutex guards. It returns nil once the node has stopped.
func (n *node) takeQueue(queue *[]*raftpb.Message, wake signal) (messages []*raftpb.Message) {
	for len(messages) == 0 {
		if n.waitForChannel(n.ctx, wake) != nil {
			return nil
		}
		n.mutex.Lock()
		messages, *queue = *queue, nil
		n.mutex.Unlock()
	}
	return messages
}

// deliverResponsesLocked steps the local responses of completed storage messages, and returns the others.
func (n *node) deliverResponsesLocked(messages []*raftpb.Message) (outgoing []*raftpb.Message) {
	for _, message := range messages {
		for _, response := range message.GetResponses() {
			if response.GetTo() == uint64(n.identity.Member) {
				_ = n.raw.Step(response) // Fails only for a member that has since been removed.
			} else {
				outgoing = append(outgoing, response)
			}
		}
	}
	n.wakePump.notify()
	return outgoing
}
