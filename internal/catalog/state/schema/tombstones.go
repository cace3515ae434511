package schema

import (
	"crypto/sha256"

	"github.com/tinmoor/coset/internal/catalog"
)

type NameHash = [sha256.Size / 2]byte

type Tombstone struct {
	ChangedAt catalog.Position `cbor:"1,keyasint"`
	// LastVersion was current until LastVersionUntil. It is nil if no version of the key is known.
	LastVersion      *catalog.Tag     `cbor:"2,keyasint,omitempty"`
	LastVersionUntil catalog.Position `cbor:"3,keyasint,omitempty"`
}

func HashName(bucket, name string) NameHash {
	hash := sha256.Sum256([]byte(bucket + "\x00" + name))
	return NameHash(hash[:])
}

func MakeKeyTombstoneKey(hash NameHash) []byte { return append(MakeKey(TableTombstone), hash[:]...) }

func MakeTombstoneQueueKey(changedAt catalog.Position, hash NameHash) []byte {
	return append(MakeKey(TableTombstoneQueue, uint64(changedAt)), hash[:]...)
}
