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

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/wait"
)

// electionTickCount is the shortest election timeout, in ticks. The other timeouts of the package are multiples of it.
const electionTickCount = 10

// node is one incarnation of a member. These goroutines share its RawNode under mutex:
//
//	runReadyLoop  ticks, batches proposals and reads, and distributes Raft's output
//	runAppender   writes the log, with one fsync for everything that queued up during the previous one
//	runApplier    applies committed entries
//	runMonitor    passes the restart gate, detects removal, and makes wiped members rejoin
//	runPeerPolls  compares this member with the other voters
//	runLineageMonitor  signs changes of the voters, and detects a recovery
//
// No goroutine waits for the disk or the network while it holds mutex, except to read old log entries.
type node struct {
	options   *Options
	logger    *slog.Logger
	identity  storage.Identity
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

	wakeReadyLoop, wakeAppender, wakeApplier, wakeMonitor, wakeLineageMonitor signal

	// applyLock serializes changes of the state machine. It is taken before mutex.
	applyLock wait.Mutex
	// transferLock guards transfer. It is taken before applyLock.
	transferLock wait.Mutex
	transfer     *incomingSnapshot
	// membershipLock is held while this leader changes the membership.
	membershipLock          wait.Mutex
	appendMeter, applyMeter latencyMeter
	// bootID tells this run of the member from earlier ones.
	bootID uint64
	// isNewCatalog is set if the member has just been created from a bootstrap or restore file.
	isNewCatalog bool

	mutex    sync.Mutex
	raw      *raft.RawNode
	log      *storage.Log
	gate     gate.Gate
	rollback rollbackDetector
	digests  digestState
	peers    map[quorum.MemberID]*peerState
	// slowSince holds the voters that most others judge slow.
	slowSince map[quorum.MemberID]time.Time
	handovers handoverHistory
	// knownMembership is the newest one that this member has applied or heard of from another member.
	knownMembership quorum.Membership
	// inviters are servers that asked this one to join. They are probed in case this member has been removed.
	inviters []topology.ServerID
	// bootIDs holds the last restart that each member has announced. See addVoteTokenLocked for the tokens.
	bootIDs        map[topology.ServerID]uint64
	voteToken      uint64
	peerVoteTokens map[quorum.MemberID]uint64
	// changed is closed and replaced when the applied index, the leader, the durable term or the gate changes.
	changed  chan struct{}
	leader   quorum.MemberID
	isLeader bool
	term     uint64
	// lastQueued is the last entry that Raft has passed to the appender.
	lastQueued  quorum.LogPosition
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
		wakeReadyLoop: make(signal, 1), wakeAppender: make(signal, 1), wakeApplier: make(signal, 1), wakeMonitor: make(signal, 1),
		wakeLineageMonitor: make(signal, 1), bootID: rand.Uint64(), voteToken: rand.Uint64(),
		bootIDs:          map[topology.ServerID]uint64{},
		peerVoteTokens:   map[quorum.MemberID]uint64{},
		slowSince:        map[quorum.MemberID]time.Time{},
		peers:            map[quorum.MemberID]*peerState{},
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
	n.databaseOptions = storage.NewPebbleOptions(storage.WrapFS(options.FS, n.fail), options.Logger, n.fail)
	limits, _ := measureDisk(options)
	n.databaseOptions.MemTableSize = limits.memTableSize
	return n
}

// fail stops the node after an error of its database.
func (n *node) fail(err error) {
	if storage.IsDiskError(err) || !errors.Is(err, errcode.ErrCorrupt) {
		n.hasDiskFailure.Store(true)
	}
	n.stop(err)
}

func (n *node) getElectionTimeout() time.Duration { return electionTickCount * n.options.TickInterval }

// spawnLocked runs task in the background and reports true, unless the node has stopped. An error of task stops the node.
func (n *node) spawnLocked(task func() error) bool {
	if n.ctx.Err() != nil {
		return false
	}
	n.users.Go(func() {
		if err := <-startGuarded(task); storage.IsDiskError(err) {
			n.fail(err)
		} else if err != nil {
			n.stop(err)
		}
	})
	return true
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
			readError, ok := value.(storage.LogReadError)
			if !ok {
				panic(value)
			}
			n.stop(readError.Cause)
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
