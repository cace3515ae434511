package transfer

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// A server is a suspect for reads once it has been silent for suspectTimeout plus
	// suspectLatencyFactor times its usual latency.
	suspectTimeout       = 20 * time.Millisecond
	suspectLatencyFactor = 4
	// frozenTimeout is the silence after which writes do without a server. It is longer than
	// suspectTimeout because a wrong guess costs a repair or another attempt. The link's late delay is added to it.
	frozenTimeout = 750 * time.Millisecond

	// The times for which a server is avoided after a refusal and after a wrong share.
	refusalPenalty    = time.Second
	wrongSharePenalty = time.Minute
)

// health records the servers that answered late or wrongly. The transport knows the silent and the
// unreachable ones. Every entry expires, so no server is avoided permanently.
type health struct {
	penalties     penalties
	missingShares missingShares
}

// penalties maps a server to the time until which it is avoided.
type penalties struct {
	endTimes sync.Map // topology.ServerID to time.Duration
	// lastEndTime makes a lookup free while no penalty is in force.
	lastEndTime atomic.Int64
}

func (p *penalties) add(server topology.ServerID, duration time.Duration) {
	endTime := wait.GetMonotonicTime() + duration
	if p.has(server, endTime) {
		return
	}
	p.endTimes.Store(server, endTime)
	raiseMaximum(&p.lastEndTime, int64(endTime))
}

func (p *penalties) has(server topology.ServerID, now time.Duration) bool {
	if int64(now) >= p.lastEndTime.Load() {
		return false
	}
	endTime, exists := p.endTimes.Load(server)
	return exists && now < endTime.(time.Duration)
}

// getLoad returns the transport's view of server. For an unreachable one it starts a dial, subject
// to the transport's backoff, because an avoided server gets no call that would show its return.
func (e *Engine) getLoad(server topology.ServerID) transport.Load {
	load := e.Transport.GetLoad(server)
	if load.IsDown {
		e.Transport.StartDial(server, transport.Interactive)
	}
	return load
}

func isUnresponsive(load transport.Load, frozenDelay time.Duration) bool {
	return load.IsDown || load.UnresponsiveDuration > frozenDelay
}

// getProgressTime returns when bytes last moved on behalf of the pending calls of flight, or 0. While they wait for the window,
// the bytes of other flights count.
func (e *Engine) getProgressTime(flight *window.Flight, servers []topology.ServerID, pending mrlrc.ShareSet) time.Duration {
	progressTime := e.window.GetDeliveryTime()
	if !flight.IsQueued() {
		progressTime = min(progressTime, flight.GetReleaseTime())
	}
	for index := range pending.All() {
		progressTime = max(progressTime, e.Transport.GetLoad(servers[index]).ProgressTime)
	}
	return progressTime
}

// classifyServers returns the share indexes that a read should avoid, and those that are probably down.
func (e *Engine) classifyServers(servers []topology.ServerID) (suspects, down mrlrc.ShareSet) {
	now, clusterMap, lateDelay := wait.GetMonotonicTime(), e.Catalog.GetCachedMap(), e.window.GetEstimate().GetLateDelay()
	for index, server := range servers {
		load := e.getLoad(server)
		switch {
		case isUnresponsive(load, frozenTimeout+lateDelay) || clusterMap != nil && !clusterMap.GetServer(server).Up:
			down.Add(index)
		case load.UnresponsiveDuration > max(suspectTimeout+suspectLatencyFactor*load.Latency, lateDelay) || e.health.penalties.has(server, now) ||
			e.health.missingShares.has(server, now):
			suspects.Add(index)
		}
	}
	return suspects, down
}

// appendPreference appends the candidates in the order in which a read should request them: the
// client's own zone, then the shares that decode most cheaply, then the other healthy ones, then
// the rest of a group of which much has failed, then suspects, and last the servers that are down.
func appendPreference(order []int, code *mrlrc.Code, zone int, candidates, suspects, down mrlrc.ShareSet) []int {
	shape := code.GetShape()
	unhealthy := suspects.Union(down)
	healthy := shape.GetAllShares().Subtract(unhealthy)
	trusted := healthy
	var nearby mrlrc.ShareSet
	for otherZone := range shape.ZoneCount {
		members := shape.GetZoneShares(otherZone)
		if 2*members.Intersect(unhealthy).Count() > shape.GroupSize {
			trusted = trusted.Subtract(members)
		} else if otherZone == zone {
			nearby = members.Intersect(healthy)
		}
	}
	cheapest := trusted.Intersect(code.GetInformationSet())
	for _, tier := range [...]mrlrc.ShareSet{nearby, cheapest, trusted, healthy, suspects.Subtract(down), down} {
		order = slices.AppendSeq(order, tier.Intersect(candidates).All())
		candidates = candidates.Subtract(tier)
	}
	return order
}

// failureCounter keeps the most frequent kind of error among the servers of one placement.
type failureCounter struct {
	counts  [32]uint8
	leading error
	server  topology.ServerID
}

func (t *failureCounter) recordFailure(server topology.ServerID, err error) {
	code := int(errcode.GetCode(err)) % len(t.counts)
	t.counts[code]++
	if t.leading == nil || int(t.counts[code]) > t.countLeading() {
		t.leading, t.server = err, server
	}
}

func (t *failureCounter) countLeading() int {
	return int(t.counts[int(errcode.GetCode(t.leading))%len(t.counts)])
}

// newSummaryError returns the error of an operation that too few servers completed. It is final only if
// more servers than one group gave the same final answer, so that no single group can deny access.
func (t *failureCounter) newSummaryError(shape mrlrc.Shape, summary string) error {
	if t.leading == nil {
		return errcode.New(errcode.Unavailable, "%s", summary)
	}
	code := errcode.GetCode(t.leading)
	isFinal := code == errcode.Permission || code == errcode.NoSpace || code == errcode.Invalid
	if !isFinal || t.countLeading() <= shape.GroupSize {
		code = errcode.Unavailable
	}
	return errcode.New(code, "%s (server %s: %v)", summary, t.server, t.leading)
}
