package queries

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tinmoor/coset/internal/catalog"
	"github.com/tinmoor/coset/internal/catalog/state/schema"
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
				v.decodeRecord(prefix, iterator.Value(), &last)
			}
		})
	}
	return last.ID
}

// ListReferences returns none for sources that were never copied.
func (v *View) ListReferences(lastSource segment.ID) (references []Reference) {
	if cached, isCached := v.referenceCache[lastSource]; isCached {
		return cached
	}
	prefix := schema.MakeReferencePrefix(lastSource)
	for key, record := range ScanRecords[schema.ReferenceRecord](v, prefix, schema.MakePrefixEnd(prefix)) {
		references = append(references, Reference{record, schema.GetLastSegmentID(key)})
	}
	if v.referenceCache != nil {
		v.referenceCache[lastSource] = references
	}
	return references
}

// CacheReferences makes ListReferences read each list once. The caller changes no reference afterwards.
func (v *View) CacheReferences() { v.referenceCache = map[segment.ID][]Reference{} }

// HasOtherUser reports whether a version other than that of head still uses the sources of references.
func HasOtherUser(references []Reference, head segment.ID) bool {
	for _, reference := range references {
		if !reference.IsEnded && reference.Head != head {
			return true
		}
	}
	return false
}

// isMovedAway reports whether the version of head was moved, and no key that isReadable accepts has its sources in its current version.
func (v *View) isMovedAway(bucket string, head segment.ID, partList uint64, isReadable func(key string) bool) bool {
	lastSource := v.FindLastSource(head, partList)
	if own := new(schema.ReferenceRecord); !v.LoadRecord(schema.MakeReferenceKey(lastSource, head), own) || !own.IsMoved {
		return false
	}
	return !slices.ContainsFunc(v.ListReferences(lastSource), func(reference Reference) bool {
		if reference.IsEnded {
			return false
		}
		object := v.FindObject(bucket, reference.Key)
		return object != nil && object.Head == reference.Head && isReadable(reference.Key)
	})
}

// listFormerKeys returns one page of the keys in table, TableRetired or TableFormerKey, whose former sources another version still uses.
func (v *View) listFormerKeys(table byte, request *catalog.ListPurgedRequest) *catalog.PurgedPage {
	page, scannedCount := new(catalog.PurgedPage), 0
	v.CacheReferences()
	firstReadCount := v.Work.ReadCount
	lower, upper := getPageRange(table, request)
	for key, record := range ScanRecords[schema.RetiredRecord](v, lower, upper) {
		former := catalog.PurgedSegment{Key: record.Key, ID: schema.GetLastSegmentID(key)}
		if scannedCount++; scannedCount > catalog.MaxListLimit || v.Work.ReadCount-firstReadCount > maxPageReadCount {
			page.Next = &former
			break
		}
		if table == schema.TableFormerKey || HasOtherUser(v.ListReferences(v.FindLastSource(former.ID, record.PartList)), former.ID) {
			page.Segments = append(page.Segments, former)
		}
	}
	return page
}
