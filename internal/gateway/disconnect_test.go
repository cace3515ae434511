package gateway_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/clustertest"
	"github.com/tinmoor/coset/internal/clustertest/clienttest"
	"github.com/tinmoor/coset/internal/gateway"
	"github.com/tinmoor/coset/internal/gateway/gatewaytest"
)

// lateEOFListener models a gateway that resumes after a pause: the kernel has a connection's request and its FIN,
// and net/http's background read does not run before ctx ends.
type lateEOFListener struct {
	*net.TCPListener
	ctx context.Context
}

func (l lateEOFListener) Accept() (net.Conn, error) {
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	received, err := io.ReadAll(connection)
	return &lateEOFConn{connection, received, l.ctx}, err
}

type lateEOFConn struct {
	*net.TCPConn
	received []byte
	ctx      context.Context
}

func (c *lateEOFConn) Read(destination []byte) (int, error) {
	if len(c.received) == 0 {
		<-c.ctx.Done()
		return 0, io.EOF
	}
	length := copy(destination, c.received)
	c.received = c.received[length:]
	return length, nil
}

func TestAbandonedRequestChangesNothing(t *testing.T) {
	client := openClient(t, clustertest.Start(t, clustertest.Options{}), time.Minute)
	handler, err := gateway.New(client, gateway.Options{Credentials: gatewaytest.Credentials})
	require.NoError(t, err)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	serveErrors := make(chan error, 1)
	go func() { serveErrors <- handler.Serve(ctx, lateEOFListener{listener, ctx}) }()
	defer func() {
		cancel()
		require.NoError(t, <-serveErrors)
	}()
	endpoint := gatewaytest.NewEndpoint("http://" + listener.Addr().String())
	for method, body := range map[string]string{http.MethodDelete: "", http.MethodPut: "abandoned"} {
		clienttest.PutData(t, client, "key", []byte("acknowledged"))
		request, err := endpoint.NewRequest(ctx, method, "/"+clustertest.Bucket+"/key", []byte(body))
		require.NoError(t, err)
		connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		require.NoError(t, errors.Join(request.Write(connection), connection.CloseWrite()))
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		require.NoError(t, errors.Join(response.Body.Close(), connection.Close()))
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, method)
		clienttest.RequireData(t, client, "key", []byte("acknowledged"))
	}
}
