package throttle

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// An arbiter holds the window of a resource that several servers share. It has no durable state: a successor starts with the smallest
// window, and two arbiters at once share a link like two zones.

const (
	// acquireTimeout is the time after which an arbiter that does not answer has failed.
	acquireTimeout = 2 * maxAcquireWait
	// The role passes to the next server after each termDuration of the wall clock, so that no liar keeps it.
	termDuration = 5 * time.Minute
	// selectionInterval is the time for which a selection stands unless its arbiter fails.
	selectionInterval = time.Second
	// failureMemory is the time for which a failed arbiter is not selected. A server that knows of
	// maxFailedArbiterCount failures is probably cut off, and arbitrates for itself.
	failureMemory         = 10 * time.Second
	maxFailedArbiterCount = 3
)

// arbiterSelector finds the arbiter of the servers that share a resource. They agree on it without a message, because
// each takes the first live one in the same order.
type arbiterSelector struct {
	options *Options
	// isSharing reports whether a server shares the resource with this one.
	isSharing func(config *topology.Config, server topology.ServerID) bool

	mutex      sync.Mutex
	selected   topology.ServerID
	selectedAt time.Time
	failedAt   map[topology.ServerID]time.Time
}

func (s *arbiterSelector) selectArbiter() topology.ServerID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	if now.Truncate(selectionInterval).Equal(s.selectedAt) {
		return s.selected
	}
	for server, failedAt := range s.failedAt {
		if now.Sub(failedAt) > failureMemory {
			delete(s.failedAt, server)
		}
	}
	s.selected, s.selectedAt = s.options.Credentials.GetSelf().Server, now.Truncate(selectionInterval)
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.GetMap()
	if clusterMap == nil || len(s.failedAt) >= maxFailedArbiterCount {
		return s.selected
	}
	servers := slices.DeleteFunc(config.ListServers(), func(server topology.ServerID) bool { return !s.isSharing(config, server) })
	for step := range servers {
		server := servers[(int(now.UnixNano()/int64(termDuration))+step)%len(servers)]
		// Every read waits for the voters.
		if _, hasFailed := s.failedAt[server]; !hasFailed && clusterMap.GetServer(server).Up && !slices.Contains(clusterMap.Voters, server) {
			s.selected = server
			break
		}
	}
	return s.selected
}

func (s *arbiterSelector) recordFailure(server topology.ServerID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failedAt == nil {
		s.failedAt = map[topology.ServerID]time.Time{}
	}
	s.failedAt[server], s.selectedAt = time.Now(), time.Time{}
}

func (t *Throttle) findQueue(peer *identity.Peer, id resourceID) (*resourceQueue, error) {
	if t.queues[id] == nil {
		return nil, errcode.New(errcode.Invalid, "throttle resource %d is neither a zone nor %d", id, machineResource)
	}
	return t.queues[id], peer.RequireServer()
}

func (t *Throttle) callArbiter(arbiter topology.ServerID, request *acquireRequest) (*grant, error) {
	if arbiter == t.self.Server {
		return new(t.queues[request.Resource].acquire(t.ctx, t.getHost(arbiter), request)), nil
	}
	ctx, cancel := context.WithTimeout(t.ctx, acquireTimeout)
	defer cancel()
	done := make(chan *transport.Call, 1)
	t.options.Client.Go(ctx, arbiter, &transport.Call{Request: acquireEndpoint.NewMessage(request, nil)}, done)
	call := <-done
	call.Response.Body.Release()
	if call.Err != nil {
		return nil, call.Err
	}
	granted, err := acquireEndpoint.DecodeResponse(call.Response.Header)
	if err == nil {
		granted.transitTime = call.TransitTime
	}
	return granted, err
}

// sendRelease does not wait. A lease whose release is lost expires.
func (t *Throttle) sendRelease(arbiter topology.ServerID, request *releaseRequest) {
	if arbiter == t.self.Server {
		t.queues[request.Resource].release(request)
	} else {
		_ = releaseEndpoint.Send(t.options.Client, arbiter, request)
	}
}

func (t *Throttle) registerHandlers(server *transport.Server) {
	acquireEndpoint.Handle(server, func(ctx context.Context, peer *identity.Peer, request *acquireRequest) (*grant, error) {
		queue, err := t.findQueue(peer, request.Resource)
		if err != nil {
			return nil, err
		}
		return new(queue.acquire(ctx, t.getHost(peer.Server), request)), nil
	})
	server.HandleInline(releaseEndpoint.Method, releaseEndpoint.NewHandler(
		func(_ context.Context, peer *identity.Peer, request *releaseRequest) (*struct{}, error) {
			queue, err := t.findQueue(peer, request.Resource)
			if err == nil {
				queue.release(request)
			}
			return &struct{}{}, err
		}))
	server.HandleInline(probeEndpoint.Method, func(_ context.Context, request *transport.Request) (transport.Response, error) {
		return transport.Response{Header: codec.Marshal(probeResponse{HasClients: t.hasClients()})}, request.Peer.RequireServer()
	})
}
