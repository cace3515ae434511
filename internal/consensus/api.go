// Package consensus replicates a state machine with Raft on Pebble. It knows nothing of buckets or objects.
//
// Every server runs one Host. A Host holds a database only while its server is a member. docs/consensus.md describes
// the restart gate, the replacement of members and the argument for leaderless reads.
package consensus

import (
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// MaxCommandSize is the largest command that Propose accepts, in bytes.
const MaxCommandSize = 7 << 20

// Files in the data directory that start a Raft cluster. A Host removes them once it has created its database.
const (
	// BootstrapFileName is an empty file that provisioning writes for each initial voter.
	BootstrapFileName = "catalog-bootstrap"
	// RestoreFileName holds the output of backupfile.WriteRestoreFile.
	RestoreFileName = "catalog-restore"
)

// StateMachine is the replicated state. The first byte of each of its keys must be in the range 0x01 to 0xfe.
// Load, Apply and Publish are never called concurrently. An error from any of them stops the member.
type StateMachine interface {
	// Load replaces everything that the state machine holds in memory with what reader holds. It runs when the
	// database is opened and after a snapshot is installed. A new cluster has no keys. The reader is not retained.
	Load(reader pebble.Reader) error
	// Apply executes one command deterministically, reading and writing through batch, which is indexed and may hold
	// the writes of earlier commands. A rejected command is reported in result, which Propose returns.
	Apply(batch *pebble.Batch, index uint64, command []byte) (result any, err error)
	// Publish runs after a batch has been committed to the database and before any Propose or read that waits for
	// it returns.
	Publish()
	// GetConflictKeys returns the conflict keys of every leaderless read whose answer command may change. It may run
	// concurrently with every method, and must depend on command alone.
	GetConflictKeys(command []byte) []string
}

// Options configures a Host.
type Options struct {
	Self topology.ServerID
	// InitialVoters are the voters of a cluster that BootstrapFileName starts.
	InitialVoters []topology.ServerID
	Server        *transport.Server
	Client        *transport.Client
	// Lineage is the server's own. The Host loads, stores and extends it.
	Lineage *lineage.Tracker
	// ListDownServers, if set, returns the servers that do not report to this catalog.
	ListDownServers func() []topology.ServerID
	// GetArbiters, if set, returns the newest arbiter record of the server's state or map, or nil.
	GetArbiters func() *topology.Arbiters
	// FS defaults to vfs.Default.
	FS            vfs.FS
	DataDirectory string
	StateMachine  StateMachine
	Logger        *slog.Logger
	// OnFailure, if set, is called once after a disk error other than a full disk has stopped the member.
	// The Host then refuses everything
	// until the process restarts. It must not call Close.
	OnFailure func(error)
	// GetCommandTime, if set, returns the wall-clock time of a command, which a recovery reports.
	GetCommandTime func(command []byte) time.Time
	// NewRecoveryCommand, if set, returns the command that a recovery applies after the surviving log. It enters no log: one
	// member applies it, and the others get the result in a snapshot.
	NewRecoveryCommand func(caller string, isLossless bool) []byte
	// SequentialPrefixes are the first bytes of the state's keys that are read only in order, and so need no page cache.
	SequentialPrefixes []byte
	// TickInterval is the heartbeat interval, 50 ms by default. The election timeout is 10 to 20 intervals,
	// and up to timing.MaxSlowdown times that while messages are late.
	TickInterval time.Duration
	// RetainedEntryCount is the number of applied entries that the log keeps for followers, by default 100,000,
	// or fewer on a disk below 6 GiB.
	RetainedEntryCount uint64

	// allowsUnsafeVoterChanges skips quorum.IsSafeVoterChange, for tests that have too few spare servers to pass it.
	allowsUnsafeVoterChanges bool
	// skipsCensus passes every census, for tests that run too few servers for one.
	skipsCensus bool
	// getLeaseTime defaults to bootclock.Now.
	getLeaseTime func() time.Time
}

// Status is a member's view of the Raft cluster. On a server that is no member, it is the zero value.
type Status struct {
	Member quorum.MemberID
	// ClusterID is 1 for a bootstrapped cluster and random after each restore, and after a recovery that may
	// have lost commits.
	ClusterID uint64
	// IsGateOpen reports whether the member has passed the restart gate.
	IsGateOpen bool
	IsLeader   bool
	// Leader is zero if no leader is known.
	Leader       quorum.MemberID
	Term         uint64
	AppliedIndex uint64
	Membership   quorum.Membership
	// Progress has one element for each other member on the leader, and none elsewhere.
	Progress []Progress
	// JoiningServers is set on the leader. It lists the servers of the learners that make progress, the most advanced first,
	// and then those that have just answered an invitation.
	JoiningServers []topology.ServerID
	// SlowLearners is set on the leader. It lists the servers that receive their snapshot at a low rate.
	SlowLearners []topology.ServerID
	// SlowVoters have had much longer delays than the others for some seconds, as most voters see it.
	SlowVoters []quorum.MemberID
}

// Progress is the leader's view of another member.
type Progress struct {
	Member     quorum.MemberID
	MatchIndex uint64
	// UnresponsiveDuration is the time since the member's last Raft message, or the time for which its disk has
	// been blocked if that is longer. Before this leadership, an answer to a poll counts as a message.
	UnresponsiveDuration time.Duration
	// IsResponsive reports whether the member is connected, and UnresponsiveDuration is within the election timeout,
	// which grows under load.
	IsResponsive bool
}
