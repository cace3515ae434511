package catalog

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tinmoor/coset/internal/coding/segment"
)

// UploadID identifies a multipart upload. The client draws it at random.
type UploadID = [16]byte

// UploadReference names a multipart upload. A request fails with errcode.ErrUploadNotFound unless
// all three fields match.
type UploadReference struct {
	Bucket string
	Key    string
	ID     UploadID
}

// Upload is a multipart upload.
type Upload struct {
	UploadReference
	Writer    string
	CreatedAt Timestamp
	// Metadata is the segment that holds the upload's sealed metadata, until the upload completes.
	Metadata SegmentRecord
	// Completion is set once the upload has completed. Only GetUpload returns such uploads.
	Completion *Completion `cbor:",omitempty"`
}

// Completion records how an upload completed, so that a repeated completion succeeds.
type Completion struct {
	Version   VersionSummary
	PartsHash [sha256.Size]byte // HashPartReferences of the selected parts
	// PartIDsHash is PartsHash with ComputePartID in place of each tag. It is nil before format 4.
	PartIDsHash *[sha256.Size]byte `cbor:",omitempty"`
}

// Part is a registered part of an upload.
type Part struct {
	// Segment is zero if Appended is set.
	Segment    SegmentRecord
	ModifiedAt Timestamp
	Appended   *AppendedPart `cbor:",omitempty"`
}

// GetNumber returns the part's number.
func (p *Part) GetNumber() int {
	if p.Appended != nil {
		return p.Appended.Number
	}
	return p.Segment.PartNumber
}

// GetSize returns the file bytes of the part.
func (p *Part) GetSize() int64 {
	if p.Appended != nil {
		return p.Appended.GetSize()
	}
	return p.Segment.DataLength
}

// ComputeID returns the ID by which a client's caller selects the part, which is its ETag.
func (p *Part) ComputeID() Tag {
	if p.Appended != nil {
		return p.Appended.ComputeID()
	}
	return ComputePartID(p.Segment)
}

// ListSources returns the segment of each piece of the part.
func (p *Part) ListSources() []segment.ID {
	if p.Appended == nil {
		return []segment.ID{p.Segment.Descriptor.ComputeID()}
	}
	ids := make([]segment.ID, len(p.Appended.Pieces))
	for index, piece := range p.Appended.Pieces {
		ids[index] = piece.Extent
	}
	return ids
}

// ComputeReference returns the entry that selects the part in a CompleteUploadRequest.
func (p *Part) ComputeReference() PartReference {
	if p.Appended != nil {
		return PartReference{Number: p.Appended.Number, Tag: p.Appended.ComputeID()}
	}
	return PartReference{Number: p.Segment.PartNumber, Tag: GetTag(p.Segment.Descriptor.ComputeID())}
}

// PartReference selects a part for a version.
type PartReference struct {
	_      struct{} `cbor:",toarray"`
	Number int
	Tag    Tag
}

// HashPartReferences returns the hash that identifies a selection of parts.
func HashPartReferences(parts []PartReference) [sha256.Size]byte {
	var encoded []byte
	for _, part := range parts {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(part.Number))
		encoded = append(encoded, part.Tag[:]...)
	}
	return sha256.Sum256(encoded)
}

// HashParts returns the hash of the IDs, numbers and lengths of parts, in order.
func HashParts(parts ...SegmentRecord) []byte {
	encoded := []byte("coset part list v1")
	for _, part := range parts {
		id := part.Descriptor.ComputeID()
		encoded = append(encoded, id[:]...)
		for _, value := range []int64{int64(part.PartNumber), part.DataLength, part.TrailerLength} {
			encoded = binary.LittleEndian.AppendUint64(encoded, uint64(value))
		}
	}
	hash := sha256.Sum256(encoded)
	return hash[:]
}

// ComputePartID returns the ID by which a client's caller selects part.
func ComputePartID(part SegmentRecord) Tag { return Tag(HashParts(part)) }

// CreateUploadRequest starts the upload Metadata.Record.Upload in the descriptor's bucket.
type CreateUploadRequest struct {
	Key      string
	Metadata WrittenSegment
}

// RegisterPartRequest adds part Part.Record.PartNumber to the upload Part.Record.Upload.
// It replaces an earlier part with the same number.
type RegisterPartRequest struct {
	Key  string
	Part WrittenSegment
}

// CompleteUploadRequest makes Head and Parts the current version of the upload's key. Head has no
// file bytes. The parts that are not selected are freed.
type CompleteUploadRequest struct {
	Upload    UploadReference
	Head      WrittenSegment
	Parts     []PartReference // in ascending order of part number
	Condition Condition
	// RecordsWriteDuration makes the version record the time since the creation of the upload.
	RecordsWriteDuration bool `cbor:",omitempty"`
	// Manifest is set if Head seals a manifest, which it must if any of Parts is appended.
	Manifest *ManifestSummary `cbor:",omitempty"`
	// Tags and Source are those of a CommitRequest.
	Tags   *WrittenSegment `cbor:",omitempty"`
	Source *CopySource     `cbor:",omitempty"`
}

// ListPartsRequest selects a page of the parts of an unfinished upload.
type ListPartsRequest struct {
	Upload          UploadReference
	AfterPartNumber int
	Limit           int // 0 means MaxListLimit
	// AcceptsAppended is always set. A client of release 0.4.0 omits it.
	AcceptsAppended bool `cbor:",omitempty"`
}

// ListPartsResponse is one page of parts, in ascending order of part number.
type ListPartsResponse struct {
	Parts       []Part
	IsTruncated bool
}

// ListUploadsRequest selects a page of unfinished uploads, ordered by key and then by ID.
type ListUploadsRequest struct {
	ListRequest
	// AfterUpload, if set, also includes the uploads of the key StartAfter with a greater ID.
	AfterUpload *UploadID `cbor:",omitempty"`
}

// ListUploadsResponse is one page of unfinished uploads.
type ListUploadsResponse struct {
	Uploads         []Upload
	CommonPrefixes  []string
	IsTruncated     bool
	NextStartAfter  string
	NextAfterUpload *UploadID `cbor:",omitempty"`
}
