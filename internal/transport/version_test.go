package transport_test

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transport"
)

const upgradeStep = `"From the first release" in docs/upgrading.md`

func TestCallerOfPreviousProtocolIsToldToUpgrade(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	rawConn, err := f.Dial(t.Context(), serverID, "")
	require.NoError(t, err)
	defer rawConn.Close()
	config := f.clientCredentials.NewClientTLSConfig(serverID)
	config.NextProtos = []string{"coset/1"}
	conn := tls.Client(rawConn, config)

	frame := [20]byte{0: 1, 3: byte(echoMethod >> 8), 4: 7}
	_, err = conn.Write(frame[:])
	require.NoError(t, err)
	_, err = io.ReadFull(conn, frame[:])
	require.NoError(t, err)
	require.Equal(t, []byte{4, 0, byte(errcode.Invalid), 0, 7}, frame[:5], "an error frame for call 7")
	text := make([]byte, binary.LittleEndian.Uint32(frame[12:]))
	_, err = io.ReadFull(conn, text)
	require.NoError(t, err)
	require.Contains(t, string(text), upgradeStep)
	require.Zero(t, f.server.GetTraffic(echoMethod, transport.ClientLink).ReceivedMessages)
}

func TestServerOfPreviousProtocolGetsNoRequest(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	listener, received := f.Listen(serverID), make(chan []byte, 1)
	go func() {
		defer close(received)
		if rawConn, err := listener.Accept(); err == nil {
			defer rawConn.Close()
			config := f.serverCredentials.NewServerTLSConfig()
			config.NextProtos = []string{"coset/1"}
			data, _ := io.ReadAll(tls.Server(rawConn, config))
			received <- data
		}
	}()
	err := callEcho(f.newClient(transport.ClientOptions{}))
	require.ErrorIs(t, err, transport.ErrOutdatedServer)
	require.ErrorIs(t, err, transport.ErrNotSent)
	require.ErrorContains(t, err, upgradeStep)
	require.Empty(t, <-received)
}
