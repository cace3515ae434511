package gateway

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/gateway/laterequest"
)

// The end of a process closes its sockets as Close does.
func TestCloseAfterPaddingResetsConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := laterequest.NewListener(listener, nil).Accept()
	require.NoError(t, err)
	ctx := context.WithValue(t.Context(), connectionKey{}, accepted)
	require.NoError(t, newRequest(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPut, "/bucket/key", nil)).sendPadding())
	require.NoError(t, accepted.Close())
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
