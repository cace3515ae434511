package catalog

import (
	"crypto/rand"
	"encoding/hex"

	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/topology"
)

// RequestID makes a mutation idempotent. The catalog stores the result under the ID until
// UploadEpoch closes, and refuses the ID from then on.
type RequestID struct {
	_           struct{} `cbor:",toarray"`
	UploadEpoch uint64
	Nonce       [16]byte
}

// NewRequestID returns a random ID in the current upload epoch.
func NewRequestID(clusterMap *topology.Map) RequestID {
	id := RequestID{UploadEpoch: clusterMap.UploadEpoch}
	_, _ = rand.Read(id.Nonce[:]) // crypto/rand.Read never fails.
	return id
}

// Mutation is a request to change the catalog. Exactly one pointer is set.
type Mutation struct {
	// RequestID is ignored if the mutation registers a segment. The segment's epoch and tag take its
	// role, so the stored result is also the tombstone that prevents a second registration.
	RequestID       RequestID              `cbor:"1,keyasint"`
	Commit          *CommitRequest         `cbor:"2,keyasint,omitempty"`
	Delete          *DeleteRequest         `cbor:"3,keyasint,omitempty"`
	CreateBucket    *CreateBucketRequest   `cbor:"4,keyasint,omitempty"`
	DeleteBucket    *BucketReference       `cbor:"5,keyasint,omitempty"`
	CreateUpload    *CreateUploadRequest   `cbor:"6,keyasint,omitempty"`
	RegisterPart    *RegisterPartRequest   `cbor:"7,keyasint,omitempty"`
	CompleteUpload  *CompleteUploadRequest `cbor:"8,keyasint,omitempty"`
	AbortUpload     *UploadReference       `cbor:"9,keyasint,omitempty"`
	ExtendRetention *VersionReference      `cbor:"10,keyasint,omitempty"`
	Move            *MoveRequest           `cbor:"11,keyasint,omitempty"`
	ApplyConfig     *ApplyConfigRequest    `cbor:"12,keyasint,omitempty"`
	SetGroupState   *GroupStateRequest     `cbor:"13,keyasint,omitempty"`
	SetRepairLimits *topology.RepairLimits `cbor:"14,keyasint,omitempty"`
	SetQuota        *QuotaRequest          `cbor:"15,keyasint,omitempty"`
	// RecordReads adds the lookups, listings and denials of a voter to the audit log.
	RecordReads *[]AuditRecord `cbor:"16,keyasint,omitempty"`
	// CallIDs may accompany RecordReads, by index. It changes nothing that the catalog stores.
	CallIDs []CallID `cbor:"63,keyasint,omitempty"`
	// ReleaseLostShares ends the protection of the shares that a restore left unregistered.
	ReleaseLostShares *Empty          `cbor:"17,keyasint,omitempty"`
	Abandon           *AbandonRequest `cbor:"18,keyasint,omitempty"`
	// AcceptLostCommits ends the refusal of reads after a restore.
	AcceptLostCommits *Empty `cbor:"19,keyasint,omitempty"`

	ConfigureBucket *ConfigureBucketRequest `cbor:"40,keyasint,omitempty"`
	Undelete        *UndeleteRequest        `cbor:"41,keyasint,omitempty"`
	Purge           *PurgeRequest           `cbor:"42,keyasint,omitempty"`
	ConfirmErasure  *ConfirmErasureRequest  `cbor:"43,keyasint,omitempty"`

	ConfirmDisksDestroyed *[]topology.DiskID `cbor:"50,keyasint,omitempty"`
	// ConfirmAuditExport states that the audit log is stored elsewhere up to this sequence.
	ConfirmAuditExport *uint64 `cbor:"60,keyasint,omitempty"`
	// RecordScrubRequest only adds an audit record. It needs format 4.
	RecordScrubRequest *Empty `cbor:"61,keyasint,omitempty"`

	// These three need format 5.
	RequestRenewal    *keyrenewal.RoundRequest  `cbor:"130,keyasint,omitempty"`
	StartRenewalBatch *keyrenewal.StartRequest  `cbor:"131,keyasint,omitempty"`
	DecideGenerations *keyrenewal.DecideRequest `cbor:"132,keyasint,omitempty"`

	// RepairSetting may accompany SetRepairLimits. Before format 5 it has no effect.
	RepairSetting RepairSetting `cbor:"62,keyasint,omitempty"`

	PublishCertificates *[]PublishedCertificate `cbor:"30,keyasint,omitempty"`
	// ConfirmCertificate states that the caller has stored its published certificate.
	ConfirmCertificate *CertificateReference `cbor:"31,keyasint,omitempty"`

	// ExtendUpload and RenewStream need format 5.
	ExtendUpload *ExtendUploadRequest `cbor:"100,keyasint,omitempty"`
	RenewStream  *UploadReference     `cbor:"101,keyasint,omitempty"`

	// CreateGrant, RevokeGrant and AddNames need format 5.
	CreateGrant *CreateGrantRequest `cbor:"90,keyasint,omitempty"`
	RevokeGrant *grant.Revocation   `cbor:"91,keyasint,omitempty"`
	AddNames    *AddNamesRequest    `cbor:"92,keyasint,omitempty"`

	// RecordPartSource needs format 6.
	RecordPartSource *PartSourceRequest `cbor:"160,keyasint,omitempty"`

	// SetTags needs format 5.
	SetTags *SetTagsRequest `cbor:"120,keyasint,omitempty"`
	// SetLock needs format 5.
	SetLock *SetLockRequest `cbor:"110,keyasint,omitempty"`
	// SetFileTime needs format 6.
	SetFileTime *SetFileTimeRequest `cbor:"170,keyasint,omitempty"`

	// ConfirmVersions needs format 6.
	ConfirmVersions *ConfirmVersionsRequest `cbor:"133,keyasint,omitempty"`

	// Limits needs format 5 and AcceptsChangeLimits.
	Limits ChangeLimits `cbor:"71,keyasint,omitempty"`
	// Ticket belongs to one attempt, and does not enter the log.
	Ticket Ticket `cbor:"70,keyasint,omitempty"`
}

// GetWrittenSegment returns the segment that the mutation registers, or nil. It never returns an extent, which takes many mutations.
func (m *Mutation) GetWrittenSegment() *WrittenSegment {
	switch {
	case m.Commit != nil:
		return &m.Commit.Head
	case m.CreateUpload != nil:
		return &m.CreateUpload.Metadata
	case m.RegisterPart != nil:
		return &m.RegisterPart.Part
	case m.CompleteUpload != nil:
		return &m.CompleteUpload.Head
	case m.SetTags != nil:
		return m.SetTags.Tags
	default:
		return nil
	}
}

// AcknowledgesWrite reports whether a reply to the mutation can promise that a version, or its tags, survive the loss of a group plus 2 servers.
func (m *Mutation) AcknowledgesWrite() bool {
	return m.Commit != nil || m.CompleteUpload != nil || m.SetTags != nil || m.ConfirmVersions != nil
}

// PromisesDurability reports whether the mutation's record must itself survive the loss of a group plus 2 servers once it is acknowledged.
func (m *Mutation) PromisesDurability() bool {
	return m.GetWrittenSegment() != nil || m.ConfirmVersions != nil
}

// IsAcknowledgedBy reports whether the sender of the mutation takes result for a success.
func (m *Mutation) IsAcknowledgedBy(result *MutationResult) bool {
	return result.Code == errcode.OK || result.Code == errcode.WriteOnce && m.Commit != nil && m.Commit.MayRepeatWrite()
}

// MayHaveSources reports whether the mutation can acknowledge segments that earlier mutations have registered.
func (m *Mutation) MayHaveSources() bool {
	return m.Commit != nil && (m.Commit.Manifest != nil || m.Commit.MayRepeatWrite()) || m.CompleteUpload != nil || m.ConfirmVersions != nil
}

// IsForRenewal reports whether the mutation belongs to the renewal of shares.
func (m *Mutation) IsForRenewal() bool {
	return m.RequestRenewal != nil || m.StartRenewalBatch != nil || m.DecideGenerations != nil
}

// FormatRequestID returns the ID under which errors and logs name the mutation: in hexadecimal, the tag of the
// segment that it registers, or else the nonce of RequestID. Both are random and reveal no key.
func (m *Mutation) FormatRequestID() string {
	id := m.RequestID.Nonce
	if written := m.GetWrittenSegment(); written != nil {
		id = GetTag(written.Record.Descriptor.ComputeID())
	}
	return hex.EncodeToString(id[:])
}

// ResultReference names the stored result of one of the caller's mutations.
type ResultReference struct {
	_         struct{} `cbor:",toarray"`
	RequestID RequestID
	// Descriptor replaces RequestID if the mutation registers a segment.
	Descriptor *segment.Descriptor
}

// StoredResult has no Result if the mutation was not executed before the query, or its upload epoch has closed.
type StoredResult struct {
	_      struct{} `cbor:",toarray"`
	Result *MutationResult
}

// GetResultReference returns the name of the stored result of m.
func (m *Mutation) GetResultReference() *ResultReference {
	if written := m.GetWrittenSegment(); written != nil {
		return &ResultReference{Descriptor: &written.Record.Descriptor}
	}
	return &ResultReference{RequestID: m.RequestID}
}

// CreateBucketRequest creates a bucket.
type CreateBucketRequest struct {
	Name        string
	IsWriteOnce bool
	// HasLocks also enables versioning. It needs format 5.
	HasLocks bool `cbor:",omitempty"`
}

// BucketReference names a bucket.
type BucketReference struct {
	Name string
}

// VersionReference names a version by the descriptor of its head segment.
type VersionReference struct {
	Head SegmentRecord
}

// ApplyConfigRequest stores a CA-signed configuration with a higher serial.
type ApplyConfigRequest struct {
	Signed []byte
}

// GroupStateRequest sets the operator's intent for a group.
type GroupStateRequest struct {
	Group topology.GroupID
	State topology.GroupState
}

// RepairSetting selects the field of topology.RepairLimits that a mutation changes.
type RepairSetting uint8

// The repair settings.
const (
	AllRepairSettings RepairSetting = iota
	RepairPause
	RepairRate
)

// QuotaRequest sets a lab's quota, in file bytes. 0 removes it.
type QuotaRequest struct {
	Lab        string
	QuotaBytes int64
}

// MutationResult is the result of a Mutation, successful or not.
type MutationResult struct {
	Code    errcode.Code `cbor:"1,keyasint,omitempty"`
	Message string       `cbor:"2,keyasint,omitempty"`
	// IsProvisional means that the result is a refusal that was not stored, so another attempt with the
	// same request ID may have succeeded or may still succeed.
	IsProvisional bool            `cbor:"3,keyasint,omitempty"`
	Time          Timestamp       `cbor:"4,keyasint,omitempty"`
	Version       *VersionSummary `cbor:"5,keyasint,omitempty"`
	Deletes       []DeleteOutcome `cbor:"6,keyasint,omitempty"`
	Move          *MoveResponse   `cbor:"7,keyasint,omitempty"`
	// DeletedVersions holds DeleteResult.Version by the index of the target.
	DeletedVersions map[int]*VersionSummary `cbor:"8,keyasint,omitempty"`
	Purge           *PurgeResponse          `cbor:"9,keyasint,omitempty"`
	Parts           []PartOutcome           `cbor:"30,keyasint,omitempty"`
	// IsUnfinished marks a refusal after a part of the work. The same mutation with a new request ID continues it.
	IsUnfinished bool `cbor:"160,keyasint,omitempty"`
	// SourceStates has an element for each version of a ConfirmVersionsRequest.
	SourceStates []SourceState `cbor:"130,keyasint,omitempty"`
	// RemainingQuota follows the extension of a multipart upload in format 6. It is the bytes that its lab may add, or nil without a quota.
	RemainingQuota *int64 `cbor:"131,keyasint,omitempty"`
	// Ticket is the leader's addition to its reply, and is not stored.
	Ticket Ticket `cbor:"20,keyasint,omitempty"`
}

// GetError returns the result's error, or nil for a success.
func (r *MutationResult) GetError() error {
	if r.Code == errcode.OK {
		return nil
	}
	return errcode.New(r.Code, "%s", r.Message)
}
