package catalogload

import (
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport"
)

// handshakeCostFactor is the CPU time of a handshake, as a multiple of that of a request.
const handshakeCostFactor = 10

// Processors models the CPU time of servers, which virtual time lacks. It is safe for concurrent use.
type Processors struct {
	// RequestCost is the CPU time of a lab's request. A request between servers costs twice that, for both of its ends.
	// Only the catalog's methods have a cost, because the rate of the others does not fall in a scaled-down run. They wait all the same.
	RequestCost time.Duration

	mutex         sync.Mutex
	requestCounts map[transport.Method]int
}

// NewTap returns the Tap of one server with one core. The read loops of its connections wait for that core in arrival order, and
// then handle all requests that they have received.
func (p *Processors) NewTap() transport.Tap {
	var idleTime time.Time
	// wakeTimes holds, for each connection, when its read loop last got the core.
	wakeTimes := map[*identity.Peer]time.Time{}
	return func(event transport.TapEvent) {
		if event.IsOutgoing || event.IsResponse {
			return
		}
		p.mutex.Lock()
		if p.requestCounts == nil {
			p.requestCounts = map[transport.Method]int{}
		}
		p.requestCounts[event.Method]++
		cost, wakeTime := p.RequestCost, wakeTimes[event.Peer]
		switch {
		case event.Method>>8 != catalog.MapEndpoint.Method>>8:
			cost = 0
		case event.Peer.IsServer():
			cost *= 2
		case wakeTime.IsZero():
			cost *= 1 + handshakeCostFactor
		}
		idleTime = time.Now().Add(max(0, time.Until(idleTime)) + cost)
		if time.Now().After(wakeTime) {
			wakeTime, wakeTimes[event.Peer] = idleTime, idleTime
		}
		p.mutex.Unlock()
		time.Sleep(time.Until(wakeTime))
	}
}

// TakeRequestCounts returns the number of requests of each method that the servers have received since its last call.
func (p *Processors) TakeRequestCounts() (counts map[transport.Method]int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts, p.requestCounts = p.requestCounts, nil
	return counts
}
