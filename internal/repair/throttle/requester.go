package throttle

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/topology"
)

// After maxRefusalCount empty grants, a sender sends one fragment anyway. A lower count would let the senders of a zone overflow a slow link.
const maxRefusalCount = 15

// requester queues this server's steps for one resource, and asks the resource's arbiter for grants while any waits.
type requester struct {
	throttle *Throttle
	resource resourceID
	selector *arbiterSelector
	// completeRequest sets the size of a request for the waiting steps, and useGrant admits the steps that a grant covers. Both are called under the mutex.
	completeRequest func(request *acquireRequest)
	useGrant        func(arbiter topology.ServerID, granted *grant)
	// lastProbedReceiver is set for a link.
	lastProbedReceiver atomic.Pointer[topology.ServerID]

	mutex sync.Mutex
	steps queue[leasePart]
	// pending holds the order time of each unanswered request.
	pending []time.Time
	// refusalCount counts the empty grants since the last fragment.
	refusalCount int
}

func (t *Throttle) newRequester(id resourceID, selector *arbiterSelector) *requester {
	r := &requester{throttle: t, resource: id, selector: selector}
	r.completeRequest = r.addWaitingBytes
	r.useGrant = r.divideGrant
	return r
}

// heldLease is a grant that one or more steps share.
type heldLease struct {
	throttle *Throttle
	arbiter  topology.ServerID

	mutex sync.Mutex
	// userCount counts the steps and the probe that have not ended.
	userCount  int
	release    releaseRequest
	probeStart time.Time
}

// leasePart is a step's part of a lease. The step must call finish.
type leasePart struct {
	lease      *heldLease
	byteCount  int
	needsProbe bool
}

// probeIfAsked measures the round trip to the peer that selectPeer returns. It must precede finish.
func (p leasePart) probeIfAsked(selectPeer func() topology.ServerID) {
	if p.needsProbe {
		p.lease.startProbe(selectPeer())
	}
}

func (p leasePart) finish(isDelivered bool) {
	p.lease.removeUser(func() { p.lease.release.IsDelivered = p.lease.release.IsDelivered || isDelivered })
}

// acquire returns a part of at most byteCount bytes.
func (r *requester) acquire(ctx context.Context, work Work, byteCount int) (leasePart, error) {
	r.mutex.Lock()
	queued := r.steps.add(GetOrderTime(work), byteCount)
	queued.work = work
	r.requestGrantLocked()
	r.mutex.Unlock()
	return r.steps.wait(ctx, &r.mutex, queued)
}

// requestGrantLocked asks for the first step, unless a request that is no later in the order is pending.
func (r *requester) requestGrantLocked() {
	first := r.steps.getFirst()
	if first == nil || r.throttle.ctx.Err() != nil ||
		slices.ContainsFunc(r.pending, func(orderTime time.Time) bool { return !orderTime.After(first.orderTime) }) {
		return
	}
	request := &acquireRequest{
		Resource: r.resource, OrderNanoseconds: first.orderTime.UnixNano(), IsUrgent: first.work.Priority.UrgencyLevel > 0, HasClients: r.throttle.hasClients(),
	}
	r.completeRequest(request)
	r.pending = append(r.pending, first.orderTime)
	go r.fetchGrant(first.orderTime, request)
}

// addWaitingBytes stops at the step that reaches maxFragmentBytes.
func (r *requester) addWaitingBytes(request *acquireRequest) {
	for _, step := range r.steps.waiters {
		request.ByteCount += step.byteCount
		if request.ByteCount >= maxFragmentBytes {
			break
		}
	}
}

func (r *requester) fetchGrant(orderTime time.Time, request *acquireRequest) {
	arbiter := r.selector.selectArbiter()
	granted, err := r.throttle.callArbiter(arbiter, request)
	if err != nil {
		r.selector.recordFailure(arbiter)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	position := slices.Index(r.pending, orderTime)
	r.pending = slices.Delete(r.pending, position, position+1)
	if err == nil && granted.ByteCount <= 0 {
		r.refusalCount++
	}
	// No answer of an arbiter stops the sender.
	if err == nil && (granted.ByteCount > 0 || r.refusalCount > maxRefusalCount) {
		r.refusalCount = 0
		r.useGrant(arbiter, granted)
	}
	r.requestGrantLocked()
}

// divideGrant gives the first step a fragment, and the rest of the grant to following steps that fit in it whole.
func (r *requester) divideGrant(arbiter topology.ServerID, granted *grant) {
	lease := &heldLease{throttle: r.throttle, arbiter: arbiter, userCount: 1, release: releaseRequest{Resource: r.resource, Lease: granted.Lease}}
	defer lease.removeUser(func() {})
	// No answer of an arbiter makes the fragments tiny.
	remainingBytes := min(maxFragmentBytes, max(minLinkFragmentBytes, granted.ByteCount))
	for isFirst := true; r.steps.getFirst() != nil && (isFirst || r.steps.getFirst().byteCount <= remainingBytes); isFirst = false {
		part := leasePart{lease: lease, byteCount: min(remainingBytes, r.steps.getFirst().byteCount), needsProbe: isFirst && granted.NeedsProbe}
		remainingBytes -= part.byteCount
		lease.addUser()
		r.steps.finishFirst(part)
	}
}

func (l *heldLease) addUser() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.userCount++
}

// removeUser calls record under the lease's mutex, and releases the lease if no user remains.
func (l *heldLease) removeUser(record func()) {
	l.mutex.Lock()
	record()
	l.userCount--
	isReleased := l.userCount == 0
	l.mutex.Unlock()
	if isReleased {
		if l.release.RoundTrip > 0 {
			l.release.RoundTrip = min(l.release.RoundTrip, probeTimeout)
			l.release.ProbeAge = min(time.Since(l.probeStart), maxProbeAge)
		}
		l.throttle.sendRelease(l.arbiter, &l.release)
	}
}
