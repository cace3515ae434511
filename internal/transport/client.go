package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport/rawtcp"
)

// sessionCacheSize is the number of servers whose TLS session a Client can resume, which saves a fifth of a handshake's CPU time.
const sessionCacheSize = 1024

// DialFunc opens a TCP connection to a server, or to the spare that serves in its place. If the result wraps another connection, its method
// NetConn() net.Conn lets the transport set socket options.
type DialFunc = func(ctx context.Context, server topology.ServerID, address string) (net.Conn, error)

// ClientOptions configures a Client. Only Credentials is required.
type ClientOptions struct {
	Credentials *identity.Credentials
	Dial        DialFunc
	Tap         Tap
	// StallTimeout ends a dial, or a connection whose server owes a response and answers no ping.
	// The default is 8 seconds. It is busyStallFactor times as long while other answers show that the link is overloaded.
	StallTimeout time.Duration
	// IdleTimeout closes an unused connection. The default is 2 minutes for a server and 5 minutes for a lab client.
	IdleTimeout time.Duration
	// BackgroundDialRate limits the dials per second that only Background messages wait for. The default is 200.
	BackgroundDialRate int
	// BackgroundDSCP, if not zero, marks the packets of a connection until it carries a message that is not Background.
	BackgroundDSCP int
	// MaxConnectionBytes is the traffic after which a new connection, and so new TLS keys, take over. The default is 32 GiB.
	MaxConnectionBytes int64
}

// Client calls servers. It connects on first use and reconnects after a failure. It is safe for concurrent use.
//
// A failure of the connection gives errcode.ErrUnavailable, or errcode.ErrPermission if the server
// refuses the client's certificate. The Client never repeats a request.
type Client struct {
	meter
	options         ClientOptions
	ctx             context.Context
	cancel          context.CancelFunc
	sessionCache    tls.ClientSessionCache
	backgroundDials *rate.Limiter
	remotes         topology.ServerTable[remote]
	// busyTime is when a dial or a response last showed an overloaded link.
	busyTime atomic.Int64
	// peakTransit is the longest recent transit time above minPingDelay/2, observed at peakTime.
	peakTransit, peakTime atomic.Int64
	// sweepTime is when the connections were last verified because one had been dropped.
	sweepTime atomic.Int64
	renewal   renewalState
	// holders is the argument of SetHolders.
	holders atomic.Pointer[map[topology.ServerID]topology.ServerID]
}

// NewClient returns a Client, which the caller must close.
func NewClient(options ClientOptions) *Client {
	if options.Dial == nil {
		options.Dial = dialTCP
	}
	idleTimeout := 5 * time.Minute
	if options.Credentials.GetSelf().IsServer() {
		idleTimeout = 2 * time.Minute
	}
	options.IdleTimeout = cmp.Or(options.IdleTimeout, idleTimeout)
	options.StallTimeout = cmp.Or(options.StallTimeout, 8*time.Second)
	options.BackgroundDialRate = cmp.Or(options.BackgroundDialRate, 200)
	options.MaxConnectionBytes = cmp.Or(options.MaxConnectionBytes, defaultMaxConnectionBytes)
	client := &Client{
		meter:           meter{tap: options.Tap},
		options:         options,
		backgroundDials: rate.NewLimiter(rate.Limit(options.BackgroundDialRate), options.BackgroundDialRate/50+1),
	}
	// A server dials most peers once, for a rebuild, so their session tickets would only cost time and memory.
	if !options.Credentials.GetSelf().IsServer() {
		client.sessionCache = tls.NewLRUClientSessionCache(sessionCacheSize)
	}
	client.ctx, client.cancel = context.WithCancel(context.Background())
	go runHealthChecks(client.ctx, options.StallTimeout, func() { client.visitConnections((*clientConnection).checkHealth) })
	return client
}

// GetCredentials returns ClientOptions.Credentials, whose configuration gives the servers' addresses and share indexes.
func (c *Client) GetCredentials() *identity.Credentials { return c.options.Credentials }

func dialTCP(ctx context.Context, _ topology.ServerID, address string) (net.Conn, error) {
	return rawtcp.Dial(ctx, address)
}

// Call is one asynchronous request.
type Call struct {
	// Request's slices are borrowed until the call is done. The transport does not modify them.
	Request Message
	// Tag is for the caller, for example a share index.
	Tag int
	// OnDone, if set, is called in place of the delivery on Go's channel. It usually runs on a read loop,
	// so it must not block. It is never called from within Go, and it may call Go.
	OnDone func(*Call)
	// IsGrouped says that more calls to the server are about to start. An Interactive request then waits briefly to share their write.
	IsGrouped bool

	// Go sets these fields.
	Server   topology.ServerID
	Response Response
	Err      error
	// TransitTime is the call's latency without the dial and the server's own time: the round trip plus the delay of all
	// queues on the path. It is 0 if it is unknown, as after an error.
	TransitTime time.Duration

	done      chan<- *Call
	message   outgoingMessage
	startTime time.Duration
	stopWatch func() bool
}

// finish delivers the call. It does not block, even if the channel is full.
func (c *Call) finish(response Response, err error) {
	c.Response, c.Err = response, err
	if c.OnDone != nil {
		c.OnDone(c)
		return
	}
	select {
	case c.done <- c:
	default:
		go func() { c.done <- c }()
	}
}

// Go starts call and returns at once, whatever the state of the server. It delivers call on done exactly
// once, with Response or Err set; done should have room for it. When ctx ends, the call is delivered
// with ctx.Err() and the handler's context is cancelled. A delivered Call may be used again.
func (c *Client) Go(ctx context.Context, server topology.ServerID, call *Call, done chan<- *Call) {
	call.Server, call.done, call.TransitTime = server, done, 0
	err := cmp.Or(ctx.Err(), call.Request.validate())
	if err == nil {
		err = c.useConnection(server, call.Request.Priority, func(connection *clientConnection) error {
			return connection.startCallLocked(ctx, call)
		})
	}
	if err != nil && call.OnDone != nil {
		go call.finish(Response{}, notSentError{err})
	} else if err != nil {
		call.finish(Response{}, notSentError{err})
	}
}

// Call sends request to server and waits for the response or the end of ctx.
func (c *Client) Call(ctx context.Context, server topology.ServerID, request Message) (Response, error) {
	done := make(chan *Call, 1)
	c.Go(ctx, server, &Call{Request: request}, done)
	call := <-done
	return call.Response, call.Err
}

// Send queues a message that has no response, and returns at once. The message is lost if the connection
// fails or the server is overloaded. The caller must never modify the message's slices afterwards.
func (c *Client) Send(server topology.ServerID, message Message) error {
	err := message.validate()
	if err == nil {
		err = c.useConnection(server, message.Priority, func(connection *clientConnection) error {
			return connection.sendOneWayLocked(&message)
		})
	}
	if err != nil {
		return notSentError{err}
	}
	return nil
}

// Connect waits until there is a connection to server, whose certificate has been verified.
func (c *Client) Connect(ctx context.Context, server topology.ServerID, priority Priority) error {
	var connection *clientConnection
	if err := c.useConnection(server, priority, func(current *clientConnection) error {
		connection = current
		return nil
	}); err != nil {
		return err
	}
	select {
	case <-connection.dialDone:
		return connection.dialErr
	case <-ctx.Done():
		return ctx.Err()
	}
}

// StartDial opens a connection to server unless there is one, subject to the backoff after a failure. It returns at once.
func (c *Client) StartDial(server topology.ServerID, priority Priority) {
	// A later call reports the failure.
	_ = c.useConnection(server, priority, func(*clientConnection) error { return nil })
}

// StartDialUnlessBusy is StartDial ahead of need. It does nothing while IsBusy.
func (c *Client) StartDialUnlessBusy(server topology.ServerID) {
	if !c.IsBusy() {
		c.StartDial(server, Bulk)
	}
}

// IsBusy reports whether recent transit times show a slow or congested link.
func (c *Client) IsBusy() bool { return c.getPeakTransit() != 0 }

// useConnection calls use with the connection to server, under the remote's mutex.
func (c *Client) useConnection(server topology.ServerID, priority Priority, use func(*clientConnection) error) error {
	if c.remotes.Find(server) == nil {
		if _, err := c.getAddress(server); err != nil {
			return err
		}
		c.remotes.GetEntry(server).CompareAndSwap(nil, &remote{client: c, server: server})
	}
	remote := c.remotes.Find(server)
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	connection, err := remote.getConnectionLocked(priority)
	if err != nil {
		return err
	}
	if c.options.BackgroundDSCP != 0 && connection.socket != nil {
		connection.socket.setMark(!connection.isUrgent, c.options.BackgroundDSCP)
	}
	return use(connection)
}

// GetLoad returns what this Client knows about server. It sends nothing.
func (c *Client) GetLoad(server topology.ServerID) Load {
	if remote := c.remotes.Find(server); remote != nil {
		return remote.getLoad()
	}
	return Load{}
}

// Ping asks a connected server for a pong, which resets its Load.UnresponsiveDuration. That tells a server
// with a slow handler from a frozen one. Ping returns at once and never dials.
func (c *Client) Ping(server topology.ServerID) {
	remote := c.remotes.Find(server)
	if remote == nil {
		return
	}
	remote.mutex.Lock()
	defer remote.mutex.Unlock()
	if connection := remote.connection; connection != nil && connection.peer != nil {
		connection.sendPingLocked()
	}
}

func (c *Client) visitConnections(visit func(*clientConnection)) {
	for remote := range c.remotes.Values() {
		remote.mutex.Lock()
		connection, retired := remote.connection, slices.Clone(remote.retired)
		remote.mutex.Unlock()
		if connection != nil {
			visit(connection)
		}
		for _, connection := range retired {
			visit(connection)
		}
	}
}

var errClientClosed = errcode.New(errcode.Unavailable, "client is closed")

// Close closes every connection and fails every pending call.
func (c *Client) Close() {
	c.cancel()
	c.visitConnections(func(connection *clientConnection) { connection.close(errClientClosed) })
}
