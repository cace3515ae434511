package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/tinmoor/coset/internal/atomicfile"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/textfile"
	"github.com/tinmoor/coset/internal/topology"
)

// ExpiryWarningPeriod is how long before its expiry a certificate is reported.
const ExpiryWarningPeriod = 30 * 24 * time.Hour

// VerifyCertificate returns the claims of a certificate in PEM, if this process would accept it from a peer.
func (c *Credentials) VerifyCertificate(certificatePEM []byte) (*Peer, error) {
	chain, err := ParseCertificates(certificatePEM)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "invalid certificate: %v", err)
	}
	return c.GetPeer(tls.ConnectionState{PeerCertificates: chain})
}

// IsRenewalOf reports whether certificatePEM is valid, and a later certificate for the key of previous.
// Revoking a subject leaves it no such certificate, because the CA enrols it again only with a new key.
func (c *Credentials) IsRenewalOf(certificatePEM []byte, previous *x509.Certificate) bool {
	chain, err := ParseCertificates(certificatePEM)
	if err != nil {
		return false
	}
	key, _ := chain[0].PublicKey.(ed25519.PublicKey)
	_, err = c.GetPeer(tls.ConnectionState{PeerCertificates: chain})
	return err == nil && key.Equal(previous.PublicKey) && chain[0].SerialNumber.Cmp(previous.SerialNumber) > 0
}

// AppendRenewalConfig returns certificatePEM, with the applied configuration if a limited key has issued it. The holder's own may not list that key.
func (c *Credentials) AppendRenewalConfig(certificatePEM []byte) []byte {
	peer, err := c.VerifyCertificate(certificatePEM)
	if _, signed := c.GetAppliedConfig(); err == nil && peer.HasLimitedIssuer() {
		return slices.Concat(certificatePEM, encodeBlocks(configBlockType, signed))
	}
	return certificatePEM
}

// InstallRenewal makes new connections use certificatePEM, if it renews this process's certificate, and reports whether it did.
// File-backed credentials also store it. After a failure to store, the next process fetches it again.
func (c *Credentials) InstallRenewal(certificatePEM []byte) (isInstalled bool, storeErr error) {
	if blocks, err := decodeBlocks(configBlockType, certificatePEM); err == nil {
		_ = c.ApplySignedConfig(blocks[0]) // Without it the certificate is refused, unless its key is known.
	}
	own := c.getKeyPair()
	if !c.IsRenewalOf(certificatePEM, own.certificate.Leaf) || c.ReplaceCertificate(certificatePEM, own.keyPEM) != nil {
		return false, nil
	}
	if c.source == nil {
		return true, nil
	}
	path := c.source.files.StoredCertificate
	if stored, _ := os.ReadFile(path); bytes.Contains(stored, []byte(privateKeyBlockType)) {
		return true, fmt.Errorf("store the renewed certificate: %s also holds the private key; move that to key_file", path)
	}
	// The next process may start with the present configuration, and must reach its CA from the stored file.
	chain := extendChain(c.keyPair.Load().certificate.Certificate, c.trust.Load().getSuccessors())
	return true, atomicfile.Write(path, encodeBlocks(certificateBlockType, chain...), 0o644)
}

// IsCertificateStored reports whether the next process with these files would start with the current certificate.
func (c *Credentials) IsCertificateStored() bool {
	if c.source == nil {
		return true
	}
	return slices.ContainsFunc([]string{c.source.files.Certificate, c.source.files.StoredCertificate}, func(path string) bool {
		stored, _ := textfile.Read(path, textfile.MaxSize) // An unreadable file holds no certificate.
		chain, err := ParseCertificates(stored)
		return err == nil && chain[0].Equal(c.getKeyPair().certificate.Leaf)
	})
}

// NewRenewalTLSConfig is NewClientTLSConfig for a request for a renewal. It presents the process's certificate even if that is invalid.
func (c *Credentials) NewRenewalTLSConfig(expected topology.ServerID) *tls.Config {
	config := c.NewClientTLSConfig(expected)
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.getKeyPair().certificate, nil }
	return config
}

// isFromThisCluster reports whether a present or earlier CA of the cluster may be the issuer of peer's certificate.
func (s *trustState) isFromThisCluster(peer *Peer) bool {
	mayLackEarliest := len(s.crossCertificates) >= maxChainLength-1 // Earlier releases kept no more than these.
	return mayLackEarliest || peer.HasLimitedIssuer() || slices.ContainsFunc(slices.Concat(s.authorities, s.crossCertificates), func(authority *x509.Certificate) bool {
		return authority.Issuer.CommonName == peer.Issuer
	})
}
