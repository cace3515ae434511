package coset

import (
	"context"
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/catalogclient"
)

// Metadata holds name-value pairs of an object. It is sealed inside the coded
// payload, so it is as secret as the contents.
type Metadata map[string]string

// VersionID identifies one version of an object. It is random, not derived from
// the contents, and repair does not change it. The zero value names no version.
type VersionID [16]byte

// UploadID identifies a multipart upload.
type UploadID [16]byte

// PartID identifies one stored part. Sending a part again gives a new PartID.
type PartID [16]byte

// String returns the ID as 32 hexadecimal digits.
func (id VersionID) String() string { return hex.EncodeToString(id[:]) }

// String returns the ID as 32 hexadecimal digits.
func (id UploadID) String() string { return hex.EncodeToString(id[:]) }

// String returns the ID as 32 hexadecimal digits.
func (id PartID) String() string { return hex.EncodeToString(id[:]) }

// ParseID parses the String form of a VersionID, UploadID or PartID.
func ParseID[ID VersionID | UploadID | PartID](text string) (ID, error) {
	var id [16]byte
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(id) {
		return ID(id), fmt.Errorf("ID %q is not 32 hexadecimal digits: %w", text, ErrInvalid)
	}
	copy(id[:], decoded)
	return ID(id), nil
}

// ObjectInfo is what the catalog records about one version of an object.
type ObjectInfo struct {
	Bucket     string
	Key        string
	Version    VersionID
	Size       int64 // in bytes
	ModifiedAt time.Time
	PartCount  int // 0 unless the version was assembled from parts
	// Versioned is set if the version was written while the bucket's versioning was enabled, or has been undeleted.
	Versioned bool
	// DeleteMarker is set if this is no version, but the record of a deletion in a versioned bucket.
	DeleteMarker bool
	// WriteDuration is the time from the start of the write to ModifiedAt, if the writer asked to record it. It is 0 if both are in
	// the same second, and does not reach back to the second of the replaced version.
	WriteDuration time.Duration
	// HasAmbiguousDate is set if another version of the key may have been written in the same second.
	HasAmbiguousDate bool
	// TagsID changes with the version's tags.
	TagsID TagsID
	// FileTime is zero unless a mount has set it, or the version was moved; see GetFileTime.
	FileTime time.Time
	// Lock may have ended.
	Lock Lock

	// The fields below date from when the version last became current. They are zero for a version that release 0.4.0 or earlier stored.

	// OtherVersionUntil is a position after which the key has had no other version. In a lookup, it is at least that of the catalog's last restore.
	OtherVersionUntil Position
	// HasPredecessor is set if the key has had another version. The catalog may forget a deletion after a day and a million others.
	HasPredecessor bool
	// WriterSession is that of the write's Conditions, or 0 if another version may have been current since then.
	WriterSession uint64
}

// BucketInfo describes a bucket.
type BucketInfo struct {
	Name        string
	CreatedAt   time.Time
	WriteOnce   bool
	ObjectCount int64
	Size        int64 // of all current versions, in bytes

	Versioning Versioning
	// VersionExpiry is 0 if kept versions do not expire.
	VersionExpiry time.Duration
	// KeptCount counts the kept versions and the delete markers, and KeptSize their bytes.
	KeptCount, KeptSize int64
	// UploadExpiry and LifecycleDocument are those of BucketSettings. With an ExpiryRule, only GetLifecycle has the document.
	UploadExpiry      time.Duration
	LifecycleDocument string
	// PurgedKeyCount counts the keys that were purged and have not been written since.
	PurgedKeyCount int64
	// HasUnpinnedRanges is that of BucketSettings.
	HasUnpinnedRanges bool
	// HasLocks is set for good by the first lock or default retention. Versioning can then not be suspended.
	HasLocks         bool
	DefaultRetention DefaultRetention
}

// BucketOptions configures a new bucket.
type BucketOptions struct {
	// WriteOnce makes the bucket refuse to overwrite an existing key.
	WriteOnce bool
	// HasLocks is that of BucketInfo, and enables versioning.
	HasLocks bool
}

// Conditions makes a write depend on the current version of its key. They are
// evaluated atomically with the commit; a mismatch gives ErrPrecondition.
type Conditions struct {
	// IfMatch, unless zero, requires that it is the current version. A key that does not exist gives ErrNotFound.
	IfMatch VersionID
	// IfNoneMatch requires that the key does not exist.
	IfNoneMatch bool
	// IfNotPurged requires that neither the key nor a prefix of it was purged, or that the key has been written since.
	IfNotPurged bool
	// IgnoresPurgesUntil, unless zero, exempts the purges up to that time from IfNotPurged. It has no effect before catalog format 5.
	// A time in the future is ErrInvalid.
	IgnoresPurgesUntil time.Time
	// MayStartMove marks a copy of the key onto itself whose sender may delete its source next; see Deletion.MayEndMove.
	MayStartMove bool
	// KeepsContents states that the write has the same bytes as the version IfMatch, which then does not count as another version in ObjectInfo.
	KeepsContents bool
	// WriterSession is a random number that identifies the writing process in ObjectInfo, or 0. The catalog sees it.
	WriterSession uint64
	// Lock is that of the new version. It needs what SetLock needs. Its Retention, unless zero, replaces the bucket's default.
	Lock Lock
	// CopiedFrom, unless nil, is the version whose bytes the write contains. A purge of that key then names the new version, and stays
	// unconfirmed while it exists. The write fails with ErrNotFound or ErrLocked if the source was purged meanwhile. Copy sets it by itself.
	CopiedFrom *ObjectInfo
	// KeepsTags states that the write has the tags of CopiedFrom, which is the version IfMatch. It then fails with ErrPrecondition if those
	// have changed. It has no effect before catalog format 6.
	KeepsTags bool

	// movesSource is set by a move that encodes CopiedFrom again.
	movesSource bool
	// rewriteDimension is set by Rewrite, to the lowest dimension that the write may use.
	rewriteDimension int
	// replacedCommit is set if the rewrite belongs to the write that has committed the version IfMatch.
	replacedCommit *catalogclient.DegradedCommitError
	// sourceTags is that of the version that a rewrite, a move or an append replaces.
	sourceTags TagsID
	// isAppend and fileTime are those of catalog.Condition.
	isAppend bool
	fileTime catalog.Timestamp
}

// PutOptions configures Put.
type PutOptions struct {
	Conditions
	Metadata Metadata
	// Tags are committed together with the version. They cost another round trip.
	Tags Tags
	// GetTrailingMetadata, if set, is called after the reader has returned
	// io.EOF. Its entries, such as checksums, are added to Metadata.
	GetTrailingMetadata func() Metadata
	// Hash, if set, gets the data once and in order, before GetTrailingMetadata is called. It runs beside the transfer, and must not fail.
	Hash io.Writer
	// SizeHint is the expected size in bytes, or 0 if unknown. It only sizes buffers.
	SizeHint int64
	// StartedAt, unless zero, is the start of ObjectInfo.WriteDuration by this machine's clock.
	StartedAt time.Time

	// prepareCommit, if set, returns the conditions and tags of the commit, in place of those above.
	prepareCommit func(context.Context) (Conditions, Tags, error)
}

// PartOptions configures PutPart. Its fields mean the same as in PutOptions.
type PartOptions struct {
	Metadata            Metadata
	GetTrailingMetadata func() Metadata
	SizeHint            int64
	// MD5SizeLimit, if positive, prepares ComputeUploadMD5 for an upload of up to that many bytes. A part may then wait for earlier ones.
	MD5SizeLimit int64
	// AdmitData, if set, is called after that wait and before data is read. It may block, and its error fails the part.
	// A caller that limits its concurrent parts does so here, or later parts would take the slots that earlier ones need.
	AdmitData func() error

	minDimension int
}

// Statistics counts the work of a Client since Open.
type Statistics struct {
	// FetchedBytes and SentBytes count share bytes received from and sent to servers.
	FetchedBytes, SentBytes int64
	// HedgeCount counts the times that a read requested further shares because some were late.
	HedgeCount int64
	// RecoveryCount counts the times that a read decoded around shares that failed authentication.
	RecoveryCount int64
	// UnverifiedCount counts the batches of rows of share format 1 that were delivered although too few shares were
	// reachable to exclude a forgery by 6 servers and a past reader. Format 2 is always verified.
	UnverifiedCount int64
	// RetryCount counts the segments that were encoded again after a failed attempt.
	RetryCount int64
	// DegradedCount counts the segments that were committed below the full dimension.
	DegradedCount int64
	// BufferedBytes is the memory that transfers hold now, and PeakBufferedBytes its maximum.
	BufferedBytes, PeakBufferedBytes int64
}

// ListOptions selects one page of a listing.
type ListOptions struct {
	Prefix string
	// Delimiter, if set, rolls up keys that contain it after Prefix into Prefixes.
	Delimiter string
	// StartAfter excludes keys and rolled-up prefixes that sort at or before it.
	StartAfter string
	// Limit is the most objects plus prefixes in the page: 1 to MaxPageSize, or 0 for MaxPageSize.
	Limit int
}

// ListPage is one page of a listing, in byte order.
type ListPage struct {
	Objects   []ObjectInfo
	Prefixes  []string
	Truncated bool
	// NextStartAfter is the StartAfter of the next page if Truncated is set.
	NextStartAfter string
}

// Deletion names one key or version for DeleteVersions.
type Deletion struct {
	Key string
	// IfMatch, unless zero, requires that it is the current version, or the one that Version selects.
	IfMatch VersionID
	// Version, unless zero, is the version or delete marker to destroy. In a versioned bucket that needs the admin grant.
	Version VersionID
	// MarkAbsentKey adds a delete marker in a versioned bucket even if the key does not exist, as S3 does.
	MarkAbsentKey bool
	// MayEndMove gives ErrInvalid once for each write of the key with Conditions.MayStartMove, until an hour after the last.
	MayEndMove bool
	// IfTags, unless nil, requires that it is the TagsID of the current version. It has no effect with Version.
	IfTags *TagsID
	// BypassGovernance destroys Version despite a retention in GovernanceMode.
	BypassGovernance bool
}

// Upload identifies a multipart upload. Any client with the read and write grants can continue it; see CreateUpload.
type Upload struct {
	Bucket string
	Key    string
	ID     UploadID
}

// UploadInfo describes an unfinished multipart upload.
type UploadInfo struct {
	Upload
	CreatedAt time.Time
}

// ListUploadsOptions selects one page of unfinished uploads.
type ListUploadsOptions struct {
	Prefix string
	// StartAfterKey and StartAfterID name the last upload of the previous page.
	// With a zero StartAfterID, all uploads of StartAfterKey are excluded.
	StartAfterKey string
	StartAfterID  UploadID
	// Limit is the most uploads in the page: 1 to MaxPageSize, or 0 for MaxPageSize.
	Limit int
}

// UploadPage is one page of uploads, ordered by key and then ID.
type UploadPage struct {
	Uploads   []UploadInfo
	Truncated bool
}

// PartInfo describes a stored part. CompleteUpload uses only Number and ID.
type PartInfo struct {
	Number     int
	ID         PartID
	Size       int64 // in bytes
	ModifiedAt time.Time

	// source locates the part for ReadPartMetadata.
	source *partSource
}

// PartPage is one page of parts, ordered by number.
type PartPage struct {
	Parts     []PartInfo
	Truncated bool
}

// CompleteOptions configures CompleteUpload.
type CompleteOptions struct {
	Conditions
	// Metadata is added to the metadata that CreateUpload stored.
	Metadata Metadata
	// MinPartSize is the least size in bytes of every part but the last. A
	// smaller part gives ErrPartTooSmall.
	MinPartSize int64
	// RecordWriteDuration starts ObjectInfo.WriteDuration at CreateUpload.
	RecordWriteDuration bool

	// tags are added to those of CreateTaggedUpload. Unlike those, they do not count toward MaxMetadataSize.
	tags Tags
}
