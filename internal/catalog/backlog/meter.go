// Package backlog keeps the requests of labs from saturating the cores of the voters.
//
// Go schedules all read loops alike, so a message of Raft waits as long as a lab's request does. A voter's Meter measures that wait.
// At busyLimit the voter marks its replies as busy, and the Gate of a client then asks for a permit before each operation. A denied
// permit costs one voter a message, where a refused lookup would cost eight. At refusalLimit the voter refuses the requests themselves,
// which covers the clients that do not ask.
package backlog

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/fairqueue"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	maxBacklog = 128
	// turnsPerCore is about 2 ms of work, beside the time slice of 10 ms that Go gives the state machine or a repair job.
	turnsPerCore = 16
	// busyDuration is the time after a wait that reaches busyLimit for which the replies are marked.
	busyDuration = time.Second
	// maxBurstDuration is how long a voter may be busy before its denials end operations in Gate.Admit, instead of delaying them.
	maxBurstDuration = time.Second
	// minSaturatedDuration exceeds the burst in which all watches of a directory read one change.
	minSaturatedDuration = 2 * time.Second
)

// waitLimit is reached by a wait that lasts duration, and during which requestCount requests of labs are dispatched. A refusal does not
// shorten a wait that has another cause, such as a pause of the process.
type waitLimit struct {
	duration     time.Duration
	requestCount int
}

var (
	// At busyLimit a voter denies permits, and at refusalLimit it refuses the request.
	busyLimit    = waitLimit{40 * time.Millisecond, maxBacklog / 4}
	refusalLimit = waitLimit{150 * time.Millisecond, maxBacklog}
)

const refusalText = "the cores of the catalog's voters are saturated; retry later"

// ErrSaturated is the refusal of a voter, and of Gate.Admit. The request had no effect.
var ErrSaturated = errcode.New(errcode.Overloaded, refusalText)

// IsRefusal reports whether err is ErrSaturated of any process.
func IsRefusal(err error) bool {
	return errcode.GetCode(err) == errcode.Overloaded && strings.Contains(err.Error(), refusalText)
}

// Permit is the answer of PermitEndpoint.
type Permit struct {
	IsGranted bool `cbor:"1,keyasint,omitempty"`
	// IsBusy is Meter.IsBusy.
	IsBusy bool `cbor:"2,keyasint,omitempty"`
	// IsBurst means that the voter has been busy for less than maxBurstDuration.
	IsBurst bool `cbor:"3,keyasint,omitempty"`
}

// PermitEndpoint asks a voter whether an operation may start. Clients send it only to a voter that has been busy, so never to release 0.5.0.
var PermitEndpoint = transport.Endpoint[struct{}, Permit]{Method: 0x2f0, Priority: transport.Interactive}

// Meter measures how long the requests of labs wait for a core, and limits their part of the cores while that is long.
// It is safe for concurrent use.
type Meter struct {
	// turns bounds the labs' requests that start in one round of Go's scheduler.
	turns *fairqueue.Queue

	mutex sync.Mutex
	// dispatchTimes is a ring of the last requests, in which nextIndex is the oldest.
	dispatchTimes [maxBacklog]time.Duration
	nextIndex     int
	// busyStartTime and busyEndTime bound the last period in which IsBusy was true.
	busyStartTime, busyEndTime time.Duration
}

// NewMeter returns a Meter for the cores of this process.
func NewMeter() *Meter {
	return &Meter{turns: fairqueue.New("the catalog", "requests for a core", turnsPerCore*runtime.GOMAXPROCS(0))}
}

// Register serves PermitEndpoint on server.
func (m *Meter) Register(server *transport.Server) {
	server.Register(PermitEndpoint.Method, transport.Handlers{Inline: m.denyLatePermit, Blocking: m.handlePermit})
}

// Protect returns the handlers of a method, whose requests from labs first pass m. inline may be nil.
func (m *Meter) Protect(inline, blocking transport.Handler) transport.Handlers {
	return transport.Handlers{
		Inline: func(ctx context.Context, request *transport.Request) (transport.Response, error) {
			isLab := !request.Peer.IsServer()
			if isLab && !m.recordRequest(request.GetWaitTime(), refusalLimit) {
				return transport.Response{}, ErrSaturated
			}
			if inline == nil || isLab && m.IsBusy() {
				return transport.Response{}, transport.ErrWouldBlock
			}
			return inline(ctx, request)
		},
		Blocking: func(ctx context.Context, request *transport.Request) (transport.Response, error) {
			if request.Peer.IsServer() {
				return blocking(ctx, request)
			}
			if !m.waitForTurn(ctx, request, refusalLimit) {
				return transport.Response{}, ErrSaturated
			}
			response, err := blocking(ctx, request)
			if err == nil && m.IsBusy() {
				response.Body = newBusyMark()
			}
			return response, err
		},
	}
}

// waitForTurn reports whether request may run, which it may not after a wait beyond limit. On a busy voter, it lets every goroutine that
// is already runnable go first. So Raft, the state machine and the requests of servers wait for few requests of labs, however many arrive.
func (m *Meter) waitForTurn(ctx context.Context, request *transport.Request, limit waitLimit) bool {
	if m.IsBusy() {
		release, err := m.turns.Acquire(ctx, request.Peer.Name, limit.duration)
		if err != nil {
			m.recordWait(limit.duration, busyLimit)
			return false
		}
		runtime.Gosched()
		release()
	}
	return m.recordWait(request.GetTimeSinceRead(), limit)
}

// recordRequest is recordWait for a request that its read loop dispatches.
func (m *Meter) recordRequest(waitTime time.Duration, limit waitLimit) (isWithinLimit bool) {
	isWithinLimit = m.recordWait(waitTime, limit)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.dispatchTimes[m.nextIndex] = wait.GetMonotonicTime()
	m.nextIndex = (m.nextIndex + 1) % maxBacklog
	return isWithinLimit
}

// recordWait makes the voter busy if a wait that ends now has reached busyLimit.
func (m *Meter) recordWait(waitTime time.Duration, limit waitLimit) (isWithinLimit bool) {
	if waitTime < busyLimit.duration {
		return true
	}
	now := wait.GetMonotonicTime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hasReached := func(limit waitLimit) bool {
		firstTime := m.dispatchTimes[(m.nextIndex+maxBacklog-limit.requestCount)%maxBacklog]
		return waitTime >= limit.duration && firstTime >= now-waitTime
	}
	if hasReached(busyLimit) {
		if now >= m.busyEndTime {
			m.busyStartTime = now
		}
		m.busyEndTime = now + busyDuration
	}
	return !hasReached(limit)
}

// denyLatePermit saves the goroutine of a request that has already waited too long.
func (m *Meter) denyLatePermit(_ context.Context, request *transport.Request) (transport.Response, error) {
	if m.recordRequest(request.GetWaitTime(), busyLimit) {
		return transport.Response{}, transport.ErrWouldBlock
	}
	return transport.Response{Header: codec.Marshal(m.newPermit(false))}, nil
}

func (m *Meter) handlePermit(ctx context.Context, request *transport.Request) (transport.Response, error) {
	isGranted := m.waitForTurn(ctx, request, busyLimit)
	return transport.Response{Header: codec.Marshal(m.newPermit(isGranted))}, nil
}

func (m *Meter) newPermit(isGranted bool) Permit {
	now := wait.GetMonotonicTime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return Permit{IsGranted: isGranted, IsBusy: now < m.busyEndTime, IsBurst: now-m.busyStartTime < maxBurstDuration}
}

// IsBusy reports whether a request has recently reached busyLimit.
func (m *Meter) IsBusy() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return wait.GetMonotonicTime() < m.busyEndTime
}

// IsSaturated reports whether the voter is busy, and its requests have kept reaching busyLimit for minSaturatedDuration.
func (m *Meter) IsSaturated() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lastReachedTime := m.busyEndTime - busyDuration
	return wait.GetMonotonicTime() < m.busyEndTime && lastReachedTime-m.busyStartTime >= minSaturatedDuration
}

// newBusyMark returns the body that marks the response of a busy voter. Clients of release 0.5.0 ignore it.
func newBusyMark() *buffer.Buffer {
	mark := buffer.Get(1)
	mark.Bytes[0] = 1
	return mark
}
