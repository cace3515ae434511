package gateway

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway/signature"
)

// pipeListener accepts the connections that a test sends on its channel.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (pipeListener) Addr() net.Addr { return new(net.TCPAddr) }

func TestStalledBodyOfRefusedRequestTimesOut(t *testing.T) {
	g, err := New(nil, Options{Credentials: signature.Credentials{AccessKey: "lab", SecretKey: "secret"}})
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		var server sync.WaitGroup
		defer server.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		listener := make(pipeListener)
		server.Go(func() { _ = g.Serve(ctx, listener) })
		client, accepted := net.Pipe()
		defer client.Close()
		listener <- accepted
		require.NoError(t, client.SetDeadline(time.Now().Add(bodyTimeout+time.Second)))
		_, err := io.WriteString(client, "PUT /bucket/key HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000\r\n\r\nACGT")
		require.NoError(t, err)
		response, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Contains(t, string(response), "AccessDenied")
	})
}
