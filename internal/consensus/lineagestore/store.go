// Package lineagestore is a server's side of package lineage: it stores what the server has learned, and answers exchanges.
package lineagestore

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/vfsfile"
	"github.com/tinmoor/coset/internal/wait"
)

// Files in the data directory of every server.
const (
	// FileName holds the chains of the highest lineage that the server has seen, once there is a chain.
	FileName = "catalog-lineage"
	// ArbiterFileName holds the newest arbiter record that the server has seen in a map.
	ArbiterFileName = "catalog-arbiters"
)

// confirmationDelay covers the census of a recovery that this server answered just before it stopped, the transit of a leader's
// request, and clock rates that differ by 10%.
const confirmationDelay = 2*lineage.ExchangeTimeout + 2*time.Second

// storeRetryDelay is the pause after a failed write of those files.
const storeRetryDelay = 5 * time.Second

// Options configures a Store.
type Options struct {
	Self          topology.ServerID
	Tracker       *lineage.Tracker
	Client        *transport.Client
	FS            vfs.FS
	DataDirectory string
	Logger        *slog.Logger
	// GetArbiters, if set, returns the record of the server's newest map, or nil.
	GetArbiters func() *topology.Arbiters
}

// Store keeps a server's lineage and arbiter record durable, and answers exchanges. It is safe for concurrent use.
type Store struct {
	options Options
	// ctx ends when the server stops. No write starts afterwards.
	ctx       context.Context
	startTime time.Time
	bootID    uint64
	// isConfirmed is the opposite of lineage.ExchangeResponse.IsUnconfirmed.
	isConfirmed atomic.Bool
	// newArbiters wakes RunFlusher.
	newArbiters chan struct{}
	// writeLock serializes the writes of both files.
	writeLock      wait.Mutex
	storedState    atomic.Pointer[lineage.State]
	storedArbiters atomic.Pointer[topology.Arbiters]
}

// Open loads both files into options.Tracker and the Store. It treats a damaged file like an empty disk: the server learns
// its contents again from the others.
func Open(ctx context.Context, options Options) (*Store, error) {
	s := &Store{options: options, ctx: ctx, startTime: time.Now(), bootID: rand.Uint64(), newArbiters: make(chan struct{}, 1)}
	chains, chainErr := loadFile[[]lineage.Chain](&options, FileName)
	arbiters, arbiterErr := loadFile[*topology.Arbiters](&options, ArbiterFileName)
	if err := errors.Join(chainErr, arbiterErr); err != nil {
		return nil, err
	}
	s.storedState.Store(options.Tracker.AddChains(chains...))
	if arbiters != nil && arbiters.IsValid() {
		s.storedArbiters.Store(arbiters)
	}
	return s, nil
}

// loadFile fails only if permissions or descriptors keep it from opening a file that may be intact.
func loadFile[Value any](options *Options, name string) (value Value, err error) {
	contents, err := vfsfile.Read(options.FS, options.FS.PathJoin(options.DataDirectory, name))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return value, err
	}
	if err == nil {
		err = codec.Unmarshal(contents, &value)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Warn("cannot read the catalog's lineage", "file", name, "error", err)
		return *new(Value), nil
	}
	return value, nil
}

// GetArbiters returns the newest record that the server has seen, or nil. It may not be durable yet.
func (s *Store) GetArbiters() *topology.Arbiters {
	if s.options.GetArbiters == nil {
		return s.storedArbiters.Load()
	}
	return topology.SelectNewerArbiters(s.storedArbiters.Load(), s.options.GetArbiters())
}

// Flush makes the current lineage durable, and then the newest arbiter record. After the Store's context has ended, it only
// waits for a write in progress.
func (s *Store) Flush() error {
	s.writeLock.Lock()
	defer s.writeLock.Unlock()
	if err := s.ctx.Err(); err != nil {
		return err
	}
	arbiters, state := s.GetArbiters(), s.options.Tracker.GetState()
	if chains := state.ListChains(); state != s.storedState.Load() && len(chains) > 0 {
		if err := s.writeFile(FileName, chains); err != nil {
			return err
		}
	}
	s.storedState.Store(state)
	if arbiters != s.storedArbiters.Load() {
		if err := s.writeFile(ArbiterFileName, arbiters); err != nil {
			return err
		}
		s.storedArbiters.Store(arbiters)
	}
	return nil
}

func (s *Store) writeFile(name string, value any) error {
	return vfsfile.Replace(s.options.FS, s.options.FS.PathJoin(s.options.DataDirectory, name), codec.Marshal(value))
}

// RunFlusher stores each change, until the Store's context ends.
func (s *Store) RunFlusher() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.options.Tracker.GetChangeSignal():
		case <-s.newArbiters:
		}
		for err := s.Flush(); err != nil && s.ctx.Err() == nil; err = s.Flush() {
			s.options.Logger.Warn("cannot store the catalog's lineage", "error", err)
			_ = wait.Sleep(s.ctx, storeRetryDelay)
		}
	}
}

// HandleExchange serves lineage.ExchangeEndpoint. An answer means that this server has learned the asker's lineage, and has stored its recovery count.
func (s *Store) HandleExchange(ctx context.Context, peer *identity.Peer, request *lineage.ExchangeRequest) (*lineage.ExchangeResponse, error) {
	tracker, requiredIndex := s.options.Tracker, uint64(0)
	if request.KnownArbiterIndex != nil && s.options.Client.GetCredentials().GetSelf().Spare != nil {
		return nil, errcode.New(errcode.Unavailable, "a spare serves as %s, and only the primary counts in a census", s.options.Self)
	}
	if request.SignedConfig != nil || request.Recovery != nil {
		if err := s.acceptAdministratorRequest(peer, request); err != nil {
			return nil, err
		}
	}
	if request.Recovery != nil {
		requiredIndex = request.Recovery.Lineage.Index
	} else if peer.IsServer() {
		if err := s.fetchLineage(ctx, peer.Server, &request.Query); err != nil {
			return nil, err
		}
		requiredIndex = min(request.KnownLineage.GetIndex(), tracker.GetState().Current.GetIndex())
	}
	if topology.CountRecoveries(requiredIndex) > topology.CountRecoveries(s.storedState.Load().Current.GetIndex()) {
		if err := s.waitForFlush(ctx); err != nil {
			return nil, err
		}
	}
	// The record is read after the asker's lineage is stored, and before this server's lineage is read. The proof needs that order.
	stored := s.storedArbiters.Load()
	if s.isConfirmedBy(peer, request, stored) {
		s.isConfirmed.Store(true)
	}
	response := &lineage.ExchangeResponse{IsUnconfirmed: !s.isConfirmed.Load(), Update: tracker.AnswerQuery(&request.Query), ArbiterIndex: stored.GetIndex()}
	response.BootID, response.RevokedSerial = s.bootID, tracker.GetState().Config.GetRevokedSerial(s.options.Self)
	if request.KnownArbiterIndex != nil && stored.GetIndex() > *request.KnownArbiterIndex {
		response.Arbiters = stored
	}
	if s.GetArbiters().GetIndex() > stored.GetIndex() {
		wait.SendSignal(s.newArbiters)
	}
	return response, nil
}

// isConfirmedBy reports whether request shows that an old or empty disk has cost this server nothing: the leader's lease is from a
// census after the end of every recovery that this server could have forgotten, and the server has the leader's lineage and record.
func (s *Store) isConfirmedBy(peer *identity.Peer, request *lineage.ExchangeRequest, stored *topology.Arbiters) bool {
	return request.LeaseAge != nil && *request.LeaseAge >= 0 && time.Since(s.startTime)-confirmationDelay >= *request.LeaseAge &&
		request.KnownArbiterIndex != nil && stored.GetIndex() >= *request.KnownArbiterIndex &&
		peer.IsServer() && s.options.Tracker.GetState().Current.HasVoter(peer.Server)
}

// acceptAdministratorRequest returns nil if the request's recovery, if any, is then the current lineage.
func (s *Store) acceptAdministratorRequest(peer *identity.Peer, request *lineage.ExchangeRequest) error {
	tracker := s.options.Tracker
	if err := peer.RequireAdministrator(); err != nil {
		return err
	}
	if request.KnownArbiterIndex == nil && s.GetArbiters() != nil {
		s.options.Logger.Warn("refused a recovery or restore by the command of an earlier release; run it with this release", "peer", peer.GetSubject())
		return errcode.New(errcode.Precondition, "the command of an earlier release does not count the catalog's arbiters; run it with this release")
	}
	if request.SignedConfig != nil {
		if err := tracker.AcceptReplacements(request.SignedConfig); err != nil {
			return err
		}
	}
	if link := request.Recovery; link != nil {
		if state := tracker.AddChains(lineage.Chain{*link}); state.HasConflict() || !state.Current.IsEqual(&link.Lineage) {
			return errcode.New(errcode.Stale, "%s knows another lineage than the one of this recovery (%s), or does not trust its signer",
				s.options.Self, &link.Lineage)
		}
	}
	return nil
}

// fetchLineage asks server for its lineage if query shows a higher one.
func (s *Store) fetchLineage(ctx context.Context, server topology.ServerID, query *lineage.Query) error {
	tracker := s.options.Tracker
	if query.KnownLineage.GetIndex() <= tracker.GetState().Current.GetIndex() {
		return nil
	}
	tracker.AskServers(ctx, s.options.Client, []topology.ServerID{server}, 1)
	// A conflict or a later configuration may have voided that lineage, and the answer passes either on.
	state := tracker.GetState()
	if query.KnownLineage.GetIndex() > state.Current.GetIndex() && !state.HasConflict() && query.KnownConfigSerial >= state.Config.Serial {
		return errcode.New(errcode.Unavailable, "%s cannot fetch or verify the lineage of %s (%s)", s.options.Self, server, query.KnownLineage)
	}
	return nil
}

// waitForFlush ends with ctx, because a handler that waited for a blocked disk would keep the server from stopping.
func (s *Store) waitForFlush(ctx context.Context) error {
	result := make(chan error, 1)
	go func() { result <- s.Flush() }()
	select {
	case err := <-result:
		if err != nil {
			return errcode.New(errcode.Unavailable, "store the catalog's lineage: %v", err)
		}
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
