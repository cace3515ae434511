// Package identity implements the cluster's certificate authority (CA), the
// certificates of servers and clients, the CA-signed cluster configuration,
// revocation, and the mutual TLS settings that are derived from them.
package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
)

// Kind distinguishes the certificates of servers from those of clients.
type Kind uint8

// The kinds of certificate. The zero value is invalid.
const (
	Server Kind = iota + 1
	Client
)

// String returns "server" or "client".
func (k Kind) String() string {
	if k == Server {
		return "server"
	}
	return "client"
}

const (
	claimsScheme        = "coset"
	keySerialClaim      = "key-serial"
	minValidSerialClaim = "min-valid-serial"
	previousGrantsClaim = "previous-grants"
)

var clientNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9._-]{0,63}$`)

// Peer holds the claims of a certificate. A Peer that Credentials returns is
// verified and shared between connections: callers must not modify it.
type Peer struct {
	Kind Kind
	// Name is the lab name of a client, or the ID of a server ("g03s07").
	Name string
	// Server and Zone are set for servers only. The share index is (Zone, Server.Slot).
	Server topology.ServerID
	Zone   int
	// Grants is set for clients only.
	Grants Grants
	// PreviousGrants are those before the last change, or nil without one. They allow nothing, and exist for the audit log.
	PreviousGrants Grants
	// Serial increases with every certificate that the CA issues.
	Serial   uint64
	NotAfter time.Time
	// MinValidSerial is one above the subject's highest revoked serial that the issuer knew. It is 0 in a certificate without that claim.
	MinValidSerial uint64
	// KeySerial is the serial of the key's first certificate that the issuer knew, or 0 in that certificate. Only the CA reads it.
	KeySerial uint64
	// Issuer is the name of the CA that signed the certificate, as GetAuthorityName returns it.
	Issuer string

	// keyFingerprint is that of the certificate's public key.
	keyFingerprint uint64
	// authorityKeys are the public keys of the CAs in the verified chains.
	authorityKeys []string
}

// NewServerPeer returns the claims of a server.
func NewServerPeer(server topology.ServerID, zone int) Peer {
	return Peer{Kind: Server, Name: server.String(), Server: server, Zone: zone}
}

// NewClientPeer returns the claims of a client.
func NewClientPeer(name string, grants Grants) Peer {
	return Peer{Kind: Client, Name: name, Grants: grants}
}

// IsServer reports whether the peer is a server. Servers have no grants.
func (p *Peer) IsServer() bool { return p.Kind == Server }

// CanRead reports whether the peer may read and list the bucket.
func (p *Peer) CanRead(bucket string) bool { return p.Grants.hasPermission(bucket, Read) }

// CanWrite reports whether the peer may write and delete objects in the bucket.
func (p *Peer) CanWrite(bucket string) bool { return p.Grants.hasPermission(bucket, Write) }

// CanAdminister reports whether the peer may create and delete the bucket.
func (p *Peer) CanAdminister(bucket string) bool { return p.Grants.hasPermission(bucket, Admin) }

// CanOperate reports whether the peer may monitor and maintain the cluster. That gives no access to a file.
func (p *Peer) CanOperate() bool { return p.Grants.hasPermission(AllBuckets, Operate) }

// IsAdministrator reports whether the peer has the admin grant on all buckets, which includes every other grant.
func (p *Peer) IsAdministrator() bool { return p.CanAdminister(AllBuckets) }

// GetSubject returns the key of the peer in the configuration's revocations:
// "server/g03s07" or "client/NAME".
func (p *Peer) GetSubject() string { return p.Kind.String() + "/" + p.Name }

// IsRevoked reports whether config revokes the peer's certificate. That includes a later certificate
// from an outdated copy of the CA directory, which did not know the revocation.
func (p *Peer) IsRevoked(config *topology.Config) bool {
	return p.IsSerialRevoked(config) || slices.Contains(config.RevokedKeys[p.GetSubject()], p.keyFingerprint)
}

// IsSerialRevoked is the part of IsRevoked that earlier releases apply too.
func (p *Peer) IsSerialRevoked(config *topology.Config) bool {
	highestSerial, exists := config.Revocations[p.GetSubject()]
	return exists && (p.Serial <= highestSerial || p.MinValidSerial != 0 && p.MinValidSerial <= highestSerial)
}

// GetKeyFingerprint returns the first 64 bits of the SHA-256 of publicKey. A collision can only cause a refusal.
func GetKeyFingerprint(publicKey ed25519.PublicKey) uint64 {
	digest := sha256.Sum256(publicKey)
	return binary.BigEndian.Uint64(digest[:])
}

// ValidateClientName returns an error unless name is a valid lab name.
func ValidateClientName(name string) error {
	if !clientNamePattern.MatchString(name) {
		return errcode.New(errcode.Invalid, "client name %q is invalid: use 1 to 64 lowercase letters, digits, '.', '_' or '-', starting with a letter or digit", name)
	}
	return nil
}

// encodeClaims returns the subject alternative name that carries the claims:
//
//	coset://server/g03s07?zone=3
//	coset://client/NAME?grants=BUCKET:read+write,BUCKET:admin
func (p *Peer) encodeClaims() *url.URL {
	query := url.Values{"grants": {p.Grants.String()}}
	if p.IsServer() {
		query = url.Values{"zone": {strconv.Itoa(p.Zone)}}
	}
	if p.PreviousGrants != nil {
		query.Set(previousGrantsClaim, p.PreviousGrants.String())
	}
	if p.MinValidSerial != 0 {
		query.Set(minValidSerialClaim, strconv.FormatUint(p.MinValidSerial, 10))
	}
	if p.KeySerial != 0 {
		query.Set(keySerialClaim, strconv.FormatUint(p.KeySerial, 10))
	}
	return &url.URL{Scheme: claimsScheme, Host: p.Kind.String(), Path: "/" + p.Name, RawQuery: query.Encode()}
}

// ParseClaims returns the claims of a certificate. It does not verify the certificate.
func ParseClaims(certificate *x509.Certificate) (*Peer, error) {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != claimsScheme || !certificate.SerialNumber.IsUint64() {
		return nil, fmt.Errorf("certificate %q is not a Coset server or client certificate", certificate.Subject.CommonName)
	}
	claims := certificate.URIs[0]
	peer := &Peer{
		Name:     strings.TrimPrefix(claims.Path, "/"),
		Serial:   certificate.SerialNumber.Uint64(),
		NotAfter: certificate.NotAfter,
		Issuer:   certificate.Issuer.CommonName,
	}
	publicKey, _ := certificate.PublicKey.(ed25519.PublicKey)
	peer.keyFingerprint = GetKeyFingerprint(publicKey)
	var err error
	switch claims.Host {
	case Server.String():
		peer.Kind = Server
		if peer.Server, err = topology.ParseServerID(peer.Name); err == nil {
			peer.Zone, err = strconv.Atoi(claims.Query().Get("zone"))
		}
	case Client.String():
		peer.Kind = Client
		peer.Grants, err = ParseGrants(claims.Query().Get("grants"))
	default:
		err = fmt.Errorf("unknown kind %q", claims.Host)
	}
	if err == nil && claims.Query().Has(previousGrantsClaim) {
		peer.PreviousGrants, err = ParseGrants(claims.Query().Get(previousGrantsClaim))
	}
	if text := claims.Query().Get(minValidSerialClaim); err == nil && text != "" {
		peer.MinValidSerial, err = strconv.ParseUint(text, 10, 64)
	}
	if text := claims.Query().Get(keySerialClaim); err == nil && text != "" {
		peer.KeySerial, err = strconv.ParseUint(text, 10, 64)
	}
	if err != nil {
		return nil, fmt.Errorf("certificate %q has invalid claims: %w", certificate.Subject.CommonName, err)
	}
	return peer, nil
}
