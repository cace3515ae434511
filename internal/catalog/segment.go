package catalog

import (
	"math"
	"time"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// IndexEntry is an entry of the per-placement index, which lists every segment whose shares must
// exist: current and kept versions, parts of uploads, and superseded versions during their retention.
type IndexEntry struct {
	// Sequence grows with every segment that is registered at, or moved to, the placement. An extent that grows gets a new one.
	Sequence    uint64
	ID          segment.ID
	Descriptor  segment.Descriptor
	ShareLength int64
	// Decision names the generation that repair keeps complete. A round has yet to renew the key block if IsKeyDue, and the rows if AreRowsDue.
	Decision             segment.Decision
	IsKeyDue, AreRowsDue bool
}

// MarshalCBOR implements cbor.Marshaler. Release 0.4.0 decodes the entries that no renewal has reached.
func (e IndexEntry) MarshalCBOR() ([]byte, error) {
	return codec.MarshalArray(4, e.Sequence, e.ID, e.Descriptor, e.ShareLength, e.Decision, e.IsKeyDue, e.AreRowsDue), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (e *IndexEntry) UnmarshalCBOR(encoded []byte) error {
	*e = IndexEntry{}
	return codec.UnmarshalArray(encoded, 4, &e.Sequence, &e.ID, &e.Descriptor, &e.ShareLength, &e.Decision, &e.IsKeyDue, &e.AreRowsDue)
}

// MakeStatement returns the statement on an entry of placement.
func (e *IndexEntry) MakeStatement(placement topology.PlacementID) keyrenewal.Statement {
	return keyrenewal.Statement{ID: e.ID, Placement: placement, Dimension: e.Descriptor.Dimension, ShareLength: e.ShareLength, Decision: e.Decision}
}

// The queries of renewal, which need format 5. Only servers may call them.
var (
	DecisionsEndpoint    = newEndpoint[[]segment.ID, []keyrenewal.Statement](0x2e0, transport.Interactive)
	RenewalBatchEndpoint = newEndpoint[topology.PlacementID, keyrenewal.Batch](0x2e1, transport.Interactive)
)

// IndexPage is a page of the per-placement index, in ascending order of sequence.
type IndexPage struct {
	Entries     []IndexEntry
	IsTruncated bool
	// Totals covers the whole placement. Unless two voters' pages are equal, a Client returns only its LastSequence.
	Totals PlacementTotals
}

// PlacementTotals counts the entries of one placement's index.
type PlacementTotals struct {
	SegmentCount int64  `cbor:"1,keyasint"`
	ShareBytes   int64  `cbor:"2,keyasint"` // sum of the segments' share lengths: what each server of the placement stores
	LastSequence uint64 `cbor:"3,keyasint"` // highest sequence assigned so far
	// SegmentCounts holds the number of segments by dimension.
	SegmentCounts map[int]int64 `cbor:"4,keyasint"`
	// The entries up to RestoredSequence come from a backup. The leader has probed for those up to ExaminedSequence.
	RestoredSequence uint64 `cbor:"5,keyasint,omitempty"`
	ExaminedSequence uint64 `cbor:"6,keyasint,omitempty"`
	// UnconfirmedCount counts the examined entries for which it has found too few shares for the write rule.
	UnconfirmedCount int64 `cbor:"7,keyasint,omitempty"`
	// DueCount counts the entries whose key block or rows are due. HasBatch means that a keyrenewal.Batch exists.
	DueCount int64 `cbor:"8,keyasint,omitempty"`
	HasBatch bool  `cbor:"9,keyasint,omitempty"`
	// RowRound is the number of the latest round for the placement's rows, and RenewedAt the catalog time of its last renewed segment.
	RowRound  uint64        `cbor:"10,keyasint,omitempty"`
	RenewedAt time.Duration `cbor:"11,keyasint,omitempty"`
}

// HasUnexaminedSegments reports whether the leader has yet to look for the shares of some restored segments.
func (t PlacementTotals) HasUnexaminedSegments() bool {
	return t.SegmentCount > 0 && t.ExaminedSequence < t.RestoredSequence
}

// MoveRequest switches up to MaxSegmentBatchSize segments from a placement to its successor.
type MoveRequest struct {
	From, To topology.PlacementID
	// Acknowledgements holds, by share index, the disk of To that holds the shares of all Segments, or 0.
	// In a group that From lacks, a share counts only if it was written or probed for To: an
	// older copy may be the subject of a statement that is still in transit.
	Acknowledgements []topology.DiskID
	Segments         []segment.ID
}

// MoveResponse counts the results of a MoveRequest.
type MoveResponse struct {
	MovedCount int
	// AbsentCount counts the segments that are dead or no longer at From.
	AbsentCount int
	// Refused lists the segments for whose dimension the acknowledgements do not satisfy the write rule.
	Refused []segment.ID
}

// ShareState is the catalog's statement about the shares of one segment in one group.
type ShareState uint8

// The statements about a share.
const (
	// ShareUnknown means that the segment is not registered but may still be, or is unconfirmed or protected after a restore. Keep the share.
	ShareUnknown ShareState = iota
	// ShareLive means that the segment is at, or is moving to, a placement with the group.
	ShareLive
	// ShareDead means that a record of the catalog says that the segment is not registered and never will be.
	ShareDead
	// ShareMovedAway means that the segment is at a placement without the group.
	ShareMovedAway
	// ShareAbsent means that the catalog has no record of the segment, and that its upload epoch has closed.
	ShareAbsent
)

// Statement is the state of a segment's shares in one group.
type Statement struct {
	ID    segment.ID
	State ShareState
	// Placement is, for ShareMovedAway and a registered ShareUnknown, where the segment was at the time of the statement.
	// A segment only ever moves to placements with higher IDs.
	Placement topology.PlacementID
	// ShareLength is the committed length of a registered extent, and otherwise 0. With ShareLive it is set only if a restore
	// may have lost commits of the extent, until release-lost-shares.
	ShareLength int64
}

// requiredStatementFieldCount counts the fields of a Statement before ShareLength.
const requiredStatementFieldCount = 3

// MarshalCBOR implements cbor.Marshaler. The array has a fourth element only for an extent, so release 0.4.0 decodes all others.
func (s Statement) MarshalCBOR() ([]byte, error) {
	fieldCount := requiredStatementFieldCount
	if s.ShareLength != 0 {
		fieldCount++
	}
	encoded := codec.AppendArrayLength(make([]byte, 0, 2*len(s.ID)), fieldCount)
	encoded = codec.AppendBytes(encoded, s.ID[:])
	encoded = codec.AppendUnsigned(encoded, uint64(s.State))
	encoded = codec.AppendUnsigned(encoded, uint64(s.Placement))
	if s.ShareLength != 0 {
		encoded = codec.AppendInteger(encoded, s.ShareLength)
	}
	return encoded, nil
}

// UnmarshalCBOR implements cbor.Unmarshaler. It needs no reflection for a valid statement without ShareLength.
func (s *Statement) UnmarshalCBOR(encoded []byte) error {
	scanner := codec.NewScanner(encoded)
	scanner.ExpectArray(requiredStatementFieldCount)
	scanner.ScanBytes(s.ID[:])
	s.State = ShareState(scanner.ScanUnsigned(math.MaxUint8))
	s.Placement = topology.PlacementID(scanner.ScanUnsigned(math.MaxUint32))
	s.ShareLength = 0
	if scanner.IsComplete() {
		return nil
	}
	*s = Statement{}
	return codec.UnmarshalArray(encoded, requiredStatementFieldCount, &s.ID, &s.State, &s.Placement, &s.ShareLength)
}

// DeadLogPage is a page of a group's dead log.
type DeadLogPage struct {
	Statements  []Statement
	NextCursor  uint64
	IsTruncated bool
	// WasTrimmed means that statements after the request's cursor were discarded. The server must
	// pass all its shares to ClassifyShares.
	WasTrimmed bool
}

// ShareReference names a stored share. UploadEpoch must come from the segment's descriptor.
type ShareReference struct {
	_           struct{} `cbor:",toarray"`
	ID          segment.ID
	UploadEpoch uint64
}

// ListReducedEndpoint lists the keys whose current version has a segment below the full dimension.
var ListReducedEndpoint = newEndpoint[ListRequest, ListResponse](0x238, transport.Bulk)

// CountReducedSegments returns the number of segments below fullDimension.
func (t PlacementTotals) CountReducedSegments(fullDimension int) (count int64) {
	for dimension, segmentCount := range t.SegmentCounts {
		if dimension < fullDimension {
			count += segmentCount
		}
	}
	return count
}

// ReferencesEndpoint tells an operator which keys refer to which segments.
var ReferencesEndpoint = newEndpoint[ReferencesRequest, ReferencesPage](0x230, transport.Bulk)

// ReferencesRequest selects a page of a bucket's references. Cursor is nil or the NextCursor of the previous page.
type ReferencesRequest struct {
	Bucket string
	Cursor []byte
}

// SegmentReference lists the segments of a version of a key, or of one of its unfinished uploads.
type SegmentReference struct {
	Key string
	// Upload is nil for a version.
	Upload *UploadID
	// KeptVersion is nil for the current version and for an upload.
	KeptVersion *Tag
	Segments    []segment.ID
	// Tags is the segment with the version's tags, or nil.
	Tags *segment.ID
}

// MarshalCBOR implements cbor.Marshaler. The array has a fifth element only for Tags, so release 0.4.0 decodes all others.
func (r SegmentReference) MarshalCBOR() ([]byte, error) {
	return codec.MarshalArray(4, r.Key, r.Upload, r.KeptVersion, r.Segments, r.Tags), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *SegmentReference) UnmarshalCBOR(encoded []byte) error {
	*r = SegmentReference{}
	return codec.UnmarshalArray(encoded, 4, &r.Key, &r.Upload, &r.KeptVersion, &r.Segments, &r.Tags)
}

// ReferencesPage is the last page if NextCursor is nil.
type ReferencesPage struct {
	References []SegmentReference
	NextCursor []byte
}

// SupersededEndpoint tells an operator which indexed segments only wait for the end of their retention.
var SupersededEndpoint = newEndpoint[Empty, SupersededSegments](0x231, transport.Bulk)

// SupersededSegments describes one state of the catalog.
type SupersededSegments struct {
	// Tags holds the GetTag of each segment that belongs to no current version, kept version or upload.
	Tags []Tag
	// RemainingCounts holds the PlacementTotals.SegmentCounts of each placement, without Tags.
	RemainingCounts map[topology.PlacementID]map[int]int64
	// IsTruncated means that Tags may lack some segments.
	IsTruncated bool
}
