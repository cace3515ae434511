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

// authenticatePeer completes the handshake and returns the verified peer. It checks revocation and
// expiry itself, because a resumed session presents no certificate.
func authenticatePeer(ctx context.Context, conn *tls.Conn, credentials *identity.Credentials) (*identity.Peer, error) {
	if err := conn.HandshakeContext(ctx); err != nil {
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
