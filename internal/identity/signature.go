package identity

import (
	"crypto/ed25519"
	"crypto/x509"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// Signature is a server's or a client's signature, with the certificates that name the signer.
type Signature struct {
	Certificates [][]byte
	Value        []byte
}

// SignMessage signs message with the process's key. The message must start with a label of its own kind.
func (c *Credentials) SignMessage(message []byte) Signature {
	certificate := &c.getKeyPair().certificate
	return Signature{Certificates: certificate.Certificate, Value: ed25519.Sign(certificate.PrivateKey.(ed25519.PrivateKey), message)}
}

// VerifyMessage returns the signer of message, if a CA of config issued its certificate. A stored signature outlasts
// that certificate, so neither its expiry nor its revocation is checked.
func (s Signature) VerifyMessage(config *topology.Config, message []byte) (*Peer, error) {
	if len(s.Certificates) == 0 || len(s.Certificates) > maxChainLength {
		return nil, errcode.New(errcode.Invalid, "a signature has %d certificates; expected 1 to %d", len(s.Certificates), maxChainLength)
	}
	chain, err := parseCertificateList(s.Certificates)
	if err != nil {
		return nil, err
	}
	authorities, err := parseCertificateList(config.Authorities)
	if err != nil {
		return nil, err
	}
	if _, err := chain[0].Verify(x509.VerifyOptions{
		Roots: newCertificatePool(authorities), Intermediates: newCertificatePool(chain[1:]),
		KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}, CurrentTime: chain[0].NotBefore,
	}); err != nil {
		return nil, err
	}
	if err := chain[0].CheckSignature(x509.PureEd25519, message, s.Value); err != nil {
		return nil, err
	}
	return ParseClaims(chain[0])
}
