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
	// Segments holds the head, and then the part list.
	Segments []LoggedSegment `cbor:"6,keyasint,omitempty"`
	// OriginalKey and OriginalHead name the version that first had the sources of a copy.
	OriginalKey  string     `cbor:"7,keyasint,omitempty"`
	OriginalHead segment.ID `cbor:"8,keyasint,omitzero"`
}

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
