package schema

import (
	"encoding/binary"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// The history of a key holds its kept versions and its delete markers, from the newest to the oldest. The current
// version, if there is one, is newer than all of them and is in TableObject alone, so its lookup reads no history.

// HistoryRecord is a kept version, a delete marker or an alias.
type HistoryRecord struct {
	Key string `cbor:"1,keyasint"`
	// Exactly one of Object, Marker and Alias is set.
	Object *ObjectRecord           `cbor:"2,keyasint,omitempty"`
	Marker *catalog.VersionSummary `cbor:"3,keyasint,omitempty"`
	Alias  *AliasRecord            `cbor:"6,keyasint,omitempty"`
	// Sequence orders the entries of a bucket by KeptAt, the catalog time at which they entered the history.
	Sequence uint64        `cbor:"4,keyasint"`
	KeptAt   time.Duration `cbor:"5,keyasint"`
	// ReplacedAt is when a version ceased to be current, or 0 before format 3.
	ReplacedAt catalog.Timestamp `cbor:"7,keyasint,omitempty"`
}

func (r *HistoryRecord) GetSummary() catalog.VersionSummary {
	if r.Marker != nil {
		return *r.Marker
	} else if r.Alias != nil {
		return r.Alias.Summary
	}
	return r.Object.GetSummary()
}

// ListIDs returns the IDs that select the entry.
func (r *HistoryRecord) ListIDs() []catalog.Tag {
	summary := r.GetSummary()
	if summary.IsVersioned {
		return []catalog.Tag{summary.ID}
	}
	return []catalog.Tag{summary.ID, catalog.NullVersion}
}

func MakeHistoryKey(bucket, key string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(MakeNamePrefix(TableHistory, bucket, key), ^sequence)
}

func MakeVersionIDKey(bucket, key string, id catalog.Tag) []byte {
	return append(MakeNamePrefix(TableVersionID, bucket, key), id[:]...)
}

func MakeExpiryKey(bucket string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(MakeBucketPrefix(TableExpiry, bucket), sequence)
}

// An undelete makes a version the newest of its key, with a new time. It leaves an alias in the version's former entry, so
// the history still tells what the key held at each time. An alias expires like any entry, and so before its version.

// AliasRecord is a history entry that stands for a newer one, or for the current version.
type AliasRecord struct {
	// Summary has the alias's own ID, and the time at which the version became current then.
	Summary catalog.VersionSummary `cbor:"1,keyasint"`
	Target  catalog.Tag            `cbor:"2,keyasint"`
	// EarlierTimes holds the times at which the version became current before that, if it had undeletes before format 3.
	EarlierTimes []catalog.Timestamp `cbor:"3,keyasint,omitempty"`
}

// GetStartTime returns when the entry last became the latest of its key, other than by the destruction of newer ones.
func (r *HistoryRecord) GetStartTime() catalog.Timestamp {
	if r.Object != nil && len(r.Object.RestoredAt) > 0 {
		return r.Object.RestoredAt[len(r.Object.RestoredAt)-1]
	}
	return r.GetSummary().ModifiedAt
}
