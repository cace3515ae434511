package transport_test

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const upgradeStep = "a server of release 0.5.0 cannot join it; upgrade that server"

var previousProtocols = []string{"coset/3", "coset/1"}

// callAsPreviousRelease sends an empty echo request, and returns the code and the text of the reply.
func (f *fixture) callAsPreviousRelease(t *testing.T, credentials *identity.Credentials) (errcode.Code, string) {
	rawConn, err := f.Dial(t.Context(), serverID, "")
	require.NoError(t, err)
	defer rawConn.Close()
	config := credentials.NewClientTLSConfig(serverID)
	config.NextProtos = previousProtocols
	conn := tls.Client(rawConn, config)
	frame := [20]byte{0: 1, 3: byte(echoMethod >> 8), 4: 7}
	_, err = conn.Write(frame[:])
	require.NoError(t, err)
	_, err = io.ReadFull(conn, frame[:])
	require.NoError(t, err)
	require.EqualValues(t, 7, frame[4], "the call's number")
	text := make([]byte, binary.LittleEndian.Uint32(frame[12:]))
	_, err = io.ReadFull(conn, text)
	require.NoError(t, err)
	if frame[0] != 4 { // The kind of an error frame.
		return errcode.OK, ""
	}
	return errcode.Code(frame[2]), string(text)
}

func TestOnlyServersOfThePreviousReleaseAreRefusedAfterTheUpgrade(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	code, _ := f.callAsPreviousRelease(t, f.clientCredentials)
	require.Equal(t, errcode.OK, code)
	code, text := f.callAsPreviousRelease(t, f.cluster.NewServerCredentials(topology.ServerID{}))
	require.Equal(t, errcode.Invalid, code)
	require.Contains(t, text, upgradeStep)

	f.cluster.UpdateConfig(func(config *topology.Config) { config.CatalogFormat = topology.PreviousCatalogFormat })
	f.server.Close()
	f.serverCredentials = f.cluster.NewServerCredentials(serverID)
	f.startServer(transport.ServerOptions{})
	code, _ = f.callAsPreviousRelease(t, f.cluster.NewServerCredentials(topology.ServerID{}))
	require.Equal(t, errcode.OK, code)
}

func TestServerOfThePreviousReleaseGetsNoRequestAfterTheUpgrade(t *testing.T) {
	f := newFixture(t, transport.ServerOptions{})
	listener, received := f.Listen(serverID), make(chan []byte, 1)
	go func() {
		defer close(received)
		if rawConn, err := listener.Accept(); err == nil {
			defer rawConn.Close()
			config := f.serverCredentials.NewServerTLSConfig()
			config.NextProtos = previousProtocols
			data, _ := io.ReadAll(tls.Server(rawConn, config))
			received <- data
		}
	}()
	err := callEcho(f.newClient(transport.ClientOptions{Credentials: f.cluster.NewServerCredentials(topology.ServerID{})}))
	require.ErrorIs(t, err, transport.ErrNotSent)
	require.ErrorContains(t, err, upgradeStep)
	require.Empty(t, <-received)
}
