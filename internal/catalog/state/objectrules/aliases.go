package objectrules

import (
	"encoding/binary"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/objectlock"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

// storeAlias makes entry an alias of object. Its ID shares the prefix that clients compare with the version's head segment.
func (t *Rules) storeAlias(bucket *schema.BucketRecord, entry *schema.HistoryRecord, object *schema.ObjectRecord, modifiedAt catalog.Timestamp, earlierTimes []catalog.Timestamp) {
	alias := &schema.AliasRecord{Summary: object.GetSummary(), Target: catalog.GetTag(object.Head), EarlierTimes: earlierTimes}
	suffix := alias.Summary.ID[catalog.VersionIDPrefixLength:]
	alias.Summary.ModifiedAt, alias.Summary.TagsID, alias.Summary.Lock = modifiedAt, catalog.Tag{}, objectlock.Lock{}
	for isTaken := true; isTaken; {
		binary.BigEndian.PutUint32(suffix, binary.BigEndian.Uint32(suffix)+(uint32(entry.Sequence)|1))
		isTaken = alias.Summary.ID == alias.Target || t.FindHistoryEntry(bucket.Name, entry.Key, alias.Summary.ID) != nil
	}
	entry.Object, entry.Alias = nil, alias
	t.storeHistoryEntry(bucket, entry)
}

// recordUndelete takes the entry that was removed from the history to make object current.
func (t *Rules) recordUndelete(bucket *schema.BucketRecord, entry *schema.HistoryRecord, object *schema.ObjectRecord) {
	var earlierTimes []catalog.Timestamp
	if count := len(object.RestoredAt); count > 0 {
		earlierTimes = append([]catalog.Timestamp{object.ModifiedAt}, object.RestoredAt[:count-1]...)
	}
	t.storeAlias(bucket, entry, object, entry.GetStartTime(), earlierTimes)
	object.ModifiedAt, object.RestoredAt, object.Aliases = t.getChangeTime(bucket, entry.Key), nil, append(object.Aliases, entry.Sequence)
	object.WriteDuration = 0
	object.FileTime = 0
	if len(object.Aliases) > catalog.MaxRestoreTimeCount {
		t.destroyAliases(bucket, entry.Key, object.Aliases[:1])
		object.Aliases = object.Aliases[1:]
	}
}

func (t *Rules) destroyAliases(bucket *schema.BucketRecord, key string, sequences []uint64) {
	for _, entry := range t.removeAliases(bucket, key, sequences) {
		t.recordDestroyedEntry(bucket, entry, catalog.AuditDeleteVersion)
	}
}

// removeAliases returns the entries that it has removed. The other sequences belong to aliases that are gone already.
func (t *Rules) removeAliases(bucket *schema.BucketRecord, key string, sequences []uint64) (removed []*schema.HistoryRecord) {
	for _, sequence := range sequences {
		if entry := new(schema.HistoryRecord); t.LoadRecord(schema.MakeHistoryKey(bucket.Name, key, sequence), entry) {
			t.removeHistoryEntry(bucket, entry)
			removed = append(removed, entry)
		}
	}
	return removed
}
