package queries

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog/state/schema"
	"github.com/tinmoor/coset/internal/codec"
	"github.com/tinmoor/coset/internal/coding/segment"
)

// Reference is a schema.ReferenceRecord and the head of its version.
type Reference struct {
	*schema.ReferenceRecord
	Head segment.ID
}

// FindLastSource returns the last segment of partList, or head if that is 0 or empty.
func (v *View) FindLastSource(head segment.ID, partList uint64) segment.ID {
	last := schema.PartRecord{ID: head}
	if prefix := schema.MakeKey(schema.TablePart, partList); partList != 0 {
		v.useIterator(prefix, schema.MakePrefixEnd(prefix), func(iterator *pebble.Iterator) {
			if iterator.Last() {
				v.RecordError(prefix, codec.Unmarshal(iterator.Value(), &last))
			}
		})
	}
	return last.ID
}

// ListReferences returns none for sources that were never copied.
func (v *View) ListReferences(lastSource segment.ID) (references []Reference) {
	prefix := schema.MakeReferencePrefix(lastSource)
	for key, record := range ScanRecords[schema.ReferenceRecord](v, prefix, schema.MakePrefixEnd(prefix)) {
		references = append(references, Reference{record, schema.GetLastSegmentID(key)})
	}
	return references
}

// HasOtherUser reports whether a version other than that of head still uses the sources of references.
func HasOtherUser(references []Reference, head segment.ID) bool {
	for _, reference := range references {
		if !reference.IsEnded && reference.Head != head {
			return true
		}
	}
	return false
}

// listHolders returns the keys that keep the purged segment id of bucket from dying: those that use it and are not being purged.
func (v *View) listHolders(bucket string, id segment.ID) (keys []string) {
	for _, reference := range v.ListReferences(id) {
		if !reference.IsEnded && !v.LoadRecord(schema.MakeRetirementKey(schema.TablePurged, bucket, reference.Key, reference.Head), new(schema.PurgedRecord)) {
			keys = append(keys, reference.Key)
		}
	}
	return keys
}
