package schema

import (
	"encoding/binary"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// ChangeLogBounds says that a bucket's change log holds the sequences in (Start, End]. It is zero before format 5.
type ChangeLogBounds struct {
	// CreatedAt is the position of the bucket's creation, or 0 if that preceded format 5.
	CreatedAt catalog.Position `cbor:"1,keyasint,omitempty"`
	Start     uint64           `cbor:"2,keyasint,omitempty"`
	End       uint64           `cbor:"3,keyasint,omitempty"`
	// TrimDueAt is that of the log's one ChangeTrimTask, unless the log is empty.
	TrimDueAt time.Duration `cbor:"4,keyasint,omitempty"`
}

// ChangeTrimTask drops the changes up to End.
type ChangeTrimTask struct {
	_      struct{} `cbor:",toarray"`
	Bucket string
	End    uint64
}

// MakeTrimTaskKey returns the key of the bucket's ChangeTrimTask. It has no sequence, so that the bucket's deletion finds it.
func (r *BucketRecord) MakeTrimTaskKey() []byte {
	hash := HashName(r.Name, "")
	return append(MakeKey(TableQueue, uint64(r.Changes.TrimDueAt)), hash[:]...)
}

func MakeChangeKey(bucket string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(MakeBucketPrefix(TableChange, bucket), sequence)
}
