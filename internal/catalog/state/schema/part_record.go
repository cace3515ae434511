package schema

import (
	"encoding/binary"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// PartRecord is an entry of a part list. An upload's list has its parts under their numbers, and then its extents. The list of a version
// has its parts or, if it has a manifest, its sources from 1 on.
type PartRecord struct {
	// ID is zero if Appended is set.
	ID         segment.ID
	ModifiedAt catalog.Timestamp
	// Charge of an extent is the payload size of its rows. That of an appended part is negative, and refunds its trailer and padding.
	Charge   Charge
	Appended *catalog.AppendedPart
}

// MarshalCBOR implements cbor.Marshaler.
func (r *PartRecord) MarshalCBOR() ([]byte, error) {
	return codec.MarshalArray(3, r.ID, r.ModifiedAt, r.Charge, r.Appended), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *PartRecord) UnmarshalCBOR(encoded []byte) error {
	return codec.UnmarshalArray(encoded, 3, &r.ID, &r.ModifiedAt, &r.Charge, &r.Appended)
}

// MakeExtentKey returns the key of an extent in an upload's part list. Its number is the start of id with the top bit set.
func MakeExtentKey(partList uint64, id segment.ID) []byte {
	return MakeKey(TablePart, partList, 1<<63|binary.BigEndian.Uint64(id[:]))
}

// StreamRecord is what only the upload of a stream has.
type StreamRecord struct {
	_ struct{} `cbor:",toarray"`
	// FirstExtent stands for the upload where a multipart upload has its metadata segment.
	FirstExtent segment.ID
	FirstEpoch  uint64
	// ExpiresAt is the catalog time at which the upload ends unless its writer renews it.
	ExpiresAt time.Duration
}

// StreamAccount is what a stream needs to obey the limits on streams and uploads, and to outlast an outage of its writer.
type StreamAccount struct {
	// StoredBytes is the payload of the committed rows, less a row of padding for each extent.
	StoredBytes int64 `cbor:"1,keyasint,omitempty"`
	// WriterTimeout is that of catalog.ExtendUploadRequest.
	WriterTimeout time.Duration `cbor:"2,keyasint,omitempty"`
}

// MakeKey returns the key of an unfinished upload.
func (r *UploadRecord) MakeKey() []byte {
	if r.Stream != nil {
		return MakeUploadKey(TableStream, &r.Upload.UploadReference)
	}
	return MakeUploadKey(TableUpload, &r.Upload.UploadReference)
}

// GetFirstEpoch returns the upload epoch of the segment that created an unfinished upload.
func (r *UploadRecord) GetFirstEpoch() uint64 {
	if r.Stream != nil {
		return r.Stream.FirstEpoch
	}
	return r.Upload.Metadata.Descriptor.UploadEpoch
}

// GetExtentLength returns the committed share length of an extent. It is 0 for any other segment, and for nil.
func (r *SegmentRecord) GetExtentLength() int64 {
	if r == nil || !r.Record.Descriptor.IsExtent {
		return 0
	}
	return r.ShareLength
}

// GetRowCount returns the committed rows of an extent. It is 0 for any other segment, and for nil.
func (r *SegmentRecord) GetRowCount() int64 { return r.GetExtentLength() / segment.BlockSize }
