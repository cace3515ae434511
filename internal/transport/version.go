package transport

import (
	"crypto/tls"
	"errors"

	"github.com/tinmoor/coset/internal/errcode"
)

const (
	// protocolName is the ALPN identifier. It changes with every incompatible change of the frames or messages.
	protocolName = "coset/2"
	// previousProtocolName is negotiated only to report the mismatch, which a TLS alert cannot explain.
	// Its frames have the same layout, and no request is executed under it.
	previousProtocolName = "coset/1"

	upgradeAdvice = `follow "From the first release" in docs/upgrading.md`
)

// ErrOutdatedServer is the cause of a failed connection to a server of the previous release.
var ErrOutdatedServer = errors.New("the server speaks protocol " + previousProtocolName + " and this program " + protocolName +
	", so the server needs an upgrade: " + upgradeAdvice)

// errOutdatedCaller has a code that the previous release does not retry, so it prints the text at once.
var errOutdatedCaller = errcode.New(errcode.Invalid, "the caller speaks protocol %s and the server %s, so the caller needs an upgrade: %s",
	previousProtocolName, protocolName, upgradeAdvice)

func isPreviousProtocol(conn *tls.Conn) bool {
	return conn.ConnectionState().NegotiatedProtocol == previousProtocolName
}
