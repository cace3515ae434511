package instrument

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 10 * time.Millisecond
		socket, peer := net.Pipe()
		go func() { _, _ = io.Copy(peer, peer) }()
		connection := delayConnection(socket, func() time.Duration { return delay })
		measureEcho := func(size int) time.Duration {
			start, sent, received := time.Now(), make([]byte, size), make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
			go func() { _, _ = connection.Write(sent) }()
			_, err := io.ReadFull(connection, received)
			require.NoError(t, err)
			require.True(t, bytes.Equal(sent, received))
			return time.Since(start)
		}
		startBytes := remoteBytes.Load()
		require.Equal(t, 2*delay, measureEcho(1))
		require.Equal(t, 2*delay, measureEcho(maxDelayedBytes))
		require.Equal(t, 3*delay, measureEcho(maxDelayedBytes+largeChunkSize))
		require.Equal(t, int64(2*(1+2*maxDelayedBytes+largeChunkSize)), remoteBytes.Load()-startBytes)

		require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Second)))
		_, err := connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		// The bubble fails unless every goroutine, the peer's too, ends after Close.
		require.NoError(t, connection.Close())
	})
}
