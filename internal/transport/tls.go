package transport

import (
	"context"
	"crypto/tls"
	"fmt"

	"github.com/tinmoor/coset/internal/identity"
)

func configureTLS(config *tls.Config) *tls.Config {
	config.NextProtos = []string{protocolName, previousProtocolName}
	config.DynamicRecordSizingDisabled = true
	config.SessionTicketsDisabled = false
	return config
}

// runHandshake holds back the last flight of a successful handshake, so that it shares a packet with the first message.
func runHandshake(ctx context.Context, conn *tls.Conn) error {
	socket := conn.NetConn().(*socket)
	socket.isHandshaking = true
	err := conn.HandshakeContext(ctx)
	if socket.isHandshaking = false; err != nil {
		_ = socket.writeHeldRecords() // They end with the alert.
	}
	return err
}

// authenticatePeer completes the handshake and returns the verified peer. It checks revocation and
// expiry itself, because a resumed session presents no certificate.
func authenticatePeer(ctx context.Context, conn *tls.Conn, credentials *identity.Credentials) (*identity.Peer, error) {
	if err := runHandshake(ctx, conn); err != nil {
		return nil, err
	}
	state := conn.ConnectionState()
	if state.NegotiatedProtocol == "" {
		return nil, fmt.Errorf("%w: peer does not speak %s", errProtocol, protocolName)
	}
	peer, err := credentials.GetPeer(state)
	if err != nil {
		return nil, err
	}
	return peer, credentials.CheckPeer(peer)
}
