package transfer

import (
	"slices"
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
)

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
		case load.UnresponsiveDuration > getSuspectDelay(load, lateDelay) || e.health.isAvoided(server, readOperation, now):
			suspects.Add(index)
		}
	}
	return suspects, down
}

func getSuspectDelay(load transport.Load, lateDelay time.Duration) time.Duration {
	return max(suspectTimeout+suspectLatencyFactor*load.Latency, lateDelay)
}

// findUnreachable returns those of shares whose server is silent, and is down according to the map. Failed dials alone
// may be due to the client's own link.
func (e *Engine) findUnreachable(servers []topology.ServerID, shares mrlrc.ShareSet) (unreachable mrlrc.ShareSet) {
	clusterMap, lateDelay := e.Catalog.GetCachedMap(), e.window.GetEstimate().GetLateDelay()
	for index := range shares.All() {
		load := e.Transport.GetLoad(servers[index])
		isDown := clusterMap != nil && !clusterMap.GetServer(servers[index]).Up
		if isDown && load.UnresponsiveDuration > max(maxHedgeMargin, getSuspectDelay(load, lateDelay)) {
			unreachable.Add(index)
		}
	}
	return unreachable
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
	counts  [32]int32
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
