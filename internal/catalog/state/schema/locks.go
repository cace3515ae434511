package schema

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// The tables of locks. They are empty before format 5.
const (
	TableLockEnd = '1' // time, version ID -> LockEnd
	TableLockLog = '2' // sequence -> the encoding of a LockRecord
)

// LockLogStateKey is the key of the LockLogState.
var LockLogStateKey = []byte{'0'}

// LockEnd says that a purge or an expiry may be waiting for the lock of a version, which does not end before DueAt.
type LockEnd struct {
	_           struct{} `cbor:",toarray"`
	DueAt       objectlock.Time
	Bucket, Key string
	Version     catalog.Tag
}

func (e *LockEnd) MakeKey() []byte {
	return append(MakeKey(TableLockEnd, uint64(e.DueAt)), e.Version[:]...)
}

// LockRecord is an entry of the lock log: a bucket's default retention, or a version with its lock.
type LockRecord struct {
	Bucket           string                       `cbor:"1,keyasint"`
	IsWriteOnce      bool                         `cbor:"2,keyasint,omitempty"`
	DefaultRetention *objectlock.DefaultRetention `cbor:"3,keyasint,omitempty"`
	Key              string                       `cbor:"4,keyasint,omitempty"`
	Object           *ObjectRecord                `cbor:"5,keyasint,omitempty"`
	// Segments holds the head, and then the part list. It is empty if the version has ended.
	Segments []LoggedSegment `cbor:"6,keyasint,omitempty"`
	// OriginalKey and OriginalHead name the version that first had the sources of a copy.
	OriginalKey  string     `cbor:"7,keyasint,omitempty"`
	OriginalHead segment.ID `cbor:"8,keyasint,omitzero"`
	// The fields below need format 6. Tags is the segment of Object.Tags.
	Tags  *LoggedSegment `cbor:"140,keyasint,omitempty"`
	State VersionState   `cbor:"141,keyasint,omitempty"`
	// Versioning is that of a bucket without locks, and otherwise nil.
	Versioning *catalog.Versioning `cbor:"142,keyasint,omitempty"`
	// ReplacedAt is the time at which a version with the state VersionReplaced ceased to be current.
	ReplacedAt catalog.Timestamp `cbor:"143,keyasint,omitempty"`
	// Source is set in the first record of a copy that was encoded again.
	Source *catalog.CopySource `cbor:"144,keyasint,omitempty"`
	// IsRewritten means that a destroyed version has passed its lock to its rewrite, which an earlier record has.
	IsRewritten bool `cbor:"240,keyasint,omitempty"`
	// RetiredDisk is the only field of an entry for a disk that has left the cluster.
	RetiredDisk *catalog.RetiredDisk `cbor:"145,keyasint,omitempty"`
}

// VersionState is what a LockRecord says about the position of its version in the key's history.
type VersionState uint8

// The states of a logged version.
const (
	// VersionCurrent is also the state in every record of format 5.
	VersionCurrent VersionState = iota
	// VersionReplaced means that the version is kept behind a newer one or a delete marker.
	VersionReplaced
	// VersionReinstated means that an undelete or a promotion has made the version current again.
	VersionReinstated
	// VersionDestroyed means that the version has ended.
	VersionDestroyed
)

// LoggedSegment is a segment of a LockRecord. ListNumber is its number in the part list.
type LoggedSegment struct {
	_           struct{} `cbor:",toarray"`
	Record      catalog.SegmentRecord
	ShareLength int64
	ListNumber  uint64
}

// LockLogState is the record at LockLogStateKey.
type LockLogState struct {
	// LastSequence is that of the last entry, which may have been deleted since.
	LastSequence uint64 `cbor:"1,keyasint,omitempty"`
	// SkippedSequence is above every sequence of a lost history. Later entries are above both.
	SkippedSequence uint64 `cbor:"2,keyasint,omitempty"`
	// NeedsSurvey is set from a restore until the entries that servers have above MergedSequence are merged.
	NeedsSurvey    bool   `cbor:"3,keyasint,omitempty"`
	MergedSequence uint64 `cbor:"4,keyasint,omitempty"`
}

// UnloggedVersion is a changed version whose entry of the lock log a command has left to a task. It needs format 6.
type UnloggedVersion struct {
	Bucket string     `cbor:"1,keyasint"`
	Key    string     `cbor:"2,keyasint"`
	Head   segment.ID `cbor:"3,keyasint"`
	// WasKept means that the change has taken the version out of the history.
	WasKept bool `cbor:"4,keyasint,omitempty"`
}
