package memnet

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/tinmoor/coset/internal/wait"
)

const (
	// initialSYNTimeout is the time before the first retransmission of a dial. It doubles after each.
	initialSYNTimeout = time.Second
	synPacketSize     = 60
	acceptBacklog     = 4096
)

// Endpoint is one process on a Host.
type Endpoint struct {
	host     *Host
	isClosed bool
}

// NewEndpoint returns a new process on the host.
func (h *Host) NewEndpoint() *Endpoint { return &Endpoint{host: h} }

// Close acts as the exit of the process: it closes all its listeners and connections, and makes its later dials fail.
func (e *Endpoint) Close() {
	e.host.network.mutex.Lock()
	defer e.host.network.mutex.Unlock()
	e.isClosed = true
	for _, listener := range e.host.listeners {
		if listener.endpoint == e {
			listener.closeLocked()
		}
	}
	for connection := range e.host.connections {
		if connection.endpoint == e {
			connection.closeLocked()
		}
	}
}

// Listen accepts connections to HOST:port, where HOST is the host's Name.
func (e *Endpoint) Listen(port int) (net.Listener, error) {
	e.host.network.mutex.Lock()
	defer e.host.network.mutex.Unlock()
	local := newAddress(e.host, port)
	if e.isClosed {
		return nil, newError("listen", local, net.ErrClosed)
	}
	if e.host.listeners[local.String()] != nil {
		return nil, newError("listen", local, syscall.EADDRINUSE)
	}
	opened := &listener{endpoint: e, address: local, backlog: make(chan *conn, acceptBacklog)}
	e.host.listeners[local.String()] = opened
	return opened, nil
}

// Dial connects to a HOST:PORT address. It takes one round trip, and retries across a partition until ctx ends.
func (e *Endpoint) Dial(ctx context.Context, remoteAddress string) (net.Conn, error) {
	for timeout := initialSYNTimeout; ; timeout *= 2 {
		peer, roundTrip, err := e.sendSYN(remoteAddress)
		if err == nil && peer == nil {
			err = wait.Sleep(ctx, timeout)
		} else if err == nil {
			if err = wait.Sleep(ctx, roundTrip); err == nil {
				return e.connect(peer, address(remoteAddress))
			}
		}
		if err != nil {
			return nil, newError("dial", address(remoteAddress), err)
		}
	}
}

// sendSYN returns the host of remoteAddress and the duration of the handshake, or a nil host if a packet is lost.
func (e *Endpoint) sendSYN(remoteAddress string) (peer *Host, roundTrip time.Duration, err error) {
	hostName, _, err := net.SplitHostPort(remoteAddress)
	if err != nil {
		return nil, 0, err
	}
	network := e.host.network
	network.mutex.Lock()
	defer network.mutex.Unlock()
	switch peer = network.hosts[hostName]; {
	case e.isClosed:
		return nil, 0, net.ErrClosed
	case peer == nil:
		return nil, 0, syscall.EHOSTUNREACH
	case !network.canReachLocked(e.host, peer) || !network.canReachLocked(peer, e.host):
		return nil, 0, nil
	}
	now := time.Now()
	for _, route := range []route{network.getRouteLocked(e.host, peer), network.getRouteLocked(peer, e.host)} {
		arrivalTime, _ := route.enqueuePacket(now, synPacketSize)
		roundTrip += arrivalTime.Sub(now)
	}
	return peer, roundTrip, nil
}

func (e *Endpoint) connect(peer *Host, remote address) (net.Conn, error) {
	e.host.network.mutex.Lock()
	defer e.host.network.mutex.Unlock()
	listener := peer.listeners[remote.String()]
	if e.isClosed {
		return nil, newError("dial", remote, net.ErrClosed)
	}
	if listener == nil || len(listener.backlog) == acceptBacklog {
		return nil, newError("dial", remote, syscall.ECONNREFUSED)
	}
	e.host.dialCount++
	local, requests, responses := newAddress(e.host, e.host.dialCount), newPipe(e.host, peer), newPipe(peer, e.host)
	listener.backlog <- newConn(listener.endpoint, remote, local, requests, responses)
	return newConn(e, local, remote, responses, requests), nil
}

type listener struct {
	endpoint *Endpoint
	address  address
	// backlog is closed with the listener.
	backlog  chan *conn
	isClosed bool
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.backlog; isOpen {
		return connection, nil
	}
	return nil, newError("accept", l.address, net.ErrClosed)
}

func (l *listener) Close() error {
	l.endpoint.host.network.mutex.Lock()
	defer l.endpoint.host.network.mutex.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	if l.isClosed {
		return
	}
	l.isClosed = true
	delete(l.endpoint.host.listeners, l.address.String())
	close(l.backlog)
	for connection := range l.backlog {
		connection.closeLocked()
	}
}

// address is HOST:PORT.
type address string

func newAddress(host *Host, port int) address { return address(fmt.Sprintf("%s:%d", host.Name, port)) }

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }

func newError(operation string, remote address, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Addr: remote, Err: err}
}
