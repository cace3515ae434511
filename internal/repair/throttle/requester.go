package throttle

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

const (
	// acquireTimeout is the time after which an arbiter that does not answer has failed.
	acquireTimeout = 2 * maxAcquireWait
	// arbiterSelectionInterval is the time for which a selection stands unless its arbiter fails.
	arbiterSelectionInterval = time.Second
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
	if time.Since(s.selectedAt) < arbiterSelectionInterval {
		return s.selected
	}
	for server, failedAt := range s.failedAt {
		if time.Since(failedAt) > failureMemory {
			delete(s.failedAt, server)
		}
	}
	s.selected, s.selectedAt = s.options.Credentials.GetSelf().Server, time.Now()
	config, clusterMap := s.options.Credentials.GetConfig(), s.options.GetMap()
	if clusterMap == nil || len(s.failedAt) >= maxFailedArbiterCount {
		return s.selected
	}
	// The highest slots come first, because the lowest coordinate their groups. Every read waits for the voters.
	for slot := config.Shape.GroupSize - 1; slot >= 0; slot-- {
		for _, group := range config.Groups {
			server := topology.ServerID{Group: group.ID, Slot: uint8(slot)}
			_, hasFailed := s.failedAt[server]
			if !hasFailed && s.isSharing(config, server) && clusterMap.GetServer(server).Up && !slices.Contains(clusterMap.Voters, server) {
				s.selected = server
				return server
			}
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

// requester queues this server's steps for one resource, and asks the resource's arbiter for grants while any waits.
type requester[T any] struct {
	throttle *Throttle
	gate     gateID
	selector *arbiterSelector
	// useGrant finishes as many steps as a grant of arbiter covers. It is called under the mutex.
	useGrant func(arbiter topology.ServerID, granted grant)

	mutex sync.Mutex
	steps queue[T]
	// pending holds the order time of each unanswered request.
	pending []time.Time
}

// requestGrantLocked asks for the first step, unless a request of at least its precedence is pending.
func (r *requester[T]) requestGrantLocked() {
	first := r.steps.getFirst()
	if first == nil || r.throttle.ctx.Err() != nil ||
		slices.ContainsFunc(r.pending, func(orderTime time.Time) bool { return !orderTime.After(first.orderTime) }) {
		return
	}
	byteCount := 0
	for _, step := range r.steps.waiters {
		if byteCount += step.amount; byteCount >= maxFragmentBytes {
			break
		}
	}
	r.pending = append(r.pending, first.orderTime)
	go r.fetchGrant(first.precedence, byteCount)
}

func (r *requester[T]) fetchGrant(order precedence, byteCount int) {
	arbiter := r.selector.selectArbiter()
	granted, err := r.throttle.callArbiter(arbiter, &acquireRequest{
		Gate: r.gate, ByteCount: byteCount, Level: order.level, OrderNanoseconds: order.orderTime.UnixNano(),
		HasClients: r.throttle.hasClients(),
	})
	if err != nil {
		r.selector.recordFailure(arbiter)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	position := slices.Index(r.pending, order.orderTime)
	r.pending = slices.Delete(r.pending, position, position+1)
	if granted = cmp.Or(granted, &grant{}); granted.Amount > 0 {
		r.useGrant(arbiter, *granted)
	}
	r.requestGrantLocked()
}

func (t *Throttle) callArbiter(arbiter topology.ServerID, request *acquireRequest) (*grant, error) {
	if arbiter == t.self.Server {
		return t.arbiter.acquire(t.ctx, arbiter, request)
	}
	ctx, cancel := context.WithTimeout(t.ctx, acquireTimeout)
	defer cancel()
	return acquireEndpoint.Call(ctx, t.options.Client, arbiter, request)
}
