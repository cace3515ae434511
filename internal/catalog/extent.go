package catalog

import (
	"cmp"
	"crypto/sha256"
	"time"

	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Limits of extents and manifests.
const (
	// MaxExtentRowCount is the most rows of an extent.
	MaxExtentRowCount = 1 << 24
	// MaxPieceCount is the most pieces in one ExtendUploadRequest, and so in one part.
	MaxPieceCount = 1 << 15
	// MaxUploadPieceCount is the most pieces in all parts of an upload, which its completion reads. That is 8 TiB in pieces of full size.
	MaxUploadPieceCount = 1 << 20
	// MaxSourceCount is the most sources of a version, and the most extents of an upload.
	MaxSourceCount = 2 * MaxPartCount
	// MaxLookupSourceCount is the most sources in the answer to a lookup. SourcesEndpoint returns the others.
	MaxLookupSourceCount = 32
	// MaxHintLength is the longest layout hint, in bytes.
	MaxHintLength = 512
	// MaxReferenceCount is the most versions, past ones included, that share the same sources.
	MaxReferenceCount = 1000
	// MaxFreePageBytes is the most bytes of a manifest's pages that a move adds without a charge.
	MaxFreePageBytes = 1 << 20
)

// SourcesEndpoint returns the record of each segment, or a zero one for a segment that is dead or that the caller may not read.
var SourcesEndpoint = newEndpoint[[]segment.ID, []SegmentRecord](0x2c0, transport.Interactive)

// Piece locates consecutive bytes of a part in an extent. Only a part's last piece has a trailer.
type Piece struct {
	_                         struct{} `cbor:",toarray"`
	Extent                    segment.ID
	FirstRow, RowCount        int64
	DataLength, TrailerLength int64
}

// AppendedPart is one attempt of a part, whose bytes are in extents. A stream is one part with the number 0.
type AppendedPart struct {
	_      struct{} `cbor:",toarray"`
	Number int
	Salt   segment.Salt
	// Pieces are in the order of the part's bytes.
	Pieces []Piece
}

// ComputeID returns the part's ETag, which covers every field.
func (p *AppendedPart) ComputeID() Tag {
	hash := sha256.Sum256(append([]byte("coset appended part v1"), codec.Marshal(p)...))
	return Tag(hash[:])
}

// GetSize returns the file bytes of the part.
func (p *AppendedPart) GetSize() (size int64) {
	for _, piece := range p.Pieces {
		size += piece.DataLength
	}
	return size
}

// ExtendUploadRequest raises the committed length of an extent of the upload Extent.Record.Upload, and records the parts that end
// within that length. The first request for an extent registers it, and a refusal of that one makes the extent dead. A later refusal
// has no effect, except one for the quota in format 6: that ends a stream, and charges any other upload for the rows. Requests may overtake each other, because the length never falls.
type ExtendUploadRequest struct {
	Key string `cbor:"1,keyasint"`
	// Extent has no lengths and no part number. Its acknowledgements are those of the servers that have synced RowCount rows.
	Extent   WrittenSegment `cbor:"2,keyasint"`
	RowCount int64          `cbor:"3,keyasint"`
	// Parts replace earlier parts with their numbers, in order. Their pieces may be in any extent of the upload. A stream has none.
	Parts []AppendedPart `cbor:"4,keyasint,omitempty"`
	// StartsStream creates the upload, as a stream's, unless it exists. It must not be set once a request of the upload has succeeded.
	// Such an upload ends when it has been neither extended nor renewed for topology.Timing.GetStreamLifetime.
	StartsStream bool `cbor:"5,keyasint,omitempty"`
	// WriterTimeout may accompany StartsStream. It is the longest outage that the writer waits for, and needs format 6.
	WriterTimeout time.Duration `cbor:"130,keyasint,omitempty"`
}

// GetUpload returns the upload that the request extends.
func (r *ExtendUploadRequest) GetUpload() *UploadReference {
	return &UploadReference{Bucket: r.Extent.Record.Descriptor.Bucket, Key: r.Key, ID: r.Extent.Record.Upload}
}

// PartOutcome is the result for one part of an ExtendUploadRequest: errcode.OK, or errcode.InvalidPart if a piece is outside the
// committed rows of the upload's extents.
type PartOutcome struct {
	_    struct{} `cbor:",toarray"`
	ID   Tag
	Code errcode.Code
}

// SourceUse names a source of a version.
type SourceUse struct {
	_  struct{} `cbor:",toarray"`
	ID segment.ID
	// RowCount is the end of the last row that the version uses of an extent. It is 0 for any other segment.
	RowCount int64
}

// ManifestSummary is what a commit tells the catalog of the manifest that its head seals.
type ManifestSummary struct {
	// Size is the number of file bytes.
	Size int64 `cbor:"1,keyasint"`
	// Sources are distinct, and must belong to the upload Head.Record.Upload. The upload's other extents die.
	Sources []SourceUse `cbor:"2,keyasint"`
	// Hint is the layout hint. The catalog does not interpret it.
	Hint []byte `cbor:"3,keyasint,omitempty"`
}

// Original names the current or kept version, in the copy's bucket, whose sources a copy shares. The commit fails with
// errcode.InvalidPart if they cannot be shared, which in a bucket with prefix grants needs their name statements for the copy's key.
type Original struct {
	Key     string `cbor:"1,keyasint"`
	Version Tag    `cbor:"2,keyasint"`
	// IsMoved deletes Key in the same step. The commit fails with errcode.Precondition unless Version is current.
	IsMoved bool `cbor:"3,keyasint,omitempty"`
}

// MaxCopySetCount is the most files from which one version descends, by copies across buckets and by copies of parts.
const MaxCopySetCount = 2 * MaxPartCount

// CopySource is the version whose bytes a write encodes again. It may be kept, or in its retention. It needs format 6, and the right to read it.
type CopySource struct {
	Bucket  string `cbor:"1,keyasint"`
	Key     string `cbor:"2,keyasint"`
	Version Tag    `cbor:"3,keyasint"`
	Size    int64  `cbor:"4,keyasint,omitempty"`
	// IsMoved makes a commit or completion in Bucket delete Key too. After one in another bucket, the client deletes it.
	IsMoved bool `cbor:"5,keyasint,omitempty"`
}

// PartSourceRequest states that a part of Upload gets bytes of Source.
type PartSourceRequest struct {
	Upload UploadReference `cbor:"1,keyasint"`
	Source CopySource      `cbor:"2,keyasint"`
}

// GetCopySource returns nil unless the mutation names one.
func (m *Mutation) GetCopySource() *CopySource {
	switch {
	case m.Commit != nil:
		return m.Commit.Source
	case m.CompleteUpload != nil:
		return m.CompleteUpload.Source
	case m.RecordPartSource != nil:
		return &m.RecordPartSource.Source
	default:
		return nil
	}
}

func (m *Mutation) validateCopySource() error {
	source := m.GetCopySource()
	if source == nil {
		return nil
	}
	if m.Commit != nil && m.Commit.Original != nil {
		return newInvalidError("a copy has both a source that it shares and one that it encodes again")
	}
	if movedKey, isMove := m.GetMovedKey(); isMove && movedKey == m.DescribeAccess().Key {
		return newInvalidError("a move of key %q has the same key as its destination", movedKey)
	}
	return cmp.Or(ValidateBucketName(source.Bucket), ValidateKey(source.Key))
}

// GetMovedKey returns the key that the mutation deletes besides the one that it writes.
func (m *Mutation) GetMovedKey() (key string, isMove bool) {
	if source := m.GetCopySource(); source != nil && m.RecordPartSource == nil {
		return source.Key, source.IsMoved && source.Bucket == m.DescribeAccess().Bucket
	}
	if m.Commit == nil || m.Commit.Original == nil || !m.Commit.Original.IsMoved {
		return "", false
	}
	return m.Commit.Original.Key, true
}

// VersionSources is the part of a lookup's answer that only a version with a manifest has.
type VersionSources struct {
	// Records holds the first MaxLookupSourceCount sources, unless the lookup names the version as known. The DataLength of an extent is the
	// payload size of its committed rows.
	Records []SegmentRecord `cbor:"1,keyasint,omitempty"`
	Hint    []byte          `cbor:"2,keyasint,omitempty"`
}

// CheckReadableBy returns the refusal of a lookup with the given purpose if its client cannot read the version, which may be nil.
func (v *Version) CheckReadableBy(purpose LookupPurpose) error {
	if v != nil && v.Sources != nil && purpose&WithSources == 0 {
		return NewUpgradeClientError("the version")
	}
	if v != nil && v.Head.Descriptor.HasScope() && purpose&WithSources == 0 {
		return errcode.New(errcode.Invalid, "the version was written under a prefix grant, so release 0.4.0 cannot read it; upgrade this client or gateway")
	}
	return nil
}

// NewUpgradeClientError returns the refusal for a client of release 0.4.0 that asks for subject, which is stored in extents.
func NewUpgradeClientError(subject string) error {
	return errcode.New(errcode.Invalid, "%s is stored in extents, which release 0.4.0 cannot read; upgrade this client or gateway", subject)
}

// UsesExtents reports whether the mutation concerns an extent or a manifest.
func (m *Mutation) UsesExtents() bool {
	return m.ExtendUpload != nil || m.RenewStream != nil || m.Commit != nil && m.Commit.Manifest != nil ||
		m.CompleteUpload != nil && m.CompleteUpload.Manifest != nil
}

func (r *ExtendUploadRequest) validate(config *topology.Config) error {
	record := &r.Extent.Record
	if !record.Descriptor.IsExtent || r.StartsStream && len(r.Parts) > 0 {
		return newInvalidError("only an extent can be extended, and a stream has no parts")
	}
	pieceCount := 0
	for _, part := range r.Parts {
		pieceCount += len(part.Pieces)
		if err := cmp.Or(checkRange("part number", part.Number, 1, MaxPartCount), part.ValidatePieces()); err != nil {
			return err
		}
	}
	return cmp.Or(ValidateKey(r.Key), r.Extent.validateLimits(config, 0), checkRange("piece count", pieceCount, 0, MaxPieceCount),
		checkRange("data length of an extent", record.DataLength, 0, 0), checkRange("trailer length of an extent", record.TrailerLength, 0, 0),
		checkRange("row count", r.RowCount, 1, MaxExtentRowCount))
}

// ValidatePieces returns errcode.ErrInvalid unless the part has pieces, and their fields are within their limits.
func (p *AppendedPart) ValidatePieces() error {
	for index, piece := range p.Pieces {
		sealed := segment.Piece{FirstRow: piece.FirstRow, DataLength: piece.DataLength, TrailerLength: piece.TrailerLength, IsLast: index == len(p.Pieces)-1}
		if err := cmp.Or(sealed.Validate(), checkRange("row count of a piece", piece.RowCount, 1, MaxExtentRowCount)); err != nil {
			return err
		}
	}
	return checkRange("piece count of a part", len(p.Pieces), 1, MaxPieceCount)
}

// validate accepts nil.
func (s *ManifestSummary) validate() error {
	if s == nil {
		return nil
	}
	isListed := make(map[segment.ID]bool, len(s.Sources))
	for _, source := range s.Sources {
		if isListed[source.ID] || source.RowCount < 0 {
			return newInvalidError("source %s is listed twice, or has the row count %d", source.ID, source.RowCount)
		}
		isListed[source.ID] = true
	}
	return cmp.Or(checkRange("size", s.Size, 0, MaxPartCount*MaxDataLength), checkRange("source count", len(s.Sources), 1, MaxSourceCount),
		checkRange("length of the layout hint", len(s.Hint), 0, MaxHintLength))
}

func (r *CommitRequest) validate(config *topology.Config) error {
	if original := r.Original; original != nil {
		if r.Manifest == nil || r.Condition.IsRewrite || original.IsMoved && original.Key == r.Key {
			return newInvalidError("a copy needs a manifest, and is no rewrite and no move onto its own key")
		}
		if err := ValidateKey(original.Key); err != nil {
			return err
		}
	}
	return cmp.Or(ValidateKey(r.Key), r.Head.validate(config, 0), r.Manifest.validate())
}
