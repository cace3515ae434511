package identity

import (
	"crypto/tls"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// NewServerTLSConfig returns the settings for accepting connections from the
// cluster's servers and clients.
func (c *Credentials) NewServerTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection checks the chain, because the trusted CAs change at run time.
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		GetCertificate:         c.getServerCertificate,
		VerifyConnection: func(connection tls.ConnectionState) error {
			if chain, _ := splitTakeover(connection.PeerCertificates); len(chain) > maxChainLength {
				return errcode.New(errcode.Permission, "the certificate chain has %d entries, and the limit is %d", len(chain), maxChainLength)
			}
			_, err := c.GetPeer(connection)
			return err
		},
	}
}

// NewClientTLSConfig returns the settings for a connection to one server. The
// handshake fails unless the certificate has that server's ID and share index.
func (c *Credentials) NewClientTLSConfig(expected topology.ServerID) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// The server sends the cross-certificates back to this CA.
		ServerName: c.trust.Load().authorities[0].Subject.CommonName,
		// VerifyConnection replaces the host name check with the server ID check.
		InsecureSkipVerify:     true,
		SessionTicketsDisabled: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			// A server would answer with a TLS alert that does not name the cause.
			own := c.getKeyPair()
			return own.getPresentedCertificate(), c.CheckPeer(own.self)
		},
		VerifyConnection: func(connection tls.ConnectionState) error {
			peer, err := c.GetPeer(connection)
			if err != nil {
				// The fault is the server's, so the caller may use another one.
				return errcode.New(errcode.Unavailable, "%w", err)
			}
			if !peer.IsServer() || peer.Server != expected {
				return errcode.New(errcode.Unavailable, "the address of server %s answered with the certificate of %s", expected, peer.GetSubject())
			}
			if group := c.GetConfig().FindGroup(expected.Group); group == nil || group.Zone != peer.Zone {
				return errcode.New(errcode.Unavailable, "the certificate of server %s has zone %d, which differs from the cluster configuration", expected, peer.Zone)
			}
			return nil
		},
	}
}
