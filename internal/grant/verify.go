package grant

import (
	"crypto/ed25519"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/identity"
)

// Name is the signed statement that a segment belongs to an object key.
type Name struct {
	Key string `cbor:"1,keyasint"`
	// Proof is a result of segment.WriteKey.SignName, or with SignerKey that key's signature of segment.FormatNameStatement.
	Proof []byte `cbor:"2,keyasint"`
	// SignerKey is that of a lab which has opened the segment under Key. The statement counts while that lab may read the whole bucket.
	SignerKey *identity.PublicKey `cbor:"3,keyasint,omitempty"`
}

// Evidence lets a server verify an access without trusting the catalog.
type Evidence struct {
	Signed Signed `cbor:"1,keyasint"`
	// SignerCertificates is the newest known chain of the grant's signer, in DER.
	SignerCertificates [][]byte `cbor:"2,keyasint"`
	// Name is set for the read of a segment, and NameCertificates if that has a SignerKey.
	Name             *Name    `cbor:"3,keyasint,omitempty"`
	NameCertificates [][]byte `cbor:"4,keyasint,omitempty"`
}

// Verifier applies one server's clock, configuration and revocations. It is safe for concurrent use.
type Verifier struct {
	credentials *identity.Credentials
	signers     *identity.SignerVerifier
	isRevoked   func(bucket string, id ID) bool
}

// NewVerifier returns a Verifier that also refuses the grants for which isRevoked holds.
func NewVerifier(credentials *identity.Credentials, isRevoked func(bucket string, id ID) bool) *Verifier {
	return &Verifier{credentials: credentials, signers: identity.NewSignerVerifier(credentials), isRevoked: isRevoked}
}

// CheckInForce returns errcode.ErrPermission unless everything holds that can change during the life of the grant, whose ID is id.
// It does not verify the signature.
func (v *Verifier) CheckInForce(checked *Grant, id ID, signerCertificates [][]byte) error {
	switch {
	case v.isRevoked(checked.Bucket, id):
		return errcode.New(errcode.Permission, "grant %s is revoked", id)
	case !time.Now().Before(checked.GetExpiry()):
		return errcode.New(errcode.Permission, "grant %s expired at %s", id, checked.GetExpiry().Format(time.RFC3339))
	case checked.RecipientRevocationCount != countRevokedKeys(v.credentials.GetConfig(), checked.Recipient):
		return errcode.New(errcode.Permission, "grant %s is for a revoked key of %s", id, checked.Recipient)
	}
	if err := checked.CheckRecipientKeys(v.credentials.GetConfig()); err != nil {
		return err
	}
	signer, err := v.signers.VerifySigner(checked.SignerKey, signerCertificates)
	if err == nil {
		err = signer.RequireGrant(signer.CanAdminister(checked.Bucket), "admin", checked.Bucket)
	}
	if err != nil {
		return errcode.New(errcode.Permission, "grant %s has ended with its signer's access: %v", id, err)
	}
	return nil
}

// CheckSigner returns an error unless certificates are a client's valid chain for key.
func (v *Verifier) CheckSigner(key identity.PublicKey, certificates [][]byte) error {
	_, err := v.signers.VerifySigner(key, certificates)
	return err
}

// IsNameInForce reports whether name, of a segment in bucket, needs no signer or has one that may read the bucket. It does not verify the proof.
func (v *Verifier) IsNameInForce(name *Name, bucket string, certificates [][]byte) bool {
	if name.SignerKey == nil {
		return true
	}
	signer, err := v.signers.VerifySigner(*name.SignerKey, certificates)
	return err == nil && signer.CanRead(bucket)
}

// HasValidProof reports whether the statement is about the segment of descriptor.
func (n *Name) HasValidProof(descriptor segment.Descriptor) bool {
	if n.SignerKey == nil {
		return descriptor.VerifyName(n.Key, n.Proof)
	}
	return ed25519.Verify(n.SignerKey[:], segment.FormatNameStatement(descriptor.ComputeID(), n.Key), n.Proof)
}
