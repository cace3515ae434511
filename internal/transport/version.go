package transport

import (
	"crypto/tls"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

// The ALPN identifiers. Both have the same frames and messages, and so only tell the releases apart.
const (
	protocolName = "coset/4"
	// previousProtocolName is that of release 0.5.0.
	previousProtocolName = "coset/3"
)

// errOutdatedServer has a code that release 0.5.0 does not retry, so it logs the text at once.
var errOutdatedServer = errcode.New(errcode.Invalid, "the cluster's upgrade has ended, so a server of release 0.5.0 cannot join it; upgrade that server")

// isPreviousServer reports whether conn joins two servers, of which peer runs release 0.5.0.
func isPreviousServer(conn *tls.Conn, credentials *identity.Credentials, peer *identity.Peer) bool {
	return peer.IsServer() && credentials.GetSelf().IsServer() && conn.ConnectionState().NegotiatedProtocol == previousProtocolName
}

func hasUpgradeEnded(credentials *identity.Credentials) bool {
	config, _ := credentials.GetAppliedConfig()
	return config.HasCatalogFormat6()
}
