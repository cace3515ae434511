package schema

import (
	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
)

// TableLockEnd is empty before format 5.
const TableLockEnd = '1' // time, version ID -> LockEnd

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
