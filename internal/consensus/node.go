package consensus

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/tinmoor/coset/internal/consensus/gate"
	"github.com/tinmoor/coset/internal/consensus/lineagestore"
	"github.com/tinmoor/coset/internal/consensus/pending"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/consensus/storage"
	"github.com/tinmoor/coset/internal/consensus/timing"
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
//	runLeaseRenewal    confirms with the servers that no recovery has replaced this catalog
//
// No goroutine waits for the disk or the network while it holds mutex, except to read old log entries.
type node struct {
	*lifetime
	options      *Options
	logger       *slog.Logger
	identity     storage.Identity
	database     *storage.Database
	receiver     storage.SnapshotReceiver
	lineageStore *lineagestore.Store
	// learnerSnapshots changes only under applyLock.
	learnerSnapshots storage.LearnerSnapshots
	// bootID tells this run of the member from earlier ones.
	bootID uint64
	// isNewCatalog is set if the member has just been created from a bootstrap or restore file.
	isNewCatalog bool

	wakeReadyLoop, wakeMonitor, wakeLineageMonitor, wakeLeaseRenewal signal
	appendMeter, applyMeter                                          timing.LatencyMeter
	// renewalRequestCount counts the calls of RenewLease.
	renewalRequestCount atomic.Uint64
	// applyLock serializes changes of the state machine. It is taken before mutex.
	applyLock wait.Mutex
	// membershipLock is held while this leader checks and commits one change of the membership.
	membershipLock wait.Mutex

	// The lifetime's mutex guards the remaining fields.
	raw                     *raft.RawNode
	log                     *storage.Log
	appendQueue, applyQueue messageQueue
	gate                    gate.Gate
	rollback                rollbackDetector
	tokens                  gate.VoteTokens
	proposals               pending.Proposals
	reads                   pending.Reads
	backgroundReads         pending.BackgroundReads
	conflicts               pending.Conflicts
	retention               storage.LogRetention
	digests                 digestState
	contacts                timing.Contacts
	peers                   peerTable
	handovers               handoverHistory

	// knownMembership is the newest one that this member has applied or heard of from another member.
	knownMembership quorum.Membership
	// inviters are servers that asked this one to join. They are probed in case this member has been removed.
	inviters []topology.ServerID
	leader   quorum.MemberID
	isLeader bool
	term     uint64
	// leaderChangeTime and leaderContactTime start at the creation of the node. An invitation restarts the latter.
	leaderChangeTime, leaderContactTime time.Time
	// leaseExpiryTime is on the clock of Options.getLeaseTime, and zero until the first lease.
	leaseExpiryTime time.Time
	// confirmedRequestCount is renewalRequestCount at the start of the last successful renewal.
	confirmedRequestCount uint64
	// renewalTurn orders the followers that may renew the lease, the lowest first.
	renewalTurn uint64
	// lastQueued is the last entry that Raft has passed to the appender.
	lastQueued quorum.LogPosition
	// learners and invitations describe the joins that this leader has observed or begun in its term.
	learners    map[quorum.MemberID]*learnerProgress
	invitations map[topology.ServerID]*invitation
	// changeCounts holds, for each server, the number of running changes and rejoins that remove its voter.
	changeCounts map[topology.ServerID]int
	// staged is the received snapshot that the appender is about to install.
	staged *storage.IncomingSnapshot
	// restoredIndex is the index of the last snapshot that Raft accepted.
	restoredIndex uint64
}

var (
	errClosed  = errors.New("the member has been closed")
	errRemoved = errors.New("the member has been removed from the cluster")
)

func newNode(options *Options, lineageStore *lineagestore.Store, directory string) *node {
	n := &node{
		lifetime: newLifetime(options.Self), options: options, lineageStore: lineageStore, logger: options.Logger, bootID: rand.Uint64(),
		wakeReadyLoop: make(signal, 1), wakeMonitor: make(signal, 1), wakeLineageMonitor: make(signal, 1), wakeLeaseRenewal: make(signal, 1),
		appendQueue: messageQueue{wake: make(signal, 1)}, applyQueue: messageQueue{wake: make(signal, 1)},
		tokens: gate.NewVoteTokens(), proposals: pending.NewProposals(), contacts: timing.NewContacts(), peers: newPeerTable(),
		conflicts:        pending.NewConflicts(),
		retention:        storage.LogRetention{RetainedCount: options.RetainedEntryCount, SnapshotIndexes: map[quorum.MemberID]uint64{}},
		leaderChangeTime: time.Now(), leaderContactTime: time.Now(),
		learners: map[quorum.MemberID]*learnerProgress{}, invitations: map[topology.ServerID]*invitation{}, changeCounts: map[topology.ServerID]int{},
	}
	limits, _ := measureDisk(options)
	n.database = storage.NewDatabase(options.FS, directory, limits.memTableSize, options.Logger, n.fail)
	n.receiver = storage.SnapshotReceiver{Database: n.database}
	requestIndex := func(requestContext []byte) { n.raw.ReadIndex(requestContext) }
	n.reads = pending.NewReads(options.Self, requestIndex, n.wakeReadyLoop)
	n.backgroundReads = pending.NewBackgroundReads(options.Self, requestIndex, n.wakeReadyLoop)
	return n
}

func (n *node) close(cause error) error {
	return n.shutDown(cause, func() error {
		n.receiver.DiscardTransfer()
		n.learnerSnapshots.RetainSnapshots(nil)
		return n.database.CloseDatabase()
	})
}

func (n *node) getElectionTimeout() time.Duration { return electionTickCount * n.options.TickInterval }
