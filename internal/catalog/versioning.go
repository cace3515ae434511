package catalog

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/transport"
)

// Versioning says whether a bucket keeps the versions that are overwritten or deleted.
type Versioning uint8

// The versioning states of a bucket. It never returns to Unversioned.
const (
	Unversioned Versioning = iota
	VersioningEnabled
	// VersioningSuspended keeps only the versions that were kept before, or written while versioning was enabled.
	VersioningSuspended
)

// String returns the state's name on the command line.
func (v Versioning) String() string {
	return [...]string{"off", "on", "suspended"}[min(v, VersioningSuspended)]
}

// Limits of versioning.
const (
	MaxVersionExpiry = 100 * 365 * 24 * time.Hour
	// MaxLifecycleSize is small because the document is a part of the bucket's record, which every commit rewrites.
	MaxLifecycleSize = 2 << 10
	// MaxExpiryRuleCount limits ExpiryRules. Their document is a part of their record, and has at most MaxExpiryDocumentSize bytes.
	MaxExpiryRuleCount    = 100
	MaxExpiryDocumentSize = 64 << 10
	// MaxRestoreTimeCount is the number of its latest undeletes that the history of a version shows.
	MaxRestoreTimeCount = 16
)

// VersionIDPrefixLength is the number of bytes that the ID of an alias shares with that of its version.
const VersionIDPrefixLength = 12

// IsSameVersion reports whether two IDs, each of a version or of one of its aliases, belong to one version.
func IsSameVersion(a, b Tag) bool {
	return [VersionIDPrefixLength]byte(a[:]) == [VersionIDPrefixLength]byte(b[:])
}

// NullVersion selects the version or delete marker of a key that was written while versioning was not enabled. A key has at most one.
var NullVersion = Tag{}

// PurgeMarker selects, in a lookup, a delete marker with the time of the key's purge. It exists until the key is written again.
var PurgeMarker = Tag{15: 2}

// UnmatchedPurgeMarker is PurgeMarker for a key whose purge found nothing: it was deleted long before, or never existed.
// From format 5 on, it also has the time of the last purge of the key or of a prefix, if the key has had no version since.
var UnmatchedPurgeMarker = Tag{15: 3}

// VersionsEndpoint lists versions and delete markers.
var VersionsEndpoint = newEndpoint[ListVersionsRequest, ListVersionsResponse](0x250, transport.Bulk)

// ExpiryRulesEndpoint returns the rules of a bucket. It needs format 5.
var ExpiryRulesEndpoint = newEndpoint[BucketReference, ExpiryRules](0x2da, transport.Interactive)

// ExpiryRule deletes each key that starts with Prefix once its current version has that Age.
type ExpiryRule struct {
	_      struct{} `cbor:",toarray"`
	Prefix string
	Age    time.Duration
}

// ExpiryRules holds those of a bucket. While it has any, Document takes the place of its LifecycleDocument.
type ExpiryRules struct {
	Rules    []ExpiryRule `cbor:"1,keyasint,omitempty"`
	Document string       `cbor:"2,keyasint,omitempty"`
}

// ConfigureBucketRequest changes the settings that are not nil.
type ConfigureBucketRequest struct {
	Name          string
	Versioning    *Versioning    `cbor:",omitempty"`
	VersionExpiry *time.Duration `cbor:",omitempty"`
	UploadExpiry  *time.Duration `cbor:",omitempty"`
	// ExpiryRules replaces the bucket's. It needs format 5, unless it is empty.
	ExpiryRules *[]ExpiryRule `cbor:",omitempty"`
	// IfExpiryRules, if set, must have the bucket's present Rules. It has no effect before format 5.
	IfExpiryRules *ExpiryRules `cbor:",omitempty"`
	// KeepsExpiryRules is set with a nil ExpiryRules. A gateway of release 0.4.0 sets both expiries without it, to replace the whole lifecycle.
	KeepsExpiryRules bool `cbor:",omitempty"`
	// LifecycleDocument replaces the bucket's if ChangesLifecycle holds.
	LifecycleDocument string `cbor:",omitempty"`
	// CORS replaces the bucket's rules.
	CORS              *CORSConfiguration `cbor:",omitempty"`
	HasUnpinnedRanges *bool              `cbor:",omitempty"`
	// DefaultRetention, which may be zero, also sets Bucket.HasLocks. It needs format 5.
	DefaultRetention *objectlock.DefaultRetention `cbor:",omitempty"`
}

// ChangesLifecycle reports whether the request sets any expiry.
func (r *ConfigureBucketRequest) ChangesLifecycle() bool {
	return r.VersionExpiry != nil || r.UploadExpiry != nil || r.ExpiryRules != nil
}

// SetsExpiryRules reports whether the request, which may be nil, has any ExpiryRule.
func (r *ConfigureBucketRequest) SetsExpiryRules() bool {
	return r != nil && r.ExpiryRules != nil && len(*r.ExpiryRules) > 0
}

func (r *ConfigureBucketRequest) validate() error {
	errs, maxDocumentSize := []error{ValidateBucketName(r.Name)}, MaxLifecycleSize
	if r.SetsExpiryRules() {
		errs, maxDocumentSize = append(errs, checkRange("count of expiry rules", len(*r.ExpiryRules), 0, MaxExpiryRuleCount)), MaxExpiryDocumentSize
		for _, rule := range *r.ExpiryRules {
			errs = append(errs, checkRange("age of an expiry rule", rule.Age, time.Second, MaxVersionExpiry), ValidateKey(cmp.Or(rule.Prefix, "any")))
		}
	}
	errs = append(errs, checkRange("size of the lifecycle rules in bytes", len(r.LifecycleDocument), 0, maxDocumentSize))
	if r.UploadExpiry != nil {
		errs = append(errs, checkRange("upload expiry", *r.UploadExpiry, 0, MaxVersionExpiry))
	}
	if r.Versioning != nil {
		errs = append(errs, checkRange("versioning", *r.Versioning, VersioningEnabled, VersioningSuspended))
	}
	if r.VersionExpiry != nil {
		errs = append(errs, checkRange("version expiry", *r.VersionExpiry, 0, MaxVersionExpiry))
	}
	if r.DefaultRetention != nil {
		errs = append(errs, r.DefaultRetention.Validate())
	}
	if r.CORS != nil {
		errs = append(errs, r.CORS.validate())
	}
	return cmp.Or(errs...)
}

// ListVersionsRequest selects a page of versions and delete markers, by key and then from the latest to the oldest.
type ListVersionsRequest struct {
	ListRequest
	// AfterVersion, if set, also includes the older versions of the key StartAfter. Without Position, it must still exist.
	AfterVersion *Tag             `cbor:",omitempty"`
	Position     *VersionPosition `cbor:",omitempty"`
}

// VersionPosition is the first entry of a key that a listing has not returned yet, or zero if there is none.
// It stays valid when the entries before it are deleted, which may make that entry the current version. Only package state interprets it.
type VersionPosition struct {
	_ struct{} `cbor:",toarray"`
	// Sequence is the entry's position in the key's history.
	Sequence uint64
	ID       Tag
}

// Format returns the position in hexadecimal, or "" for nil.
func (p *VersionPosition) Format() string {
	if p == nil {
		return ""
	}
	return fmt.Sprintf("%x%016x", p.ID[:], p.Sequence)
}

// ParseVersionPosition is the inverse of Format.
func ParseVersionPosition(text string) (*VersionPosition, error) {
	data, err := hex.DecodeString(text)
	switch {
	case text == "":
		return nil, nil
	case err != nil || len(data) != len(Tag{})+8:
		return nil, errcode.New(errcode.Invalid, "position %.80q is not one that a listing of versions returned", text)
	}
	return &VersionPosition{ID: Tag(data), Sequence: binary.BigEndian.Uint64(data[len(Tag{}):])}, nil
}

// ListedVersion is a version or a delete marker.
type ListedVersion struct {
	ListedObject
	IsLatest bool `cbor:"6,keyasint,omitempty"`
	// RestoredAt holds the times at which an undelete made the version current again, before catalog format 3.
	RestoredAt []Timestamp `cbor:"7,keyasint,omitempty"`
	// ReplacedAt is when the version ceased to be current, if that is known.
	ReplacedAt Timestamp `cbor:"10,keyasint,omitempty"`
	// IsAlias marks the entry that an undelete has left for the earlier period of a version.
	IsAlias bool `cbor:"11,keyasint,omitempty"`
}

// ListVersionsResponse is one page of a listing of versions.
type ListVersionsResponse struct {
	Versions       []ListedVersion
	CommonPrefixes []string
	IsTruncated    bool
	NextStartAfter string
	// NextAfterVersion and NextPosition are nil if the page ends with a common prefix.
	NextAfterVersion *Tag             `cbor:",omitempty"`
	NextPosition     *VersionPosition `cbor:",omitempty"`
}

// UndeleteRequest makes a kept version current. The version that it replaces is kept.
type UndeleteRequest struct {
	Bucket  string
	Key     string
	Version Tag
	// Condition applies to the current version.
	Condition Condition
	// IfLatest, if set, must be the latest entry of the key.
	IfLatest *EntryReference `cbor:",omitempty"`
}

// EntryReference names a version or a delete marker as a listing has returned it.
type EntryReference struct {
	ID         Tag
	ModifiedAt Timestamp
}

// DeleteMarkerError is the cause of errcode.ErrNotFound if a lookup finds a delete marker.
type DeleteMarkerError struct {
	Bucket, Key string
	Marker      VersionSummary
}

func (e *DeleteMarkerError) Error() string {
	return fmt.Sprintf("key %q was deleted from bucket %q at %s; coset undelete restores a kept version",
		e.Key, e.Bucket, e.Marker.ModifiedAt.ToTime().Format(time.RFC3339))
}

// NewVersionLookupError is NewLookupError for the version id, which may be nil for the current one.
func NewVersionLookupError(code errcode.Code, bucket, key string, id *Tag) error {
	if code == errcode.NotFound && id != nil {
		return errcode.New(code, "key %q of bucket %q has no version %x; it may have expired", key, bucket, *id)
	}
	return NewLookupError(code, bucket, key)
}
