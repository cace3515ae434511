package state

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/catalog"
)

// An undelete makes a version the newest of its key, with a new time. It leaves an alias in the version's former entry, so
// the history still tells what the key held at each time. An alias expires like any entry, and so before its version.

// aliasRecord is a history entry that stands for a newer one, or for the current version.
type aliasRecord struct {
	// Summary has the alias's own ID, and the time at which the version became current then.
	Summary catalog.VersionSummary `cbor:"1,keyasint"`
	Target  catalog.Tag            `cbor:"2,keyasint"`
	// EarlierTimes holds the times at which the version became current before that, if it had undeletes before format 3.
	EarlierTimes []catalog.Timestamp `cbor:"3,keyasint,omitempty"`
}

// storeAlias makes entry an alias of object. Its ID shares the prefix that clients compare with the version's head segment.
func (t *transaction) storeAlias(bucket *bucketRecord, entry *historyRecord, object *objectRecord, modifiedAt catalog.Timestamp, earlierTimes []catalog.Timestamp) {
	alias := &aliasRecord{Summary: object.getSummary(), Target: catalog.GetTag(object.Head), EarlierTimes: earlierTimes}
	suffix := alias.Summary.ID[catalog.VersionIDPrefixLength:]
	alias.Summary.ModifiedAt = modifiedAt
	for isTaken := true; isTaken; {
		binary.BigEndian.PutUint32(suffix, binary.BigEndian.Uint32(suffix)+(uint32(entry.Sequence)|1))
		isTaken = alias.Summary.ID == alias.Target || t.findHistoryEntry(bucket.Name, entry.Key, alias.Summary.ID) != nil
	}
	entry.Object, entry.Alias = nil, alias
	t.storeHistoryEntry(bucket, entry)
}

// recordUndelete takes the entry that was removed from the history to make object current.
func (t *transaction) recordUndelete(bucket *bucketRecord, entry *historyRecord, object *objectRecord) {
	var earlierTimes []catalog.Timestamp
	if count := len(object.RestoredAt); count > 0 {
		earlierTimes = append([]catalog.Timestamp{object.ModifiedAt}, object.RestoredAt[:count-1]...)
	}
	t.storeAlias(bucket, entry, object, entry.getStartTime(), earlierTimes)
	object.ModifiedAt, object.RestoredAt, object.Aliases = t.getChangeTime(bucket, entry.Key), nil, append(object.Aliases, entry.Sequence)
	object.WriteDuration = 0
	if len(object.Aliases) > catalog.MaxRestoreTimeCount {
		t.destroyAliases(bucket, entry.Key, object.Aliases[:1])
		object.Aliases = object.Aliases[1:]
	}
}

func (t *transaction) destroyAliases(bucket *bucketRecord, key string, sequences []uint64) {
	for _, entry := range t.removeAliases(bucket, key, sequences) {
		t.recordDestroyedEntry(bucket, entry, catalog.AuditDeleteVersion)
	}
}

// removeAliases returns the entries that it has removed. The other sequences belong to aliases that are gone already.
func (t *transaction) removeAliases(bucket *bucketRecord, key string, sequences []uint64) (removed []*historyRecord) {
	for _, sequence := range sequences {
		if entry := new(historyRecord); t.loadRecord(makeHistoryKey(bucket.Name, key, sequence), entry) {
			t.removeHistoryEntry(bucket, entry)
			removed = append(removed, entry)
		}
	}
	return removed
}

// resolveVersion is findVersion that follows an alias.
func (v *View) resolveVersion(bucket, key string, id catalog.Tag) (*objectRecord, *historyRecord) {
	current, entry := v.findVersion(bucket, key, id)
	if entry != nil && entry.Alias != nil {
		return v.findVersion(bucket, key, entry.Alias.Target)
	}
	return current, entry
}
