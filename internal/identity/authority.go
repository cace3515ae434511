package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"
)

const (
	// authorityLifetime is long because a CA is retired by rotation, not by expiry.
	authorityLifetime = 30 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates, for machines whose clocks are behind.
	clockSkewAllowance = 24 * time.Hour
)

// Authority is a CA with its private key. It exists only on the operator's machine.
type Authority struct {
	key ed25519.PrivateKey
	// chain[0] is the self-signed certificate. The others are cross-certificates,
	// newest first: each certifies one CA under its predecessor, so that a peer
	// that knows only an earlier CA can verify this one.
	chain []*x509.Certificate
}

// CreateAuthority makes a CA and returns its certificate file and key file in PEM.
// For a rotation, predecessor is the current CA; otherwise it is nil.
func CreateAuthority(predecessor *Authority) (certificatePEM, keyPEM []byte, err error) {
	key, keyPEM, err := GenerateKey()
	if err != nil {
		return nil, nil, err
	}
	publicKey := key.Public().(ed25519.PublicKey)
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: fmt.Sprintf("coset-ca-%x", []byte(publicKey[:8]))},
		NotBefore:             time.Now().Add(-clockSkewAllowance),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageDigitalSignature,
		BasicConstraintsValid: true,
		IsCA:                  true,
	}
	selfSigned, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	if err != nil {
		return nil, nil, err
	}
	chain := [][]byte{selfSigned}
	if predecessor != nil {
		crossSigned, err := x509.CreateCertificate(rand.Reader, template, predecessor.chain[0], publicKey, predecessor.key)
		if err != nil {
			return nil, nil, err
		}
		chain = extendChain(append(chain, crossSigned), predecessor.chain[1:])
	}
	return encodeBlocks(certificateBlockType, chain...), keyPEM, nil
}

// ParseAuthority parses the files that CreateAuthority returns.
func ParseAuthority(certificatePEM, keyPEM []byte) (*Authority, error) {
	chain, err := ParseCertificates(certificatePEM)
	if err != nil {
		return nil, err
	}
	key, err := ParseKey(keyPEM)
	if err != nil {
		return nil, err
	}
	if !key.Public().(ed25519.PublicKey).Equal(chain[0].PublicKey) {
		return nil, errors.New("the CA key does not match the CA certificate")
	}
	return &Authority{key: key, chain: chain}, nil
}

// GetCertificate returns the self-signed certificate in DER, as the cluster configuration lists it.
func (a *Authority) GetCertificate() []byte { return a.chain[0].Raw }

// IssueCertificate returns a PEM certificate file that binds publicKey to the
// claims of peer, its Serial and NotAfter included.
func (a *Authority) IssueCertificate(peer Peer, publicKey ed25519.PublicKey) ([]byte, error) {
	leaf, err := createLeaf(peer, publicKey, a.chain[0], a.key)
	if err != nil {
		return nil, err
	}
	newest, _ := a.splitCrossCertificates()
	return encodeBlocks(certificateBlockType, append([][]byte{leaf}, newest...)...), nil
}

// createLeaf returns the certificate of a server or a client, in DER.
func createLeaf(peer Peer, publicKey ed25519.PublicKey, issuer *x509.Certificate, issuerKey ed25519.PrivateKey) ([]byte, error) {
	template := &x509.Certificate{
		SerialNumber: new(big.Int).SetUint64(peer.Serial),
		Subject:      pkix.Name{CommonName: peer.Name},
		NotBefore:    time.Now().Add(-clockSkewAllowance),
		NotAfter:     peer.NotAfter,
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	template.URIs = append(template.URIs, peer.encodeClaims())
	if peer.Kind == Server {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	return x509.CreateCertificate(rand.Reader, template, issuer, publicKey, issuerKey)
}

// GetAuthorityName returns the name of the CA with the given DER certificate, which is
// derived from its public key. It returns "" for an invalid certificate.
func GetAuthorityName(certificate []byte) string {
	parsed, err := x509.ParseCertificate(certificate)
	if err != nil {
		return ""
	}
	return parsed.Subject.CommonName
}

// splitCrossCertificates returns the cross-certificates within maxChainLength, and the others.
func (a *Authority) splitCrossCertificates() (newest, earlier [][]byte) {
	length := min(len(a.chain), maxChainLength)
	return extendChain(nil, a.chain[1:length]), extendChain(nil, a.chain[length:])
}

// CompleteChain adds the cross-certificates that an earlier release has dropped, as far as readCertificates returns the
// certificate files of retired CAs by their names.
func (a *Authority) CompleteChain(readCertificates func(name string) ([]byte, error)) {
	for {
		certificatePEM, _ := readCertificates(a.chain[len(a.chain)-1].Issuer.CommonName) // An unreadable file holds no certificate.
		earlier, err := ParseCertificates(certificatePEM)
		if err != nil || len(earlier) < 2 || slices.ContainsFunc(a.chain, earlier[1].Equal) {
			return
		}
		a.chain = append(a.chain, earlier[1:]...)
	}
}
