package schema

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// ObjectRecord is a version of a key. Its size does not depend on the number of parts.
type ObjectRecord struct {
	objectFields
	// IsVersioned is false for the null version.
	IsVersioned bool
	// RestoredAt holds the times of undeletes before format 3.
	RestoredAt []catalog.Timestamp
	// Aliases holds the sequences of the version's aliases, oldest first. Some may have expired.
	Aliases []uint64
	// WriteDuration and HasAmbiguousDate are those of catalog.VersionSummary.
	WriteDuration    time.Duration
	HasAmbiguousDate bool
	// ChangedAt is the position at which the version last became current, or 0 before format 5.
	ChangedAt catalog.Position
	// TimeBeforeRenewal is how long the version had been current when a repeated write last raised ChangedAt. It needs format 6.
	TimeBeforeRenewal time.Duration
	History           catalog.KeyHistory
	// PendingMoveCount counts the copies with catalog.Condition.MayStartMove for which no delete has been refused yet.
	PendingMoveCount int
	// HasManifest means that Head seals a manifest, and that PartList holds the version's sources. Hint is its layout hint.
	HasManifest bool
	Hint        []byte
	// Tags is the segment that seals the version's tags, or zero. TagsChangedAt is the position of the last SetTagsRequest.
	Tags          segment.ID
	TagsChangedAt catalog.Position
	// LockSequence is that of the last entry of the lock log for the version, or 0.
	Lock         objectlock.Lock
	LockSequence uint64
	// FileTime is that of catalog.VersionSummary.
	FileTime catalog.Timestamp
	// TagsSetAt is the time from which a backup may have Tags. It is 0 before format 6.
	TagsSetAt catalog.Timestamp
	// IsLoggedCopy means that a restore inserts the version from the lock log although it has no lock, because it may be
	// all that is left of a version in the backup.
	IsLoggedCopy bool
	// WasKept means that an undelete or a promotion has made the version current again. It needs format 6.
	WasKept bool
	// HasKeptTags means that the version had Tags as a kept one, and that a caller without the admin grant has undeleted it. It needs format 6.
	HasKeptTags bool
}

// objectFields is the whole stored form of a null version from before format 5 without WriteDuration and HasAmbiguousDate.
type objectFields struct {
	_          struct{} `cbor:",toarray"`
	Head       segment.ID
	Size       int64
	ModifiedAt catalog.Timestamp
	PartCount  int
	PartList   uint64 // 0 if there are no parts
	// Charges starts with the lab that the version counts for.
	Charges []Charge
}

// versionedObject is the stored form of every other version.
type versionedObject struct {
	Fields           *objectFields       `cbor:"1,keyasint"`
	RestoredAt       []catalog.Timestamp `cbor:"2,keyasint,omitempty"`
	Aliases          []uint64            `cbor:"3,keyasint,omitempty"`
	WriteDuration    time.Duration       `cbor:"4,keyasint,omitempty"`
	IsNull           bool                `cbor:"5,keyasint,omitempty"`
	HasAmbiguousDate bool                `cbor:"6,keyasint,omitempty"`
	ChangedAt        catalog.Position    `cbor:"7,keyasint,omitempty"`
	PendingMoveCount int                 `cbor:"8,keyasint,omitempty"`
	HasManifest      bool                `cbor:"9,keyasint,omitempty"`
	Hint             []byte              `cbor:"10,keyasint,omitempty"`
	Lock             objectlock.Lock     `cbor:"110,keyasint,omitzero"`
	LockSequence     uint64              `cbor:"111,keyasint,omitempty"`
	catalog.KeyHistory
	Tags              segment.ID        `cbor:"120,keyasint,omitzero"`
	TagsChangedAt     catalog.Position  `cbor:"121,keyasint,omitempty"`
	FileTime          catalog.Timestamp `cbor:"170,keyasint,omitempty"`
	TagsSetAt         catalog.Timestamp `cbor:"140,keyasint,omitempty"`
	IsLoggedCopy      bool              `cbor:"141,keyasint,omitempty"`
	TimeBeforeRenewal time.Duration     `cbor:"130,keyasint,omitempty"`
	WasKept           bool              `cbor:"230,keyasint,omitempty"`
	HasKeptTags       bool              `cbor:"231,keyasint,omitempty"`
}

func NewObjectRecord(head *catalog.SegmentRecord) *ObjectRecord {
	charges := []Charge{{Lab: head.Descriptor.Writer, Bytes: head.DataLength}}
	return &ObjectRecord{objectFields: objectFields{Head: head.Descriptor.ComputeID(), Size: head.DataLength, Charges: charges}}
}

func (r *ObjectRecord) GetSummary() catalog.VersionSummary {
	return catalog.VersionSummary{
		ID: catalog.GetTag(r.Head), Size: r.Size, ModifiedAt: r.ModifiedAt, PartCount: r.PartCount, IsVersioned: r.IsVersioned,
		WriteDuration: r.WriteDuration, HasAmbiguousDate: r.HasAmbiguousDate, KeyHistory: r.History, TagsID: r.GetTagsID(), Lock: r.Lock,
		FileTime: r.FileTime,
	}
}

// ComputeAge returns for how long the version has been current, at least. A wrong wall clock at its commit cannot raise that, because
// positions follow no date; after a restore they do, and the confirmed time bounds it.
func (r *ObjectRecord) ComputeAge(confirmedTime objectlock.Time, position catalog.Position) time.Duration {
	return min(time.Duration(confirmedTime)-time.Duration(r.ModifiedAt), time.Duration(position-r.ChangedAt)+r.TimeBeforeRenewal)
}

func (r *ObjectRecord) HasTags() bool { return r.Tags != segment.ID{} }

// GetTagsID returns zero for a version without tags.
func (r *ObjectRecord) GetTagsID() catalog.Tag { return catalog.GetTag(r.Tags) }

// MarshalCBOR implements cbor.Marshaler.
func (r *ObjectRecord) MarshalCBOR() ([]byte, error) {
	if !r.IsVersioned && r.WriteDuration == 0 && !r.HasAmbiguousDate && r.ChangedAt == 0 && !r.HasManifest && !r.HasTags() && r.TagsChangedAt == 0 &&
		r.LockSequence == 0 && r.FileTime == 0 && !r.IsLoggedCopy && !r.WasKept {
		return codec.Marshal(&r.objectFields), nil
	}
	return codec.Marshal(versionedObject{
		&r.objectFields, r.RestoredAt, r.Aliases, r.WriteDuration, !r.IsVersioned, r.HasAmbiguousDate, r.ChangedAt, r.PendingMoveCount,
		r.HasManifest, r.Hint, r.Lock, r.LockSequence, r.History, r.Tags, r.TagsChangedAt, r.FileTime,
		r.TagsSetAt, r.IsLoggedCopy, r.TimeBeforeRenewal, r.WasKept, r.HasKeptTags,
	}), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *ObjectRecord) UnmarshalCBOR(data []byte) error {
	const majorTypeShift, majorTypeMap = 5, 5
	if r.IsVersioned = data[0]>>majorTypeShift == majorTypeMap; !r.IsVersioned {
		return codec.Unmarshal(data, &r.objectFields)
	}
	stored := versionedObject{Fields: &r.objectFields}
	err := codec.Unmarshal(data, &stored)
	r.RestoredAt, r.Aliases, r.WriteDuration, r.IsVersioned = stored.RestoredAt, stored.Aliases, stored.WriteDuration, !stored.IsNull
	r.HasAmbiguousDate, r.ChangedAt, r.PendingMoveCount, r.History = stored.HasAmbiguousDate, stored.ChangedAt, stored.PendingMoveCount, stored.KeyHistory
	r.HasManifest, r.Hint, r.Tags, r.TagsChangedAt = stored.HasManifest, stored.Hint, stored.Tags, stored.TagsChangedAt
	r.TimeBeforeRenewal = stored.TimeBeforeRenewal
	r.Lock, r.LockSequence = stored.Lock, stored.LockSequence
	r.FileTime = stored.FileTime
	r.TagsSetAt = stored.TagsSetAt
	r.IsLoggedCopy = stored.IsLoggedCopy
	r.WasKept = stored.WasKept
	r.HasKeptTags = stored.HasKeptTags
	return err
}
