package identity

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// maxChainLength limits a certificate and its cross-certificates, as earlier releases require. Only a server exceeds it, for a
	// client that has missed more CA rotations.
	maxChainLength = 4
	// peerCacheSize limits the verified certificates that a process remembers.
	peerCacheSize = 2048
)

// trustState is one version of the cluster configuration, and what is derived from it. Only its caches change.
type trustState struct {
	signed   []byte
	envelope signedConfig
	config   *topology.Config
	// limitedKeys indexes config.LimitedKeys by issuer name.
	limitedKeys       map[string]*topology.LimitedKey
	authorities       []*x509.Certificate
	crossCertificates []*x509.Certificate
	// successors is the longest verified chain of cross-certificates from a later CA to one of authorities.
	successors atomic.Pointer[[]*x509.Certificate]
	// peers caches chain verification by the SHA-256 hash of the leaf certificate and its takeover.
	peers *lru.Cache[[sha256.Size]byte, *Peer]
}

func newTrustState(signed []byte, envelope signedConfig, config *topology.Config, authorities, crossCertificates []*x509.Certificate) *trustState {
	peers, _ := lru.New[[sha256.Size]byte, *Peer](peerCacheSize) // Fails only for a size below 1.
	limitedKeys := map[string]*topology.LimitedKey{}
	for index := range config.LimitedKeys {
		limitedKeys[config.LimitedKeys[index].GetIssuerName()] = &config.LimitedKeys[index]
	}
	return &trustState{
		signed: signed, envelope: envelope, config: config, limitedKeys: limitedKeys,
		authorities: authorities, crossCertificates: crossCertificates, peers: peers,
	}
}

func newCertificatePool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// verifySuccessor parses signed, and applies verifySigner.
func (s *trustState) verifySuccessor(signed []byte) (*trustState, error) {
	next, err := parseTrustState(signed)
	if err != nil {
		return nil, err
	}
	if err := s.verifySigner(next); err != nil {
		return nil, errcode.New(errcode.Permission, "configuration serial %d is not trusted: %v", next.config.Serial, err)
	}
	return next, nil
}

// verifySigner returns an error unless a CA of s signed next, or cross-certified its signer.
func (s *trustState) verifySigner(next *trustState) error {
	signerKey := string(next.authorities[0].RawSubjectPublicKeyInfo)
	if s.hasAuthority(signerKey) {
		return nil
	}
	crossCertificates := next.crossCertificates
	if len(crossCertificates) == 0 || !crossCertificates[0].IsCA || string(crossCertificates[0].RawSubjectPublicKeyInfo) != signerKey {
		return errors.New("its signer is not a CA of this cluster")
	}
	_, err := s.verifyChain(crossCertificates[0], crossCertificates[1:])
	return err
}

func (s *trustState) hasAuthority(key string) bool {
	return slices.ContainsFunc(s.authorities, func(authority *x509.Certificate) bool {
		return string(authority.RawSubjectPublicKeyInfo) == key
	})
}

// verifyPeer returns the claims of a certificate chain that a trusted CA
// issued. It does not check revocation.
func (s *trustState) verifyPeer(chain []*x509.Certificate) (*Peer, error) {
	if len(chain) == 0 {
		return nil, errcode.New(errcode.Permission, "the peer presented no certificate")
	}
	hash := sha256.Sum256(chain[0].Raw)
	chain, takeover := splitTakeover(chain)
	if takeover != nil {
		hash = sha256.Sum256(slices.Concat(chain[0].Raw, takeover.Raw))
	}
	if peer, ok := s.peers.Get(hash); ok {
		return peer, nil
	}
	peer, err := ParseClaims(chain[0])
	if err != nil {
		return nil, errcode.New(errcode.Permission, "%v", err)
	}
	if err := checkExpiry(peer); err != nil {
		return nil, err
	}
	if peer.HasLimitedIssuer() {
		if err := VerifyLimitedCertificate(s.limitedKeys[peer.Issuer], chain[0], peer); err != nil {
			return nil, err
		}
	} else if peer.authorityKeys, err = s.verifyChain(chain[0], chain[1:]); err != nil {
		return nil, errcode.New(errcode.Permission, "the certificate of %s is not valid under this cluster's CA: %w", peer.GetSubject(), err)
	}
	if takeover != nil {
		if peer, err = s.applyTakeover(peer, takeover); err != nil {
			return nil, err
		}
	}
	s.peers.Add(hash, peer)
	return peer, nil
}

func (s *trustState) checkPeer(peer *Peer) error {
	if err := checkExpiry(peer); err != nil {
		return err
	}
	if peer.IsRevoked(s.config) {
		return errcode.New(errcode.Permission, "the certificate of %s is revoked: ask the cluster's operator for a new one", peer.GetSubject())
	}
	if peer.HasLimitedIssuer() {
		return checkLimitedIssuer(s.limitedKeys[peer.Issuer], peer)
	}
	if !slices.ContainsFunc(peer.authorityKeys, s.hasAuthority) {
		return errcode.New(errcode.Permission, "the certificate of %s is from a retired CA: ask the cluster's operator to renew it", peer.GetSubject())
	}
	return nil
}

func checkExpiry(peer *Peer) error {
	if time.Now().After(peer.NotAfter) {
		return errcode.New(errcode.Permission, "the certificate of %s expired at %s: ask the cluster's operator to renew it",
			peer.GetSubject(), peer.NotAfter.UTC().Format(time.RFC3339))
	}
	return nil
}
