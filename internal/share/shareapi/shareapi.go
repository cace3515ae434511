// Package shareapi defines the RPCs that write, read and probe the shares of one server.
package shareapi

import (
	"cmp"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

const (
	// UnknownLength is the ShareLength of a write that precedes the end of the stream.
	UnknownLength = -1
	// MaxRangeCount is the largest number of ranges in a ReadRequest.
	MaxRangeCount = 4
	// MaxProbeCount is the largest number of segments in a ProbeRequest.
	MaxProbeCount = 8192
)

// The share RPCs. A caller may override the priority of Write and Read for bulk data.
var (
	// Write stores the request body as a range of a share. It needs the write grant of the bucket and a write token.
	Write = transport.Endpoint[WriteRequest, WriteResponse]{Method: 0x100, Priority: transport.Interactive}
	// Read returns ranges of a share, concatenated, as the response body. It needs the read grant of the bucket.
	Read = transport.Endpoint[ReadRequest, ReadResponse]{Method: 0x101, Priority: transport.Interactive}
	// ReadDigest is Read that returns only the segment.RangeDigest of the ranges.
	ReadDigest = transport.Endpoint[ReadRequest, ReadResponse]{Method: 0x105, Priority: transport.Interactive}
	// Probe tells a server or an administrator which shares are stored.
	Probe = transport.Endpoint[ProbeRequest, ProbeResponse]{Method: 0x102, Priority: transport.Background}
	// ReportCorrupt asks the server to drop a share that differs from an authenticated decode, so that it is repaired.
	ReportCorrupt = transport.Endpoint[ReportCorruptRequest, struct{}]{Method: 0x103, Priority: transport.Interactive}
	// Abort discards the caller's incomplete share. It closes an open extent, and has no other effect on a stored share.
	Abort = transport.Endpoint[AbortRequest, struct{}]{Method: 0x104, Priority: transport.Interactive}
)

// WriteRequest locates a block-aligned range. The ranges of a share may arrive in any order.
type WriteRequest struct {
	_          struct{} `cbor:",toarray"`
	Descriptor segment.Descriptor
	Offset     int64
	// ShareLength is the length of the whole share, or UnknownLength. At least one write of a share must state it.
	ShareLength int64
	// Token is the receiving server's write token; see segment.WriteKey.
	Token []byte
}

// WriteResponse acknowledges a range.
type WriteResponse struct {
	_ struct{} `cbor:",toarray"`
	// Disk is the disk on which the whole share is now durable. It is zero while the share is incomplete.
	Disk topology.DiskID
}

// Range is a block-aligned range of a share.
type Range struct {
	_              struct{} `cbor:",toarray"`
	Offset, Length int64
}

// ReadRequest selects ranges whose lengths sum to at most transport.MaxBodySize.
type ReadRequest struct {
	Segment segment.ID
	Ranges  []Range
	// Generation, unless it is nil, is the only one that may be returned. Release 0.4.0 decodes a request only without it.
	Generation *segment.Generation
}

// ReadResponse describes the share of a Read or ReadDigest.
type ReadResponse struct {
	// IsUnverified marks a share that repair stored without a check against other shares. It may be wrong
	// although its server is honest.
	IsUnverified bool `cbor:"1,keyasint,omitempty"`
	// Generation is that of the returned bytes, and OtherGenerations are those that the server could return instead.
	Generation       segment.Generation   `cbor:"2,keyasint,omitzero"`
	OtherGenerations []segment.Generation `cbor:"3,keyasint,omitempty"`
}

// ProbeRequest lists segments of one placement.
type ProbeRequest struct {
	// Placement makes a server of the previous release ignore every moved-away statement that is older than this placement.
	Placement topology.PlacementID
	Segments  []segment.ID
	// Lengths is empty, or has for each segment the share length from which it counts as stored. A caller must name the committed
	// length of each extent, and may name 0 for other segments.
	Lengths []int64 `cbor:",omitempty"`
	// Decisions names the generation in which each segment counts as stored. A server uses its own decision if that is higher.
	Decisions segment.DecisionList `cbor:",omitzero"`
	// IncludesDetails requests ProbeResponse.Details. A server of the previous release returns none.
	IncludesDetails bool `cbor:",omitempty"`
	// Verify makes the server check every fingerprint of each share first. It is for administrators only.
	Verify bool `cbor:",omitempty"`
	// AcceptsFailedDisk makes a server whose disk has failed answer too, with the shares that it can still read. It is for operators only.
	AcceptsFailedDisk bool `cbor:",omitempty"`
}

// AddSegment appends a segment and its element of Lengths.
func (r *ProbeRequest) AddSegment(id segment.ID, shareLength int64) {
	if shareLength > 0 || len(r.Lengths) > 0 {
		r.Lengths = append(append(r.Lengths, make([]int64, len(r.Segments)-len(r.Lengths))...), shareLength)
	}
	r.Segments = append(r.Segments, id)
}

// GetLength returns the length that the request names for Segments[index], or 0.
func (r *ProbeRequest) GetLength(index int) int64 {
	if index >= len(r.Lengths) {
		return 0
	}
	return r.Lengths[index]
}

// ShareDetails describes a share of any length. It is zero without a share.
type ShareDetails struct {
	_ struct{} `cbor:",toarray"`
	// Length is durable. The first VerifiedLength bytes came from the writer or have passed a codeword check.
	Length, VerifiedLength int64
	// IsOpen means that the writer of an extent may still append to the share.
	IsOpen bool
	// Position orders the shares of one server as they lie on its disk.
	Position uint64
	// LacksKey and OtherDecision are not encoded; see ProbeResponse.
	LacksKey      bool             `cbor:"-"`
	OtherDecision segment.Decision `cbor:"-"`
}

// ProbeResponse is what the server holds at the time of the request.
type ProbeResponse struct {
	Disk topology.DiskID
	// Stored has bit i%8 of byte i/8 set if the share of Segments[i] is durable on Disk, with at least the named length.
	Stored []byte
	// Unverified has the same bits for the stored shares that no codeword check has verified up to that length since their repair.
	Unverified []byte `cbor:",omitempty"`
	// LacksKey has the same bits for the shares that are not in Stored only because they lack the decided generation's key block.
	LacksKey []byte `cbor:",omitempty"`
	// HasOtherDecision means that some share is described in another generation than the request's, because of a higher decision.
	HasOtherDecision bool `cbor:",omitempty"`
	// OtherDecisions has that decision for each such share. A server of release 0.5.0 omits it.
	OtherDecisions segment.DecisionList `cbor:",omitzero"`
	// Details is empty, or has an element for each segment.
	Details []ShareDetails `cbor:",omitempty"`
}

// NewProbeResponse answers request. getDetails describes the server's share of a segment.
func NewProbeResponse(request *ProbeRequest, disk topology.DiskID, getDetails func(segment.ID, segment.Decision) ShareDetails) *ProbeResponse {
	response := &ProbeResponse{Disk: disk, Stored: make([]byte, (len(request.Segments)+7)/8)}
	for index, id := range request.Segments {
		details := getDetails(id, request.Decisions.Get(index))
		response.HasOtherDecision = response.HasOtherDecision || details.OtherDecision != segment.Decision{}
		response.OtherDecisions.Add(index, details.OtherDecision)
		switch length := cmp.Or(request.GetLength(index), details.Length); {
		case details.Length == 0 || details.Length < length:
		case details.LacksKey:
			response.LacksKey = setBit(response.LacksKey, index)
		default:
			response.AddShare(index, details.VerifiedLength < length)
		}
		if request.IncludesDetails {
			response.Details = append(response.Details, details)
		}
	}
	return response
}

// GetDetails returns the element of Details for the request's Segments[index], or the zero value.
func (r *ProbeResponse) GetDetails(index int) ShareDetails {
	if index >= len(r.Details) {
		return ShareDetails{}
	}
	return r.Details[index]
}

// IsStored reports whether the server holds the share of the request's Segments[index].
func (r *ProbeResponse) IsStored(index int) bool { return hasBit(r.Stored, index) }

// IsUnverified reports whether that share is unverified.
func (r *ProbeResponse) IsUnverified(index int) bool { return hasBit(r.Unverified, index) }

// HasOnlyRows reports whether that share would be stored, but for its key block.
func (r *ProbeResponse) HasOnlyRows(index int) bool { return hasBit(r.LacksKey, index) }

// AddShare records that the server holds the share of the request's Segments[index].
func (r *ProbeResponse) AddShare(index int, isUnverified bool) {
	if r.Stored = setBit(r.Stored, index); isUnverified {
		r.Unverified = setBit(r.Unverified, index)
	}
}

func hasBit(bits []byte, index int) bool {
	return index/8 < len(bits) && bits[index/8]&(1<<(index%8)) != 0
}

func setBit(bits []byte, index int) []byte {
	bits = append(bits, make([]byte, max(0, index/8+1-len(bits)))...)
	bits[index/8] |= 1 << (index % 8)
	return bits
}

// ReportCorruptRequest names the share of Segment on the receiving server.
type ReportCorruptRequest struct {
	Segment segment.ID
	// Generation is that of the decode. A server that has decided on another one drops nothing.
	Generation segment.Generation `cbor:",omitzero"`
}

// AbortRequest names the incomplete share of Descriptor on the receiving server.
type AbortRequest struct{ Descriptor segment.Descriptor }
