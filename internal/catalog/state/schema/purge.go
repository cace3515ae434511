package schema

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// TablePurgeMarkerCount maps a deleted bucket to its catalog.Bucket.PurgedKeyCount. It is empty before format 6.
const TablePurgeMarkerCount = 164

// PurgedRecord exists from the purge of a segment until its erasure is confirmed, so that a repeated purge finds it.
type PurgedRecord struct {
	_      struct{} `cbor:",toarray"`
	Key    string
	IsDead bool
}

// RetiredRecord lets a purge find a segment, and its parts, during their retention.
type RetiredRecord struct {
	_        struct{} `cbor:",toarray"`
	Key      string
	PartList uint64
}

func MakeRetirementKey(table byte, bucket, key string, id segment.ID) []byte {
	return append(MakeNamePrefix(table, bucket, key), id[:]...)
}

func GetLastSegmentID(key []byte) segment.ID { return segment.ID(key[len(key)-len(segment.ID{}):]) }

// PurgeTombstone is the last purge of one key or prefix. It is permanent and outlasts its bucket.
type PurgeTombstone struct {
	Position catalog.Position  `cbor:"1,keyasint"`
	Time     catalog.Timestamp `cbor:"2,keyasint"`
}

func MakePurgeLengthKey(bucket string, length int) []byte {
	return binary.BigEndian.AppendUint64(MakeBucketPrefix(TablePurgeTombstone, bucket), uint64(length))
}

func MakePurgeTombstoneKey(bucket, prefix string) []byte {
	hash := HashName(bucket, prefix)
	return append(MakePurgeLengthKey(bucket, len(prefix)), hash[:]...)
}

func MakePurgeMarkerKey(bucket, key string, kind catalog.Tag) []byte {
	hash := sha256.Sum256([]byte(key))
	markerKey := append(MakeBucketPrefix(TablePurgeMarker, bucket), hash[:]...)
	if kind == catalog.UnmatchedPurgeMarker {
		return append(markerKey, 0)
	}
	return markerKey
}
