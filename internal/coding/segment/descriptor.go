// Package segment implements the share format: it signs a payload, seals it with AES-256-GCM under a fresh
// key, coset-codes the ciphertext and the key, and fingerprints every block. See docs/formats.md.
package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"github.com/tinmoor/coset/internal/errcode"
)

// ID identifies a segment. It is the hash of the segment's Descriptor.
type ID [sha256.Size]byte

// String returns the ID in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// ParseID parses the result of ID.String.
func ParseID(text string) (ID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(ID{}) {
		return ID{}, errcode.New(errcode.Invalid, "segment ID %.80q is not %d hexadecimal digits", text, 2*len(ID{}))
	}
	return ID(decoded), nil
}

// Descriptor is the public description of a segment. Nothing in it depends on the payload.
type Descriptor struct {
	// Writer is the name in the certificate of the client that wrote the segment.
	Writer string
	Bucket string
	// Dimension is the k of the segment's code.
	Dimension   int
	UploadEpoch uint64
	// Nonce is new for every encoding attempt. In format 1 it is random; in format 2 it commits to the WriteKey.
	Nonce [16]byte
	// IsSigned selects share format 2, which has write tokens and signed rows. Format 1 is only read and repaired.
	IsSigned bool
	// IsExtent selects share format 3, whose rows belong to pieces. It requires IsSigned.
	IsExtent bool
	// IsCopy marks the head of a copy, whose manifest may name segments of other keys. Its rows have format 2. It requires IsSigned.
	IsCopy bool
	// Scope requires IsSigned.
	Scope Scope
}

// ComputeID returns the ID of the segment. The label in the hash is the version of the share format.
func (d Descriptor) ComputeID() ID {
	label := "coset segment ID v1"
	switch {
	case d.IsExtent:
		label = "coset segment ID v3"
	case d.IsCopy:
		label = "coset copy ID v1"
	case d.IsSigned:
		label = "coset segment ID v2"
	}
	return sha256.Sum256(append(d.appendFields(make([]byte, 0, 256), label), d.Nonce[:]...))
}

// appendFields appends label and the fields before Nonce.
func (d Descriptor) appendFields(input []byte, label string) []byte {
	input = appendString(appendString(appendString(input, label), d.Writer), d.Bucket)
	input = binary.LittleEndian.AppendUint64(input, uint64(d.Dimension))
	if input = binary.LittleEndian.AppendUint64(input, d.UploadEpoch); d.HasScope() {
		return append(input, d.Scope[:]...)
	}
	return input
}

// Role is the purpose of a segment within a version or an upload.
type Role uint8

const (
	// RoleObject is the head segment of a version.
	RoleObject Role = iota
	// RolePart is one part of a multipart upload.
	RolePart
	// RoleUploadMetadata holds the metadata of a multipart upload in progress.
	RoleUploadMetadata
	// RoleTags holds the tags of a version.
	RoleTags
	// RoleExtent holds pieces of the parts of one upload. Its PartNumber is 0.
	RoleExtent
)

// Binding is the context in which a segment is valid. The GCM tags cover it together with the
// segment ID, so a segment does not decode under any other binding.
type Binding struct {
	// Key is the object key, that is, the name of the file within its bucket.
	Key        string
	Upload     [16]byte
	PartNumber int
	Role       Role
}

// NewTagsBinding returns the binding of the tags of one version of key.
func NewTagsBinding(key string, versionID [16]byte) Binding {
	return Binding{Key: key, Upload: versionID, Role: RoleTags}
}

// BindingDigest is the additional authenticated data of every chunk of a segment. In an extent it is an input of each piece's.
type BindingDigest [sha256.Size]byte

// ComputeDigest returns the digest of the binding of the segment id. The ID covers the bucket.
func (b Binding) ComputeDigest(id ID) BindingDigest {
	input := appendString(make([]byte, 0, 256), "coset segment binding v1")
	input = append(input, id[:]...)
	input = appendString(input, b.Key)
	input = append(input, b.Upload[:]...)
	input = binary.LittleEndian.AppendUint64(input, uint64(b.PartNumber))
	return sha256.Sum256(append(input, byte(b.Role)))
}

func appendString(input []byte, text string) []byte {
	return append(binary.LittleEndian.AppendUint64(input, uint64(len(text))), text...)
}
