package download

import (
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/coding/mrlrc"
)

const (
	// spareRank is the number of late servers that a fetch with spares tolerates without a further round trip.
	spareRank = 3
	// exhaustiveHedgeCount is the hedge that requests all remaining shares. Otherwise a fetch that lacks one share
	// would wait for each paused server in turn.
	exhaustiveHedgeCount = 3
	// dialedCallRoundTrips counts TCP's handshake, that of TLS, and the call.
	dialedCallRoundTrips = 3
)

// fetchPlan decides which shares a fetch requests, and when it ends. It does no I/O.
type fetchPlan struct {
	code *mrlrc.Code
	zone int
	// isExhaustive requests every share, and waits beyond rank k until the fetch is overdue.
	isExhaustive bool
	// usesSpares requests spare shares with the first ones.
	usesSpares bool
	// serverClasses is from the start of the fetch.
	serverClasses

	requested, received, failed mrlrc.ShareSet
	// retryable holds the failed shares that another request may get.
	retryable mrlrc.ShareSet
	// overloaded holds the shares whose server has answered errcode.ErrOverloaded.
	overloaded mrlrc.ShareSet
	// late holds the shares that were outstanding when the fetch was overdue.
	late       mrlrc.ShareSet
	hedgeCount int
	// maxLatency is that of the slowest share received.
	maxLatency time.Duration
}

func (p *fetchPlan) getPending() mrlrc.ShareSet {
	return p.requested.Subtract(p.received).Subtract(p.failed)
}

func (p *fetchPlan) hasRank(shares mrlrc.ShareSet) bool {
	dimension := p.code.GetDimension()
	return shares.Count() >= dimension && p.code.GetShape().GetRank(shares) >= dimension
}

// hasHalfOfShares reports whether enough shares have arrived to show that the client's own link works.
func (p *fetchPlan) hasHalfOfShares() bool { return 2*p.received.Count() >= p.code.GetDimension() }

// getExpectedLatency returns the latency of the slowest outstanding share, if no server is late. Until half of the dialed servers have answered,
// maxLatency is only that of the open connections. A hedge then would dial further servers, and count the first ones as late.
func (p *fetchPlan) getExpectedLatency() time.Duration {
	dialed := p.unconnected.Intersect(p.requested).Subtract(p.failed).Subtract(p.down)
	if 2*dialed.Intersect(p.received).Count() < dialed.Count() {
		return dialedCallRoundTrips * p.maxLatency
	}
	return p.maxLatency
}

// isOverloaded reports whether more servers have refused for overload than one group, or the lying servers, can account for.
func (p *fetchPlan) isOverloaded() bool { return p.overloaded.Count() > p.code.GetShape().GroupSize }

func (p *fetchPlan) isComplete(isOverdue bool) bool {
	return p.hasRank(p.received) && (!p.isExhaustive || isOverdue || p.getPending().IsEmpty())
}

// canComplete reports whether rank k remains without the failed shares and the outstanding ones of unreachable servers.
// With isCongested, the client's own link or an overload may have caused the retryable failures, so those shares still count.
func (p *fetchPlan) canComplete(unreachable mrlrc.ShareSet, isCongested bool) bool {
	remaining := p.code.GetShape().GetAllShares().Subtract(p.failed).Subtract(unreachable)
	if isCongested {
		remaining = remaining.Union(p.retryable)
	}
	return p.hasRank(remaining)
}

// needsRetry reports whether the only requests left to make are repetitions of failed ones. They must not wait for the
// outstanding calls, whose latency may be that of a whole dial.
func (p *fetchPlan) needsRetry() bool {
	return p.hedgeCount >= exhaustiveHedgeCount && !p.retryable.IsEmpty() && !p.hasRank(p.received)
}

// selectRequests returns the shares that make up rank k with those still expected, and marks them as requested.
func (p *fetchPlan) selectRequests() mrlrc.ShareSet {
	shape := p.code.GetShape()
	additions := shape.GetAllShares().Subtract(p.requested)
	if !p.isExhaustive && p.hedgeCount < exhaustiveHedgeCount {
		expected := p.received.Union(p.getPending().Subtract(p.late))
		order := slices.AppendSeq(make([]int, 0, shape.GetShareCount()), expected.All())
		classes := serverClasses{slow: p.slow.Union(p.late), suspects: p.suspects.Union(p.failed), down: p.down}
		order = appendPreference(order, p.code, p.zone, additions, classes)
		candidates := additions
		additions = shape.SelectIndependent(order, p.code.GetDimension()).Subtract(expected)
		replacesFailures := !p.failed.IsEmpty() && !additions.IsEmpty() && p.overloaded.IsEmpty()
		if replacesFailures && !additions.Intersect(classes.getUnhealthy().Union(classes.findFailedGroups(shape))).IsEmpty() {
			// Only servers that may fail too are left, and each one in turn would cost a round trip.
			additions = additions.Union(candidates.Subtract(p.down))
		} else if p.usesSpares && (p.requested.IsEmpty() || replacesFailures) {
			additions = additions.Union(p.selectWithSpares(order, classes).Intersect(candidates))
			if !p.hasRank(expected.Union(additions).Subtract(p.unconnected)) {
				additions = additions.Union(p.selectConnected(order, classes).Intersect(candidates))
			}
		}
	}
	p.requested = p.requested.Union(additions)
	return additions
}

// selectWithSpares returns the first healthy shares of order that have spareRank more than rank k. While a group is down there are
// no such shares. It then returns all of the other groups that may answer, because the last share of a group can replace any other of it.
func (p *fetchPlan) selectWithSpares(order []int, classes serverClasses) mrlrc.ShareSet {
	shape, rank := p.code.GetShape(), p.code.GetDimension()+spareRank
	healthy := shape.GetAllShares().Subtract(classes.getUnhealthy())
	if selected := shape.SelectIndependent(order, rank).Intersect(healthy); selected.Count() == rank {
		return selected
	}
	return healthy.Union(classes.slow.Subtract(classes.suspects).Subtract(classes.down).Subtract(classes.findFailedGroups(shape)))
}

// selectConnected returns the first shares of order that need no dial, with spares, or none if they lack rank k. Without them, a read that
// prefers servers that have restarted would wait for dialedCallRoundTrips, and for a further round trip if they have lost their shares.
func (p *fetchPlan) selectConnected(order []int, classes serverClasses) mrlrc.ShareSet {
	excluded := p.unconnected.Union(classes.getUnhealthy())
	connectedOrder := slices.DeleteFunc(slices.Clone(order), excluded.Has)
	selected := p.code.GetShape().SelectIndependent(connectedOrder, p.code.GetDimension()+spareRank)
	if !p.hasRank(selected) {
		return mrlrc.ShareSet{}
	}
	return selected
}

// selectHedges is selectRequests for a fetch that is overdue. It stops counting on the outstanding shares, unless they
// are the majority, which points to the client's own link. If no other share is left, it repeats the retryable requests.
func (p *fetchPlan) selectHedges() mrlrc.ShareSet {
	unrequested := p.code.GetShape().GetAllShares().Subtract(p.requested)
	if !p.hasHalfOfShares() && !p.hasRank(p.received.Union(unrequested).Union(p.retryable)) {
		return mrlrc.ShareSet{}
	}
	p.late = p.late.Union(p.getPending())
	p.hedgeCount++
	additions := p.selectRequests()
	if !p.hasRank(p.received.Union(additions.Subtract(p.down))) {
		additions, p.failed, p.retryable = additions.Union(p.retryable), p.failed.Subtract(p.retryable), mrlrc.ShareSet{}
	}
	return additions
}
