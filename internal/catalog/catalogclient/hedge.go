package catalogclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/errcode"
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

// attemptPacer spaces the attempts of one call while all voters are slow or overloaded, because each attempt then slows them further.
// It needs no earlier call, so it works for a new client. A prompt reply of any voter restores the usual delays, as during an election.
type attemptPacer struct {
	// silenceStart is the start of the call or of the last attempt with a reply, or the end of a later failed attempt.
	silenceStart time.Time
	refusalCount int
}

// recordResult reports whether the next attempt may start at once. It may after one refusal for overload, which can be a lie.
func (p *attemptPacer) recordResult(err error, duration time.Duration) bool {
	switch {
	case errcode.GetCode(err) == errcode.Overloaded:
		p.refusalCount++
		return p.refusalCount < agreeingVoterCount
	case err != nil:
		p.silenceStart = time.Now()
	case time.Since(p.silenceStart) > duration:
		p.silenceStart = time.Now().Add(-duration)
	}
	return true
}

// getMinDelay returns half of the silence, so that the number of attempts grows with the logarithm of the voters' latency.
func (p *attemptPacer) getMinDelay() time.Duration {
	return min(time.Since(p.silenceStart)/2, maxHedgeDelay)
}

// auxiliaryMethods prepare or confirm another request, which has its own permit.
var auxiliaryMethods = []transport.Method{
	catalog.PositionEndpoint.Method, catalog.BucketHintEndpoint.Method, catalog.ResultEndpoint.Method, catalog.AwaitResultEndpoint.Method,
}

// waitForPermit delays a lab's call while the cores of its voters are saturated.
func (c *call[Request, Value]) waitForPermit(ctx context.Context) error {
	switch {
	case c.route == toAnyServer || slices.Contains(auxiliaryMethods, c.endpoint.Method):
		return nil
	case c.route == toLeader:
		return c.client.gate.WaitForLeader(ctx)
	default:
		return c.client.gate.WaitForQuorum(ctx)
	}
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
