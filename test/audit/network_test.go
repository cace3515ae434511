package audit

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/tinmoor/coset/internal/topology"
)

// pipeNetwork connects servers through in-memory pipes, because the servers of one test process would
// need over 20,000 sockets. Clients still use TCP, and TLS runs on both.
type pipeNetwork struct {
	listeners sync.Map // topology.ServerID to *pipeListener
}

// pipeListener accepts both pipes and the connections of a TCP listener.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
	closed      chan struct{}
}

func (n *pipeNetwork) listen(server topology.ServerID, address string) (net.Listener, error) {
	sockets, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	l := &pipeListener{sockets, make(chan net.Conn), make(chan struct{})}
	n.listeners.Store(server, l)
	go func() {
		defer close(l.closed)
		for {
			connection, err := sockets.Accept()
			if err != nil {
				return
			}
			l.connections <- connection
		}
	}()
	return l, nil
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// newBufferedPipe is net.Pipe with a buffer in each direction. Without one, a resumed TLS handshake deadlocks.
func newBufferedPipe() (near, far net.Conn) {
	near, nearRelay := net.Pipe()
	far, farRelay := net.Pipe()
	relay := func(destination, source net.Conn) {
		_, _ = io.CopyBuffer(destination, source, make([]byte, 4096))
		destination.Close()
	}
	go relay(farRelay, nearRelay)
	go relay(nearRelay, farRelay)
	return near, far
}

func (n *pipeNetwork) dial(ctx context.Context, server topology.ServerID, _ string) (net.Conn, error) {
	if stored, isStarted := n.listeners.Load(server); isStarted {
		l := stored.(*pipeListener)
		near, far := newBufferedPipe()
		select {
		case l.connections <- far:
			return near, nil
		case <-l.closed:
		case <-ctx.Done():
		}
		near.Close()
	}
	return nil, fmt.Errorf("server %s accepts no connection", server)
}
