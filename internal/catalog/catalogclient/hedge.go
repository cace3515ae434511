package catalogclient

import (
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// A query's hedge waits hedgeLatencyFactor times the lowest of the last latencySampleCount latencies of its method.
	hedgeLatencyFactor = 2
	latencySampleCount = 3
	maxHedgeDelay      = 2 * time.Second
)

// latencyTable holds the recent latencies of each method of the voters. With a fixed hedge delay, a query that is slow on every
// voter, because it is long or they are overloaded, would run on all of them. A single slow voter changes no lowest latency.
type latencyTable struct {
	mutex   sync.Mutex
	samples map[transport.Method][]time.Duration
}

func (t *latencyTable) addSample(method transport.Method, latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.samples == nil {
		t.samples = map[transport.Method][]time.Duration{}
	}
	recent := append(t.samples[method], latency)
	t.samples[method] = recent[max(0, len(recent)-latencySampleCount):]
}

func (t *latencyTable) getHedgeDelay(method transport.Method) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.samples[method]) < agreeingVoterCount {
		return hedgeDelay
	}
	return min(max(hedgeDelay, hedgeLatencyFactor*slices.Min(t.samples[method])), maxHedgeDelay)
}

// getHedgeDelay returns hedgeDelay for a call to the leader, whose hedge only asks a follower who leads.
func (c *call[Request, Value]) getHedgeDelay() time.Duration {
	if c.route == toLeader {
		return hedgeDelay
	}
	return c.client.latencies.getHedgeDelay(c.endpoint.Method)
}

// moveLeaderToEnd spares the leader, which is the busiest voter, the queries that the others can answer.
func (c *Client) moveLeaderToEnd(voters []topology.ServerID) []topology.ServerID {
	if leader := c.leader.Load(); leader != nil {
		if index := slices.Index(voters, *leader); index >= 0 {
			return append(slices.Delete(voters, index, index+1), *leader)
		}
	}
	return voters
}
