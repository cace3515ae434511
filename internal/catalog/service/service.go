// Package service serves the catalog's RPCs on top of package consensus, and runs the leader's
// controller. Every server runs a Service; on one that is not a voter it only serves the cached map.
package service

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/catalog/grantaccess"
	"github.com/tinmoor/coset/internal/catalog/ordering"
	"github.com/tinmoor/coset/internal/catalog/readlog"
	"github.com/tinmoor/coset/internal/catalog/service/changefeed"
	"github.com/tinmoor/coset/internal/catalog/service/locks"
	"github.com/tinmoor/coset/internal/catalog/state"
	"github.com/tinmoor/coset/internal/catalog/state/commands"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// The intervals at which a server checks whether it has become the leader.
const (
	memberPollInterval    = 50 * time.Millisecond
	nonMemberPollInterval = time.Second
)

// Options configures a Service. FS, Logger and OnFailure are optional.
type Options struct {
	Credentials *identity.Credentials
	Server      *transport.Server
	Client      *transport.Client
	// Catalog is the server's own client. The Service passes its cached map on to other processes.
	Catalog       *catalogclient.Client
	FS            vfs.FS
	DataDirectory string
	Logger        *slog.Logger
	// OnFailure is called once if a disk error stops this server's voter.
	OnFailure func(error)
	// Grants applies the server's revocations. It is optional.
	Grants *grant.Verifier
	// CheckBootstrap, if set, must return nil before this server, as the leader, creates an empty catalog.
	CheckBootstrap func(context.Context) error
	// GetClockError, if set, lets a test add to the wall clock.
	GetClockError func() time.Duration
}

// Service is one server's part of the catalog.
type Service struct {
	options           Options
	host              *consensus.Host
	machine           *state.Machine
	reads             *readlog.Log
	changes           *changefeed.Feed
	denials           denialLimiter
	grants            *grantaccess.Voter
	locks             *locks.Leader
	admission         admission
	backups           backupSessions
	ordering          ordering.Table
	clock             positionClock
	deleteMarks       deleteMarkCache
	auditHistoryMutex wait.Mutex
	auditHistory      queries.AuditHistory
	// sparseRanges holds the next range to compact.
	sparseRanges chan *queries.KeyRange
	// controller is set while this server leads an initialized catalog.
	controller atomic.Pointer[controller]

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// New opens the server's voter, if it has one, and registers the catalog's handlers with options.Server.
func New(options Options) (*Service, error) {
	options.Logger, options.FS = cmp.Or(options.Logger, slog.Default()), cmp.Or(options.FS, vfs.Default)
	s := &Service{
		options: options, admission: newAdmission(),
		backups: backupSessions{sessions: map[uint64]*backupSession{}}, sparseRanges: make(chan *queries.KeyRange, 1),
	}
	s.reads, s.changes = s.openReadLog(), s.newChangeFeed()
	s.machine = &state.Machine{OnRead: s.reads.ObserveCommit, OnConfig: s.applyConfig, OnPosition: s.observePosition, OnChanges: s.changes.WakeWaiters}
	s.machine.OnSparseRange = s.requestCompaction
	var err error
	s.host, err = consensus.Open(consensus.Options{
		Self: s.getSelf(), InitialVoters: options.Credentials.GetConfig().InitialVoters,
		Server: options.Server, Client: options.Client, FS: options.FS, DataDirectory: options.DataDirectory,
		Lineage: options.Catalog.GetLineage(), ListDownServers: s.listDownServers, GetArbiters: s.getArbiters,
		StateMachine: s.machine, Logger: options.Logger, OnFailure: options.OnFailure, GetCommandTime: getCommandTime,
		NewRecoveryCommand: newRecoveryCommand, SequentialPrefixes: []byte{schema.TableAudit, schema.TableIndex, schema.TableDeadLog},
	})
	if err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.registerGrants()
	s.registerLocks()
	s.registerHandlers()
	s.workers.Go(s.watchLeadership)
	s.workers.Go(func() { s.reads.Run(s.ctx) })
	go s.runCompactions() // Closing the host ends a compaction and waits for it.
	return s, nil
}

// Close stops the controller and the voter. Call it before the transport is closed, so that the last
// reads can reach the audit log.
func (s *Service) Close() error {
	s.cancel()
	s.workers.Wait()
	return s.host.Close()
}

// GetConsensusStatus returns this server's view of the Raft cluster.
func (s *Service) GetConsensusStatus() consensus.Status { return s.host.GetStatus() }

func (s *Service) getSelf() topology.ServerID { return s.options.Credentials.GetSelf().Server }

func (s *Service) applyConfig(signed []byte) {
	if err := s.options.Credentials.ApplySignedConfig(signed); err != nil && errcode.GetCode(err) != errcode.Stale {
		s.options.Logger.Error("cannot apply the catalog's signed configuration", "error", err)
	}
}

// getOwnMap returns the map of this server's own state if it is a serving member, and otherwise nil.
func (s *Service) getOwnMap() *topology.Map {
	// The map of a backup that no leader has adapted yet has closed epochs and stale liveness.
	if status, summary := s.host.GetBriefStatus(), s.machine.GetSummary(); status.IsGateOpen && summary != nil && summary.ClusterID == status.ClusterID {
		return summary.Map
	}
	return nil
}

// getMap returns the server's own map, or else its cached one, or nil.
func (s *Service) getMap() *topology.Map {
	return cmp.Or(s.getOwnMap(), s.options.Catalog.GetCachedMap())
}

func (s *Service) listDownServers() []topology.ServerID {
	summary := s.machine.GetSummary()
	if summary == nil {
		return nil
	}
	return slices.DeleteFunc(summary.Config.ListServers(), func(server topology.ServerID) bool { return summary.Map.GetServer(server).Up })
}

// getArbiters returns the newer of the records in this server's own state and in its cached map, or nil.
func (s *Service) getArbiters() (arbiters *topology.Arbiters) {
	if summary := s.machine.GetSummary(); summary != nil {
		arbiters = summary.Map.Arbiters
	}
	if cached := s.options.Catalog.GetCachedMap(); cached != nil {
		arbiters = topology.SelectNewerArbiters(arbiters, cached.Arbiters)
	}
	return arbiters
}

// isInitialized reports whether the state belongs to the current consensus cluster. A restored state
// does not, and must not be served, until the leader has adapted it.
func (s *Service) isInitialized(status *consensus.Status) bool {
	summary := s.machine.GetSummary()
	return summary != nil && summary.ClusterID == status.ClusterID
}

func (s *Service) proposeCommand(ctx context.Context, command *commands.Command) (*commands.Result, error) {
	return s.proposeCommandIf(ctx, command, nil)
}

// proposeCommandIf passes admit to consensus.Host.ProposeIf.
func (s *Service) proposeCommandIf(ctx context.Context, command *commands.Command, admit func(leadershipID uint64) bool) (*commands.Result, error) {
	if s.needsVoterMargin(command) {
		if err := s.checkVoterMargin(command); err != nil {
			return nil, err
		}
	}
	release, err := admitRequest(ctx, s.admission.mutations)
	if err != nil {
		return nil, err
	}
	command.Time, command.Position = catalog.NewTimestamp(s.readWallClock()), s.getCommandPosition()
	command.ConfirmedTime = s.locks.GetConfirmedTime()
	proposalTime := time.Now()
	result, err := s.host.ProposeIf(ctx, codec.Marshal(command), admit)
	if release(); err == nil {
		err = s.confirmCommit(ctx, command, proposalTime)
	}
	if err != nil {
		return nil, err
	}
	return result.(*commands.Result), nil
}

func (s *Service) watchLeadership() {
	for {
		status, interval := s.host.GetStatus(), memberPollInterval
		switch {
		case status.Member == 0:
			interval = nonMemberPollInterval
		case status.IsLeader:
			if err := newController(s, status).run(s.ctx); err != nil && s.ctx.Err() == nil {
				s.options.Logger.Info("catalog controller stopped", "term", status.Term, "error", err)
			}
		}
		if wait.Sleep(s.ctx, interval) != nil {
			return
		}
	}
}

func getCommandTime(encoded []byte) time.Time {
	var command commands.Command
	if codec.Unmarshal(encoded, &command) != nil {
		return time.Time{}
	}
	return command.Time.ToTime()
}

func newRecoveryCommand(caller string, isLossless bool) []byte {
	return codec.Marshal(&commands.Command{Time: getWallTime(), RecordRecovery: &commands.Recovery{Caller: caller, IsLossless: isLossless}})
}

func getWallTime() catalog.Timestamp { return catalog.Timestamp(time.Now().UnixNano()) }

func (s *Service) readWallClock() time.Time {
	if s.options.GetClockError != nil {
		return time.Now().Add(s.options.GetClockError())
	}
	return time.Now()
}
