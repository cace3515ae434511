package schema

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/catalog"
)

// ChangeLogBounds says that a bucket's change log holds the sequences in (Start, End]. It is zero before format 5.
type ChangeLogBounds struct {
	// CreatedAt is the position of the bucket's creation, or 0 if that preceded format 5.
	CreatedAt catalog.Position `cbor:"1,keyasint,omitempty"`
	Start     uint64           `cbor:"2,keyasint,omitempty"`
	End       uint64           `cbor:"3,keyasint,omitempty"`
	// TrimTaskKey is that of the log's one ChangeTrimTask, unless the log is empty.
	TrimTaskKey []byte `cbor:"4,keyasint,omitempty"`
}

// ChangeTrimTask drops the changes up to End.
type ChangeTrimTask struct {
	_      struct{} `cbor:",toarray"`
	Bucket string
	End    uint64
}

func MakeChangeKey(bucket string, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(MakeBucketPrefix(TableChange, bucket), sequence)
}
