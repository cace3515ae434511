package server

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOpenListenerWaitsForAnExitingProcess(t *testing.T) {
	previous, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	_, err = openListener(previous.Addr().String())
	require.ErrorIs(t, err, syscall.EADDRINUSE)

	time.AfterFunc(5*releasePollInterval, func() { _ = previous.Close() })
	listener, err := openListener(previous.Addr().String())
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}
