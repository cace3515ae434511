// Package backlog keeps the requests of labs from saturating the cores of the voters.
//
// Go schedules all read loops alike, so a message of Raft waits as long as a lab's request does. A voter's Meter measures that wait.
// Above busyWait the voter marks its replies as busy, and the Gate of a client then asks for a permit before each operation. A denied
// permit costs one voter a message, where a refused lookup would cost eight. Above maxWait the voter refuses the requests themselves,
// which covers the clients that do not ask.
package backlog

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/buffer"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/wait"
)

const (
	// busyWait is the wait of a request above which a voter denies permits, and maxWait that above which it refuses the request.
	busyWait = 40 * time.Millisecond
	maxWait  = 150 * time.Millisecond
	// minBacklog is the number of labs' requests that must have been dispatched during a wait for it to count. A refusal does not
	// shorten a wait that has another cause, such as a pause of the process.
	minBacklog = 32
	// busyDuration is the time after a wait above busyWait for which the replies are marked.
	busyDuration = time.Second
	// maxBurstDuration is how long a voter may be busy before its denials end operations in Gate.Admit, instead of delaying them.
	maxBurstDuration = time.Second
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

// Meter measures how long the requests of labs wait for a core. Its zero value is ready, and it is safe for concurrent use.
type Meter struct {
	mutex sync.Mutex
	// dispatchTimes is a ring of the last requests, in which oldestIndex is the oldest.
	dispatchTimes [minBacklog]time.Duration
	oldestIndex   int
	// busyStartTime and busyEndTime bound the last period in which IsBusy was true.
	busyStartTime, busyEndTime time.Duration
}

// recordRequest returns waitTime if the request has waited behind a backlog, and otherwise 0.
func (m *Meter) recordRequest(waitTime time.Duration) time.Duration {
	now := wait.GetMonotonicTime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldestTime := m.dispatchTimes[m.oldestIndex]
	m.dispatchTimes[m.oldestIndex] = now
	m.oldestIndex = (m.oldestIndex + 1) % minBacklog
	if oldestTime == 0 || oldestTime < now-waitTime {
		return 0
	}
	if waitTime > busyWait {
		if now >= m.busyEndTime {
			m.busyStartTime = now
		}
		m.busyEndTime = now + busyDuration
	}
	return waitTime
}

// CheckRequest returns ErrSaturated for a lab's request that has waited too long. It must run once for each, on its read loop.
func (m *Meter) CheckRequest(request *transport.Request) error {
	if !request.Peer.IsServer() && m.recordRequest(request.GetWaitTime()) > maxWait {
		return ErrSaturated
	}
	return nil
}

// HandlePermit is the inline handler of PermitEndpoint.
func (m *Meter) HandlePermit(_ context.Context, request *transport.Request) (transport.Response, error) {
	return transport.Response{Header: codec.Marshal(m.decidePermit(request.GetWaitTime()))}, nil
}

func (m *Meter) decidePermit(waitTime time.Duration) Permit {
	isGranted := m.recordRequest(waitTime) <= busyWait
	now := wait.GetMonotonicTime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return Permit{IsGranted: isGranted, IsBusy: now < m.busyEndTime, IsBurst: now-m.busyStartTime < maxBurstDuration}
}

// IsBusy reports whether a request has recently waited longer than busyWait.
func (m *Meter) IsBusy() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return wait.GetMonotonicTime() < m.busyEndTime
}

// MarkResponse gives the response of a busy voter a body of one byte, which clients of release 0.5.0 ignore.
func (m *Meter) MarkResponse(response *transport.Response) {
	if m.IsBusy() {
		response.Body = buffer.Get(1)
		response.Body.Bytes[0] = 1
	}
}
