package catalog

import (
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/consensus/quorum"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/lineage"
	"github.com/tinmoor/coset/internal/topology"
	"github.com/tinmoor/coset/internal/transport"
)

// Reply is the envelope of every response.
type Reply[Value any] struct {
	_ struct{} `cbor:",toarray"`
	// Value is nil if the server did not execute the request, because it is not a serving voter or
	// not the leader.
	Value *Value
	// Leader is the leader as far as the server knows, or nil.
	Leader *topology.ServerID
	// MapVersion is the version of the server's map.
	MapVersion uint64
}

// Empty is a request or value without fields.
type Empty struct{}

// MapRequest asks any server for a newer map, configuration and lineage.
type MapRequest struct {
	KnownVersion uint64
	lineage.Query
}

// MapResponse holds what is newer than the MapRequest's versions.
type MapResponse struct {
	Map *topology.Map `cbor:",omitempty"`
	// IsCached is set unless Map is from the server's own state as a serving member.
	IsCached bool `cbor:",omitempty"`
	lineage.Update
}

// LookupRequest asks for the current version of a key.
type LookupRequest struct {
	_      struct{} `cbor:",toarray"`
	Bucket string
	Key    string
	Parts  PartSelection
	// Version is nil for the current version.
	Version *Tag
	Purpose LookupPurpose
}

// LookupPurpose decides what a lookup returns and how the audit log records it.
type LookupPurpose uint8

// The purposes of a lookup.
const (
	LookupForData LookupPurpose = iota
	// LookupForMetadata returns the same as LookupForData, because the metadata is sealed in the head segment.
	LookupForMetadata
	// LookupForSummary returns no segment, so no share can be requested with its answer.
	LookupForSummary
)

// WithWriteDuration is a flag of a LookupPurpose that adds WriteDuration and HasAmbiguousDate to the answer. A client of an earlier release
// would drop those fields, and so compute another digest.
const WithWriteDuration LookupPurpose = 0x80

// WithKeyHistory is a flag that likewise adds the KeyHistory. It needs format 5.
const WithKeyHistory LookupPurpose = 0x40

// WithSources is a flag without which the lookup of a version with a manifest is refused. It needs format 5.
const WithSources LookupPurpose = 0x20

// WithFileTime is a flag that adds the FileTime. It needs format 6.
const WithFileTime LookupPurpose = 0x10

// GetKind returns the purpose without its flags.
func (p LookupPurpose) GetKind() LookupPurpose {
	return p &^ (WithWriteDuration | WithKeyHistory | WithSources | WithFileTime)
}

// StampedLookupRequest is one voter's part of a leaderless lookup.
type StampedLookupRequest struct {
	_      struct{} `cbor:",toarray"`
	Bucket string
	Key    string
	// IncludesVersion asks for the version's segments. The voter then commits the read's audit record, of which the others keep copies.
	IncludesVersion bool
	Parts           PartSelection
	Purpose         LookupPurpose
}

// StampedLookupResponse is one voter's answer, which is valid only together with a quorum of others.
type StampedLookupResponse struct {
	_       struct{} `cbor:",toarray"`
	Stamp   quorum.Stamp
	Code    errcode.Code // OK, NotFound or BucketNotFound
	Digest  VersionDigest
	Version *Version
}

// RecordCopy is the audit record of the query with CallID.
type RecordCopy struct {
	_      struct{} `cbor:",toarray"`
	Record AuditRecord
	CallID CallID
}

// Validate refuses what the leader would refuse in Mutation.RecordReads.
func (c *RecordCopy) Validate() error { return validateAuditRecords([]AuditRecord{c.Record}) }

// BucketsRequest selects a page of the buckets that the caller has a grant for.
type BucketsRequest struct {
	StartAfter string
}

// UsageRequest selects a page of labs. A caller who is not an administrator gets only its own usage.
type UsageRequest struct {
	StartAfter string
}

// Page is a page of buckets or labs, in order of name.
type Page[Item any] struct {
	Items          []Item
	IsTruncated    bool
	NextStartAfter string
}

// IndexRequest selects a page of the per-placement index.
type IndexRequest struct {
	Placement     topology.PlacementID
	AfterSequence uint64
	Limit         int // 0 means MaxSegmentBatchSize
}

// DeadLogRequest selects the statements after Cursor in a group's dead log.
type DeadLogRequest struct {
	Group  topology.GroupID
	Cursor uint64
	// Origin, unless it is 0, is the only catalog that may answer.
	Origin topology.CatalogOrigin `cbor:",omitempty"`
}

// ClassifyRequest asks for the states of shares that a server of Group stores.
type ClassifyRequest struct {
	Group  topology.GroupID
	Shares []ShareReference
	// AcceptsAbsent is always set. Without it, a voter of release 0.4.0 answers ShareDead for ShareAbsent.
	AcceptsAbsent bool `cbor:",omitempty"`
	// Origin, unless it is 0, is the only catalog that may answer.
	Origin topology.CatalogOrigin `cbor:",omitempty"`
}

func newEndpoint[Request, Value any](method transport.Method, priority transport.Priority) transport.Endpoint[Request, Reply[Value]] {
	return transport.Endpoint[Request, Reply[Value]]{Method: method, Priority: priority}
}

// The catalog's RPCs. The method numbers are part of the wire format.
var (
	MapEndpoint           = newEndpoint[MapRequest, MapResponse](0x200, transport.Interactive)
	MutateEndpoint        = newEndpoint[Mutation, MutationResult](0x201, transport.Interactive)
	LookupEndpoint        = newEndpoint[LookupRequest, Version](0x202, transport.Interactive)
	StampedLookupEndpoint = newEndpoint[StampedLookupRequest, StampedLookupResponse](0x203, transport.Interactive)
	ListEndpoint          = newEndpoint[ListRequest, ListResponse](0x204, transport.Interactive)
	BucketEndpoint        = newEndpoint[BucketReference, Bucket](0x205, transport.Interactive)
	BucketsEndpoint       = newEndpoint[BucketsRequest, Page[Bucket]](0x206, transport.Interactive)
	UploadEndpoint        = newEndpoint[UploadReference, Upload](0x207, transport.Interactive)
	UploadsEndpoint       = newEndpoint[ListUploadsRequest, ListUploadsResponse](0x208, transport.Interactive)
	PartsEndpoint         = newEndpoint[ListPartsRequest, ListPartsResponse](0x209, transport.Interactive)
	SegmentsEndpoint      = newEndpoint[[]segment.ID, []topology.PlacementID](0x20a, transport.Interactive)
	IndexEndpoint         = newEndpoint[IndexRequest, IndexPage](0x20b, transport.Interactive)
	DeadLogEndpoint       = newEndpoint[DeadLogRequest, DeadLogPage](0x20c, transport.Interactive)
	ClassifyEndpoint      = newEndpoint[ClassifyRequest, []Statement](0x20d, transport.Interactive)
	ReportGroupEndpoint   = newEndpoint[GroupReport, GroupUpdate](0x20e, transport.Interactive)
	StatusEndpoint        = newEndpoint[Empty, Status](0x20f, transport.Interactive)
	UsageEndpoint         = newEndpoint[UsageRequest, Page[Usage]](0x210, transport.Interactive)
	AuditEndpoint         = newEndpoint[AuditQuery, AuditPage](0x211, transport.Interactive)
	StartBackupEndpoint   = newEndpoint[BackupRequest, BackupSession](0x212, transport.Interactive)
	MarkBackupEndpoint    = newEndpoint[BackupRequest, Empty](0x215, transport.Interactive)
	BackupChunkEndpoint   = newEndpoint[uint64, BackupChunk](0x213, transport.Bulk)
	PositionEndpoint      = newEndpoint[Empty, PositionSample](0x278, transport.Interactive)
	ResultEndpoint        = newEndpoint[ResultReference, StoredResult](0x214, transport.Interactive)
	// The next three need format 5. AwaitResultEndpoint waits briefly for a result that is not stored yet, so its absence proves nothing.
	AwaitResultEndpoint = newEndpoint[ResultReference, StoredResult](0x216, transport.Interactive)
	// BucketHintEndpoint tells whether the bucket exists in one voter's state, which may be old.
	BucketHintEndpoint = newEndpoint[BucketReference, bool](0x217, transport.Interactive)
	// RecordCopyEndpoint makes another voter store a copy of the audit record of a query.
	RecordCopyEndpoint = transport.Endpoint[RecordCopy, Empty]{Method: 0x218, Priority: transport.Interactive}
)
