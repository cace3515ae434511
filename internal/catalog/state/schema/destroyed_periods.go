package schema

import (
	"crypto/sha256"

	"github.com/tinmoor/coset/internal/catalog"
)

// Period is the wall-clock times from Start up to, but not including, End.
type Period struct {
	_          struct{} `cbor:",toarray"`
	Start, End catalog.Timestamp
}

func MakePeriodsKey(bucket, name string, hashLength int) []byte {
	hash := sha256.Sum256([]byte(name))
	return append(MakeBucketPrefix(TableDestroyedPeriods, bucket), hash[:hashLength]...)
}
