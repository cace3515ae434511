// Package grant defines the prefix grants that a bucket's administrator signs, and the evidence with which a server verifies one.
//
// journal/decisions/prefix-grants.md has the design.
package grant

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

const (
	// MaxLifetime limits the time from a grant's creation to its expiry.
	MaxLifetime = 10 * 366 * 24 * time.Hour
	// MaxBucketGrantCount limits the grants of one bucket, revoked ones included, until ExpiryMargin after their expiry.
	MaxBucketGrantCount = 200_000
	// MaxRecipientGrantCount limits the grants in force of one lab in one bucket.
	MaxRecipientGrantCount = 1000
	// MaxRecipientRecordCount also counts the unrevoked grants until ExpiryMargin after their expiry. One request may read them all.
	MaxRecipientRecordCount = 10 * MaxRecipientGrantCount
	// ExpiryMargin is how long a grant and its revocation are remembered after the expiry, for servers whose clocks are behind.
	ExpiryMargin = 24 * time.Hour

	// LeaseDuration is how long a voter relies on a linearizable read for grants, and how long a share server relies on the voters'
	// answer. Each counts from the start of the question, so a revocation holds everywhere RevocationDelay after its commit.
	LeaseDuration   = 2 * time.Second
	RevocationDelay = 2 * LeaseDuration
)

// Actions is a set of what a grant allows. No action includes another.
type Actions uint8

// The actions. Write allows puts, uploads and deletes, but destroys no kept version.
const (
	Read Actions = 1 << iota
	List
	Write

	AllActions = Read | List | Write
)

// actionNames[i] names the action 1<<i.
var actionNames = []string{"read", "list", "write"}

// ParseActions parses a list such as "read,list". Letter case and spaces are ignored.
func ParseActions(text string) (actions Actions, err error) {
	for name := range strings.SplitSeq(strings.ToLower(text), ",") {
		index := slices.Index(actionNames, strings.TrimSpace(name))
		if index < 0 {
			return 0, errcode.New(errcode.Invalid, "action %.40q is not one of %s", name, AllActions)
		}
		actions |= 1 << index
	}
	return actions, nil
}

// String returns the actions in the syntax of ParseActions.
func (a Actions) String() string {
	var names []string
	for index, name := range actionNames {
		if a&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

// ID is the hash of a Grant.
type ID [16]byte

// String returns the ID in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// ParseID parses the result of ID.String.
func ParseID(text string) (ID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(ID{}) {
		return ID{}, errcode.New(errcode.Invalid, "grant ID %.80q is not %d hexadecimal digits", text, 2*len(ID{}))
	}
	return ID(decoded), nil
}

// Grant gives a lab actions on the keys that a prefix covers; see objectpath.CoversKey.
type Grant struct {
	_         struct{} `cbor:",toarray"`
	Bucket    string
	Prefix    string
	Recipient string
	// RecipientRevocationCount is the number of the recipient's revoked keys in the signed configuration. The grant ends when
	// that changes, so a lab that is enrolled again under the name does not inherit it.
	RecipientRevocationCount int
	Actions                  Actions
	// ExpiresAt is in Unix seconds.
	ExpiresAt int64
	Nonce     [16]byte
	SignerKey identity.PublicKey
	// TrustsLimitedKeys accepts that the holder of a limited key for Recipient can use the grant, although that key lacks the bucket.
	TrustsLimitedKeys bool
}

// CheckRecipientKeys returns errcode.ErrPermission if the grant would give a limited key of config more than the root key has, without TrustsLimitedKeys.
func (g *Grant) CheckRecipientKeys(config *topology.Config) error {
	if g.TrustsLimitedKeys {
		return nil
	}
	var permissions identity.Permission
	for index, permission := range []identity.Permission{identity.Read, identity.List, identity.Write} {
		if g.Actions&(1<<index) != 0 {
			permissions |= permission
		}
	}
	for _, key := range config.ListLabKeys(g.Recipient) {
		if !identity.CanCertify(key, g.Bucket, permissions) {
			return errcode.New(errcode.Permission, "the limited key %s can certify anyone as %s, and lacks %s; to give its holder that access too, "+
				"the bucket's administrator creates the grant with --trust-limited-keys", key.Name, g.Recipient, identity.Grants{g.Bucket: permissions})
		}
	}
	return nil
}

// Signed is a Grant with the signature of its SignerKey.
type Signed struct {
	_         struct{} `cbor:",toarray"`
	Grant     Grant
	Signature []byte
}

// Sign completes the bucket, prefix, recipient, actions and expiry in unsigned.
func Sign(credentials *identity.Credentials, unsigned Grant) Signed {
	config := credentials.GetConfig()
	unsigned.SignerKey, unsigned.RecipientRevocationCount = credentials.GetPublicKey(), countRevokedKeys(config, unsigned.Recipient)
	_, _ = rand.Read(unsigned.Nonce[:]) // crypto/rand.Read never fails.
	return Signed{Grant: unsigned, Signature: credentials.SignMessage(unsigned.formatMessage(config.ClusterID)).Value}
}

func countRevokedKeys(config *topology.Config, lab string) int {
	return len(config.RevokedKeys[new(identity.NewClientPeer(lab, nil)).GetSubject()])
}

func (g *Grant) formatMessage(clusterID string) []byte {
	return slices.Concat([]byte("coset grant v1"), codec.Marshal(clusterID), codec.Marshal(g))
}

// ComputeID returns the grant's ID, which covers every field.
func (g *Grant) ComputeID() ID {
	hash := sha256.Sum256(g.formatMessage(""))
	return ID(hash[:])
}

// GetExpiry returns the first time at which the grant is not valid.
func (g *Grant) GetExpiry() time.Time { return time.Unix(g.ExpiresAt, 0).UTC() }

// GetRevocation returns the record that revokes the grant.
func (g *Grant) GetRevocation() Revocation {
	return Revocation{Bucket: g.Bucket, ID: g.ComputeID(), ExpiresAt: g.ExpiresAt}
}

// HasValidSignature reports whether the holder of the grant's SignerKey has signed it for the cluster of config.
func (s *Signed) HasValidSignature(config *topology.Config) bool {
	return ed25519.Verify(s.Grant.SignerKey[:], s.Grant.formatMessage(config.ClusterID), s.Signature)
}

// Revocation ends a grant for good. It is not signed: a server takes it from the bucket's administrator or from two voters.
type Revocation struct {
	_         struct{} `cbor:",toarray"`
	Bucket    string
	ID        ID
	ExpiresAt int64
}
