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

// NewTap returns the Tap of one server with one core. Each received request waits for that core on its connection's read loop.
func (p *Processors) NewTap() transport.Tap {
	var idleTime time.Time
	connectedPeers := map[*identity.Peer]bool{}
	return func(event transport.TapEvent) {
		if event.IsOutgoing || event.IsResponse {
			return
		}
		p.mutex.Lock()
		if p.requestCounts == nil {
			p.requestCounts = map[transport.Method]int{}
		}
		p.requestCounts[event.Method]++
		cost := p.RequestCost
		if event.Method>>8 != catalog.MapEndpoint.Method>>8 {
			cost = 0
		} else if event.Peer.IsServer() {
			cost *= 2
		} else if !connectedPeers[event.Peer] {
			cost, connectedPeers[event.Peer] = cost*(1+handshakeCostFactor), true
		}
		delay := max(0, time.Until(idleTime)) + cost
		idleTime = time.Now().Add(delay)
		p.mutex.Unlock()
		time.Sleep(delay)
	}
}

// TakeRequestCounts returns the number of requests of each method that the servers have received since its last call.
func (p *Processors) TakeRequestCounts() (counts map[transport.Method]int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts, p.requestCounts = p.requestCounts, nil
	return counts
}
