package transfer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/client/window"
	"github.com/tinmoor/coset/internal/coding/mrlrc"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/share/shareapi"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

// A server whose share was overtaken by a hedge is avoided for latePenaltyFactor times the duration
// of that fetch, which bounds the part of the time that reads spend waiting for it.
const (
	latePenaltyFactor = 20
	maxLatePenalty    = 2 * time.Second
)

// A small fetch waits for the slowest of k servers, and a hedge comes only after milliseconds. So it requests
// spareShareCount more shares at once, unless the client has so many fetches that throughput matters more.
const (
	spareShareCount    = 3
	maxSpareBodyLength = 4 << 10
	maxSpareFetchCount = 24
)

// exhaustiveHedgeCount is the hedge that requests all remaining shares. Otherwise a fetch that lacks one share
// would wait for each paused server in turn.
const exhaustiveHedgeCount = 3

// fetch collects the same ranges of enough shares of one segment. Responses are recorded on the
// transport's read loops, and the fetching goroutine wakes only to act. A fetch returns to its pool
// once it is released and its last call is done.
type fetch struct {
	fetchState
	calls  []transport.Call // by share index
	bodies [][]byte         // by share index; nil unless received
	order  []int
	flight window.Flight
	onDone func(*transport.Call)
	signal chan struct{}
	timer  *time.Timer
	mutex  sync.Mutex
}

type fetchState struct {
	engine  *Engine
	code    *mrlrc.Code
	servers []topology.ServerID
	message transport.Message
	// bodyLength is the sum of the requested ranges.
	bodyLength int
	// isExhaustive requests every share, and waits beyond rank k for up to fallbackHedgeDelay.
	isExhaustive bool
	// witnesses, if set, starts together with the first requests.
	witnesses  *witnessQuery
	usesSpares bool
	startTime  time.Duration
	cancel     context.CancelFunc

	// mutex guards the fields below, and bodies.
	requested, received, failed mrlrc.ShareSet
	// refused holds the failed shares whose server answered. It is constant once isFinished is set.
	// missing holds those of them that it does not have.
	refused, missing mrlrc.ShareSet
	// unverified holds the received shares of format 1 that repair has not checked.
	unverified mrlrc.ShareSet
	// late holds the shares that were outstanding at a hedge.
	late           mrlrc.ShareSet
	suspects, down mrlrc.ShareSet
	// responseTime is when the last share arrived.
	responseTime time.Duration
	// hedgeDelay is zero until half of the shares have arrived.
	hedgeDelay time.Duration
	hedgeCount int
	failures   failureCounter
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
	if f.engine != s.engine {
		f.signal, f.timer = make(chan struct{}, 1), time.NewTimer(fallbackHedgeDelay)
	}
	f.fetchState = fetchState{engine: s.engine, code: s.code, servers: servers, isExhaustive: isExhaustive}
	f.message = shareapi.Read.NewMessage(&shareapi.ReadRequest{Segment: s.id, Ranges: ranges}, nil)
	for _, shareRange := range ranges {
		f.bodyLength += int(shareRange.Length)
	}
	if len(f.calls) != len(servers) {
		f.calls, f.bodies = make([]transport.Call, len(servers)), make([][]byte, len(servers))
	}
	f.suspects, f.down = s.engine.classifyServers(servers)
	f.suspects = f.suspects.Union(s.getAvoidedShares())
	return f
}

// run returns once bodies has rank k, or cannot reach it, or getDeadline has passed.
func (f *fetch) run(ctx context.Context, getDeadline func() time.Duration) error {
	callContext := context.Background()
	if f.bodyLength > bulkMessageSize {
		f.message.Priority = transport.Bulk
		callContext, f.cancel = context.WithCancel(callContext)
	}
	f.flight.Reset(callContext, f.engine.window, f.servers, f.calls, f.bodyLength)
	f.startTime = wait.GetMonotonicTime()
	f.timer.Reset(min(fallbackHedgeDelay, f.engine.Timeout))
	defer f.finish()
	fetchCount := f.engine.fetchCount.Add(1)
	defer f.engine.fetchCount.Add(-1)
	f.usesSpares = f.witnesses == nil && f.bodyLength <= maxSpareBodyLength && fetchCount <= maxSpareFetchCount
	for isOverdue := false; ; {
		f.mutex.Lock()
		additions, isComplete, err := f.planRequests(isOverdue)
		f.mutex.Unlock()
		if isComplete || err != nil {
			return err
		}
		for index := range additions.All() {
			f.calls[index] = transport.Call{Request: f.message, Tag: index, OnDone: f.onDone}
		}
		f.flight.Send(additions)
		if f.witnesses != nil && f.witnesses.requested.IsEmpty() {
			f.witnesses.requestShortfall(f.requested, f.code.GetShape().GetAllShares())
		}
		select {
		case <-f.signal:
			isOverdue = false
		case <-f.timer.C:
			if isOverdue = f.checkOverdue(); f.isExpired(getDeadline()) {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				return f.explainShortage()
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (f *fetch) getPending() mrlrc.ShareSet {
	return f.requested.Subtract(f.received).Subtract(f.failed)
}

func (f *fetch) hasRank(shares mrlrc.ShareSet) bool {
	dimension := f.code.GetDimension()
	return shares.Count() >= dimension && f.code.GetShape().GetRank(shares) >= dimension
}

// planRequests returns the shares to request now, and marks them as requested.
func (f *fetch) planRequests(isOverdue bool) (additions mrlrc.ShareSet, isComplete bool, err error) {
	shape := f.code.GetShape()
	unrequested := shape.GetAllShares().Subtract(f.requested)
	if f.hasRank(f.received) && (!f.isExhaustive || isOverdue || f.getPending().IsEmpty()) {
		return additions, true, nil
	}
	// The remaining answers may turn a shortage into a final refusal, so they get until the timer.
	if !f.hasRank(shape.GetAllShares().Subtract(f.failed)) && (isOverdue || f.getPending().IsEmpty()) {
		return additions, false, f.explainShortage()
	}
	if isOverdue {
		f.markPendingLate(unrequested)
	}
	additions = unrequested
	if !f.isExhaustive {
		expected := f.received.Union(f.getPending().Subtract(f.late))
		f.order = slices.AppendSeq(f.order[:0], expected.All())
		f.order = appendPreference(f.order, f.code, f.engine.Zone, unrequested, f.suspects.Union(f.late).Union(f.failed), f.down)
		additions = shape.SelectIndependent(f.order, f.code.GetDimension()).Subtract(expected)
		if f.usesSpares && f.requested.IsEmpty() {
			withSpares := shape.SelectIndependent(f.order, f.code.GetDimension()+spareShareCount)
			additions = additions.Union(withSpares.Subtract(f.suspects).Subtract(f.down))
		}
	}
	if isOverdue && !additions.IsEmpty() {
		f.engine.hedgeCount.Add(1)
		if f.hedgeCount++; f.hedgeCount == exhaustiveHedgeCount {
			additions = unrequested
		}
	}
	f.requested = f.requested.Union(additions)
	return additions, false, nil
}

// markPendingLate stops counting on the outstanding shares. If most are outstanding, the client's own link is
// the likely cause, and it does so only if the other shares would suffice.
func (f *fetch) markPendingLate(unrequested mrlrc.ShareSet) {
	if f.hedgeDelay != 0 || f.hasRank(f.received.Union(unrequested)) {
		f.late = f.late.Union(f.getPending())
	}
	delay := fallbackHedgeDelay
	if f.hedgeDelay != 0 {
		delay = f.hedgeDelay
		f.hedgeDelay = min(2*f.hedgeDelay, fallbackHedgeDelay)
	}
	f.timer.Reset(min(delay, f.engine.Timeout/4))
}

func (f *fetch) explainShortage() error {
	shape := f.code.GetShape()
	return f.failures.newSummaryError(shape, fmt.Sprintf("too few shares are available: %d servers answered, with rank %d of the %d needed",
		f.received.Count(), shape.GetRank(f.received), f.code.GetDimension()))
}

func (f *fetch) recordResponse(call *transport.Call) {
	f.flight.Complete(call)
	body, err := call.Response.Body.GetBytes(), call.Err
	if err == nil && len(body) != f.bodyLength {
		err = errcode.New(errcode.Corrupt, "response has %d bytes; expected %d", len(body), f.bodyLength)
	}
	f.engine.fetchedBytes.Add(int64(len(body)))
	f.mutex.Lock()
	if err == nil && !f.isFinished {
		f.recordShare(call.Tag, body)
		if f.witnesses != nil && isUnverified(call) {
			f.unverified.Add(call.Tag)
		}
	} else {
		call.Response.Body.Release()
		f.failed.Add(call.Tag)
		if !f.isFinished {
			f.failures.recordFailure(call.Server, err)
			f.recordRefusal(call, errcode.GetCode(err))
			wait.SendSignal(f.signal)
		}
	}
	isUnused := f.isReleased && f.getPending().IsEmpty()
	f.mutex.Unlock()
	if isUnused {
		fetchPool.Put(f)
	}
}

func (f *fetch) recordRefusal(call *transport.Call, code errcode.Code) {
	if code == errcode.Unavailable {
		return
	}
	f.refused.Add(call.Tag)
	if code == errcode.NotFound {
		f.missing.Add(call.Tag)
	} else {
		f.engine.health.penalties.add(call.Server, refusalPenalty)
	}
}

func (f *fetch) recordShare(index int, body []byte) {
	f.received.Add(index)
	f.bodies[index], f.responseTime = body, wait.GetMonotonicTime()
	if f.hedgeDelay == 0 && !f.isExhaustive && 2*f.received.Count() >= f.code.GetDimension() {
		halfTime := f.responseTime - f.startTime
		f.hedgeDelay = f.engine.hedgeRatio.getHedgeTime(halfTime, f.bodyLength)
		f.timer.Reset(f.hedgeDelay - halfTime)
	}
	if f.hasRank(f.received) || f.getPending().IsEmpty() {
		wait.SendSignal(f.signal)
	}
}

// finish freezes bodies, withdraws the outstanding bulk requests and updates the estimates.
func (f *fetch) finish() {
	f.mutex.Lock()
	f.isFinished = true
	f.timer.Stop()
	overtaken, hasHedged, isComplete := f.late.Intersect(f.getPending()), !f.late.IsEmpty(), f.hasRank(f.received)
	f.mutex.Unlock()
	if f.cancel != nil {
		f.cancel()
	}
	if !isComplete {
		return
	}
	f.engine.hedgeRatio.recordFetch(hasHedged)
	// Only a complete fetch shows that the segment exists, and so that these servers lack shares.
	for index := range f.missing.All() {
		f.engine.health.missingShares.recordMiss(f.servers[index])
	}
	for index := range overtaken.All() {
		f.engine.health.penalties.add(f.servers[index], min(latePenaltyFactor*(wait.GetMonotonicTime()-f.startTime), maxLatePenalty))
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
