package catalog

import (
	"cmp"
	"crypto/ed25519"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/transport"
)

// The RPCs of prefix grants.
var (
	// EvidenceEndpoint returns a grant in force that allows the access, or errcode.ErrPermission. A lab may ask only for itself.
	EvidenceEndpoint = newEndpoint[EvidenceRequest, grant.Evidence](0x290, transport.Interactive)
	// GrantsEndpoint lists a bucket's grants by ID: all for its administrator, and for any other lab its own.
	GrantsEndpoint = newEndpoint[ListGrantsRequest, Page[GrantRecord]](0x291, transport.Interactive)
	// GrantEndpoint returns one grant to the bucket's administrator. It ignores the request's ExpiresAt.
	GrantEndpoint = newEndpoint[grant.Revocation, GrantRecord](0x292, transport.Interactive)
	// RevocationsEndpoint gives a server the revocations after a sequence.
	RevocationsEndpoint = newEndpoint[uint64, RevocationPage](0x293, transport.Background)
	// UnnamedEndpoint lists the segments of versions that have no name statement in force, for the bucket's administrator.
	UnnamedEndpoint = newEndpoint[UnnamedRequest, UnnamedPage](0x294, transport.Bulk)
)

// EvidenceRequest asks whether a lab may read a segment, write in a scope, or write a key. Exactly one of the last three fields is set.
type EvidenceRequest struct {
	Recipient string        `cbor:"1,keyasint"`
	Bucket    string        `cbor:"2,keyasint"`
	Segment   segment.ID    `cbor:"3,keyasint,omitzero"`
	Scope     segment.Scope `cbor:"4,keyasint,omitzero"`
	Key       string        `cbor:"5,keyasint,omitempty"`
}

// ListGrantsRequest selects the grants after the one with the hexadecimal ID StartAfter.
type ListGrantsRequest struct{ Bucket, StartAfter string }

// GrantRecord is a grant from its creation until grant.ExpiryMargin after its expiry.
type GrantRecord struct {
	Signed    grant.Signed `cbor:"1,keyasint"`
	Creator   string       `cbor:"2,keyasint"`
	CreatedAt Timestamp    `cbor:"3,keyasint"`
	// RevocationSequence orders the revocations, also across restores. It is 0 unless the grant is revoked.
	RevocationSequence uint64 `cbor:"4,keyasint,omitempty"`
	// IsInForce is set only in a listing.
	IsInForce bool `cbor:"5,keyasint,omitempty"`
}

// RevocationPage is empty if no revocation follows the request's sequence.
type RevocationPage struct {
	Revocations  []grant.Revocation
	LastSequence uint64
}

// UnnamedRequest selects the keys after StartAfter that start with Prefix.
type UnnamedRequest struct {
	Bucket, Prefix, StartAfter string
	// IsKept selects the kept versions from KeptCursor on, in place of the current ones. It needs format 6.
	IsKept     bool   `cbor:"230,keyasint,omitempty"`
	KeptCursor []byte `cbor:"231,keyasint,omitempty"`
}

// UnnamedVersion lists segments of a version of Key.
type UnnamedVersion struct {
	Key      string
	Segments []SegmentRecord
	// IsCopy means that Segments are bound to other keys, so that only the version's manifest opens them.
	IsCopy bool `cbor:",omitempty"`
	// KeptVersion is nil for the current version.
	KeptVersion *Tag `cbor:"230,keyasint,omitempty"`
}

// UnnamedPage may be empty and truncated.
type UnnamedPage struct {
	Versions       []UnnamedVersion
	IsTruncated    bool
	NextStartAfter string
	NextKeptCursor []byte `cbor:"230,keyasint,omitempty"`
}

// NewUnknownGrantError returns errcode.ErrNotFound for the grant id.
func NewUnknownGrantError(bucket string, id grant.ID) error {
	return errcode.New(errcode.NotFound, "bucket %q has no grant %s; coset grant list shows its grants", bucket, id)
}

// CreateGrantRequest stores a grant that the caller has signed. Certificates is the caller's chain, in DER.
type CreateGrantRequest struct {
	Signed       grant.Signed
	Certificates [][]byte
}

// AddNamesRequest stores name statements that the caller has signed. It skips the segments that are dead or of another bucket.
type AddNamesRequest struct {
	Bucket       string
	Names        []SegmentName
	Certificates [][]byte
}

// SegmentName is a lab's signature of segment.FormatNameStatement.
type SegmentName struct {
	_         struct{} `cbor:",toarray"`
	ID        segment.ID
	Key       string
	Signature []byte
}

// MaxNameCount limits the statements of an AddNamesRequest.
const MaxNameCount = 256

// ValidateGrant returns errcode.ErrInvalid unless the names and the actions of created are valid.
func ValidateGrant(created *grant.Grant) error {
	if created.Prefix != "" {
		if err := ValidateKey(created.Prefix); err != nil {
			return err
		}
	}
	return cmp.Or(ValidateBucketName(created.Bucket), identity.ValidateClientName(created.Recipient), checkRange("set of actions", created.Actions, 1, grant.AllActions))
}

func (r *CreateGrantRequest) validate() error {
	return cmp.Or(ValidateGrant(&r.Signed.Grant), validateChainSize(r.Certificates),
		checkRange("length of the signature", len(r.Signed.Signature), ed25519.SignatureSize, ed25519.SignatureSize))
}

func (r *AddNamesRequest) validate() error {
	for _, name := range r.Names {
		if err := cmp.Or(ValidateKey(name.Key), checkRange("length of a signature", len(name.Signature), ed25519.SignatureSize, ed25519.SignatureSize)); err != nil {
			return err
		}
	}
	return cmp.Or(ValidateBucketName(r.Bucket), validateChainSize(r.Certificates), checkRange("name count", len(r.Names), 1, MaxNameCount))
}

func validateChainSize(certificates [][]byte) error {
	size := 0
	for _, certificate := range certificates {
		size += len(certificate)
	}
	return checkRange("size of the certificate chain", size, 1, maxCertificateSize)
}

// ListWrittenSegments returns every segment that the mutation registers or extends. They belong to the key of DescribeAccess.
func (m *Mutation) ListWrittenSegments() (segments []*WrittenSegment) {
	if written := m.GetWrittenSegment(); written != nil {
		segments = append(segments, written)
	}
	if m.ExtendUpload != nil {
		segments = append(segments, &m.ExtendUpload.Extent)
	}
	if tags := m.GetAttachedTags(); tags != nil {
		segments = append(segments, tags)
	}
	return segments
}

// ListGrantableKeys returns the keys for which a prefix grant must have grant.Write to allow the mutation, or nil if no such grant can.
// Each segment of a recipient needs a scope.
func (m *Mutation) ListGrantableKeys() (keys []string) {
	if m.Delete != nil {
		for _, target := range m.Delete.Targets {
			if keys = append(keys, target.Key); target.Version != nil {
				return nil
			}
		}
		return keys
	}
	if m.ConfirmVersions != nil {
		for _, named := range m.ConfirmVersions.Versions {
			keys = append(keys, named.Key)
		}
		return keys
	}
	if m.SetTags != nil && m.SetTags.MayBeKept {
		return nil
	}
	segments := m.ListWrittenSegments()
	for _, written := range segments {
		if !written.Record.Descriptor.HasScope() || written.Record.Descriptor.IsCopy {
			return nil
		}
	}
	if movedKey, isMove := m.GetMovedKey(); isMove {
		return []string{m.DescribeAccess().Key, movedKey}
	}
	if len(segments) > 0 || m.AbortUpload != nil || m.RenewStream != nil || m.SetTags != nil || m.RecordPartSource != nil || m.SetFileTime != nil {
		return []string{m.DescribeAccess().Key}
	}
	return nil
}

// MayUseGrant reports whether a prefix grant can allow the mutation, which only the catalog can decide.
func (m *Mutation) MayUseGrant() bool {
	return m.ExtendRetention != nil || m.Abandon != nil || m.ListGrantableKeys() != nil
}

// checkScopes returns errcode.ErrInvalid if readers would refuse a segment of the mutation.
func (m *Mutation) checkScopes() error {
	for _, written := range m.ListWrittenSegments() {
		if err := written.Record.Descriptor.CheckScope(m.DescribeAccess().Key); err != nil {
			return newInvalidError("%v", err)
		}
	}
	return nil
}
