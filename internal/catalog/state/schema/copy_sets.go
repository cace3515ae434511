package schema

import (
	"crypto/sha256"
	"slices"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// A copy set tells a purge about the copies that were encoded again. Its members have bytes of one file. A member is an unfinished
// upload, named by its metadata segment, or the sources of a version and of the copies that share them, named by the last source.
// A member belongs to the sets of everything that it was copied from, and may have one of them as its own set.
// The keys that a member has had are the names of its own set. A purge of a name is unconfirmed until the set has no member.
//
// The tables are empty before format 6. TableFormerKey has each name too, and TablePurged after its purge, with the set's ID.
const (
	TableCopyMember  = 160 // member -> CopyMemberRecord
	TableMembersOf   = 161 // copy set, member -> true
	TableSetsOf      = 162 // member, copy set -> true
	TableCopySetName = 163 // copy set, hash of bucket and key -> catalog.KeyReference
)

// CopyMemberRecord exists until the member's last source dies, or its upload ends. A task then removes it from its sets.
type CopyMemberRecord struct {
	// Bucket, Key and Head name the first version with the sources. TableReference has all of them if there are several.
	Bucket string     `cbor:"1,keyasint"`
	Key    string     `cbor:"2,keyasint"`
	Head   segment.ID `cbor:"3,keyasint,omitzero"`
	// Upload takes the place of Head.
	Upload *catalog.UploadID `cbor:"4,keyasint,omitempty"`
	// OwnSet is zero for an upload, and for a copy that is another file than its source, until it is copied itself.
	OwnSet   segment.ID `cbor:"5,keyasint,omitzero"`
	SetCount int        `cbor:"6,keyasint,omitempty"`
	// OnlySource is set while all copied parts of an upload are from one file.
	OnlySource *CopiedFile `cbor:"7,keyasint,omitempty"`
}

// TableLastCopy has, for each caller and version, its last whole copy to another bucket. That becomes a move if the caller deletes the
// version. An S3 client sends a move so. The table is empty before format 6.
const TableLastCopy = 232 // member, hash of caller and version -> member

// MakeLastCopyKey returns the same key for a version and its aliases.
func MakeLastCopyKey(member segment.ID, caller string, version catalog.Tag) []byte {
	hash := HashName(caller, string(version[:catalog.VersionIDPrefixLength]))
	return append(MakeCopyKey(TableLastCopy, member), hash[:]...)
}

// CopiedFile is the source of a copy, as a member with its own set.
type CopiedFile struct {
	Source catalog.CopySource `cbor:"1,keyasint"`
	Set    segment.ID         `cbor:"2,keyasint"`
	Member segment.ID         `cbor:"3,keyasint"`
}

// MakeCopySetID returns the ID of the set that member starts. It is the ID of no segment.
func MakeCopySetID(member segment.ID) segment.ID {
	return sha256.Sum256(slices.Concat([]byte("coset copy set"), member[:]))
}

// MakeCopyKey returns a key of one of the tables above, or a prefix of one.
func MakeCopyKey(table byte, ids ...segment.ID) []byte {
	key := MakeKey(table)
	for _, id := range ids {
		key = append(key, id[:]...)
	}
	return key
}

// MakeCopySetNameKey returns a key of TableCopySetName.
func MakeCopySetNameKey(set segment.ID, bucket, key string) []byte {
	hash := HashName(bucket, key)
	return append(MakeCopyKey(TableCopySetName, set), hash[:]...)
}
