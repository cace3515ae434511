package state

import (
	"crypto/sha256"
	"time"

	"github.com/tinmoor/coset/internal/catalog"
)

// The last change of a key is in its objectRecord or, while it has no current version, in its tombstone. A bucket and each of its
// settings have a tombstone too, under a name that is no valid key. Tombstones outlast their bucket.

// minTombstoneLifetime is how long a tombstone is kept in any case.
const minTombstoneLifetime = 24 * time.Hour

// retainedTombstoneCount is the number of the newest tombstones that never expire. It is a variable for tests.
var retainedTombstoneCount int64 = 1_000_000

// The names of the tombstones that belong to no key.
const (
	bucketTombstoneName     = ""
	versioningTombstoneName = "\xffversioning"
	lifecycleTombstoneName  = "\xfflifecycle"
	corsTombstoneName       = "\xffcors"
)

type nameHash = [sha256.Size / 2]byte

type tombstone struct {
	ChangedAt catalog.Position `cbor:"1,keyasint"`
	// LastVersion was current until LastVersionUntil. It is nil if no version of the key is known.
	LastVersion      *catalog.Tag     `cbor:"2,keyasint,omitempty"`
	LastVersionUntil catalog.Position `cbor:"3,keyasint,omitempty"`
}

func hashName(bucket, name string) nameHash {
	hash := sha256.Sum256([]byte(bucket + "\x00" + name))
	return nameHash(hash[:])
}

func makeKeyTombstoneKey(hash nameHash) []byte { return append(makeKey(tableTombstone), hash[:]...) }

func makeTombstoneQueueKey(changedAt catalog.Position, hash nameHash) []byte {
	return append(makeKey(tableTombstoneQueue, uint64(changedAt)), hash[:]...)
}

// findTombstone returns the zero value if there is none.
func (v *View) findTombstone(hash nameHash) (found tombstone) {
	v.loadRecord(makeKeyTombstoneKey(hash), &found)
	return found
}

// takeTombstone is findTombstone that also removes it.
func (t *transaction) takeTombstone(hash nameHash) tombstone {
	found := t.findTombstone(hash)
	if found.ChangedAt != 0 {
		t.deleteRecord(makeKeyTombstoneKey(hash))
		t.deleteRecord(makeTombstoneQueueKey(found.ChangedAt, hash))
		t.counters.TombstoneCount--
	}
	return found
}

// storeTombstone records a change of name that leaves no current version. removed is the version that was current, or nil.
func (t *transaction) storeTombstone(bucket, name string, removed *objectRecord) {
	if !t.hasFormat5() {
		return
	}
	hash := hashName(bucket, name)
	stored := t.takeTombstone(hash)
	if stored.ChangedAt = t.counters.Position; removed != nil {
		stored.LastVersion, stored.LastVersionUntil = new(catalog.GetTag(removed.Head)), t.counters.Position
	}
	t.storeRecord(makeKeyTombstoneKey(hash), &stored)
	t.storeRecord(makeTombstoneQueueKey(stored.ChangedAt, hash), hash)
	t.counters.TombstoneCount++
}

// recordCurrentVersion sets the history of object, which becomes the current version of key in place of previous, which may be nil.
func (t *transaction) recordCurrentVersion(bucket, key string, previous, object *objectRecord) {
	if !t.hasFormat5() {
		return
	}
	object.ChangedAt = t.counters.Position
	if previous != nil {
		object.History = catalog.KeyHistory{OtherVersionUntil: t.counters.Position, HasPredecessor: true}
		return
	}
	switch found := t.takeTombstone(hashName(bucket, key)); {
	case found.LastVersion == nil:
		object.History.OtherVersionUntil = max(object.History.OtherVersionUntil, t.counters.ExpiredUntil)
	case *found.LastVersion != catalog.GetTag(object.Head):
		object.History = catalog.KeyHistory{OtherVersionUntil: found.LastVersionUntil, HasPredecessor: true}
	}
}

// recordWrittenVersion is recordCurrentVersion for a new version whose condition has held.
func (t *transaction) recordWrittenVersion(bucket, key string, previous, object *objectRecord, condition catalog.Condition) {
	if !t.hasFormat5() {
		return
	}
	t.recordCurrentVersion(bucket, key, previous, object)
	object.History.WriterSession = condition.WriterSession
	if condition.KeepsContents && condition.IfMatch != nil && previous.Size == object.Size {
		object.History = t.getKeyHistory(previous)
	}
}

// renewCurrentVersion counts as a change of key for an acknowledged request that leaves current in place.
func (t *transaction) renewCurrentVersion(bucket, key string, current *objectRecord) {
	if t.hasFormat5() {
		current.History = t.getKeyHistory(current)
		current.ChangedAt = t.counters.Position
		t.storeRecord(makeObjectKey(bucket, key), current)
	}
}

// getKeyHistory adds that a lost history may have had other versions.
func (v *View) getKeyHistory(object *objectRecord) catalog.KeyHistory {
	history, restorePosition := object.History, v.getCounters().RestorePosition
	history.OtherVersionUntil = max(history.OtherVersionUntil, restorePosition)
	if object.ChangedAt < restorePosition {
		history.WriterSession = 0
	}
	return history
}

// expireTombstones drops the oldest tombstones, and returns what is left of budget.
func (t *transaction) expireTombstones(budget int) int {
	counters := &t.counters
	if counters.TombstoneCount <= retainedTombstoneCount {
		return budget
	}
	end := makeKey(tableTombstoneQueue, uint64(max(0, counters.Position.Add(-minTombstoneLifetime))))
	for _, hash := range scanRecords[nameHash](&t.View, makeKey(tableTombstoneQueue, uint64(counters.ExpiredUntil)), end) {
		if budget <= 0 || counters.TombstoneCount <= retainedTombstoneCount {
			break
		}
		counters.ExpiredUntil = t.takeTombstone(*hash).ChangedAt
		counters.RecordedSince = max(counters.RecordedSince, counters.ExpiredUntil)
		budget--
	}
	return budget
}
