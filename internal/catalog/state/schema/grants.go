package schema

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
)

// The tables of prefix grants. They are empty before format 5.
const (
	TableName           = 'n' // segment ID, and for a lab's statement the hash of its key -> grant.Name
	TableGrant          = 'V' // bucket, 0, grant ID -> catalog.GrantRecord; bucket, 1 -> their count
	TableRecipientGrant = 'A' // recipient, 0, bucket, 0, scope, grant ID -> grant.Signed, until its revocation
	TableRevocation     = 'W' // sequence -> grant.Revocation
	TableSigner         = 'S' // public key -> SignerRecord
)

// TableWithdrawal maps a public key to its WithdrawalRecord. It is empty before format 6.
const TableWithdrawal = 220

// WithdrawalRecord exists while ticks revoke the grants of a key that has lost the admin permission of buckets.
type WithdrawalRecord struct {
	// Buckets says for which buckets it has. The entry identity.AllBuckets applies to those without an entry.
	Buckets map[string]bool `cbor:"1,keyasint"`
	// The revocation continues in NextBucket, after LastGrantID if that is set.
	NextBucket  string `cbor:"2,keyasint,omitempty"`
	LastGrantID []byte `cbor:"3,keyasint,omitempty"`
}

// Covers reports whether the key's grants in bucket are to be revoked.
func (r *WithdrawalRecord) Covers(bucket string) bool {
	isCovered, hasEntry := r.Buckets[bucket]
	return isCovered || !hasEntry && r.Buckets[identity.AllBuckets]
}

func MakeWithdrawalKey(key identity.PublicKey) []byte {
	return append(MakeKey(TableWithdrawal), key[:]...)
}

// TableAccessStart maps a bucket, 0 and a grant's ID to the []AccessStart that the grant has inherited. It is empty before format 6.
const TableAccessStart = 235

// AccessStart says since when a recipient has been able to list the keys below Directory without interruption.
type AccessStart struct {
	_ struct{} `cbor:",toarray"`
	// Directory is empty or ends in a slash.
	Directory string
	Time      catalog.Timestamp
}

func MakeAccessStartKey(bucket string, id grant.ID) []byte {
	return append(MakeBucketPrefix(TableAccessStart, bucket), id[:]...)
}

// RevocationSurveyKey exists from a restore until the leader has collected the revocations that the backup lacks.
var RevocationSurveyKey = []byte{'U'}

// SignerRecord is the newest known certificate of a key that has signed a grant or a name.
type SignerRecord struct {
	_            struct{} `cbor:",toarray"`
	Serial       uint64
	Certificates [][]byte
}

func MakeSegmentNameKey(id segment.ID) []byte { return append(MakeKey(TableName), id[:]...) }

// MakeSignedNameKey returns the key of a lab's statement. A source of copies has one for each of their keys.
func MakeSignedNameKey(id segment.ID, key string) []byte {
	hash := HashName("", key)
	return append(MakeSegmentNameKey(id), hash[:]...)
}

func MakeSignerKey(key identity.PublicKey) []byte { return append(MakeKey(TableSigner), key[:]...) }

func MakeGrantKey(bucket string, id grant.ID) []byte {
	return append(MakeBucketPrefix(TableGrant, bucket), id[:]...)
}

func MakeGrantCountKey(bucket string) []byte { return append(MakeNameKey(TableGrant, bucket), 1) }

// MakeRecipientPrefix returns the start of the keys of recipient's grants in bucket.
func MakeRecipientPrefix(recipient, bucket string) []byte {
	return append(append(MakeBucketPrefix(TableRecipientGrant, recipient), bucket...), 0)
}

func MakeRecipientGrantKey(stored *grant.Grant) []byte {
	scope, id := segment.ComputeScope(stored.Prefix), stored.ComputeID()
	return append(append(MakeRecipientPrefix(stored.Recipient, stored.Bucket), scope[:]...), id[:]...)
}
