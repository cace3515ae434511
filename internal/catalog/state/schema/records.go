package schema

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/keyrenewal"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/grant"
	"github.com/tinmoor/coset/internal/identity"
	"github.com/tinmoor/coset/internal/topology"
)

// FormatVersion is the version of the keys and records. Each format only adds to the previous one, so records of every format decode.
const FormatVersion = topology.LatestCatalogFormat

// ClusterRecord is the state that changes rarely.
type ClusterRecord struct {
	FormatVersion int
	// ClusterID is the consensus cluster that the state was initialized or restored for.
	ClusterID uint64
	Map       topology.Map
	// EpochStartedAt is the catalog time at which Map.UploadEpoch began.
	EpochStartedAt time.Duration
	// ProtectedEpochs are closed epochs whose commits a restore may have lost. Their unregistered
	// shares are not declared dead.
	ProtectedEpochs []EpochRange
	// ReleasedEpochs were protected until an operator released their unregistered shares.
	ReleasedEpochs []EpochRange `cbor:",omitempty"`
	// ProtectedSequence is format 1's record of a restore, which the migration converts. It is 0 afterwards.
	ProtectedSequence uint64
	// WasRestored means that placements may have unconfirmed segments.
	WasRestored bool `cbor:",omitempty"`
	// RestoredTo is the leader's wall clock at the last command of the most recently restored backup, or 0.
	RestoredTo catalog.Timestamp `cbor:",omitempty"`
	// RestoredBackupSequence is Counters.BackupSequence at the last restore.
	RestoredBackupSequence uint64 `cbor:",omitempty"`
	// AuditGaps holds what restores and recoveries have skipped, in ascending order.
	AuditGaps []AuditGap `cbor:",omitempty"`
	// Renewal needs format 5.
	Renewal keyrenewal.Round `cbor:",omitzero"`
	// MinRetentionEnd is the catalog time until which readers may rely on a retention that has since been reduced.
	MinRetentionEnd time.Duration `cbor:",omitempty"`
}

// EpochRange is the upload epochs from First up to, but not including, End.
type EpochRange struct{ First, End uint64 }

// Counters is the state that almost every command changes.
type Counters struct {
	changeCounters
	// Clock is the catalog time: the sum of the leaders' ticks. It stands still while there is no leader.
	Clock time.Duration `cbor:"1,keyasint"`
	// Time is the leader's wall clock at the last command.
	Time catalog.Timestamp `cbor:"2,keyasint"`
	// Sequence is the last number given to an index entry, a part list or a task.
	Sequence      uint64 `cbor:"3,keyasint"`
	AuditSequence uint64 `cbor:"4,keyasint"`
	// QueueCursor is a lower bound of the queue's keys. It spares ticks the deleted ones.
	QueueCursor []byte         `cbor:"5,keyasint"`
	Totals      catalog.Totals `cbor:"6,keyasint"`
	// ExportedAuditSequence is the last audit record that an operator has stored elsewhere.
	ExportedAuditSequence uint64 `cbor:"12,keyasint,omitempty"`
	// BackupSequence is that of the last audit record of a backup or restore in format 4, or 0.
	BackupSequence uint64 `cbor:"13,keyasint,omitempty"`
	// BackupStartedAt is the Time of that record. No backup has a version from after BackedUpUntil.
	BackupStartedAt catalog.Timestamp `cbor:"14,keyasint,omitempty"`
	BackedUpUntil   catalog.Timestamp `cbor:"15,keyasint,omitempty"`
	// MaxCreationTime is the latest date of a version or upload that was stored in format 4. The log is not in order of time.
	MaxCreationTime catalog.Timestamp `cbor:"25,keyasint,omitempty"`
	// IsPausedByOperator and OperatorPauseDuration limit the pauses of repair.
	IsPausedByOperator    bool          `cbor:"16,keyasint,omitempty"`
	OperatorPauseDuration time.Duration `cbor:"17,keyasint,omitempty"`
	// MaxAuditDelay is the longest interval between the Time of an audit record and its commit in format 4.
	MaxAuditDelay time.Duration `cbor:"18,keyasint,omitempty"`
}

type BucketRecord struct {
	// IsDeleted marks a result of GetPurgeableBucket that must not be stored.
	IsDeleted bool `cbor:"-"`

	catalog.Bucket
	UploadCount int64 `cbor:"16,keyasint"`
	// StreamCount counts the streams that have an Account.
	StreamCount int64 `cbor:"130,keyasint,omitempty"`
	// ExpiryTask is the ID of the one ExpiryTask that applies VersionExpiry.
	ExpiryTask uint64 `cbor:"17,keyasint,omitempty"`
	// LastPurgeRetainedUntil is the catalog time at which the retention would have ended for the last purged key.
	// RecentPurgesStartedAt is the wall clock at the first purge that followed such an end.
	LastPurgeRetainedUntil time.Duration     `cbor:"23,keyasint,omitempty"`
	RecentPurgesStartedAt  catalog.Timestamp `cbor:"24,keyasint,omitempty"`
	// DestroyedUntil is the latest time at which a version was current that has expired, or was destroyed without versioning.
	DestroyedUntil catalog.Timestamp `cbor:"28,keyasint,omitempty"`
	// MaxDeletedVersionTime is the latest ModifiedAt of a current version that was deleted without being kept. It starts with format 4.
	MaxDeletedVersionTime catalog.Timestamp `cbor:"29,keyasint,omitempty"`
	// LockSequence is that of the last entry of the lock log for the default retention, or 0.
	LockSequence uint64 `cbor:"112,keyasint,omitempty"`
	// PredecessorDeletedAt is the position at which the last bucket of this name was deleted, or 0.
	PredecessorDeletedAt catalog.Position `cbor:"40,keyasint,omitempty"`
	Changes              ChangeLogBounds  `cbor:"120,keyasint,omitzero"`
	// RevokedThrough is the grant ID up to which an unfinished deletion of the bucket has revoked all, or nil. It needs format 6.
	RevokedThrough []byte `cbor:"160,keyasint,omitempty"`
}

// Charge is the file bytes that one lab has in a version or an upload.
type Charge struct {
	_     struct{} `cbor:",toarray"`
	Lab   string
	Bytes int64
}

// SegmentRecord exists from the registration of a segment until it is dead.
type SegmentRecord struct {
	_           struct{} `cbor:",toarray"`
	Record      catalog.SegmentRecord
	Sequence    uint64 // of the segment's index entry
	ShareLength int64
	// ExtendedUntil is the catalog time until which a reader has asked to keep the version, or 0.
	ExtendedUntil time.Duration
}

type IndexRecord struct {
	_           struct{} `cbor:",toarray"`
	Descriptor  segment.Descriptor
	ShareLength int64
	// MissingCount is the number of shares that were not acknowledged. Nothing reads it, but it is part of the stored format.
	MissingCount int
}

func (r *IndexRecord) MakeEntry(sequence uint64) catalog.IndexEntry {
	return catalog.IndexEntry{Sequence: sequence, ID: r.Descriptor.ComputeID(), Descriptor: r.Descriptor, ShareLength: r.ShareLength}
}

type UploadRecord struct {
	Upload   catalog.Upload
	PartList uint64
	Charges  []Charge
	// ExtentCount counts the extents in PartList.
	ExtentCount int `cbor:",omitempty"`
	// Stream is set in TableStream. Such an upload has no metadata segment and no parts.
	Stream *StreamRecord `cbor:",omitempty"`
	// Account is set for a stream that has started in format 6. Any other stream has no charges.
	Account *StreamAccount `cbor:"130,keyasint,omitempty"`
	// PieceCount counts the pieces of the parts that were registered in format 6.
	PieceCount int `cbor:"220,keyasint,omitempty"`
	// CreationPosition is set for a multipart upload that has started in format 6.
	CreationPosition catalog.Position `cbor:"230,keyasint,omitempty"`
}

// Task is an entry of the queue. It expires an upload or a bucket's kept versions, or ends a retention.
type Task struct {
	// Upload is the upload to expire if it still has PartList.
	Upload *catalog.UploadReference `cbor:"1,keyasint,omitempty"`
	// Segment dies, and with it the parts in PartList.
	Segment  segment.ID `cbor:"2,keyasint"`
	PartList uint64     `cbor:"3,keyasint,omitempty"`
	// RetiredAt is the catalog time at which Segment was superseded.
	RetiredAt time.Duration `cbor:"4,keyasint,omitempty"`
	// Bucket and Key are those of Segment. They are empty in a task of format 1.
	Bucket string      `cbor:"5,keyasint,omitempty"`
	Key    string      `cbor:"6,keyasint,omitempty"`
	Expiry *ExpiryTask `cbor:"7,keyasint,omitempty"`
	// LockSequence is the replaced entry of the lock log to delete.
	LockSequence uint64 `cbor:"110,keyasint,omitempty"`
	// Grant is the grant to forget.
	Grant *grant.Revocation `cbor:"90,keyasint,omitempty"`
	Trim  *ChangeTrimTask   `cbor:"120,keyasint,omitempty"`
	// EndedMember leaves its copy sets, and EmptyCopySet loses its names.
	EndedMember  *segment.ID      `cbor:"160,keyasint,omitempty"`
	EmptyCopySet *segment.ID      `cbor:"161,keyasint,omitempty"`
	Unlogged     *UnloggedVersion `cbor:"162,keyasint,omitempty"`
	// WithdrawnSigner has a WithdrawalRecord.
	WithdrawnSigner *identity.PublicKey `cbor:"220,keyasint,omitempty"`
	// TagsOf is set if Segment holds tags that a backup may have. It is the head of their version, and needs format 6.
	TagsOf segment.ID `cbor:"140,keyasint,omitzero"`
	// UncheckedLockRange holds entries of the lock log from before format 6.
	UncheckedLockRange *objectlock.LogRange `cbor:"141,keyasint,omitempty"`
	// DisplacingKey has an entry in the lock log, and still has records in TableSharedFile.
	DisplacingKey *catalog.KeyReference `cbor:"230,keyasint,omitempty"`
	// FirstUnindexedReference is the key from which TableReference may have records of format 5 that TableSharedFile lacks.
	FirstUnindexedReference []byte `cbor:"231,keyasint,omitempty"`
}

type ExpiryTask struct {
	Bucket string
	ID     uint64
	// FirstSequence is a lower bound of the bucket's history. It spares the task the deleted records.
	FirstSequence uint64
}

// DeadLogBounds says that a group's dead log holds the statements with cursors in (Start, End]. A restore leaves the earlier ones below Start.
type DeadLogBounds struct{ Start, End uint64 }

// changeCounters is the part of Counters that format 5 adds for the changes of keys.
type changeCounters struct {
	// Position is that of the last command.
	Position catalog.Position `cbor:"40,keyasint,omitempty"`
	// RecordedSince is the position after which every change has its record. It is 0 for a catalog that has always had format 5,
	// was never restored, and has dropped no tombstone.
	RecordedSince catalog.Position `cbor:"41,keyasint,omitempty"`
	// RestorePosition is that of the last restore or lossy recovery. It is above every position of the lost history.
	RestorePosition catalog.Position `cbor:"42,keyasint,omitempty"`
	// ExpiredUntil is the position of the last tombstone that was dropped.
	ExpiredUntil   catalog.Position `cbor:"43,keyasint,omitempty"`
	TombstoneCount int64            `cbor:"44,keyasint,omitempty"`
	// LastPurgePosition spares most commits the search for a PurgeTombstone.
	LastPurgePosition catalog.Position `cbor:"45,keyasint,omitempty"`
	// ExpiryRulesPosition is that of the last change of TableExpiryRules.
	ExpiryRulesPosition catalog.Position `cbor:"120,keyasint,omitempty"`
}

func (c *ClusterRecord) GetProtectedEpochEnd() uint64 {
	if len(c.ProtectedEpochs) == 0 {
		return 0
	}
	return c.ProtectedEpochs[len(c.ProtectedEpochs)-1].End
}
