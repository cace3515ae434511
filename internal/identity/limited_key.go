package identity

import (
	"crypto/ed25519"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// A limited key has no certificate of its own, so no verifier can take it for a CA. Only its entry in the signed configuration
// makes its certificates valid, and releases that do not know such entries refuse them.

var (
	labPatternSyntax    = regexp.MustCompile(`^(\*|[a-z0-9][a-z0-9._-]{0,63}\*?)$`)
	bucketPatternSyntax = regexp.MustCompile(`^(\*|[a-z0-9][a-z0-9._-]{0,62}\*?)$`)
)

// ParseLabPatterns parses a list such as "cardiology,onc-*", with the separators of ParseGrants.
func ParseLabPatterns(text string) ([]string, error) {
	patterns := splitList(text)
	for _, pattern := range patterns {
		if !labPatternSyntax.MatchString(pattern) {
			return nil, errcode.New(errcode.Invalid, "%.80q is neither a lab's name nor a prefix followed by *", pattern)
		}
	}
	return patterns, nil
}

// ParseGrantPatterns is ParseGrants for topology.LimitedKey.Grants, in which a bucket's name may end with *.
func ParseGrantPatterns(text string) (Grants, error) {
	return parseGrants(text, bucketPatternSyntax, topology.MaxPatternCount)
}

// FormatKeyGrants returns the grants of key in the syntax of ParseGrantPatterns.
func FormatKeyGrants(key *topology.LimitedKey) string {
	grants := Grants{}
	for pattern, permissions := range key.Grants {
		grants[pattern] = Permission(permissions)
	}
	return grants.String()
}

// DescribeLimitedKey returns the name, expiry and scope of key in one line.
func DescribeLimitedKey(key *topology.LimitedKey) string {
	labs := strings.Join(key.Labs, ",")
	if len(key.ExcludedLabs) > 0 {
		labs += " except " + strings.Join(key.ExcludedLabs, ",")
	}
	return fmt.Sprintf("limited key %s until %s: labs %s; grants %s", key.Name, key.GetExpiry().Format(time.DateOnly), labs, FormatKeyGrants(key))
}

// CanCertify reports whether key may give its labs permissions on bucket.
func CanCertify(key *topology.LimitedKey, bucket string, permissions Permission) bool {
	return bucket != AllBuckets && Grants{bucket: Permission(key.GetPermissions(bucket))}.Includes(Grants{bucket: permissions})
}

// CheckKeyScope returns errcode.ErrPermission unless key may certify the subject and all grants of peer, ended ones included.
func CheckKeyScope(key *topology.LimitedKey, peer *Peer) error {
	if peer.Kind != Client || !key.CoversLab(peer.Name) {
		return errcode.New(errcode.Permission, "the limited key %s does not cover %s, which needs the root key", key.Name, peer.GetSubject())
	}
	for bucket, permissions := range peer.GetGrantsAt(time.Time{}) {
		if !CanCertify(key, bucket, permissions) {
			return errcode.New(errcode.Permission, "the limited key %s cannot give %s the grant %s, which needs the root key",
				key.Name, peer.Name, Grants{bucket: permissions})
		}
	}
	return nil
}

// HasLimitedIssuer reports whether the certificate names a limited key as its issuer.
func (p *Peer) HasLimitedIssuer() bool {
	return strings.HasPrefix(p.Issuer, topology.LimitedIssuerPrefix)
}

// FindLimitedIssuer returns the key of config that the certificate names as its issuer, or nil.
func (p *Peer) FindLimitedIssuer(config *topology.Config) *topology.LimitedKey {
	if index := slices.IndexFunc(config.LimitedKeys, func(key topology.LimitedKey) bool { return key.GetIssuerName() == p.Issuer }); index >= 0 {
		return &config.LimitedKeys[index]
	}
	return nil
}

// VerifyLimitedCertificate returns an error unless key, which may be nil, has issued certificate within its scope. peer has its claims.
func VerifyLimitedCertificate(key *topology.LimitedKey, certificate *x509.Certificate, peer *Peer) error {
	if err := checkLimitedIssuer(key, peer); err != nil {
		return err
	}
	_, serverErr := topology.ParseServerID(peer.Name)
	switch {
	case !ed25519.Verify(key.PublicKey, certificate.RawTBSCertificate, certificate.Signature):
		return errcode.New(errcode.Permission, "the certificate of %s has no valid signature of the limited key %s", peer.GetSubject(), key.Name)
	case ValidateClientName(peer.Name) != nil || serverErr == nil:
		return errcode.New(errcode.Permission, "the limited key %s has certified %.80q, which is not a lab's name", key.Name, peer.Name)
	// The catalog keeps each lab's highest serial, so one from the future would block the renewals of a later key.
	case time.Now().Before(certificate.NotBefore) || IsFutureSerial(max(peer.Serial, peer.MinValidSerial, peer.KeySerial)):
		return errcode.New(errcode.Permission, "the certificate of %s is dated in the future; check the clock of the machine with the limited key %s",
			peer.GetSubject(), key.Name)
	}
	return nil
}

// IsFutureSerial reports whether serial, which counts microseconds since 1970, is further ahead than a clock can be.
func IsFutureSerial(serial uint64) bool {
	return serial > uint64(time.Now().Add(clockSkewAllowance).UnixMicro())
}

// checkLimitedIssuer is the part of VerifyLimitedCertificate that the configuration and the time can change.
func checkLimitedIssuer(key *topology.LimitedKey, peer *Peer) error {
	if key == nil {
		return errcode.New(errcode.Permission, "the certificate of %s is from a limited key that the signed configuration does not list: "+
			"ask the cluster's operator to renew it", peer.GetSubject())
	}
	if time.Now().After(key.GetExpiry()) {
		return errcode.New(errcode.Permission, "the limited key %s, which certified %s, expired at %s", key.Name, peer.GetSubject(), key.GetExpiry().Format(time.RFC3339))
	}
	return CheckKeyScope(key, peer)
}

// LimitedAuthority is the private key of a topology.LimitedKey. It signs whatever it is given; verifiers enforce the scope.
type LimitedAuthority struct{ key ed25519.PrivateKey }

// NewLimitedAuthority returns the authority that signs with key.
func NewLimitedAuthority(key ed25519.PrivateKey) *LimitedAuthority { return &LimitedAuthority{key} }

// GetPublicKey returns the key for the signed configuration.
func (a *LimitedAuthority) GetPublicKey() ed25519.PublicKey {
	return a.key.Public().(ed25519.PublicKey)
}

// IssueCertificate is Authority.IssueCertificate.
func (a *LimitedAuthority) IssueCertificate(peer Peer, publicKey ed25519.PublicKey) ([]byte, error) {
	entry := topology.LimitedKey{PublicKey: a.GetPublicKey()}
	leaf, err := createLeaf(peer, publicKey, &x509.Certificate{Subject: pkix.Name{CommonName: entry.GetIssuerName()}}, a.key)
	return encodeBlocks(certificateBlockType, leaf), err
}
