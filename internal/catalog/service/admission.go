package service

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tinmoor/coset/internal/catalog/backlog"
	"github.com/tinmoor/coset/internal/fairqueue"
	"github.com/tinmoor/coset/internal/identity"
)

const (
	// minLookupSlotCount lets a disk order the reads of several lookups, and bounds the wait of Raft's log behind them.
	minLookupSlotCount = 4
	// mutationSlotCount is about 25,000 mutations per second at a round trip of 20 ms between voters with hard disks.
	mutationSlotCount = 1024
	maxAdmissionWait  = 2 * time.Second
	// All targets of a repair job ask for the placements of its segments at once, and each query computes for about 10 ms. They get
	// the processors over segmentQueryDivisor, because a voter reads no lookup from its sockets while all processors are busy.
	segmentQueryDivisor = 4
	// A leaderless lookup reads on 8 voters, and the lookup with ReadIndex to which it falls back on 2. So it is refused much earlier.
	maxLeaderlessWait = 100 * time.Millisecond
)

// The sizes of the entry queues. At 32 KiB per request, the labs' two take 196 MiB of the transport's request memory. That of the
// servers takes 32 MiB, which is half of what the transport reserves for servers by default, and leaves the rest to Raft and the reports.
const (
	// labRequestSlotCount is the leaderless lookups of 2 s at 2,660 operations per second, so that a stall of the disk refuses none.
	labRequestSlotCount = 4096
	// labQuerySlotCount bounds the waiters for ReadIndex, which compete for Raft's mutex, and the copies of their audit records.
	labQuerySlotCount    = 128
	maxLabWaiterCount    = 1024
	serverQuerySlotCount = 512
	maxServerWaiterCount = 512
)

// entryQueues bound the requests of a class of endpoints, from before their first wait until their reply. A nil queue admits all.
type entryQueues struct{ labs, servers *fairqueue.Queue }

func (e entryQueues) admitPeer(ctx context.Context, peer *identity.Peer) (release func(), err error) {
	queue := e.labs
	if peer.IsServer() {
		queue = e.servers
	}
	if queue == nil {
		return func() {}, nil
	}
	return queue.Acquire(ctx, peer.Name, maxAdmissionWait)
}

// admission holds the queues of a voter. No request of a server waits behind a lab's, so no overload stops repair or the controller.
type admission struct {
	// cores refuses the requests of labs before any queue, while they wait too long for a core.
	cores *backlog.Meter
	// queryEntry is for the endpoints that always use ReadIndex, and requestEntry for the others.
	queryEntry, requestEntry entryQueues
	// A lab's request holds a slot of lookups or queries while it reads the database, and one of mutations during its proposal.
	lookups, queries, mutations *fairqueue.Queue
	// A server's query for the placements of segments holds a slot of segmentQueries while it reads the database.
	segmentQueries *semaphore.Weighted
}

func newAdmission() admission {
	processorCount := runtime.GOMAXPROCS(0)
	return admission{
		cores: backlog.NewMeter(),
		queryEntry: entryQueues{
			labs:    fairqueue.NewBounded("the catalog", "queries", labQuerySlotCount, maxLabWaiterCount),
			servers: fairqueue.NewBounded("the catalog", "queries of servers", serverQuerySlotCount, maxServerWaiterCount),
		},
		requestEntry: entryQueues{labs: fairqueue.NewBounded("the catalog", "requests", labRequestSlotCount, maxLabWaiterCount)},
		lookups:      fairqueue.New("the catalog", "lookups", max(minLookupSlotCount, processorCount)),
		queries:      fairqueue.New("the catalog", "queries", max(2, processorCount-1)),
		mutations:    fairqueue.New("the catalog", "mutations", mutationSlotCount),

		segmentQueries: semaphore.NewWeighted(int64(max(1, processorCount/segmentQueryDivisor))),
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

// admitSegmentQuery refuses no server, so that no overload stops repair. A lab's query has a slot of queries instead.
func (a admission) admitSegmentQuery(ctx context.Context, peer *identity.Peer) (release func(), err error) {
	if !peer.IsServer() {
		return func() {}, nil
	}
	err = a.segmentQueries.Acquire(ctx, 1)
	if err != nil {
		return nil, err
	}
	return func() { a.segmentQueries.Release(1) }, nil
}
