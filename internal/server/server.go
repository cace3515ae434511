// Package server assembles one storage server from its parts.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
	"github.com/tinmoor/coset/internal/catalog/migrate"
	"github.com/tinmoor/coset/internal/catalog/service"
	"github.com/tinmoor/coset/internal/coding/entropy"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/config"
	"github.com/tinmoor/coset/internal/devcluster/netfault"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/fdlimit"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/grant/enforcer"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/membership"
	"github.com/tinmoor/coset/internal/renewal"
	"github.com/tinmoor/coset/internal/repair"
	"github.com/tinmoor/coset/internal/repair/planner"
	"github.com/tinmoor/coset/internal/repair/scheduler"
	"github.com/tinmoor/coset/internal/repair/scrub"
	"github.com/tinmoor/coset/internal/repair/throttle"
	"github.com/tinmoor/coset/internal/share/maintenance"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/shareservice"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/takeover"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Options replace a server's environment. The zero value is that of production, without a log.
type Options struct {
	Logger   *slog.Logger
	FS       vfs.FS
	Entropy  entropy.Source
	Tap      transport.Tap
	Listener net.Listener
	Dial     transport.DialFunc
	// ReadProcessTime is that of throttle.Options. Nil suits several servers in one process.
	ReadProcessTime func() time.Duration
	// SkipsBootstrapQuorum lets a test start the catalog before the other servers.
	SkipsBootstrapQuorum bool
	// InlineLength is store.Options.InlineLength. It lets a test create share files from small objects.
	InlineLength int64
	// GetClockError is that of service.Options. It lets a test give the catalog a wrong clock.
	GetClockError func() time.Duration
}

// Server is a running storage server. Its exported parts are for tests and metrics.
type Server struct {
	Credentials     *identity.Credentials
	Store           *store.Store
	TransportServer *transport.Server
	TransportClient *transport.Client
	Catalog         *catalogclient.Client
	CatalogService  *service.Service
	Participant     *repair.Participant
	Scheduler       *scheduler.Scheduler
	CodewordChecker *scrub.CodewordChecker
	Monitor         *membership.Monitor

	config    config.Server
	options   Options
	bootID    uint64
	startedAt time.Time
	// isEncrypted is that of membership.Status.
	isEncrypted *bool
	binding     *catalogBinding
	collector   *maintenance.Collector
	scrubber    *maintenance.DiskScrubber
	shares      *shareservice.Service
	throttle    *throttle.Throttle

	// ctx ends at Close, or with the cause of a fatal failure.
	ctx       context.Context
	stop      context.CancelCauseFunc
	tasks     sync.WaitGroup
	closeOnce func() error
}

// Start opens the data directory and serves until Close. It does not wait for other servers. A spare needs WaitForSlot first.
func Start(serverConfig config.Server, options Options) (*Server, error) {
	s := &Server{config: serverConfig, options: options, bootID: rand.Uint64(), startedAt: time.Now()}
	s.ctx, s.stop = context.WithCancelCause(context.Background())
	s.closeOnce = sync.OnceValue(s.closeParts)
	for _, step := range []func() error{fdlimit.EnableReserve, s.openEnvironment, s.openStore, s.startServices, s.startMetrics} {
		if err := step(); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

// openEnvironment loads the credentials and gives each unset option its default.
func (s *Server) openEnvironment() (err error) {
	if s.Credentials, err = s.config.LoadCredentials(); err != nil {
		return err
	}
	self, options := s.Credentials.GetSelf().GetMachine(), &s.options
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).With("server", self)
	options.FS = cmp.Or(options.FS, vfs.Default)
	if err := migrate.CheckDataDirectory(options.FS, s.config.DataDirectory, s.Credentials.GetConfig()); err != nil {
		return err
	}
	if err := migrate.RecordStart(options.FS, s.config.DataDirectory); err != nil {
		return err
	}
	if options.Entropy == nil {
		if options.Entropy, err = entropy.Open(s.config.EntropyDevice); err != nil {
			return err
		}
	}
	if options.Dial == nil {
		if options.Dial, err = netfault.NewDial(s.config.NetworkFaultFile, netfault.NewServerEndpoint(self)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) openStore() (err error) {
	self := s.Credentials.GetSelf()
	if err := self.RequireServer(); err != nil {
		return err
	}
	shareIndex := s.Credentials.GetConfig().Shape.GetIndex(self.Zone, int(self.Server.Slot))
	options := store.Options{
		Server:        self.Server,
		ClusterID:     s.Credentials.GetConfig().ClusterID,
		FS:            s.options.FS,
		Directory:     s.options.FS.PathJoin(s.config.DataDirectory, config.ShareDirectoryName),
		Logger:        s.options.Logger,
		InlineLength:  s.options.InlineLength,
		ReservedSpace: int64(s.config.ReservedSpace),
		VerifyBlocks: func(id segment.ID, dimension int, offset int64, data []byte) error {
			code, err := s.Credentials.GetConfig().GetCode(dimension)
			if err != nil {
				return err
			}
			return segment.VerifyBlocks(code, id, shareIndex, offset, data)
		},
	}
	if s.Store, err = acquireResource(func() (*store.Store, error) { return store.Open(options) }); err != nil {
		return fmt.Errorf("open the share store: %w", err)
	}
	return nil
}

func (s *Server) startServices() (err error) {
	s.isEncrypted = detectEncryption(s.config.DataDirectory) // The store has created the directory.
	logger, listener := s.options.Logger, s.options.Listener
	if listener == nil {
		if listener, err = openListener(s.config.ListenAddress); err != nil {
			return errcode.New(errcode.Config, "listen_address: %w", err)
		}
	}
	s.TransportClient = transport.NewClient(transport.ClientOptions{
		Credentials: s.Credentials, Dial: s.options.Dial, Tap: s.options.Tap, BackgroundDSCP: s.config.RepairDSCP,
	})
	s.Catalog = catalogclient.NewClient(s.TransportClient, s.Credentials)
	s.binding = newCatalogBinding(s.Store, s.Catalog)
	s.TransportServer = transport.NewServer(transport.ServerOptions{
		Credentials: s.Credentials, Client: s.TransportClient, Tap: s.options.Tap, Logger: logger, MaxRequestMemory: int64(s.config.MemoryLimit),
		FindCertificate: catalogclient.NewCertificateFinder(s.Catalog).FindCertificate,
	})
	if err := s.renewOutdatedCertificate(); err != nil {
		return errors.Join(err, listener.Close())
	}
	revocations, err := enforcer.OpenRevocationSet(s.options.FS, s.config.DataDirectory)
	logRevocationError := func(err error) { logger.Warn("the stored revocations of grants may be incomplete", "error", err) }
	if err != nil {
		logRevocationError(err)
	}
	revocations.RegisterHandlers(s.TransportServer)
	grants := grant.NewVerifier(s.Credentials, revocations.Contains)
	s.CatalogService, err = service.New(service.Options{
		Credentials: s.Credentials, Server: s.TransportServer, Client: s.TransportClient, Catalog: s.Catalog,
		FS: s.options.FS, DataDirectory: s.config.DataDirectory, Logger: logger, OnFailure: s.stop, CheckBootstrap: s.checkBootstrap,
		Grants: grants, GetClockError: s.options.GetClockError,
	})
	if err != nil {
		return errors.Join(fmt.Errorf("open the catalog: %w", err), listener.Close())
	}

	isFull := func() bool { return s.Store.GetMonitor().GetSpace().IsFull }
	s.throttle = throttle.New(s.ctx, throttle.Options{
		Credentials: s.Credentials, Server: s.TransportServer, Client: s.TransportClient, GetMap: s.Catalog.GetCachedMap,
		ReadProcessTime: s.options.ReadProcessTime, CPUShare: s.config.RepairCPUShare,
		NetworkRate: int64(s.config.RepairNetworkRate), DiskRate: int64(s.config.RepairDiskRate), IsMarked: s.config.RepairDSCP != 0,
	})
	renewalOptions := renewal.Options{
		Credentials: s.Credentials, Server: s.TransportServer, Client: s.TransportClient, Catalog: s.Catalog, Store: s.Store,
		Entropy: s.options.Entropy, Throttle: s.throttle, Logger: logger, IsCoordinator: func() bool { return s.Monitor.GetView().IsCoordinator },
		LacksRepair: func() bool { return isFull() || s.isStandby() },
		EraseShares: func(ids []segment.ID) error { return s.collector.EraseObsoleteShares(ids) },
		HasFinding:  func(id segment.ID) bool { return s.CodewordChecker.HasFinding(id) },
	}
	renewalHolder, renewalDriver := renewal.NewHolder(renewalOptions), renewal.NewDriver(renewalOptions)
	s.collector = maintenance.NewCollector(maintenance.Options{
		Credentials: s.Credentials, Store: s.Store, Catalog: s.Catalog, Logger: logger, ProbeServer: s.probeServer, IsFull: isFull,
		MayHoldForeignShares: s.binding.mayHoldForeignShares, SelectErasable: renewalHolder.SelectErasable, IsStandby: s.isStandby,
		CompareShares: func(ctx context.Context, placement topology.PlacementID, successor topology.ServerID, lengths map[segment.ID]int64) []segment.ID {
			return s.CodewordChecker.CompareShares(ctx, placement, successor, lengths)
		},
	})
	s.scrubber = maintenance.NewDiskScrubber(s.Credentials, s.Store, logger)
	s.Monitor = membership.New(membership.Options{
		Credentials: s.Credentials, Server: s.TransportServer, Client: s.TransportClient, Catalog: s.Catalog, Logger: logger,
		DiskID:            s.Store.GetDiskID(),
		GetHeartbeat:      s.getHeartbeat,
		GetLeaderMap:      s.CatalogService.GetLeaderMap,
		GetRepairProgress: s.getRepairProgress,
		SetDeadLogEnd:     s.collector.SetDeadLogEnd,
		ObserveGroupUpdate: func(update *catalog.GroupUpdate) {
			s.Scheduler.ObserveGroupUpdate(update)
			renewalDriver.ObserveGroupUpdate(update)
		},
	})
	membership.Inspect.Handle(s.TransportServer, s.handleInspect)
	shareapi.HasShares.Handle(s.TransportServer, s.handleHasShares)
	s.Participant = repair.NewParticipant(repair.Options{
		Credentials: s.Credentials, Server: s.TransportServer, Client: s.TransportClient, Store: s.Store, Catalog: s.Catalog,
		Entropy: s.options.Entropy, Logger: logger, Throttle: s.throttle, MemoryLimit: int(s.config.MemoryLimit),
		WaitForDiskRegistration: s.Monitor.WaitForDiskRegistration,
	})
	s.shares = shareservice.New(shareservice.Options{
		Credentials: s.Credentials, Server: s.TransportServer, Store: s.Store, Logger: logger,
		Ready: s.binding.ready, GetMap: s.Catalog.GetCachedMap, IsFull: isFull,
		IsTooSlow:    func() bool { return new(s.getHeartbeat()).HasUnusableLatency() },
		ObserveProbe: s.collector.ObserveProbe, CheckPurge: s.collector.CheckPurge, ObserveRequest: s.throttle.ObserveClientRequest,
		IsDiskRegistered: s.Monitor.IsDiskRegistered, WaitForDiskRegistration: s.Monitor.WaitForDiskRegistration,
		ListProtectedBuckets: s.collector.ListProtectedBuckets, Grants: enforcer.NewGate(s.ctx, s.Credentials, s.Catalog, grants),
	})
	s.CodewordChecker = scrub.New(scrub.Options{
		Credentials: s.Credentials, Server: s.TransportServer, Client: s.TransportClient, Catalog: s.Catalog, Logger: logger,
		IsCoordinator: func() bool { return s.Monitor.GetView().IsCoordinator },
		RunBatch:      func(ctx context.Context, batch *planner.Batch) error { return s.Scheduler.RunBatch(ctx, batch) },
		Store:         s.Store, FS: s.options.FS, DataDirectory: s.config.DataDirectory,
	})
	s.Scheduler = scheduler.New(scheduler.Options{
		Credentials: s.Credentials, Client: s.TransportClient, Catalog: s.Catalog, Logger: logger, GetGroupView: s.Monitor.GetView,
		Throttle: s.throttle, Scrubber: s.CodewordChecker, Deadline: s.config.RepairDeadline, MemoryLimit: int(s.config.MemoryLimit),
	})

	for _, run := range []func(context.Context){
		s.monitorDisk, s.Monitor.Run, s.Scheduler.Run, s.CodewordChecker.Run, s.scrubber.Run, s.collector.Run, renewalHolder.Run, renewalDriver.Run,
	} {
		s.tasks.Go(func() { run(s.ctx) })
	}
	takeovers := takeover.NewService(takeover.ServiceOptions{
		Options: s.getTakeoverOptions(), Server: s.TransportServer, DiskID: s.Store.GetDiskID(), SetDeadLogEnd: s.collector.SetDeadLogEnd,
		IsDiskWorking: func() bool { return s.Store.GetMonitor().GetHealth().Failure == nil }, ProbeOwnStore: s.shares.ProbeStore,
		DescribeStore: func(details *catalog.StandbyDetails) {
			details.RegisteredCount = s.collector.CountRegisteredShares()
			details.ErasedRound = renewalHolder.GetErasedRound()
			details.ErasedCount = renewalHolder.GetErasedCount()
		},
	})
	s.tasks.Go(func() { s.stop(takeovers.Run(s.ctx)) })
	s.tasks.Go(func() { revocations.FollowCatalog(s.ctx, s.Catalog, logRevocationError) })
	s.tasks.Go(func() { s.binding.runChecks(s.ctx, s.Monitor.GetReadyChannel()) })
	s.tasks.Go(func() { s.stop(s.TransportServer.Serve(listener)) })
	logger.Info("server started", "address", listener.Addr(), "share_count", s.Store.GetUsage().ShareCount)
	return nil
}

func (s *Server) probeServer(ctx context.Context, peer topology.ServerID, request *shareapi.ProbeRequest) (*shareapi.ProbeResponse, error) {
	return shareapi.Probe.Call(ctx, s.TransportClient, peer, request)
}

func (s *Server) getRepairProgress() catalog.RepairProgress {
	progress := s.Scheduler.GetProgress()
	progress.Scrub = s.CodewordChecker.GetProgress()
	return progress
}

// Wait blocks until ctx ends or the server fails, closes the server, and returns the failure, if any.
func (s *Server) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
	case <-s.ctx.Done():
	}
	return s.Close()
}

// Close stops the server. It returns the fatal failure that stopped it earlier, if any. It may be called again.
func (s *Server) Close() error { return s.closeOnce() }

func (s *Server) closeParts() error {
	s.stop(nil)
	var errs []error
	if cause := context.Cause(s.ctx); !errors.Is(cause, context.Canceled) {
		errs = append(errs, cause)
	}
	if s.TransportServer != nil {
		if s.CatalogService != nil {
			errs = append(errs, s.CatalogService.Close())
		}
		s.TransportServer.Close()
		s.TransportClient.Close()
	}
	s.tasks.Wait()
	if s.Store != nil {
		errs = append(errs, s.Store.Close())
	}
	return errors.Join(errs...)
}
