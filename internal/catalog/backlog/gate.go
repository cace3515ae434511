package backlog

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// permitTimeout ends the request for a permit. Its voter then no longer counts as busy, because it may be dead.
	permitTimeout = time.Second
	// The pause after a denied permit doubles from minPause to maxPause, and halves with each granted one.
	minPause = 100 * time.Millisecond
	maxPause = 2 * time.Second
	// maxAdmitWait is the longest wait in Admit.
	maxAdmitWait = 2 * time.Second
)

// Gate delays the operations of one client while the voters that they need are busy. It is safe for concurrent use.
type Gate struct {
	client    *transport.Client
	getVoters func() []topology.ServerID
	// quorumQueue holds the operations while no quorum of voters is free, and leaderQueue the mutations while the leader is busy.
	quorumQueue, leaderQueue permitQueue

	mutex sync.Mutex
	// busyVoters holds the servers whose last reply was marked, or was ErrSaturated.
	busyVoters []topology.ServerID
}

// permitQueue is guarded by the Gate's mutex.
type permitQueue struct {
	// selectVoterLocked returns the voter to ask for a permit, or nil if none is needed.
	selectVoterLocked func() *topology.ServerID
	// waiters is in order of arrival.
	waiters  []*waiter
	isAsking bool
	// batchSize is the number of waiters that one permit admits, so that a client's rate is not bound by its round trip.
	batchSize    int
	pause        time.Duration
	pauseEndTime time.Time
	// isBurst is that of the last denied permit.
	isBurst bool
}

type waiter struct {
	// result has room for one value.
	result      chan error
	isRefusable bool
}

// NewGate returns a Gate that sends its requests through client. getLeader returns nil if the leader is unknown.
func NewGate(client *transport.Client, getVoters func() []topology.ServerID, getLeader func() *topology.ServerID) *Gate {
	g := &Gate{client: client, getVoters: getVoters}
	g.quorumQueue = permitQueue{selectVoterLocked: g.selectBusyVoterLocked, batchSize: 1}
	g.leaderQueue = permitQueue{batchSize: 1, selectVoterLocked: func() *topology.ServerID {
		leader := getLeader()
		if leader == nil || !slices.Contains(g.busyVoters, *leader) {
			return nil
		}
		return leader
	}}
	return g
}

// selectBusyVoterLocked returns nil while the other voters are a quorum, so a minority of slow or lying ones delays no lookup.
func (g *Gate) selectBusyVoterLocked() *topology.ServerID {
	if len(g.busyVoters) == 0 {
		return nil
	}
	voters := g.getVoters()
	g.busyVoters = slices.DeleteFunc(g.busyVoters, func(server topology.ServerID) bool { return !slices.Contains(voters, server) })
	if len(g.busyVoters) == 0 || len(voters)-len(g.busyVoters) >= quorum.GetSize(len(voters)) {
		return nil
	}
	return new(g.busyVoters[rand.IntN(len(g.busyVoters))])
}

// RecordResponse takes the result of a request to server.
func (g *Gate) RecordResponse(server topology.ServerID, response transport.Response, err error) {
	if err != nil && !IsRefusal(err) {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.setBusyLocked(server, err != nil || len(response.Body.GetBytes()) > 0)
}

func (g *Gate) setBusyLocked(server topology.ServerID, isBusy bool) {
	g.busyVoters = slices.DeleteFunc(g.busyVoters, func(other topology.ServerID) bool { return other == server })
	if isBusy {
		g.busyVoters = append(g.busyVoters, server)
	}
}

// IsClosed reports whether WaitForQuorum would ask for a permit.
func (g *Gate) IsClosed() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.selectBusyVoterLocked() != nil
}

// unusedPermitKey has an *atomic.Bool, which is true until an operation has used the permit of Admit.
type unusedPermitKey struct{}

// Admit returns ErrSaturated where WaitForQuorum would pause for more than a burst. The first WaitForQuorum under admitted returns at once.
func (g *Gate) Admit(ctx context.Context) (admitted context.Context, err error) {
	if !g.IsClosed() {
		return ctx, nil
	}
	waitContext, cancel := context.WithTimeout(ctx, maxAdmitWait)
	defer cancel()
	if err := g.waitInQueue(waitContext, &g.quorumQueue, true); err != nil {
		return nil, cmp.Or(ctx.Err(), err)
	}
	isUnused := new(atomic.Bool)
	isUnused.Store(true)
	return context.WithValue(ctx, unusedPermitKey{}, isUnused), nil
}

// WaitForQuorum precedes an operation. It returns ErrSaturated if ctx ends first.
func (g *Gate) WaitForQuorum(ctx context.Context) error {
	isUnused, isAdmitted := ctx.Value(unusedPermitKey{}).(*atomic.Bool)
	if isAdmitted && isUnused.Swap(false) {
		return nil
	}
	return g.waitInQueue(ctx, &g.quorumQueue, false)
}

// WaitForLeader is WaitForQuorum for a request that the leader executes. It also waits if only the leader is busy.
func (g *Gate) WaitForLeader(ctx context.Context) error {
	if g.IsClosed() {
		return g.WaitForQuorum(ctx)
	}
	return g.waitInQueue(ctx, &g.leaderQueue, false)
}

func (g *Gate) waitInQueue(ctx context.Context, queue *permitQueue, isRefusable bool) error {
	g.mutex.Lock()
	if queue.selectVoterLocked() == nil {
		g.mutex.Unlock()
		return nil
	}
	if isRefusable && !queue.isBurst && time.Now().Before(queue.pauseEndTime) {
		g.mutex.Unlock()
		return ErrSaturated
	}
	own := &waiter{result: make(chan error, 1), isRefusable: isRefusable}
	queue.waiters = append(queue.waiters, own)
	if !queue.isAsking {
		queue.isAsking = true
		go g.askForPermits(queue)
	}
	g.mutex.Unlock()
	select {
	case err := <-own.result:
		return err
	case <-ctx.Done():
		g.mutex.Lock()
		defer g.mutex.Unlock()
		queue.waiters = slices.DeleteFunc(queue.waiters, func(other *waiter) bool { return other == own })
		return ErrSaturated
	}
}

// askForPermits sends one request at a time, until queue is empty.
func (g *Gate) askForPermits(queue *permitQueue) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for len(queue.waiters) > 0 {
		voter := queue.selectVoterLocked()
		switch pause := time.Until(queue.pauseEndTime); {
		case voter == nil:
			queue.admitWaiters(len(queue.waiters))
		case pause > 0:
			g.mutex.Unlock()
			time.Sleep(pause)
			g.mutex.Lock()
		default:
			g.mutex.Unlock()
			permit := g.fetchPermit(*voter)
			g.mutex.Lock()
			g.setBusyLocked(*voter, permit.IsBusy)
			queue.applyPermit(permit)
		}
	}
	queue.isAsking = false
}

// fetchPermit grants the permit itself after a failure, which the operation then meets and handles.
func (g *Gate) fetchPermit(voter topology.ServerID) Permit {
	ctx, cancel := context.WithTimeout(context.Background(), permitTimeout)
	defer cancel()
	permit, err := PermitEndpoint.Call(ctx, g.client, voter, new(struct{}))
	if err != nil {
		return Permit{IsGranted: true}
	}
	return *permit
}

func (q *permitQueue) applyPermit(permit Permit) {
	if permit.IsGranted {
		q.pause /= 2
		q.admitWaiters(q.batchSize)
		if len(q.waiters) > q.batchSize {
			q.batchSize += 1 + q.batchSize/4
		}
		return
	}
	q.batchSize = max(1, q.batchSize/2)
	q.pause = min(max(2*q.pause, minPause), maxPause)
	q.pauseEndTime = time.Now().Add(wait.ApplyJitter(q.pause))
	q.isBurst = permit.IsBurst
	if q.isBurst {
		return
	}
	q.waiters = slices.DeleteFunc(q.waiters, func(refused *waiter) bool {
		if refused.isRefusable {
			refused.result <- ErrSaturated
		}
		return refused.isRefusable
	})
}

func (q *permitQueue) admitWaiters(maxCount int) {
	count := min(maxCount, len(q.waiters))
	for _, admitted := range q.waiters[:count] {
		admitted.result <- nil
	}
	q.waiters = slices.Delete(q.waiters, 0, count)
}
