package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tinmoor/coset/internal/errcode"
)

// signerCacheSize exceeds the number of labs, each of which may sign.
const signerCacheSize = 1 << 14

// PublicKey is the Ed25519 key of a certificate. A renewal keeps it.
type PublicKey [ed25519.PublicKeySize]byte

// GetPublicKey returns the key of certificate, or zero if it has another type.
func GetPublicKey(certificate *x509.Certificate) (key PublicKey) {
	encoded, _ := certificate.PublicKey.(ed25519.PublicKey)
	copy(key[:], encoded)
	return key
}

// GetPublicKey returns the key of the process's certificate.
func (c *Credentials) GetPublicKey() PublicKey { return GetPublicKey(c.getKeyPair().certificate.Leaf) }

// GetPublicKey returns the key of the peer's certificate, which the handshake of a connection has proved.
func (p *Peer) GetPublicKey() PublicKey { return p.publicKey }

// GetCertificates returns the process's certificate chain, in DER. Callers must not modify it.
func (c *Credentials) GetCertificates() [][]byte { return c.getKeyPair().certificate.Certificate }

// ParseSigner returns the claims and the key of a certificate chain in DER. It verifies nothing.
func ParseSigner(certificates [][]byte) (*Peer, PublicKey, error) {
	if len(certificates) == 0 || len(certificates) > maxChainLength {
		return nil, PublicKey{}, errcode.New(errcode.Invalid, "a signer has %d certificates; expected 1 to %d", len(certificates), maxChainLength)
	}
	leaf, err := x509.ParseCertificate(certificates[0])
	if err != nil {
		return nil, PublicKey{}, errcode.New(errcode.Invalid, "invalid certificate: %v", err)
	}
	peer, err := ParseClaims(leaf)
	return peer, GetPublicKey(leaf), err
}

type signerIdentity struct {
	key      PublicKey
	leafHash [sha256.Size]byte
}

// SignerVerifier checks signers whose signatures count only while their certificates are valid. It is safe for concurrent use.
type SignerVerifier struct {
	credentials *Credentials
	signers     *lru.Cache[signerIdentity, *Peer]
}

// NewSignerVerifier returns a verifier that follows the configuration of credentials.
func NewSignerVerifier(credentials *Credentials) *SignerVerifier {
	signers, _ := lru.New[signerIdentity, *Peer](signerCacheSize) // Fails only for a size below 1.
	return &SignerVerifier{credentials: credentials, signers: signers}
}

// VerifySigner returns the client that certificates, in DER, name as the holder of key. It fails unless that chain would be accepted on a connection now.
func (v *SignerVerifier) VerifySigner(key PublicKey, certificates [][]byte) (*Peer, error) {
	if len(certificates) == 0 || len(certificates) > maxChainLength {
		return nil, errcode.New(errcode.Permission, "the signer has %d certificates; expected 1 to %d", len(certificates), maxChainLength)
	}
	cacheKey := signerIdentity{key, sha256.Sum256(certificates[0])}
	signer, isCached := v.signers.Get(cacheKey)
	if !isCached {
		chain, err := parseCertificateList(certificates)
		if err != nil || GetPublicKey(chain[0]) != key {
			return nil, errcode.New(errcode.Permission, "the signer's certificate is malformed, or for another key")
		}
		if signer, err = v.credentials.trust.Load().verifyPeer(chain); err != nil {
			return nil, err
		}
		v.signers.Add(cacheKey, signer)
	}
	if signer.Kind != Client {
		return nil, errcode.New(errcode.Permission, "the signer %s is not a client", signer.GetSubject())
	}
	return signer, v.credentials.CheckPeer(signer)
}

// EncodeSignerChain returns the part of chain that ParseSigner and VerifySigner take.
func EncodeSignerChain(chain []*x509.Certificate) [][]byte {
	return extendChain(nil, chain[:min(len(chain), maxChainLength)])
}
