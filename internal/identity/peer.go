// Package identity implements the cluster's certificate authority (CA), the
// certificates of servers and clients, the CA-signed cluster configuration,
// revocation, and the mutual TLS settings that are derived from them.
package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"regexp"
	"slices"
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
	// DefaultLifetime is the validity of a new certificate.
	DefaultLifetime = 365 * 24 * time.Hour
	// maxListedWithdrawalCount bounds the size of a certificate.
	maxListedWithdrawalCount = 64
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
	// Spare is set for a spare that has presented its takeover of Server. Name is then still the spare's.
	Spare *topology.ServerID `cbor:",omitempty"`
	// Grants is set for clients only.
	Grants Grants
	// TimedGrants apply in addition, each until its end.
	TimedGrants []TimedGrant
	// IsTemporary means that the client's access is meant to end at NotAfter. Only the CA reads it.
	IsTemporary bool
	// Withdrawals are the subject's newest entries of topology.Config.Withdrawals that the issuer knew, in ascending order.
	Withdrawals []uint64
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

	// listsWithdrawals is false for a server, and for a certificate from before release 0.5.0.
	listsWithdrawals bool
	// keyFingerprint is that of publicKey, which is the certificate's.
	publicKey      PublicKey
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

// IsServer reports whether the peer is a server with a share index, which a spare has only by a takeover. Neither has grants.
func (p *Peer) IsServer() bool { return p.Kind == Server && !p.Server.IsSpare() }

// CanRead reports whether the peer may read and list the bucket.
func (p *Peer) CanRead(bucket string) bool { return p.hasPermission(bucket, Read) }

// CanList reports whether the peer may see the bucket's keys, sizes and times.
func (p *Peer) CanList(bucket string) bool { return p.hasPermission(bucket, List) }

// CanAudit reports whether the peer may read the whole audit log, and the state of the cluster.
func (p *Peer) CanAudit() bool { return p.hasPermission(AllBuckets, Audit) }

// CanWrite reports whether the peer may write and delete objects in the bucket.
func (p *Peer) CanWrite(bucket string) bool { return p.hasPermission(bucket, Write) }

// CanAdminister reports whether the peer may create and delete the bucket.
func (p *Peer) CanAdminister(bucket string) bool { return p.hasPermission(bucket, Admin) }

// CanOperate reports whether the peer may monitor and maintain the cluster. That gives no access to a file.
func (p *Peer) CanOperate() bool { return p.hasPermission(AllBuckets, Operate) }

// IsAdministrator reports whether the peer has the admin grant on all buckets, which includes every other grant.
func (p *Peer) IsAdministrator() bool { return p.Grants.hasPermission(AllBuckets, Admin) }

// GetSubject returns the key of the peer in the configuration's revocations:
// "server/g03s07" or "client/NAME".
func (p *Peer) GetSubject() string { return p.Kind.String() + "/" + p.Name }

// IsRevoked reports whether config revokes the peer's certificate. That includes a later certificate
// from an outdated copy of the CA directory, which did not know a revocation or a withdrawal.
func (p *Peer) IsRevoked(config *topology.Config) bool {
	return p.IsSerialRevoked(config) || slices.Contains(config.RevokedKeys[p.GetSubject()], p.keyFingerprint) ||
		slices.ContainsFunc(config.Withdrawals[p.GetSubject()], p.lacksWithdrawal)
}

// lacksWithdrawal reports whether the certificate shows that its issuer did not know withdrawal. A full list says nothing of older ones.
func (p *Peer) lacksWithdrawal(withdrawal uint64) bool {
	index, isListed := slices.BinarySearch(p.Withdrawals, withdrawal)
	return p.listsWithdrawals && !isListed && (index > 0 || len(p.Withdrawals) < maxListedWithdrawalCount)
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
