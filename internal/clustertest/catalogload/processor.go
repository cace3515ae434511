package catalogload

import (
	"net"
	"os"
	"sync"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/server"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/rawtcp"
)

const (
	// handshakeCostFactor is the CPU time of a handshake, as a multiple of that of a request.
	handshakeCostFactor = 10
	// maxHandshakeWait is that of package transport.
	maxHandshakeWait = 8 * time.Second
)

// Processors models the CPU time of servers, which virtual time lacks. It is safe for concurrent use.
type Processors struct {
	mutex         sync.Mutex
	requestCost   time.Duration
	requestCounts map[transport.Method]int
}

// SetRequestCost sets the CPU time of a lab's request, which is 0 at first. A request between servers costs twice that, for both
// of its ends. Only the catalog's methods have a cost, because the rate of the others does not fall in a scaled-down run.
func (p *Processors) SetRequestCost(cost time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestCost = cost
}

// TakeRequestCounts returns the number of requests of each method that the servers have received since its last call.
func (p *Processors) TakeRequestCounts() (counts map[transport.Method]int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	counts, p.requestCounts = p.requestCounts, nil
	return counts
}

// AttachCore gives the server of options one core. One handshake and all read loops, including those of Raft, wait for it in arrival order.
func (p *Processors) AttachCore(options *server.Options) {
	c := &core{Listener: options.Listener, processors: p, handshakeSlot: make(chan struct{}, 1), wakeTimes: map[*identity.Peer]time.Time{}}
	options.Listener, options.Tap = c, c.waitForRequest
}

// core is guarded by the mutex of processors.
type core struct {
	net.Listener
	processors    *Processors
	handshakeSlot chan struct{}
	idleTime      time.Time
	// wakeTimes holds, for each connection, when its read loop last got the core.
	wakeTimes map[*identity.Peer]time.Time
}

// addWorkLocked returns when the core will have done the work of requestCount requests.
func (c *core) addWorkLocked(requestCount int) time.Time {
	c.idleTime = time.Now().Add(max(0, time.Until(c.idleTime)) + time.Duration(requestCount)*c.processors.requestCost)
	return c.idleTime
}

// waitForRequest lets a read loop that has got the core handle all requests that it has received.
func (c *core) waitForRequest(event transport.TapEvent) {
	if event.IsOutgoing || event.IsResponse {
		return
	}
	p, requestCount := c.processors, 1
	if event.Method>>8 != catalog.MapEndpoint.Method>>8 {
		requestCount = 0
	} else if event.Peer.IsServer() {
		requestCount = 2
	}
	p.mutex.Lock()
	if p.requestCounts == nil {
		p.requestCounts = map[transport.Method]int{}
	}
	p.requestCounts[event.Method]++
	if endTime := c.addWorkLocked(requestCount); time.Now().After(c.wakeTimes[event.Peer]) {
		c.wakeTimes[event.Peer] = endTime
	}
	wakeTime := c.wakeTimes[event.Peer]
	p.mutex.Unlock()
	time.Sleep(time.Until(wakeTime))
}

func (c *core) Accept() (net.Conn, error) {
	conn, err := c.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &delayedConn{Conn: conn, TryWriter: conn.(rawtcp.TryWriter), waitForHandshake: sync.OnceValue(c.waitForHandshake)}, nil
}

func (c *core) waitForHandshake() error {
	select {
	case c.handshakeSlot <- struct{}{}:
	case <-time.After(maxHandshakeWait):
		return os.ErrDeadlineExceeded
	}
	c.processors.mutex.Lock()
	endTime := c.addWorkLocked(handshakeCostFactor)
	c.processors.mutex.Unlock()
	time.Sleep(time.Until(endTime))
	<-c.handshakeSlot
	return nil
}

// delayedConn reads nothing before the core has computed its handshake.
type delayedConn struct {
	net.Conn
	rawtcp.TryWriter
	waitForHandshake func() error
}

func (c *delayedConn) Read(destination []byte) (int, error) {
	if err := c.waitForHandshake(); err != nil {
		return 0, err
	}
	return c.Conn.Read(destination)
}
