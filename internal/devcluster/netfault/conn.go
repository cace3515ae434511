package netfault

import (
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport/rawtcp"
)

// NewDial returns a dial function for the transport that obeys the partition
// table at path. For an empty path it returns nil, which selects the transport's default.
func NewDial(path string, self Endpoint) (func(context.Context, topology.ServerID, string) (net.Conn, error), error) {
	if path == "" {
		return nil, nil
	}
	table, err := openTable(path)
	if err != nil {
		return nil, errcode.New(errcode.Config, "network_fault_file %s: %w", path, err)
	}
	return func(ctx context.Context, server topology.ServerID, address string) (net.Conn, error) {
		peer := NewServerEndpoint(server)
		if !table.waitUntilOpen(self, peer, ctx.Done()) || !table.waitUntilOpen(peer, self, ctx.Done()) {
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
		inner, err := rawtcp.Dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return &connection{
			Conn:     inner,
			outbound: directionFilter{table: table, sender: self, receiver: peer},
			inbound:  directionFilter{table: table, sender: peer, receiver: self},
		}, nil
	}, nil
}

// connection stalls a net.Conn in the blocked directions. Read is not safe for concurrent use.
type connection struct {
	net.Conn
	outbound, inbound directionFilter
	// undelivered holds bytes that arrived during a partition, after which Read timed out.
	undelivered []byte
}

// NetConn returns the underlying connection, for socket options.
func (c *connection) NetConn() net.Conn { return c.Conn }

func (c *connection) Read(buffer []byte) (int, error) {
	if err := c.inbound.waitUntilOpen(); err != nil {
		return 0, err
	}
	if len(c.undelivered) > 0 {
		count := copy(buffer, c.undelivered)
		c.undelivered = c.undelivered[count:]
		return count, nil
	}
	count, readErr := c.Conn.Read(buffer)
	if err := c.inbound.waitUntilOpen(); err != nil {
		c.undelivered = slices.Clone(buffer[:count])
		return 0, err
	}
	return count, readErr
}

func (c *connection) Write(buffer []byte) (int, error) {
	if err := c.outbound.waitUntilOpen(); err != nil {
		return 0, err
	}
	return c.Conn.Write(buffer)
}

// Close ends local reads and writes at once. The peer learns of it after the partition.
func (c *connection) Close() error {
	out := &c.outbound
	if out.isClosed.Swap(true) {
		return net.ErrClosed
	}
	c.inbound.isClosed.Store(true)
	c.inbound.setDeadline(time.Now())
	out.setDeadline(time.Now())
	if !out.table.isBlocked(out.sender, out.receiver) {
		return c.Conn.Close()
	}
	go func() {
		out.table.waitUntilOpen(out.sender, out.receiver, nil)
		_ = c.Conn.Close() // No caller is left to receive the error.
	}()
	return c.Conn.SetDeadline(time.Now())
}

func (c *connection) SetDeadline(deadline time.Time) error {
	c.inbound.setDeadline(deadline)
	c.outbound.setDeadline(deadline)
	return c.Conn.SetDeadline(deadline)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.inbound.setDeadline(deadline)
	return c.Conn.SetReadDeadline(deadline)
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.outbound.setDeadline(deadline)
	return c.Conn.SetWriteDeadline(deadline)
}

// directionFilter is one direction of a connection.
type directionFilter struct {
	table            *table
	sender, receiver Endpoint
	isClosed         atomic.Bool

	mutex    sync.Mutex
	deadline time.Time
	// interrupted, if not nil, is cancelled when the deadline changes.
	interrupted context.Context
	interrupt   context.CancelFunc
}

func (g *directionFilter) setDeadline(deadline time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.deadline = deadline
	if g.interrupted != nil {
		g.interrupt()
		g.interrupted = nil
	}
}

func (g *directionFilter) waitUntilOpen() error {
	for g.table.isBlocked(g.sender, g.receiver) {
		ctx := g.watchDeadline()
		if g.isClosed.Load() {
			break
		}
		if !g.table.waitUntilOpen(g.sender, g.receiver, ctx.Done()) && ctx.Err() == context.DeadlineExceeded && !g.isClosed.Load() {
			return os.ErrDeadlineExceeded
		}
	}
	if g.isClosed.Load() {
		return net.ErrClosed
	}
	return nil
}

// watchDeadline returns a context that ends when the deadline passes or changes.
func (g *directionFilter) watchDeadline() context.Context {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.interrupted != nil:
	case g.deadline.IsZero():
		g.interrupted, g.interrupt = context.WithCancel(context.Background())
	default:
		g.interrupted, g.interrupt = context.WithDeadline(context.Background(), g.deadline)
	}
	return g.interrupted
}
