package service

import (
	"context"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/changelog"
	"github.com/tinmoor/coset/internal/catalog/service/changefeed"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/consensus"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/fairqueue"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport"
)

var errNotServing = errcode.New(errcode.NotLeader, "this server cannot serve the catalog now")

func registerHandler[Request, Value any](s *Service, endpoint transport.Endpoint[Request, catalog.Reply[Value]],
	handler func(context.Context, *identity.Peer, *Request) (*Value, error)) {
	registerInQueue(s, s.admission.requestEntry, endpoint, handler)
}

func registerInQueue[Request, Value any](s *Service, entry entryQueues, endpoint transport.Endpoint[Request, catalog.Reply[Value]],
	handler func(context.Context, *identity.Peer, *Request) (*Value, error)) {
	s.options.Server.Register(endpoint.Method, newAuditedHandlers(s, entry, endpoint, handler))
}

func newAuditedHandlers[Request, Value any](s *Service, entry entryQueues, endpoint transport.Endpoint[Request, catalog.Reply[Value]],
	handler func(context.Context, *identity.Peer, *Request) (*Value, error)) transport.Handlers {
	handler = withGrants(s, handler)
	auditedHandler := func(ctx context.Context, peer *identity.Peer, request *Request) (*Value, error) {
		value, err := handler(withLab(ctx, peer), peer, request)
		if auditErr := s.auditRequest(ctx, peer, request, value, err); auditErr != nil {
			return nil, auditErr
		}
		return value, err
	}
	return s.admission.cores.Protect(nil, newReplyHandler(s, entry, endpoint, auditedHandler))
}

// newReplyHandler wraps the result of handler in a catalog.Reply. errcode.ErrNotLeader becomes a
// reply without a value, which tells the client that nothing was executed. A caller that follows a later catalog gets that too.
func newReplyHandler[Request, Value any](s *Service, entry entryQueues, endpoint transport.Endpoint[Request, catalog.Reply[Value]],
	handler func(context.Context, *identity.Peer, *Request) (*Value, error)) transport.Handler {
	serve := endpoint.NewHandler(func(ctx context.Context, peer *identity.Peer, request *Request) (*catalog.Reply[Value], error) {
		release, err := entry.admitPeer(ctx, peer)
		if err != nil {
			return nil, err
		}
		defer release()
		value, err := handler(ctx, peer, request)
		if err != nil && errcode.GetCode(err) != errcode.NotLeader {
			return nil, err
		}
		reply := &catalog.Reply[Value]{Value: value}
		if leader := s.host.GetBriefStatus().Leader; leader != 0 {
			reply.Leader = new(leader.GetServer())
		}
		if clusterMap := s.getMap(); clusterMap != nil {
			reply.MapVersion = clusterMap.Version
		}
		return reply, nil
	})
	return func(ctx context.Context, request *transport.Request) (transport.Response, error) {
		lineage, id, person := catalog.SplitRequestBody(request.Body)
		// Without a map, the server cannot tell whether the audit record may name the person.
		if s.host.IsSupersededBy(catalog.DecodeRequestLineage(lineage)) || person != "" && s.getMap() == nil {
			return transport.Response{Header: codec.Marshal(new(catalog.Reply[Value]))}, nil
		}
		if person != "" {
			ctx = catalog.WithPerson(ctx, person)
		}
		if endpoint.Method == changelog.AwaitEndpoint.Method && request.IsConnectionAlmostFull() {
			ctx = changefeed.WithoutWaiting(ctx)
		}
		return serve(catalog.WithCallID(ctx, id), request)
	}
}

// registerQuery registers a linearizable read. authorize also validates the request.
func registerQuery[Request, Value any](s *Service, endpoint transport.Endpoint[Request, catalog.Reply[Value]],
	authorize func(*identity.Peer, *Request) error, query func(*queries.View, *identity.Peer, *Request) (*Value, error)) {
	registerInQueue(s, s.admission.queryEntry, endpoint, func(ctx context.Context, peer *identity.Peer, request *Request) (*Value, error) {
		if err := authorize(peer, request); err != nil {
			return nil, err
		}
		if isBackgroundQuery(request) {
			ctx = consensus.WithBackgroundRead(ctx)
		}
		return readLinearizable(ctx, s, func(view *queries.View) (*Value, error) { return query(view, peer, request) })
	})
}

// isBackgroundQuery reports whether request is one that every server's garbage collection sends periodically.
// A full batch is part of a backlog, whose rate depends on the latency.
func isBackgroundQuery(request any) bool {
	switch request := request.(type) {
	case *catalog.DeadLogRequest:
		return true
	case *catalog.ClassifyRequest:
		return len(request.Shares) < catalog.ClassifyBatchSize
	default:
		return false
	}
}

func readLinearizable[Value any](ctx context.Context, s *Service, query func(*queries.View) (*Value, error)) (*Value, error) {
	return readInQueue(ctx, s, s.admission.queries, query)
}

// readInQueue is a linearizable read that takes a slot of queue while it reads the database.
func readInQueue[Value any](ctx context.Context, s *Service, queue *fairqueue.Queue, query func(*queries.View) (*Value, error)) (value *Value, err error) {
	if err := s.checkServing(); err != nil {
		return nil, err
	}
	err = s.host.ReadLinearizable(ctx, func(reader pebble.Reader) error {
		release, err := admitRequest(ctx, queue)
		if err != nil {
			return err
		}
		defer release()
		value, err = queries.Read(reader, func(view *queries.View) (*Value, error) {
			defer func() { s.requestCompaction(view.SparseRange) }()
			return query(view)
		})
		return err
	})
	return value, err
}

func (s *Service) checkServing() error {
	if status := s.host.GetBriefStatus(); !s.isInitialized(&status) || s.host.CheckLease() != nil {
		return errNotServing
	}
	return nil
}
