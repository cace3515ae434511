// Package shareservice serves the share RPCs from a server's store, and enforces who may use them.
package shareservice

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/latency"
	"github.com/tinmoor/coset/internal/share/generation"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/share/store"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// readinessTimeout is how long a request waits for a starting server.
const readinessTimeout = time.Second

// Options configure New.
type Options struct {
	Credentials *identity.Credentials
	Server      *transport.Server
	Store       *store.Store
	Logger      *slog.Logger
	// Ready is closed once the server has fetched the map and the signed configuration. Until then its revocations may
	// be those of an old disk, so it serves no client.
	Ready <-chan struct{}
	// GetMap returns the cached map, which is not nil once Ready is closed.
	GetMap func() *topology.Map
	// IsDiskRegistered and WaitForDiskRegistration are those of membership.Monitor.
	IsDiskRegistered        func() bool
	WaitForDiskRegistration func(context.Context) error
	// IsFull reports whether the remaining space is reserved for repair and deletion.
	IsFull func() bool
	// IsTooSlow, if set, reports whether a write would time out on the disk.
	IsTooSlow func() bool
	// ObserveProbe, CheckPurge and ListProtectedBuckets are those of maintenance.Collector.
	ObserveProbe         func([]segment.ID) (isHidden map[segment.ID]bool)
	CheckPurge           func(ctx context.Context, id [32]byte, bucket string) (requestedAt time.Time, err error)
	ListProtectedBuckets func(id [32]byte) ([]string, error)
	// Grants, if set, admits the accesses that prefix grants allow.
	Grants GrantGate
	// ObserveRequest is called for each read and write.
	ObserveRequest func()
}

// GrantGate is implemented by enforcer.Gate.
type GrantGate interface {
	AuthorizeRead(ctx context.Context, peer *identity.Peer, id segment.ID, descriptor segment.Descriptor, mayBlock bool) error
	AuthorizeWrite(ctx context.Context, peer *identity.Peer, descriptor segment.Descriptor, mayBlock bool) error
}

// Counters describe the reads or the writes that the service has answered.
type Counters struct {
	Latency      latency.Histogram
	FailureCount atomic.Int64
}

// Service has no goroutine of its own; closing Options.Server ends its work.
type Service struct {
	Reads, Writes Counters

	options     Options
	generations generation.Store
	reportCount atomic.Int64
	// storedHeader acknowledges a durable share.
	storedHeader []byte
}

// New registers the share methods with options.Server.
func New(options Options) *Service {
	s := &Service{options: options, generations: generation.NewStore(options.Store), storedHeader: codec.Marshal(shareapi.WriteResponse{Disk: options.Store.GetDiskID()})}
	options.Server.Register(shareapi.Write.Method, s.newWriteHandlers())
	options.Server.Register(shareapi.Append.Method, transport.Handlers{Inline: s.handleInlineAppend, Blocking: s.wrapTransfer(&s.Writes, s.handleAppend)})
	handleRead := s.wrapTransfer(&s.Reads, s.handleRead)
	options.Server.Register(shareapi.Read.Method, transport.Handlers{Inline: s.handleCachedRead, Blocking: handleRead})
	options.Server.Register(shareapi.ReadDigest.Method, transport.Handlers{
		Inline: replaceBodyByDigest(s.handleCachedRead), Blocking: replaceBodyByDigest(handleRead),
	})
	options.Server.HandleInline(shareapi.MeasureLink.Method, handleMeasureLink)
	shareapi.Abort.Handle(options.Server, s.handleAbort)
	shareapi.CheckErasure.Handle(options.Server, s.handleCheckErasure)
	shareapi.CheckWritable.Handle(options.Server, s.handleCheckWritable)
	shareapi.ListProtectedBuckets.Handle(options.Server, s.handleListProtectedBuckets)
	shareapi.ListGenerations.Handle(options.Server, s.handleListGenerations)
	shareapi.MarkDelete.Handle(options.Server, s.handleMarkDelete)
	shareapi.Probe.Handle(options.Server, s.handleProbe)
	shareapi.ReportCorrupt.Handle(options.Server, s.handleReportCorrupt)
	return s
}

// GetReportCount returns the number of wrong shares that clients have reported.
func (s *Service) GetReportCount() int64 { return s.reportCount.Load() }

// wrapTransfer adds the readiness check and the metrics to a handler.
func (s *Service) wrapTransfer(counters *Counters, handler transport.Handler) transport.Handler {
	return func(ctx context.Context, request *transport.Request) (transport.Response, error) {
		if err := s.waitUntilReady(ctx); err != nil {
			return transport.Response{}, err
		}
		start := time.Now()
		response, err := handler(ctx, request)
		s.observeRequest(counters, start, err)
		return response, err
	}
}

func (s *Service) observeRequest(counters *Counters, start time.Time, err error) {
	duration := time.Since(start)
	s.options.ObserveRequest()
	counters.Latency.Record(duration)
	if err != nil {
		counters.FailureCount.Add(1)
	}
}

func (s *Service) isReady() bool {
	select {
	case <-s.options.Ready:
		return true
	default:
		return false
	}
}

func (s *Service) waitUntilReady(ctx context.Context) error {
	if s.isReady() {
		return nil
	}
	select {
	case <-s.options.Ready:
		return nil
	case <-ctx.Done():
	case <-time.After(readinessTimeout):
	}
	return errcode.New(errcode.Unavailable, "server %s has not reached the catalog since it started", s.options.Credentials.GetSelf().Name)
}

// authorizeShare returns an error unless the share is stored and the peer may read it. A server has no grants.
// Unless mayBlock, it returns transport.ErrWouldBlock in place of a wait for the catalog.
func (s *Service) authorizeShare(ctx context.Context, peer *identity.Peer, id segment.ID, mayBlock bool) (store.Info, error) {
	if peer.IsServer() {
		return store.Info{}, errcode.New(errcode.Permission, "server %s may not read shares", peer.Name)
	}
	info, found := s.options.Store.Stat(id)
	if !found {
		return info, errcode.New(errcode.NotFound, "no share of segment %s", id)
	}
	if peer.CanRead(info.Descriptor.Bucket) {
		return info, nil
	} else if s.options.Grants == nil {
		return info, errcode.New(errcode.Permission, "client %s has no read grant for the bucket of segment %s", peer.Name, id)
	}
	return info, s.options.Grants.AuthorizeRead(ctx, peer, id, info.Descriptor, mayBlock)
}
