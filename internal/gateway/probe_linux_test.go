package gateway_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

// observedListener sends each accepted connection to connections.
type observedListener struct {
	*net.TCPListener
	connections chan *observedConn
}

func (l observedListener) Accept() (net.Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	connection := &observedConn{TCPConn: socket, closed: make(chan struct{})}
	l.connections <- connection
	return connection, nil
}

type observedConn struct {
	*net.TCPConn
	// afterRequest is called once, before Read returns more bytes than the last message of a TLS handshake has.
	afterRequest atomic.Pointer[func()]
	closeOnce    sync.Once
	closed       chan struct{}
}

func (c *observedConn) Read(destination []byte) (int, error) {
	length, err := c.TCPConn.Read(destination)
	if length > 200 {
		if callback := c.afterRequest.Swap(nil); callback != nil {
			(*callback)()
		}
	}
	return length, err
}

func (c *observedConn) Close() error {
	c.closeOnce.Do(func() { close(c.closed) })
	return c.TCPConn.Close()
}

// setMaxPacketLength makes the kernel drop every packet for c if length is 0.
func (c *observedConn) setMaxPacketLength(length uint32) (filterErr error) {
	socket, err := c.SyscallConn()
	if err != nil {
		return err
	}
	err = socket.Control(func(descriptor uintptr) {
		program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET, K: length}}
		filterErr = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	})
	return errors.Join(err, filterErr)
}

// The request shows no sign of a delay, and an outage of 2 s hides that its client has closed the connection.
func TestRequestWithLostFINChangesNothing(t *testing.T) {
	client := openClient(t, clustertest.Start(t, clustertest.Options{}), time.Minute)
	certificates := httptest.NewTLSServer(nil)
	certificates.Close()
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	listener := observedListener{socket, make(chan *observedConn, 16)}
	defer serveListener(t, client, tls.NewListener(listener, &tls.Config{Certificates: certificates.TLS.Certificates, SessionTicketsDisabled: true}))()
	endpoint := gatewaytest.NewEndpoint("https://" + listener.Addr().String())
	endpoint.HTTPClient = certificates.Client()
	dialer := tls.Dialer{Config: endpoint.HTTPClient.Transport.(*http.Transport).TLSClientConfig}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	for method, body := range map[string]string{http.MethodDelete: "", http.MethodPut: "abandoned"} {
		clienttest.PutData(t, client, "key", []byte("acknowledged"))
		connection, err := dialer.DialContext(ctx, "tcp", listener.Addr().String())
		require.NoError(t, err)
		accepted := <-listener.connections
		accepted.afterRequest.Store(new(func() {
			assert.NoError(t, errors.Join(accepted.setMaxPacketLength(0), connection.(*tls.Conn).NetConn().Close()))
			time.AfterFunc(2*time.Second, func() { _ = accepted.setMaxPacketLength(1 << 20) }) // A reset may close the socket first.
		}))
		request, err := endpoint.NewRequest(ctx, method, "/"+clustertest.Bucket+"/key", []byte(body))
		require.NoError(t, err)
		require.NoError(t, request.Write(connection))
		<-accepted.closed
		clienttest.RequireData(t, client, "key", []byte("acknowledged"))
	}

	f := &fixture{T: t, endpoint: endpoint, bucket: clustertest.Bucket}
	f.putObject("key", []byte("awaited"), "Expect", "100-continue")
	f.putObject("copy", nil, "X-Amz-Copy-Source", f.bucket+"/key")
	f.requireStatus(http.StatusNoContent, "DELETE", "key", nil)
	f.requireContents("copy", []byte("awaited"))
}
