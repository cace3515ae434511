package transport_test

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

const (
	echoMethod = transport.ShareMethods + iota
	blockMethod
	customMethod
)

const (
	testTimeout       = 20 * time.Second
	shortStallTimeout = 400 * time.Millisecond
)

var serverID = topology.ServerID{Group: 1, Slot: 2}

// fixture is a server with an echo handler and a handler that blocks until it is cancelled.
type fixture struct {
	*transporttest.Network
	cluster           *identitytest.Cluster
	serverCredentials *identity.Credentials
	clientCredentials *identity.Credentials
	server            *transport.Server
	blockedCount      atomic.Int32
}

func newFixture(t testing.TB, options transport.ServerOptions) *fixture {
	f := &fixture{Network: transporttest.NewLoopbackNetwork(t), cluster: identitytest.NewCluster(t, identitytest.NewConfig(5))}
	f.serverCredentials = f.cluster.NewServerCredentials(serverID)
	f.clientCredentials = f.cluster.NewClientCredentials("lab1", "genomes:read")
	f.startServer(options)
	return f
}

func (f *fixture) startServer(options transport.ServerOptions) {
	options.Credentials = f.serverCredentials
	f.server = f.StartServer(options)
	f.server.Handle(echoMethod, echoRequest)
	f.server.Handle(blockMethod, func(ctx context.Context, _ *transport.Request) (transport.Response, error) {
		f.blockedCount.Add(1)
		defer f.blockedCount.Add(-1)
		<-ctx.Done()
		return transport.Response{}, ctx.Err()
	})
}

func echoRequest(_ context.Context, request *transport.Request) (transport.Response, error) {
	return transport.Response{Header: request.Header, Body: request.TakeBody()}, nil
}

func (f *fixture) newClient(options transport.ClientOptions) *transport.Client {
	if options.Credentials == nil {
		options.Credentials = f.clientCredentials
	}
	return f.NewClient(options)
}

func (f *fixture) waitForBlockedCount(t *testing.T, expected int32) {
	t.Helper()
	waitUntil(t, func() bool { return f.blockedCount.Load() == expected })
}

func (f *fixture) waitForFreeMemory(t *testing.T) {
	t.Helper()
	waitUntil(t, func() bool { return f.server.GetStats().RequestMemory == 0 })
}

func (f *fixture) waitForConnectionCount(t *testing.T, expected int) {
	t.Helper()
	waitUntil(t, func() bool { return f.server.GetStats().ConnectionCount == expected })
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

func callEcho(client *transport.Client) error {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	defer cancel()
	_, err := client.Call(ctx, serverID, transport.Message{Method: echoMethod, Header: []byte("echo")})
	return err
}

func startCalls(ctx context.Context, client *transport.Client, count int, request transport.Message) chan *transport.Call {
	done := make(chan *transport.Call, count)
	for index := range count {
		client.Go(ctx, serverID, &transport.Call{Request: request, Tag: index}, done)
	}
	return done
}

func makeRandomBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

// pausableLink suspends the client's reads or writes while the test holds a mutex.
type pausableLink struct {
	readMutex, writeMutex sync.RWMutex
	writeCount            atomic.Int64
	// writeLimit, if positive, makes the writes after that many wait until the connection is closed.
	writeLimit atomic.Int64
}

type pausableConn struct {
	net.Conn
	link   *pausableLink
	ctx    context.Context
	cancel context.CancelFunc
}

func (l *pausableLink) wrapDial(dial transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, server topology.ServerID, address string) (net.Conn, error) {
		inner, err := dial(ctx, server, address)
		conn := &pausableConn{Conn: inner, link: l}
		conn.ctx, conn.cancel = context.WithCancel(context.Background())
		return conn, err
	}
}

func waitForResume(mutex *sync.RWMutex) {
	mutex.RLock()
	defer mutex.RUnlock()
}

func (c *pausableConn) Read(data []byte) (int, error) {
	defer waitForResume(&c.link.readMutex)
	return c.Conn.Read(data)
}

func (c *pausableConn) Write(data []byte) (int, error) {
	if count, limit := c.link.writeCount.Add(1), c.link.writeLimit.Load(); limit > 0 && count > limit {
		<-c.ctx.Done()
	}
	waitForResume(&c.link.writeMutex)
	return c.Conn.Write(data)
}

func (c *pausableConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}

// newPausableClient returns a connected client.
func (f *fixture) newPausableClient(t *testing.T, options transport.ClientOptions) (*transport.Client, *pausableLink) {
	link := new(pausableLink)
	options.Dial = link.wrapDial(f.Dial)
	client := f.newClient(options)
	require.NoError(t, callEcho(client))
	return client, link
}
