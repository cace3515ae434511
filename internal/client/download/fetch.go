package download

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/client/transfer"
	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// maxSpareFetchCount is the number of concurrent fetches above which throughput matters more than spare shares.
const maxSpareFetchCount = 24

// fetch performs the I/O of one fetchPlan: it collects the same ranges of enough shares of one segment. Responses are
// recorded on the transport's read loops, and the fetching goroutine wakes only to act. A fetch returns to its pool
// once it is released and its last call is done.
type fetch struct {
	fetchState
	calls  []transport.Call // by share index
	bodies [][]byte         // by share index; nil unless received
	flight window.Flight
	onDone func(*transport.Call)
	signal chan struct{}
	timer  *time.Timer
	mutex  sync.Mutex
}

type fetchState struct {
	downloader *Downloader
	servers    []topology.ServerID
	message    transport.Message
	// bodyLength is the sum of the requested ranges.
	bodyLength int
	// digestSources, if set, starts together with the first requests.
	digestSources *digestQuery
	cancel        context.CancelFunc
	// slot is zero unless the fetch is urgent.
	slot transfer.Slot

	// mutex guards the fields below, and bodies.
	fetchPlan
	fetchLabels
	// refused holds the failed shares whose server answered. It is constant once isFinished is set.
	refused mrlrc.ShareSet
	// unverified holds the received shares that repair has not checked, in format 1 or in an exhaustive fetch.
	unverified mrlrc.ShareSet
	// planTime is when the fetch last requested shares or was overdue, and responseTime when the last share arrived.
	planTime, responseTime time.Duration
	failures               transfer.FailureCounter
	// Once isFinished is set, responses are discarded.
	isFinished, isReleased bool
}

var fetchPool sync.Pool

// newFetch prepares a fetch of ranges of a segment. The caller must release it.
func newFetch(s *openSegment, servers []topology.ServerID, ranges []shareapi.Range, isExhaustive bool) *fetch {
	f, isPooled := fetchPool.Get().(*fetch)
	if !isPooled {
		f = new(fetch)
		f.onDone = f.recordResponse
	}
	// A channel or timer must not pass between engines, which in tests may be in different synctest bubbles.
	if f.downloader != s.downloader {
		f.signal, f.timer = make(chan struct{}, 1), time.NewTimer(maxHedgeMargin)
	}
	f.fetchState = fetchState{downloader: s.downloader, servers: servers, fetchPlan: fetchPlan{code: s.code, zone: s.downloader.zone, isExhaustive: isExhaustive}}
	f.fetchLabels = newFetchLabels(s.source, ranges)
	f.isExhaustive = isExhaustive || f.choice.isExhaustive
	f.message = shareapi.Read.NewMessage(&shareapi.ReadRequest{Segment: s.id, Ranges: ranges, Generation: f.choice.requested}, nil)
	for _, shareRange := range ranges {
		f.bodyLength += int(shareRange.Length)
	}
	if len(f.calls) != len(servers) {
		f.calls, f.bodies = make([]transport.Call, len(servers)), make([][]byte, len(servers))
	}
	f.serverClasses = s.downloader.classifyServers(servers)
	f.suspects = f.suspects.Union(s.getAvoidedShares())
	if !s.record.Descriptor.IsSigned {
		f.digestSources = newDigestQuery(s, servers, ranges, f.choice.requested)
	}
	return f
}

// run returns once bodies has rank k, or cannot reach it, or getDeadline has passed. With isUrgent, it requests spare
// shares if the link has room for them.
func (f *fetch) run(ctx context.Context, isUrgent bool, getDeadline func() time.Duration) (err error) {
	if isUrgent {
		if f.slot, err = f.downloader.FetchLimiter.Acquire(ctx); err != nil {
			return err
		}
	}
	callContext := context.Background()
	if f.bodyLength > transfer.BulkMessageSize {
		f.message.Priority = transport.Bulk
		callContext, f.cancel = context.WithCancel(callContext)
	}
	f.flight.Reset(callContext, f.downloader.Window, f.servers, f.calls, f.bodyLength, isUrgent)
	defer func() { err = f.selectGeneration(err) }()
	defer f.finish()
	fetchCount := f.downloader.fetchCount.Add(1)
	defer f.downloader.fetchCount.Add(-1)
	f.usesSpares = isUrgent && f.digestSources == nil && fetchCount <= maxSpareFetchCount && !f.downloader.FetchLimiter.IsLimited() &&
		f.flight.HasRoom(f.code.GetDimension()+spareRank)
	for {
		additions, isComplete, err := f.planRequests(ctx, getDeadline())
		if isComplete || err != nil {
			return err
		}
		for index := range additions.All() {
			f.calls[index] = transport.Call{Request: f.message, Tag: index, OnDone: f.onDone}
		}
		f.flight.Send(additions)
		if f.digestSources != nil && f.digestSources.requested.IsEmpty() {
			f.digestSources.requestShortfall(f.requested, f.code.GetShape().GetAllShares())
		}
		select {
		case <-f.signal:
		case <-f.timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// planRequests returns the shares to request now, and sets the timer.
func (f *fetch) planRequests(ctx context.Context, deadline time.Duration) (additions mrlrc.ShareSet, isComplete bool, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isOverloaded() && !f.hasRank(f.received.Union(f.getPending())) {
		if err := transfer.RefuseOperation(ctx); err != nil {
			return additions, false, err
		}
	}
	now := wait.GetMonotonicTime()
	isOverdue := !f.requested.IsEmpty() && now >= f.getOverdueTimeLocked(now)
	// Dials time out on an overloaded link, and a new fetch would load it again with the shares that have arrived.
	isLinkSlow := f.maxLatency > transfer.FrozenTimeout && now-f.responseTime < f.downloader.Timeout/2
	// A new fetch would also make overloaded disks read those shares again.
	isCongested := isLinkSlow || f.isOverloaded() && now <= deadline
	switch {
	case f.isComplete(isOverdue):
		return additions, true, nil
	// The remaining answers may turn a shortage into a final refusal, so they get until the fetch is overdue.
	case f.getPending().IsEmpty() && !f.canComplete(mrlrc.ShareSet{}, isCongested), f.isExpiredLocked(now, deadline),
		// A call to an unreachable server ends only with its dial. Meanwhile the segment may have moved.
		isOverdue && !f.canComplete(f.downloader.findUnreachable(f.servers, f.getPending()), isCongested):
		return additions, false, f.explainShortage()
	case isOverdue:
		// On a fast link, repeated requests must not keep the fetch alive beyond deadline.
		if now > deadline && f.hasHalfOfShares() && f.maxLatency <= transfer.FrozenTimeout {
			f.retryable = mrlrc.ShareSet{}
		}
		if additions, f.planTime = f.selectHedges(), now; !additions.IsEmpty() {
			f.downloader.hedgeCount.Add(1)
		}
	default:
		if additions = f.selectRequests(); !additions.IsEmpty() {
			f.planTime = now
		}
	}
	f.resetTimerLocked(now)
	return additions, false, nil
}

// getOverdueTimeLocked returns when the outstanding shares are late, unless more arrive. No server is to blame for the
// time in which its call waits for the window.
func (f *fetch) getOverdueTimeLocked(now time.Duration) time.Duration {
	link, releaseTime := f.downloader.Window.GetEstimate(), f.flight.GetReleaseTime()
	if f.flight.IsQueued() || releaseTime != 0 && link.TransitTime == 0 {
		return now + link.GetLateDelay()
	}
	if f.getPending().IsEmpty() || f.needsRetry() {
		return f.planTime + maxHedgeMargin
	}
	delay := getHedgeDelay(f.getExpectedLatency(), f.bodyLength, link, releaseTime != 0 || link.IsCongested())
	if f.isExhaustive || !f.hasHalfOfShares() || f.hedgeCount >= exhaustiveHedgeCount {
		delay += maxHedgeMargin
	}
	return max(f.planTime, releaseTime) + delay
}

// resetTimerLocked limits the wait to maxHedgeMargin, because the estimate of the link may be an outlier that the next one corrects.
func (f *fetch) resetTimerLocked(now time.Duration) {
	f.timer.Reset(min(f.getOverdueTimeLocked(now)-now, maxHedgeMargin))
}

// isExpiredLocked reports whether deadline has passed, and the timeout too since bytes last moved on behalf of f.
func (f *fetch) isExpiredLocked(now, deadline time.Duration) bool {
	return now > deadline && !f.requested.IsEmpty() &&
		now > max(f.responseTime, f.downloader.GetProgressTime(&f.flight, f.servers, f.getPending()))+f.downloader.Timeout
}

func (f *fetch) explainShortage() error {
	shape := f.code.GetShape()
	return f.failures.NewSummaryError(shape, fmt.Sprintf("too few shares are available: %d servers answered, with rank %d of the %d needed",
		f.received.Count(), shape.GetRank(f.received), f.code.GetDimension()))
}

func (f *fetch) recordResponse(call *transport.Call) {
	latency := f.flight.Complete(call)
	body, err := call.Response.Body.GetBytes(), call.Err
	if err == nil && len(body) != f.bodyLength {
		err = errcode.New(errcode.Corrupt, "response has %d bytes; expected %d", len(body), f.bodyLength)
	}
	f.downloader.fetchedBytes.Add(int64(len(body)))
	f.mutex.Lock()
	if err == nil && !f.isFinished {
		err = f.recordLabel(call.Tag, call.Response.Header)
	}
	if err == nil && !f.isFinished {
		f.recordShareLocked(call, body, latency)
	} else {
		call.Response.Body.Release()
		f.recordFailureLocked(call, err)
	}
	isUnused := f.isReleased && f.getPending().IsEmpty()
	f.mutex.Unlock()
	if isUnused {
		fetchPool.Put(f)
	}
}

func (f *fetch) recordShareLocked(call *transport.Call, body []byte, latency time.Duration) {
	hadHalfOfShares := f.hasHalfOfShares()
	f.received.Add(call.Tag)
	f.bodies[call.Tag], f.responseTime, f.maxLatency = body, wait.GetMonotonicTime(), max(f.maxLatency, latency)
	if (f.digestSources != nil || f.isExhaustive) && isUnverified(call) {
		f.unverified.Add(call.Tag)
	}
	if f.hasRank(f.received) || f.getPending().IsEmpty() {
		wait.SendSignal(f.signal)
	} else if f.hasHalfOfShares() && !hadHalfOfShares {
		f.resetTimerLocked(f.responseTime)
	}
}

func (f *fetch) recordFailureLocked(call *transport.Call, err error) {
	code := errcode.GetCode(err)
	if f.failed.Add(call.Tag); f.isFinished {
		// Spare shares have completed the fetch before this refusal arrived. The next one may have no spares.
		if code == errcode.NotFound && f.hasRank(f.received) {
			f.downloader.Health.RecordFault(call.Server, transfer.ReadOperation)
		}
		return
	}
	f.failures.RecordFailure(call.Server, err)
	if code != errcode.Unavailable {
		f.refused.Add(call.Tag)
	}
	if code == errcode.Unavailable || code == errcode.Overloaded {
		f.retryable.Add(call.Tag)
	}
	if code == errcode.Overloaded {
		wasOverloaded := f.isOverloaded()
		if f.overloaded.Add(call.Tag); f.isOverloaded() && !wasOverloaded {
			f.slot.RecordRefusal()
		}
	}
	wait.SendSignal(f.signal)
}

// finish freezes bodies, withdraws the outstanding bulk requests and updates the servers' health.
func (f *fetch) finish() {
	f.mutex.Lock()
	f.isFinished = true
	f.timer.Stop()
	f.refused = f.refused.Subtract(f.received)
	late, isComplete := f.late.Intersect(f.getPending()).Subtract(f.down), f.hasRank(f.received)
	if f.isOverloaded() {
		// An overload of the cluster is no fault of a server.
		f.refused, late = f.refused.Subtract(f.overloaded), mrlrc.ShareSet{}
	}
	f.mutex.Unlock()
	f.slot.Release(isComplete)
	if f.cancel != nil {
		f.cancel()
	}
	// Only a complete fetch shows that the segment exists and that the client's link works.
	if isComplete {
		f.downloader.Health.RecordRead(f.servers, f.received.Subtract(f.late), late, f.refused)
	}
}

// release frees the bodies.
func (f *fetch) release() {
	f.mutex.Lock()
	for index := range f.received.All() {
		f.calls[index].Response.Body.Release()
	}
	clear(f.bodies)
	f.isReleased = true
	isUnused := f.getPending().IsEmpty()
	f.mutex.Unlock()
	if isUnused {
		fetchPool.Put(f)
	}
}
