package rawtcp

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = Dial(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed, Wrap(accepted)
}

func TestTransferLargerThanSocketBuffers(t *testing.T) {
	dialed, accepted := connectPair(t)
	data := make([]byte, 48<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	go func() {
		defer dialed.Close()
		_, _ = dialed.Write(data)
	}()
	received, err := io.ReadAll(accepted)
	require.NoError(t, err)
	require.True(t, bytes.Equal(data, received))
}

func TestDeadlineAndCloseInterruptTransfers(t *testing.T) {
	dialed, accepted := connectPair(t)
	require.NoError(t, dialed.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := dialed.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	time.AfterFunc(10*time.Millisecond, func() { _ = dialed.Close() })
	_, err = dialed.Write(make([]byte, 64<<20))
	require.ErrorIs(t, err, net.ErrClosed)

	_, err = accepted.Write(make([]byte, 64<<20))
	require.Error(t, err)
}
