package queries

import (
	"iter"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
)

func (v *View) RequireHistoryEntry(bucket, key string, sequence uint64) *schema.HistoryRecord {
	entry := &schema.HistoryRecord{Key: key}
	if v.RequireRecord(schema.MakeHistoryKey(bucket, key, sequence), entry); v.Err != nil {
		entry.Marker = new(catalog.VersionSummary) // Keeps the caller's reads valid until it returns the error.
	}
	return entry
}

func (v *View) FindHistoryEntry(bucket, key string, id catalog.Tag) *schema.HistoryRecord {
	var sequence uint64
	if !v.LoadRecord(schema.MakeVersionIDKey(bucket, key, id), &sequence) {
		return nil
	}
	return v.RequireHistoryEntry(bucket, key, sequence)
}

func (v *View) FindNewestHistoryEntry(bucket, key string) *schema.HistoryRecord {
	for _, entry := range v.ScanHistory(bucket, key) {
		return entry
	}
	return nil
}

// ScanEntriesAbove yields the current version of key, as an entry without a Sequence, and then its history down to,
// but not including, sequence.
func (v *View) ScanEntriesAbove(bucket, key string, sequence uint64) iter.Seq[*schema.HistoryRecord] {
	return func(yield func(*schema.HistoryRecord) bool) {
		if current := v.FindObject(bucket, key); current != nil && !yield(&schema.HistoryRecord{Key: key, Object: current}) {
			return
		}
		for _, entry := range ScanRecords[schema.HistoryRecord](v, schema.MakeNamePrefix(schema.TableHistory, bucket, key), schema.MakeHistoryKey(bucket, key, sequence)) {
			if !yield(entry) {
				return
			}
		}
	}
}

// ScanHistory yields the history of key, newest first.
func (v *View) ScanHistory(bucket, key string) iter.Seq2[[]byte, *schema.HistoryRecord] {
	prefix := schema.MakeNamePrefix(schema.TableHistory, bucket, key)
	return ScanRecords[schema.HistoryRecord](v, prefix, schema.MakePrefixEnd(prefix))
}

// ScanHistoryFromOldest yields the entries of the history of key that are above sequence, oldest first.
func (v *View) ScanHistoryFromOldest(bucket, key string, sequence uint64) iter.Seq2[[]byte, *schema.HistoryRecord] {
	return scanRecordsBackward[schema.HistoryRecord](v, schema.MakeNamePrefix(schema.TableHistory, bucket, key), schema.MakeHistoryKey(bucket, key, sequence))
}

// FindLatestEntry returns the first entry of ScanEntriesAbove, or nil.
func (v *View) FindLatestEntry(bucket, key string) *schema.HistoryRecord {
	for entry := range v.ScanEntriesAbove(bucket, key, 0) {
		return entry
	}
	return nil
}

// ResolveVersion is FindVersion that follows an alias.
func (v *View) ResolveVersion(bucket, key string, id catalog.Tag) (*schema.ObjectRecord, *schema.HistoryRecord) {
	current, entry := v.FindVersion(bucket, key, id)
	if entry != nil && entry.Alias != nil {
		return v.FindVersion(bucket, key, entry.Alias.Target)
	}
	return current, entry
}

// FindVersion returns the current version of key if id selects it, and otherwise the entry of its history, or nil.
func (v *View) FindVersion(bucket, key string, id catalog.Tag) (*schema.ObjectRecord, *schema.HistoryRecord) {
	object := v.FindObject(bucket, key)
	if object != nil && (catalog.GetTag(object.Head) == id || id == catalog.NullVersion && !object.IsVersioned) {
		return object, nil
	}
	return nil, v.FindHistoryEntry(bucket, key, id)
}

// FindVersionRecord returns the current or kept version of key that id selects, or nil.
func (v *View) FindVersionRecord(bucket, key string, id catalog.Tag) *schema.ObjectRecord {
	current, entry := v.ResolveVersion(bucket, key, id)
	if entry != nil {
		return entry.Object
	}
	return current
}

// IsLatestEntry also compares the time, because an undelete makes an earlier ID the latest again.
func (v *View) IsLatestEntry(bucket, key string, expected *catalog.EntryReference) bool {
	latest := v.FindLatestEntry(bucket, key)
	return latest != nil && latest.GetSummary().ID == expected.ID && latest.GetSummary().ModifiedAt == expected.ModifiedAt
}
