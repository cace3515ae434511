package catalog

import (
	"crypto/sha256"
	"slices"
	"strings"
	"time"

	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Tag identifies a version or a part, and is its S3 ETag. It is the first half of a segment ID,
// so it is random and independent of the file's contents.
type Tag = [16]byte

// GetTag returns the tag of the part, or of the version whose head segment, has the given ID.
func GetTag(id segment.ID) Tag {
	return Tag(id[:len(Tag{})])
}

// Timestamp is a wall-clock time in nanoseconds since the Unix epoch. It is only displayed, and
// compared with the time of an undelete; no order or expiry depends on it.
type Timestamp int64

// NewTimestamp converts a time to a Timestamp.
func NewTimestamp(t time.Time) Timestamp { return Timestamp(t.UnixNano()) }

// ToTime converts the timestamp to a time in UTC.
func (t Timestamp) ToTime() time.Time {
	return time.Unix(0, int64(t)).UTC()
}

// SegmentRecord is what a reader needs to locate and decode a segment.
type SegmentRecord struct {
	_             struct{} `cbor:",toarray"`
	Descriptor    segment.Descriptor
	Placement     topology.PlacementID
	DataLength    int64 // file bytes
	TrailerLength int64 // sealed metadata bytes that follow the file bytes
	PartNumber    int   // 0 unless the segment is a part
	Upload        UploadID
}

// WrittenSegment is a segment whose shares were written and that is not registered yet.
type WrittenSegment struct {
	Record SegmentRecord
	// Acknowledgements holds, by share index, the disk that stored the share durably, or 0.
	Acknowledgements []topology.DiskID
	// HasResentShares means that a share may also be on a disk that the acknowledging one has replaced.
	HasResentShares bool `cbor:",omitempty"`
	// StartMapVersion is the Version of a map that the writer had before it sent the first share, or 0.
	StartMapVersion uint64 `cbor:",omitempty"`
	// NameProof is the result of segment.WriteKey.SignName for the mutation's key. Without it, no prefix grant covers the segment.
	NameProof []byte `cbor:",omitempty"`
	// ReplacementProof, in the head of a rewrite, is the result of segment.WriteKey.SignReplacement for the head that it replaces. It needs format 6.
	ReplacementProof []byte `cbor:",omitempty"`
	// WriteKey stays in the writer's process.
	WriteKey *segment.WriteKey `cbor:"-" json:"-"`
}

// VersionSummary describes a version without its segments.
type VersionSummary struct {
	ID         Tag       `cbor:"1,keyasint"`
	Size       int64     `cbor:"2,keyasint"`
	ModifiedAt Timestamp `cbor:"3,keyasint"`
	PartCount  int       `cbor:"4,keyasint"` // 0 unless the version was written by a multipart upload
	// IsVersioned is false for the key's NullVersion.
	IsVersioned    bool `cbor:"8,keyasint,omitempty"`
	IsDeleteMarker bool `cbor:"9,keyasint,omitempty"`
	// WriteDuration is the time from the start of the write to ModifiedAt, or 0 if it was not recorded.
	WriteDuration time.Duration `cbor:"20,keyasint,omitempty"`
	// HasAmbiguousDate is set if another version of the key may have been written in the same second.
	HasAmbiguousDate bool `cbor:"21,keyasint,omitempty"`
	// TagsID is zero for a version without tags, and for an alias. A lookup has it only with WithSources.
	TagsID Tag `cbor:"121,keyasint,omitzero"`
	// Lock is in the answer to a lookup only with WithKeyHistory.
	Lock objectlock.Lock `cbor:"110,keyasint,omitzero"`
	// FileTime is the modification time that a file system shows, or 0 for ModifiedAt. A lookup has it only with WithFileTime.
	FileTime Timestamp `cbor:"170,keyasint,omitempty"`
	KeyHistory
}

// Version is an immutable list of segments.
type Version struct {
	VersionSummary
	Head  SegmentRecord   `cbor:"5,keyasint"`
	Parts []SegmentRecord `cbor:"6,keyasint"` // in ascending order of part number
	// Pages takes the place of Parts if the lookup's PartSelection permits it.
	Pages []PartPage `cbor:"7,keyasint,omitempty"`
	// Alias is the entry that the lookup's ID has selected, if that is an alias of the version.
	Alias *VersionSummary `cbor:"30,keyasint,omitempty"`
	// Sources takes the place of Parts and Pages if Head seals a manifest.
	Sources *VersionSources `cbor:"40,keyasint,omitempty"`
	// Tags is the segment with TagsID.
	Tags *SegmentRecord `cbor:"120,keyasint,omitempty"`
}

// GetSelectedSummary describes the entry that the lookup has selected, as a listing does.
func (v *Version) GetSelectedSummary() VersionSummary {
	if v.Alias == nil {
		return v.VersionSummary
	}
	summary := *v.Alias
	summary.Lock = v.Lock
	summary.Size, summary.PartCount = v.Size, v.PartCount // A reader authenticates these.
	summary.TagsID = v.TagsID
	return summary
}

// Condition restricts a mutation to certain current versions. The zero value always holds.
// A condition that does not hold yields errcode.ErrPrecondition, except that IfMatch
// on a missing key makes a commit fail with errcode.ErrNotFound.
type Condition struct {
	IfMatch     *Tag `cbor:",omitempty"` // the current version must have this ID
	IfNoneMatch bool `cbor:",omitempty"` // the key must not exist
	// IfNotPurged requires that the key has been written since its last purge, and from format 5 on, since that of any of its prefixes.
	IfNotPurged bool `cbor:",omitempty"`
	// IgnoresPurgesUntil exempts the purges up to that time from IfNotPurged. It needs format 5.
	IgnoresPurgesUntil Timestamp `cbor:",omitempty"`
	// IsRewrite states that the new version has the contents of the version IfMatch, which may be a kept one.
	IsRewrite bool `cbor:",omitempty"`
	// MayStartMove states that the new version is a copy of its own key, by a program that may delete its source next. It needs format 5.
	MayStartMove bool `cbor:",omitempty"`
	// KeepsContents states that the new version has the bytes of the version IfMatch, so that it inherits the KeyHistory. It needs format 5.
	KeepsContents bool `cbor:",omitempty"`
	// WriterSession is stored in the KeyHistory. It needs format 5.
	WriterSession uint64 `cbor:",omitempty"`
	// SourceTags must be the tags ID of the version that a rewrite or a move replaces, so that neither loses a change of the tags.
	SourceTags Tag `cbor:",omitzero"`
	// Lock is that of the new version. It needs format 5, versioning and the admin grant.
	Lock objectlock.Lock `cbor:",omitzero"`
	// FileTime is that of the new version, unless a rewrite or a move keeps that of its source. It needs format 6.
	FileTime Timestamp `cbor:",omitempty"`
	// IsAppend states that the new version starts with, or equals, the contents of the version IfMatch. That must not be withdrawn, and must have
	// SourceTags. It needs format 6.
	IsAppend bool `cbor:",omitempty"`
}

// SetFileTimeRequest changes the VersionSummary.FileTime of Version, which must be current.
type SetFileTimeRequest struct {
	Bucket, Key string
	Version     Tag
	FileTime    Timestamp
}

// KeepsFileTime reports whether a move to key keeps the file time. That of a directory's marker overrules the commits before it,
// so a moved one would date its directory before the newer files in it.
func KeepsFileTime(key string) bool { return !strings.HasSuffix(key, "/") }

// UsesFileTimeOrAppend reports whether the mutation has a field that a voter of release 0.5.0 would ignore.
func (m *Mutation) UsesFileTimeOrAppend() bool {
	var condition Condition
	if m.Commit != nil {
		condition = m.Commit.Condition
	} else if m.CompleteUpload != nil {
		condition = m.CompleteUpload.Condition
	}
	return m.SetFileTime != nil || condition.FileTime != 0 || condition.IsAppend
}

// HasReplacementProof reports whether any segment of the mutation has a WrittenSegment.ReplacementProof.
func (m *Mutation) HasReplacementProof() bool {
	return slices.ContainsFunc(m.ListWrittenSegments(), func(written *WrittenSegment) bool { return len(written.ReplacementProof) > 0 })
}

// CommitRequest registers Head and makes it the current version of Key in its descriptor's bucket.
type CommitRequest struct {
	Key       string
	Head      WrittenSegment
	Condition Condition
	// WriteDuration is the time since the start of the write, if the version should record it.
	WriteDuration time.Duration `cbor:",omitempty"`
	// Manifest is set if Head seals a manifest. The commit then ends the stream's upload Head.Record.Upload, unless it is
	// refused with errcode.ErrStale.
	Manifest *ManifestSummary `cbor:",omitempty"`
	// Original is set if Head is a copy. Manifest then has the sources of that version, and the commit has no stream.
	Original *Original `cbor:",omitempty"`
	// Source is set if the version is a copy that shares no segment.
	Source *CopySource `cbor:",omitempty"`
	// Tags, if set, seals the version's tags.
	Tags *WrittenSegment `cbor:",omitempty"`
}

// MayRepeatWrite reports whether the request is the empty put with which a gateway confirms the repetition of a write to a write-once
// bucket. The gateway takes errcode.ErrWriteOnce for the acknowledgement of the version Condition.IfMatch.
func (r *CommitRequest) MayRepeatWrite() bool {
	return r.Condition.IfMatch != nil && !r.Condition.IsRewrite && r.Manifest == nil && r.Head.Record.DataLength == 0
}

// IsSharingMove reports whether the request is a move that keeps the segments of its source.
func (r *CommitRequest) IsSharingMove() bool { return r.Original != nil && r.Original.IsMoved }

// MaxConfirmedVersionCount is the most versions in a ConfirmVersionsRequest.
const MaxConfirmedVersionCount = 256

// ConfirmVersionsRequest changes no version. Its reply gives each version with SourcesDurable the guarantees of an acknowledged write.
type ConfirmVersionsRequest struct {
	Bucket   string       `cbor:"1,keyasint"`
	Versions []KeyVersion `cbor:"2,keyasint"`
}

// KeyVersion names a current or kept version in a known bucket.
type KeyVersion struct {
	_       struct{} `cbor:",toarray"`
	Key     string
	Version Tag
}

// DeleteTarget is one key of a DeleteRequest.
type DeleteTarget struct {
	Key     string
	IfMatch *Tag `cbor:",omitempty"`
	// Version, if set, is the version or delete marker to destroy. IfMatch then applies to it.
	Version *Tag `cbor:",omitempty"`
	// MarksAbsentKey adds a delete marker in a versioned bucket even if the key has no current version, as S3 does.
	MarksAbsentKey bool `cbor:",omitempty"`
	// MayEndMove gives DeleteWouldEndMove once for each recent write of the key with Condition.MayStartMove.
	MayEndMove bool `cbor:",omitempty"`
	// IfTags, if set, must be the tags ID of the current version. It has no effect with Version, or before format 5.
	IfTags *Tag `cbor:",omitempty"`
	// BypassesGovernance destroys Version despite a retention in governance mode.
	BypassesGovernance bool `cbor:",omitempty"`
}

// DeleteRequest deletes up to MaxDeleteCount keys of one bucket.
type DeleteRequest struct {
	Bucket  string
	Targets []DeleteTarget
}

// DeleteOutcome is the result for one DeleteTarget.
type DeleteOutcome uint8

// The results of deleting a key.
const (
	DeleteSucceeded DeleteOutcome = iota
	DeleteKeyNotFound
	DeletePreconditionFailed
	// DeleteDenied means that the destruction of a version needs the bucket's admin grant or, with a DeleteResult.Version, that this
	// is locked. A client of release 0.4.0 would take a new outcome for a success.
	DeleteDenied
	// DeleteWouldEndMove is the refusal of DeleteTarget.MayEndMove.
	DeleteWouldEndMove
)

// DeleteResult is the outcome for one DeleteTarget, and the delete marker that it added or the version that it named.
type DeleteResult struct {
	Outcome DeleteOutcome
	Version *VersionSummary
}

// ListRequest selects a page of the keys of a bucket, in byte order.
type ListRequest struct {
	Bucket string
	Prefix string
	// Delimiter, if not empty, folds the keys that contain it after Prefix into common prefixes.
	Delimiter string
	// StartAfter excludes the keys and common prefixes that are not greater than it.
	StartAfter string
	// Limit bounds the number of objects plus common prefixes. 0 means MaxListLimit.
	Limit int
}

// ListedObject is a key and its current version.
type ListedObject struct {
	Key string `cbor:"5,keyasint"`
	VersionSummary
}

// ListResponse is one page of a listing.
type ListResponse struct {
	Objects        []ListedObject
	CommonPrefixes []string
	IsTruncated    bool
	NextStartAfter string // StartAfter of the next page, if IsTruncated
	// A page omits only a limited number of withdrawn versions, and none before format 6. It has the others in Objects.
	// UnverifiedPrefixes holds those of CommonPrefixes that may have only withdrawn versions.
	UnverifiedPrefixes []string `cbor:",omitempty"`
}

// Bucket is a namespace of keys.
type Bucket struct {
	Name      string    `cbor:"1,keyasint"`
	CreatedAt Timestamp `cbor:"2,keyasint"`
	// IsWriteOnce makes a commit to an existing key fail with errcode.ErrWriteOnce. So does a
	// delete, unless the caller may administer the bucket.
	IsWriteOnce  bool  `cbor:"3,keyasint"`
	ObjectCount  int64 `cbor:"4,keyasint"`
	LogicalBytes int64 `cbor:"5,keyasint"`

	Versioning Versioning `cbor:"6,keyasint,omitempty"`
	// VersionExpiry is the catalog time for which a version is kept after it was overwritten or deleted. 0 means no limit.
	VersionExpiry time.Duration `cbor:"7,keyasint,omitempty"`
	// KeptCount counts the kept versions and the delete markers, and KeptBytes their file bytes.
	KeptCount int64 `cbor:"8,keyasint,omitempty"`
	KeptBytes int64 `cbor:"9,keyasint,omitempty"`
	// UploadExpiry, unless 0, shortens the cluster's for the uploads that start in this bucket.
	UploadExpiry time.Duration `cbor:"12,keyasint,omitempty"`
	// LifecycleDocument is the S3 configuration that set both expiries, or empty. The catalog does not interpret it.
	LifecycleDocument string `cbor:"13,keyasint,omitempty"`
	// HasExpiryRules means that ExpiryRulesEndpoint returns some.
	HasExpiryRules bool `cbor:"122,keyasint,omitempty"`
	// PurgedKeyCount counts the keys that have a PurgeMarker.
	PurgedKeyCount int64 `cbor:"10,keyasint,omitempty"`
	// HasUnpinnedRanges tells gateways to serve each S3 request as a read of its own. It needs format 5.
	HasUnpinnedRanges bool `cbor:"15,keyasint,omitempty"`
	// HasLocks is set for good by the first lock or DefaultRetention. Versioning then stays enabled.
	HasLocks         bool                        `cbor:"110,keyasint,omitempty"`
	DefaultRetention objectlock.DefaultRetention `cbor:"111,keyasint,omitzero"`
}

// VersionDigest is the hash of a Version with the segment records that a lookup has selected.
type VersionDigest = [sha256.Size / 2]byte

// ComputeDigest returns the digest by which voters vouch for the version without sending it.
func (v *Version) ComputeDigest() VersionDigest {
	sum := sha256.Sum256(codec.Marshal(v))
	return VersionDigest(sum[:])
}

// IsAnsweredBy reports whether version has the requested ID, and that ID is the one of its head segment, which the writer has signed.
func (r *LookupRequest) IsAnsweredBy(version *Version) bool {
	switch {
	case r.Version == nil:
		return true
	case *r.Version == NullVersion:
		return !version.IsVersioned
	default:
		hasHead := !version.IsDeleteMarker && r.Purpose.GetKind() != LookupForSummary
		return IsSameVersion(version.ID, *r.Version) && (!hasHead || IsSameVersion(GetTag(version.Head.Descriptor.ComputeID()), *r.Version))
	}
}

// RecentReplacementEndpoint reports whether a key had another version than its current one within the retention.
// Only gateways of release 0.4.0 use it, during the upgrade.
var RecentReplacementEndpoint = newEndpoint[KeyReference, bool](0x228, transport.Interactive)

// KeyReference names a key.
type KeyReference struct{ Bucket, Key string }
