package service

import (
	"context"
	"runtime"
	"time"

	"github.com/tinmoor/coset/internal/fairqueue"
	"github.com/tinmoor/coset/internal/identity"
)

const (
	// minLookupSlotCount lets a disk order the reads of several lookups, and bounds the wait of Raft's log behind them.
	minLookupSlotCount = 4
	// mutationSlotCount is about 25,000 mutations per second at a round trip of 20 ms between voters with hard disks.
	mutationSlotCount = 1024
	maxAdmissionWait  = 2 * time.Second
	// A leaderless lookup reads on 8 voters, and the lookup with ReadIndex to which it falls back on 2. So it is refused much earlier.
	maxLeaderlessWait = 100 * time.Millisecond
)

// admission holds the queues of the labs' requests. Those of servers pass them, so that no overload stops repair or the controller.
type admission struct{ lookups, queries, mutations *fairqueue.Queue }

func newAdmission() admission {
	processorCount := runtime.GOMAXPROCS(0)
	return admission{
		lookups:   fairqueue.New("the catalog", "lookups", max(minLookupSlotCount, processorCount)),
		queries:   fairqueue.New("the catalog", "queries", max(2, processorCount-1)),
		mutations: fairqueue.New("the catalog", "mutations", mutationSlotCount),
	}
}

type labKey struct{}

// withLab returns a context in which admitRequest counts the requests for peer, unless that is a server.
func withLab(ctx context.Context, peer *identity.Peer) context.Context {
	if peer.IsServer() {
		return ctx
	}
	return context.WithValue(ctx, labKey{}, peer)
}

// admitRequest waits for a slot of queue if ctx belongs to a lab's request.
func admitRequest(ctx context.Context, queue *fairqueue.Queue) (release func(), err error) {
	peer, isLab := ctx.Value(labKey{}).(*identity.Peer)
	if !isLab {
		return func() {}, nil
	}
	return queue.Acquire(ctx, peer.Name, maxAdmissionWait)
}

func (a admission) admitLeaderlessLookup(ctx context.Context, peer *identity.Peer) (release func(), err error) {
	return a.lookups.Acquire(ctx, peer.Name, maxLeaderlessWait)
}
