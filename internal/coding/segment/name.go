package segment

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/objectpath"
)

// NameProofSize is the size of a result of SignName or SignReplacement: node 1 of the token tree, the verification key and the signature.
const NameProofSize = shortProofSize

// Scope is the hash of the prefix of the grant under which a segment was written, or zero. Servers store such a segment only while
// its writer has a grant for that prefix, and readers refuse it under any key outside. So no catalog can widen the grant.
type Scope [sha256.Size]byte

// ComputeScope returns the scope of prefix, which is not zero.
func ComputeScope(prefix string) Scope { return sha256.Sum256([]byte("coset scope v1" + prefix)) }

// HasScope reports whether the segment was written under a grant.
func (d Descriptor) HasScope() bool { return d.Scope != Scope{} }

// CheckScope returns errcode.ErrCorrupt if the segment's writer may not write key.
func (d Descriptor) CheckScope(key string) error {
	if !d.HasScope() {
		return nil
	}
	for prefix := range objectpath.ListCoveringPrefixes(key) {
		if ComputeScope(prefix) == d.Scope {
			return nil
		}
	}
	return errcode.New(errcode.Corrupt, "segment %s was written by %s under a grant that does not cover the key %q", d.ComputeID(), d.Writer, key)
}

// FormatNameStatement returns the message that says that the segment id belongs to the object key. The ID covers the bucket.
func FormatNameStatement(id ID, key string) []byte {
	return slices.Concat([]byte("coset name statement v1"), id[:], []byte(key))
}

// SignName returns the proof that the segment was written for the object key.
func (k *WriteKey) SignName(key string) []byte {
	return k.signStatement(FormatNameStatement(k.descriptor.ComputeID(), key))
}

// VerifyName reports whether proof is a result of SignName for key and this segment.
func (d Descriptor) VerifyName(key string, proof []byte) bool {
	return d.verifyStatement(FormatNameStatement(d.ComputeID(), key), proof)
}

func formatReplacementStatement(replaced, replacement ID) []byte {
	return slices.Concat([]byte("coset replacement statement v1"), replaced[:], replacement[:])
}

// SignReplacement returns the proof that the write of this segment is still running, and has written the segment replacement in its place.
func (k *WriteKey) SignReplacement(replacement ID) []byte {
	return k.signStatement(formatReplacementStatement(k.descriptor.ComputeID(), replacement))
}

// VerifyReplacement reports whether proof is a result of SignReplacement for replacement and this segment.
func (d Descriptor) VerifyReplacement(replacement ID, proof []byte) bool {
	return d.verifyStatement(formatReplacementStatement(d.ComputeID(), replacement), proof)
}

func (k *WriteKey) signStatement(statement []byte) []byte {
	return slices.Concat(k.nodes[tokenRoot][:], k.getVerificationKey(), ed25519.Sign(k.signingKey, statement))
}

func (d Descriptor) verifyStatement(statement, proof []byte) bool {
	if !d.IsSigned || len(proof) != NameProofSize {
		return false
	}
	verificationKey := proof[nodeSize:][:ed25519.PublicKeySize]
	return d.hasVerificationKey(proof[:nodeSize], verificationKey) &&
		ed25519.Verify(verificationKey, statement, proof[nodeSize+ed25519.PublicKeySize:])
}
