// Package staging accounts for the incomplete shares of a store: their ranges, their memory and their locks. It does no I/O.
package staging

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tinmoor/coset/internal/coding/segment"
	"github.com/tinmoor/coset/internal/errcode"
)

// maxShareCount is the largest number of incomplete shares.
const maxShareCount = 1 << 16

// Key names an incomplete share. The ranges of different origins do not combine.
type Key struct {
	ID     segment.ID
	Origin uint8
}

// Table holds the incomplete shares. It is safe for concurrent use.
type Table struct {
	// checkID refuses a new share of a segment.
	checkID func(segment.ID) error
	mutex   sync.Mutex
	shares  map[Key]*Share
	// storedCount counts the calls of MarkStored among shares.
	storedCount int
	// memory is the total size of the deferred ranges, and byteCount that of all ranges.
	memory, byteCount atomic.Int64
	// fileNumbers has the file number of each share as a key.
	fileNumbers sync.Map
}

// NewTable returns an empty table. A share is created only if checkID accepts its segment, atomically with respect to FindShare.
func NewTable(checkID func(segment.ID) error) *Table {
	return &Table{checkID: checkID, shares: map[Key]*Share{}}
}

// getShare returns the share of key, new or not. It may be finished by the time that it is locked.
func (t *Table) getShare(key Key) (*Share, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.shares[key]
	if current == nil {
		if err := t.checkID(key.ID); err != nil {
			return nil, err
		}
		if len(t.shares) >= maxShareCount {
			return nil, errcode.New(errcode.Overloaded, "the server holds %d incomplete shares", maxShareCount)
		}
		current = &Share{Key: key, Length: -1, table: t}
		t.shares[key] = current
	}
	current.RecordWrite()
	return current, nil
}

// LockShare returns the unfinished share of key, new or not, and locked. Without mayWait it returns nil if that is in use.
func (t *Table) LockShare(key Key, mayWait bool) (*Share, error) {
	for {
		current, err := t.getShare(key)
		if err != nil {
			return nil, err
		}
		if mayWait {
			current.Lock()
		} else if !current.TryLock() {
			return nil, nil
		}
		if !current.isFinished {
			return current, nil
		}
		current.Unlock()
	}
}

// FindShare returns the share of key, which it does not lock, or nil.
func (t *Table) FindShare(key Key) *Share {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.shares[key]
}

// ListShares returns all shares, which it does not lock.
func (t *Table) ListShares() []*Share {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.shares))
}

// RenewShare restarts the expiry of a share.
func (t *Table) RenewShare(key Key) error {
	current := t.FindShare(key)
	if current == nil {
		return errcode.New(errcode.Stale, "the server holds no range of segment %s; write again", key.ID)
	}
	current.lastRenewal.Store(new(time.Now()))
	return nil
}

// HasFile reports whether an unfinished share has created the file with fileNumber.
func (t *Table) HasFile(fileNumber uint64) bool {
	_, exists := t.fileNumbers.Load(fileNumber)
	return exists
}

// GetCounts returns the number of shares and the total length of their ranges.
func (t *Table) GetCounts() (shareCount, byteCount int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return int64(len(t.shares) - t.storedCount), t.byteCount.Load()
}

// GetMemory returns the size of the deferred ranges.
func (t *Table) GetMemory() int64 { return t.memory.Load() }
