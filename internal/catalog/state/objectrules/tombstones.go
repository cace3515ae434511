package objectrules

import (
	"time"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/queries"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// The last change of a key is in its ObjectRecord or, while it has no current version, in its tombstone. A bucket and each of its
// settings have a tombstone too, under a name that is no valid key. Tombstones outlast their bucket.

// MinTombstoneLifetime is how long a tombstone is kept in any case.
const MinTombstoneLifetime = 24 * time.Hour

// RetainedTombstoneCount is the number of the newest tombstones that never expire. It is a variable for tests.
var RetainedTombstoneCount int64 = 1_000_000

// The names of the tombstones that belong to no key.
const (
	bucketTombstoneName     = ""
	versioningTombstoneName = "\xffversioning"
	lifecycleTombstoneName  = "\xfflifecycle"
	corsTombstoneName       = "\xffcors"
	// lockTombstoneName is that of the default retention. A version ID follows it for the lock of that version.
	lockTombstoneName = "\xfflock"
)

// takeTombstone is FindTombstone that also removes it.
func (t *Rules) takeTombstone(hash schema.NameHash) schema.Tombstone {
	found := t.FindTombstone(hash)
	if found.ChangedAt != 0 {
		t.DeleteRecord(schema.MakeKeyTombstoneKey(hash))
		t.DeleteRecord(schema.MakeTombstoneQueueKey(found.ChangedAt, hash))
		t.Counters.TombstoneCount--
	}
	return found
}

// storeTombstone records a change of name that leaves no current version. removed is the version that was current, or nil.
func (t *Rules) storeTombstone(bucket, name string, removed *schema.ObjectRecord) {
	hash := schema.HashName(bucket, name)
	stored := t.takeTombstone(hash)
	if stored.ChangedAt = t.Counters.Position; removed != nil {
		stored.LastVersion, stored.LastVersionUntil = new(catalog.GetTag(removed.Head)), t.Counters.Position
	}
	t.StoreRecord(schema.MakeKeyTombstoneKey(hash), &stored)
	t.StoreRecord(schema.MakeTombstoneQueueKey(stored.ChangedAt, hash), hash)
	t.Counters.TombstoneCount++
}

// recordCurrentVersion sets the history of object, which becomes the current version of key in place of previous, which may be nil.
func (t *Rules) recordCurrentVersion(bucket, key string, previous, object *schema.ObjectRecord) {
	object.ChangedAt = t.Counters.Position
	object.TimeBeforeRenewal = 0
	if previous != nil {
		object.History = catalog.KeyHistory{OtherVersionUntil: t.Counters.Position, HasPredecessor: true}
		return
	}
	switch found := t.takeTombstone(schema.HashName(bucket, key)); {
	case found.LastVersion == nil:
		object.History.OtherVersionUntil = max(object.History.OtherVersionUntil, t.Counters.ExpiredUntil)
	case *found.LastVersion != catalog.GetTag(object.Head):
		object.History = catalog.KeyHistory{OtherVersionUntil: found.LastVersionUntil, HasPredecessor: true}
	}
}

// recordWrittenVersion is recordCurrentVersion for a new version whose condition has held.
func (t *Rules) recordWrittenVersion(bucket, key string, previous, object *schema.ObjectRecord, condition catalog.Condition) {
	t.recordCurrentVersion(bucket, key, previous, object)
	object.History.WriterSession = condition.WriterSession
	if condition.KeepsContents && condition.IfMatch != nil && previous.Size == object.Size {
		object.History = t.GetKeyHistory(previous)
	}
}

// renewCurrentVersion counts as a change of key for an acknowledged request that leaves current in place.
func (t *Rules) renewCurrentVersion(bucket, key string, current *schema.ObjectRecord) {
	current.History = t.GetKeyHistory(current)
	if t.HasFormat6() {
		current.TimeBeforeRenewal += time.Duration(t.Counters.Position - current.ChangedAt)
	}
	current.ChangedAt = t.Counters.Position
	t.StoreRecord(schema.MakeObjectKey(bucket, key), current)
}

// ExpireTombstones drops the oldest tombstones, and returns what is left of budget.
func (t *Rules) ExpireTombstones(budget int) int {
	counters := &t.Counters
	if counters.TombstoneCount <= RetainedTombstoneCount {
		return budget
	}
	end := schema.MakeKey(schema.TableTombstoneQueue, uint64(max(0, counters.Position.Add(-MinTombstoneLifetime))))
	for _, hash := range queries.ScanRecords[schema.NameHash](&t.View, schema.MakeKey(schema.TableTombstoneQueue, uint64(counters.ExpiredUntil)), end) {
		if budget <= 0 || counters.TombstoneCount <= RetainedTombstoneCount {
			break
		}
		counters.ExpiredUntil = t.takeTombstone(*hash).ChangedAt
		counters.RecordedSince = max(counters.RecordedSince, counters.ExpiredUntil)
		budget--
	}
	return budget
}
