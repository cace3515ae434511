package transport_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/identity/identitytest"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
	"github.com/tinmoor/coset/internal/transport/transporttest"
)

const (
	repairCallMethod = transport.RepairMethods + 0xf0 + iota
	repairOneWayMethod
)

var senderID = topology.ServerID{Group: 3, Slot: 4}

// originFixture is the server serverID, which checks origins, and the credentials of senderID. It needs a synctest bubble.
type originFixture struct {
	*transporttest.Network
	cluster           *identitytest.Cluster
	senderCredentials *identity.Credentials
	server            *transport.Server
	checkCount        atomic.Int32
	received          chan byte
}

func newOriginFixture(t *testing.T) *originFixture {
	f := &originFixture{Network: transporttest.NewNetwork(t), cluster: identitytest.NewCluster(t, identitytest.NewConfig(5)), received: make(chan byte, 256)}
	f.senderCredentials = f.cluster.NewServerCredentials(senderID)
	credentials := f.cluster.NewServerCredentials(serverID)
	f.server = f.StartServer(transport.ServerOptions{Credentials: credentials, Client: f.NewClient(transport.ClientOptions{
		Credentials: credentials,
		Dial: func(ctx context.Context, server topology.ServerID, address string) (net.Conn, error) {
			f.checkCount.Add(1)
			time.Sleep(time.Second)
			return f.Dial(ctx, server, address)
		},
	})})
	f.server.Handle(echoMethod, echoRequest)
	f.server.Handle(repairCallMethod, echoRequest)
	f.server.HandleInline(repairOneWayMethod, func(_ context.Context, request *transport.Request) (transport.Response, error) {
		f.received <- request.Header[0]
		return transport.Response{}, nil
	})
	t.Cleanup(func() { time.Sleep(time.Second) })
	return f
}

// startSender starts a process with the key of senderID, and gives it that server's address.
func (f *originFixture) startSender() *transport.Client {
	client := f.NewClient(transport.ClientOptions{Credentials: f.senderCredentials})
	f.StartServer(transport.ServerOptions{Credentials: f.senderCredentials, Client: client})
	return client
}

func callRepairMethod(t *testing.T, client *transport.Client) error {
	_, err := client.Call(t.Context(), serverID, transport.Message{Method: repairCallMethod})
	return err
}

func TestKeptKeyIsRefusedWithoutTheAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newOriginFixture(t)
		intruder := f.NewClient(transport.ClientOptions{Credentials: f.senderCredentials})
		require.ErrorIs(t, callRepairMethod(t, intruder), errcode.ErrUnavailable, "nothing listens at the address")

		require.NoError(t, callRepairMethod(t, f.startSender()))
		require.NoError(t, intruder.Send(serverID, transport.Message{Method: repairOneWayMethod, Header: []byte{1}}))
		require.ErrorContains(t, callRepairMethod(t, intruder), "has not opened this connection")
		require.Empty(t, f.received)
		require.NoError(t, callEcho(intruder), "other methods need no check")
	})
}

func TestOpenConnectionIsRefusedOneLeaseAfterTheLossOfTheAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newOriginFixture(t)
		intruder := f.startSender()
		startTime := time.Now()
		require.NoError(t, callRepairMethod(t, intruder))
		cleaned := f.startSender()
		for time.Since(startTime) < transport.OriginLease {
			require.NoError(t, callRepairMethod(t, intruder))
			time.Sleep(time.Second)
		}
		require.ErrorContains(t, callRepairMethod(t, intruder), "has not opened this connection")
		require.NoError(t, callRepairMethod(t, cleaned))
	})
}

func TestOriginChecksDelayOnlyTheFirstRequestsAndKeepTheirOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newOriginFixture(t)
		sender := f.startSender()
		const messageCount = 200
		for index := range messageCount {
			require.NoError(t, sender.Send(serverID, transport.Message{Method: repairOneWayMethod, Header: []byte{byte(index)}}))
			time.Sleep(10 * time.Millisecond)
		}
		for index := range messageCount {
			require.EqualValues(t, index, <-f.received)
		}
		for range 100 {
			time.Sleep(time.Second)
			startTime := time.Now()
			require.NoError(t, callRepairMethod(t, sender))
			require.Less(t, time.Since(startTime), time.Second)
		}
		require.EqualValues(t, 4, f.checkCount.Load(), "one check every half lease")
		time.Sleep(10 * transport.OriginLease)
		require.EqualValues(t, 4, f.checkCount.Load(), "no check without requests")
		require.EqualValues(t, 1, f.server.GetStats().HandshakeCount)
	})
}

func TestAnswerWithoutTheProofConfirmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newOriginFixture(t)
		listener := f.Listen(senderID)
		go func() {
			if conn, err := listener.Accept(); err == nil {
				defer conn.Close()
				_, _ = io.CopyN(io.Discard, conn, 4)
				_, _ = io.Copy(conn, conn) // It returns the session ID.
			}
		}()
		err := callRepairMethod(t, f.NewClient(transport.ClientOptions{Credentials: f.senderCredentials}))
		require.ErrorContains(t, err, "has not opened this connection")
	})
}
